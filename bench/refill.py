"""Refills a swapped disk with video on modelled hard disks, alone and beside ranges of 8 MiB."""

import argparse
import json
import re
import subprocess
import time
from typing import Optional

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject, LocalCluster
from harness.disk_model import (
    IDLE_SECONDS,
    DiskCounters,
    read_disk_counters,
    use_disk_model,
    wait_for_idle_disks,
)
from harness.load import (
    WORKLOAD_DIRECTORY,
    LoadOptions,
    count_failed_requests,
    get_mean_object_size,
    preload_objects,
    start_load,
)

MIB = 1 << 20
SWAPPED_NODE = "r07n01"
POLL_INTERVAL_SECONDS = 0.01


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("refill", __doc__, "--objects 20")
    parser.set_defaults(node_capacity="16GiB", no_gateway_cache=True)
    add = parser.add_argument
    add("--objects", type=make_integer_parser(1), default=56, help="videos of 8 to 256 MiB")
    add("--fast-capacity", default="4GiB", help="quota of each node's fast directory")
    add("--rate", type=make_integer_parser(0), default=8, help="ranges/s; 0 skips the load")
    add("--duration", type=make_integer_parser(1), default=20, help="seconds of each load")
    add("--seed", type=make_integer_parser(0), default=1, help="seed of the load")
    return parser.parse_args()


def list_nodes(cluster: LocalCluster, is_swapped: bool) -> list[JsonObject]:
    nodes = cluster.list_processes("node")
    return [node for node in nodes if (node["name"] == SWAPPED_NODE) == is_swapped]


def count_received_bytes(node: JsonObject) -> int:
    """Counts the open TCP connections of `node`."""
    output = subprocess.run(["ss", "-tipnOH"], check=True, capture_output=True, text=True).stdout
    return sum(map(int, re.findall(rf"pid={node['pid']},.*bytes_received:(\d+)", output)))


def swap_disk(cluster: LocalCluster) -> None:
    for command in ("stop", "replace-disk", "start"):
        cluster.run_local(command, f"--node={SWAPPED_NODE}")


def count_rebuilt_bytes(cluster: LocalCluster) -> int:
    return int(cluster.get_status()["traffic"]["rebuilt_bytes"])


class TransferTimer:
    """Times the transfers of some disks, from the first MiB to the end of the last one."""

    def __init__(self, nodes: list[JsonObject]) -> None:
        self._nodes = nodes
        self._initial_counters = self._last_counters = read_disk_counters(nodes)
        self.start_time: Optional[float] = None
        self.end_time = time.monotonic()

    def poll_counters(self) -> None:
        counters = read_disk_counters(self._nodes)
        change = counters - self._last_counters
        if change.byte_count < MIB:
            return
        now = time.monotonic()
        self._last_counters = counters
        self.start_time = self.start_time or now
        # The model counts a request when it is queued.
        self.end_time = max(self.end_time, now) + change.busy_seconds / len(self._nodes)

    def get_counters(self) -> DiskCounters:
        return self._last_counters - self._initial_counters

    def compute_megabytes_per_second(self, byte_count: float) -> float:
        if self.start_time is None:
            raise RuntimeError("no piece has left the flash; raise --objects")
        return byte_count / (self.end_time - self.start_time) / 1e6


def measure_refill(cluster: LocalCluster) -> None:
    """The flash buffers much of a short refill. A long one has the lower of the two rates."""
    initial_bytes = count_rebuilt_bytes(cluster)
    reads = TransferTimer(list_nodes(cluster, is_swapped=False))
    swap_disk(cluster)
    destinations = list_nodes(cluster, is_swapped=True)
    writes = TransferTimer(destinations)
    while time.monotonic() < max(reads.end_time, writes.end_time) + IDLE_SECONDS or (
        not cluster.has_all_pieces()
    ):
        time.sleep(POLL_INTERVAL_SECONDS)
        reads.poll_counters()
        writes.poll_counters()
    counters = reads.get_counters()
    rebuilt_mib = (count_rebuilt_bytes(cluster) - initial_bytes) / MIB
    write_rate = writes.compute_megabytes_per_second(writes.get_counters().byte_count)
    print(f"Modelled: {rebuilt_mib:.0f} MiB were decoded at"
          f" {reads.compute_megabytes_per_second(rebuilt_mib * MIB):.0f} MB/s, and reached the hard"
          f" disk at {write_rate:.0f} MB/s. Per MiB, the"
          f" sources used {counters.busy_seconds * 1e3 / rebuilt_mib:.0f} ms of disk time for"
          f" {counters.seek_count / rebuilt_mib:.1f} seeks and"
          f" {counters.byte_count / MIB / rebuilt_mib:.1f} MiB, and the node received"
          f" {count_received_bytes(destinations[0]) / MIB / rebuilt_mib:.2f} MiB.", flush=True)


def measure_ranges(
    cluster: LocalCluster, options: LoadOptions, arguments: argparse.Namespace, refills: bool
) -> int:
    """Returns the number of failed requests. With `refills`, a refill runs for the whole load."""
    initial_bytes = count_rebuilt_bytes(cluster)
    load_arguments = (f"--rate={arguments.rate}", f"--duration={arguments.duration}")
    with start_load(cluster, options, "--skip-preload", *load_arguments) as load:
        load.wait_for_timed_phase()
        end_time = time.monotonic() + arguments.duration
        while refills and time.monotonic() < end_time:
            if cluster.has_all_pieces():
                swap_disk(cluster)
            time.sleep(0.2)
        report = load.wait_for_report()
    rate = (count_rebuilt_bytes(cluster) - initial_bytes) / arguments.duration
    reads = report["total"]
    print(f"Modelled: beside a refill of {rate / 1e6:.0f} MB/s, ranges had a median of"
          f" {reads['p50_ms']:.0f} ms and a p99 of {reads['p99_ms']:.0f} ms.", flush=True)
    return count_failed_requests(report)


def run_benchmark() -> int:
    arguments = parse_arguments()
    workload = json.loads((WORKLOAD_DIRECTORY / "video.json").read_text()) | {
        "object_count": arguments.objects, "mix": {"range_get": 1}, "range_bytes": 8 * MIB}
    node_count = arguments.racks * arguments.nodes_per_rack
    piece_bytes = arguments.objects * get_mean_object_size(workload) * 1.5 / node_count
    with use_disk_model(int(piece_bytes / 10)), start_benchmark_cluster(
        arguments, f"--fast-capacity={arguments.fast_capacity}"
    ) as cluster:
        workload_path = cluster.directory / "workload.json"
        workload_path.write_text(json.dumps(workload))
        options = LoadOptions(workload_path, seed=arguments.seed, setup_connection_count=2)
        failure_count = count_failed_requests(preload_objects(cluster, options))
        wait_for_idle_disks(cluster)
        measure_refill(cluster)
        if arguments.rate:
            failure_count += measure_ranges(cluster, options, arguments, refills=False)
            failure_count += measure_ranges(cluster, options, arguments, refills=True)
            # The latency with a missing slot, but almost without the reads of its refill.
            cluster.run_command("config", "set", "rebuild_bytes_per_second", "1MiB/s")
            failure_count += measure_ranges(cluster, options, arguments, refills=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
