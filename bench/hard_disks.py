"""Runs documents and video on modelled hard disks and flash, during a rebalance or a rebuild."""

import argparse
import contextlib
import json
import os
import struct
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import BUILD_DIRECTORY, JsonObject, LocalCluster, wait_until
from harness.load import (
    WORKLOAD_DIRECTORY,
    LoadOptions,
    count_failed_requests,
    get_mean_object_size,
    preload_objects,
    start_load,
)

P99_LIMIT_MS = 50
LEASED_RACK = "r07"
REBUILT_NODE = "r07n01"
# Of a piece, in the log and the index.
OVERHEAD_BYTES = 350
# Of a fast directory's quota, when small pieces start to leave it.
FAST_LIVE_FRACTION = 0.64
# As in disk_model/disk_model.cc.
SEEK_DURATION_S = 0.008
DISK_BYTES_PER_SECOND = 200e6
REQUEST_KINDS = ("short reads", "long reads", "verification", "writes")


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("hard-disks", __doc__, "--objects 100000 --videos 60")
    parser.set_defaults(node_capacity="16GiB", no_gateway_cache=True)
    add_load_arguments(parser, default_rate=1750)
    add = parser.add_argument
    add("--objects", type=make_integer_parser(10_000), default=500_000, help="number of documents")
    add("--cold-percent", type=int, choices=range(101), default=20, metavar="0..100",
        help="the documents' bytes that do not fit in the flash; 100 runs without a fast directory")
    add("--videos", type=make_integer_parser(0), default=0,
        help="number of videos, which a closed loop reads while the scrub runs")
    add("--video-reads", choices=("get", "range_get"), default="get",
        help="whole videos, or ranges of 4 MiB")
    add("--video-connections", type=make_integer_parser(1), default=16, help="of that loop")
    add("--scrub-rate", default="6MB/s", help="per node, with videos; 6MB/s reads 15 TB in 30 days")
    add("--transfer", choices=("rebalance", "rebuild"), default="rebalance",
        help="a rebalance to a new rack during a lease, or the rebuild of a replaced disk")
    add("--warm-up", type=make_integer_parser(1), default=10,
        help="seconds of load before the transfer")
    add("--duration", type=make_integer_parser(10), default=60, help="seconds of load in all")
    arguments = parser.parse_args()
    if arguments.warm_up >= arguments.duration:
        parser.error(f"--warm-up={arguments.warm_up} must be below --duration={arguments.duration}")
    return arguments


@dataclass(frozen=True)
class PreloadedCluster:
    cluster: LocalCluster
    counter_directory: Path
    documents: LoadOptions
    videos: Optional[LoadOptions]

    def read_disk_counters(self) -> dict[str, tuple[int, ...]]:
        """Returns, by node, the seek count and the byte count of each of REQUEST_KINDS."""
        paths = {node["name"]: self.counter_directory / str(node["pid"])
                 for node in self.cluster.list_processes("node")}
        return {name: struct.unpack(f"{2 * len(REQUEST_KINDS)}Q", path.read_bytes())
                for name, path in paths.items() if path.exists()}

    def wait_for_demotion(self) -> None:
        def are_segments_unchanged() -> bool:
            paths = set(self.cluster.directory.glob("r*/segment-*"))
            time.sleep(3)
            return paths == set(self.cluster.directory.glob("r*/segment-*"))

        wait_until(are_segments_unchanged, "the demotion has ended")

    def advance_scrub_to_hard_disks(self) -> None:
        """A pass begins with the flash. Afterwards, the scrub has its default period again."""
        def is_scrub_on_hard_disks() -> bool:
            index = 2 * REQUEST_KINDS.index("verification")
            return all(counters[index] for counters in self.read_disk_counters().values())

        self.configure_scrub(rate="1GB/s", period="1s")
        wait_until(is_scrub_on_hard_disks, "every scrub has reached its hard disk")
        self.configure_scrub(rate="1GB/s", period="30d")

    def configure_scrub(self, rate: str, period: str) -> None:
        self.cluster.run_command("config", "set", "scrub_bytes_per_second", rate)
        self.cluster.run_command("config", "set", "scrub_period", period)


def preload_workload(
    cluster: LocalCluster, workload: JsonObject, bucket: str, seed: int, connection_count: int
) -> LoadOptions:
    workload_path = cluster.directory / f"{bucket}.json"
    workload_path.write_text(json.dumps(workload))
    options = LoadOptions(workload_path, bucket, seed, connection_count)
    if count_failed_requests(preload_objects(cluster, options)):
        raise RuntimeError(f"the preload of bucket={bucket} has failed requests")
    return options


@contextlib.contextmanager
def start_preloaded_cluster(arguments: argparse.Namespace) -> Iterator[PreloadedCluster]:
    documents = json.loads(arguments.workload.read_text()) | {"object_count": arguments.objects}
    # Uniform popularity keeps the few videos out of the page cache.
    videos = json.loads((WORKLOAD_DIRECTORY / "video.json").read_text()) | {
        "object_count": arguments.videos, "zipf": 0, "mix": {arguments.video_reads: 1}}
    pieces_per_object = 12 / (arguments.racks * arguments.nodes_per_rack)  # On one node.
    document_bytes, video_bytes = (
        pieces_per_object * workload["object_count"] * get_mean_object_size(workload) / 8
        for workload in (documents, videos))
    fast_bytes = (document_bytes * (1 - arguments.cold_percent / 100)
                  + pieces_per_object * arguments.objects * OVERHEAD_BYTES)
    fast_flags = [f"--fast-capacity={int(fast_bytes / FAST_LIVE_FRACTION)}B"]
    with tempfile.TemporaryDirectory(dir=arguments.parent_directory) as counter_directory:
        os.environ["LD_PRELOAD"] = str(BUILD_DIRECTORY / "libdisk_model.so")
        os.environ["DISK_MODEL_CACHE_BYTES"] = str(int((document_bytes + video_bytes) / 10))
        os.environ["DISK_MODEL_COUNTER_DIRECTORY"] = os.path.abspath(counter_directory)
        with start_benchmark_cluster(
            arguments, *(fast_flags if arguments.cold_percent < 100 else [])
        ) as cluster:
            video_options = None
            if arguments.videos:
                video_options = preload_workload(cluster, videos, "videos", arguments.seed, 4)
            options = preload_workload(cluster, documents, "documents", arguments.seed, 512)
            preloaded = PreloadedCluster(cluster, Path(counter_directory), options, video_options)
            preloaded.wait_for_demotion()
            if arguments.videos:
                preloaded.advance_scrub_to_hard_disks()
            cold_bytes = sum(path.stat().st_size
                             for path in cluster.directory.glob("r01n01/segment-*[0-9a-f]"))
            print(f"The hard disk of r01n01 has {cold_bytes / 1e6:.0f} MB. Its pieces are about"
                  f" {document_bytes / 1e6:.0f} MB of documents and {video_bytes / 1e6:.0f} MB of"
                  " video.", flush=True)
            if arguments.transfer == "rebalance":
                cluster.run_local("add-rack")
            yield preloaded


def start_rebalance(cluster: LocalCluster) -> None:
    """Starts the rebalance, and leases and stops a rack."""
    cluster.run_command("rebalance", "start")
    start_time = time.monotonic()
    cluster.run_command("maintenance", "request", f"--rack={LEASED_RACK}", "--duration=1h")
    print(f"The lease took {time.monotonic() - start_time:.1f} s.")
    cluster.run_local("stop", f"--rack={LEASED_RACK}")


def start_rebuild(cluster: LocalCluster) -> None:
    for command in ("kill", "replace-disk", "start"):
        cluster.run_local(command, f"--node={REBUILT_NODE}")


def measure_transfer(
    cluster: LocalCluster, arguments: argparse.Namespace, end_time: float
) -> float:
    """Returns the bytes/s per target, from the first byte to 95% of those before `end_time`."""
    is_rebalance = arguments.transfer == "rebalance"
    start_time = time.monotonic()
    (start_rebalance if is_rebalance else start_rebuild)(cluster)
    samples: list[tuple[int, float]] = []
    while not samples or time.monotonic() < end_time:
        time.sleep(0.5)
        traffic = cluster.get_status()["traffic"]
        samples.append((traffic["moved_bytes" if is_rebalance else "rebuilt_bytes"],
                        time.monotonic() - start_time))
    byte_count, duration_s = next(item for item in samples if item[0] >= 0.95 * samples[-1][0])
    duration_s -= max((time_s for count, time_s in samples if count == 0 < byte_count), default=0)
    return byte_count / duration_s / (int(arguments.nodes_per_rack) if is_rebalance else 1)


@contextlib.contextmanager
def measure_phase(
    preloaded: PreloadedCluster, arguments: argparse.Namespace, end_time: float
) -> Iterator[JsonObject]:
    """Reads the videos until `end_time`, and adds their report and the disks' rates to a result."""
    result: JsonObject = {}
    start_time = time.monotonic()
    start_counters = preloaded.read_disk_counters()
    with contextlib.ExitStack() as stack:
        video_load = preloaded.videos and stack.enter_context(start_load(
            preloaded.cluster, preloaded.videos, "--skip-preload",
            f"--duration={max(end_time - start_time, 1)}",
            f"--connections={arguments.video_connections}"))
        yield result
        time.sleep(max(end_time - time.monotonic(), 0))
        duration_s = time.monotonic() - start_time
        result["disks"] = {}
        for node, counters in preloaded.read_disk_counters().items():
            deltas = [new - old for new, old in zip(counters, start_counters[node])]
            # The counters of a restarted node begin at 0.
            rates = [value / duration_s for value in (counters if min(deltas) < 0 else deltas)]
            result["disks"][node] = {"seeks_per_s": rates[::2], "bytes_per_s": rates[1::2]}
        if video_load:
            result["videos"] = video_load.wait_for_report()


def measure_load(preloaded: PreloadedCluster, arguments: argparse.Namespace) -> JsonObject:
    cluster = preloaded.cluster
    if preloaded.videos:
        preloaded.configure_scrub(rate=arguments.scrub_rate, period="1s")
    load_arguments = (f"--rate={arguments.rate}", f"--duration={arguments.duration}")
    with start_load(cluster, preloaded.documents, "--skip-preload", *load_arguments) as load:
        load.wait_for_timed_phase()
        end_time = time.monotonic() + arguments.duration
        with measure_phase(preloaded, arguments, time.monotonic() + arguments.warm_up) as steady:
            pass
        with measure_phase(preloaded, arguments, end_time) as transfer:
            transfer["bytes_per_s_per_target"] = measure_transfer(cluster, arguments, end_time)
        phases = {"steady": steady, arguments.transfer: transfer}
        return {"documents": load.wait_for_report(), "phases": phases}


def print_phase(name: str, phase: JsonObject) -> None:
    disks = [disk for disk in phase["disks"].values() if sum(disk["seeks_per_s"]) >= 1]
    print(f"\nPhase {name}, mean of {len(disks)} active hard disks:")
    print("REQUESTS      SEEKS/S    MB/S  BUSY")
    busy_fractions, byte_rates = {}, {}
    for index, kind in enumerate(REQUEST_KINDS):
        seek_rate, byte_rate = (sum(disk[field][index] for disk in disks) / max(len(disks), 1)
                                for field in ("seeks_per_s", "bytes_per_s"))
        busy_fraction = seek_rate * SEEK_DURATION_S + byte_rate / DISK_BYTES_PER_SECOND
        busy_fractions[kind], byte_rates[kind] = busy_fraction, byte_rate
        print(f"{kind:12} {seek_rate:8.1f} {byte_rate / 1e6:7.1f} {busy_fraction:5.0%}")
    if report := phase.get("videos"):
        first_byte_ms = max(window["first_byte"]["p99_ms"] for window in report["windows"])
        print(f"Video: {report['total']['mb_per_s']:.0f} MB/s with {count_failed_requests(report)}"
              f" errors; first byte p99 {first_byte_ms:.0f} ms.")
        # The clients' rate includes the page cache's hits, and that of the disks unused read-ahead.
        video_rate = min(report["total"]["mb_per_s"] * 1e6 / max(len(disks), 1),
                         byte_rates["long reads"])
        available_rate = DISK_BYTES_PER_SECOND * (1 - busy_fractions["short reads"])
        print(f"It got {video_rate / available_rate:.0%} of the sequential rate that the short"
              " reads leave.")
    if "bytes_per_s_per_target" in phase:
        print(f"The {name} wrote {phase['bytes_per_s_per_target'] / 1e6:.1f} MB/s per target.")


def print_documents(report: JsonObject) -> None:
    print("\nWINDOW   READ P99  WRITE P99")
    worst_p99_ms = 0.0
    for window in report["windows"]:
        read_ms, write_ms = window["reads"]["p99_ms"], window["writes"]["p99_ms"]
        worst_p99_ms = max(worst_p99_ms, read_ms, write_ms)
        print(f"{window['start_s']:4.0f} s {read_ms:7.1f} ms {write_ms:7.1f} ms")
    verdict = "stayed within" if worst_p99_ms <= P99_LIMIT_MS else "EXCEEDED"
    print(f"Modelled: {report['total']['ops_per_s']:.0f} document requests/s with"
          f" {count_failed_requests(report)} errors; p99 {verdict} {P99_LIMIT_MS} ms.")


def report_result(result: JsonObject, output_path: Optional[Path]) -> int:
    """Returns the exit status."""
    for name, phase in result["phases"].items():
        print_phase(name, phase)
    print_documents(result["documents"])
    if output_path:
        output_path.write_text(json.dumps(result))
    video_reports = [phase["videos"] for phase in result["phases"].values() if "videos" in phase]
    return int(any(map(count_failed_requests, [result["documents"], *video_reports])))


def run_benchmark() -> int:
    arguments = parse_arguments()
    with start_preloaded_cluster(arguments) as preloaded:
        result = measure_load(preloaded, arguments)
    return report_result(result, arguments.output)


if __name__ == "__main__":
    run_and_exit(run_benchmark)
