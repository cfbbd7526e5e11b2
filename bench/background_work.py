"""Runs each kind of background work under one S3 load, and compares its p99 with a steady one's.

The phases are a compaction, a full scrub, a LIST of every key, bucket deletions, a rebuild and an
unthrottled rebalance.
"""

import argparse
import json
import math
import re
import statistics
import time
import urllib.request
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    make_load_options,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.boto_client import create_boto_client
from harness.cluster import JsonObject, LocalCluster
from harness.listing import ListingClient
from harness.load import (
    LoadOptions,
    count_failed_requests,
    get_mean_object_size,
    preload_objects,
    start_load,
)
from harness.usage import ROLES

P99_RATIO_LIMIT = 1.25
WINDOW_S = 10  # Of the load's report.
# A deleted object's pieces stay for 30 s, so their compaction begins after the steady phase.
WARM_UP_WINDOW_COUNT = 1
STEADY_WINDOW_COUNT = 2
POLL_INTERVAL_S = 1
FILLER_BUCKET = "filler"
# The large objects are deleted. They hold 88% of the bytes, so their segments become sparse.
DELETED_OBJECT_SIZE = 8 << 20
FILLER_SIZES = [
    {"min": 1 << 10, "max": 64 << 10, "weight": 75},
    {"min": DELETED_OBJECT_SIZE, "max": DELETED_OBJECT_SIZE, "weight": 1},
]


@dataclass
class Stalls:
    """The iterations of event loops above 2 ms of CPU time, since the processes started."""

    count: int = 0
    max_ms: float = 0


@dataclass
class Phase:
    name: str
    first_window: int
    window_count: int
    work: str  # Describes what the background work has achieved.
    stalls_by_role: dict[str, Stalls]  # At the end of the phase.

    def list_p99_ms(self, report: JsonObject, kind: str) -> list[float]:
        windows = report["windows"][self.first_window:self.first_window + self.window_count]
        return [window[kind]["p99_ms"] for window in windows]


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("background-work", __doc__, "--nodes-per-rack 20 --rate 35000")
    parser.set_defaults(nodes_per_rack=2)
    add_load_arguments(parser, default_rate=2000)
    add = parser.add_argument
    add("--windows", type=make_integer_parser(1), default=2, help="windows of 10 s in each phase")
    add("--garbage-size", type=make_integer_parser(1), default=32,
        help="MiB of pieces on each node in the segments that are compacted")
    arguments = parser.parse_args()
    if arguments.nodes_per_rack < 2:
        parser.error("--nodes-per-rack must be at least 2, so that a rebuild has a destination")
    return arguments


class StallReader:
    """Reads the stall metrics of the running processes."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        token = cluster.query_json("viewer-token")["viewer_token"]
        self._opener.addheaders = [("Authorization", f"Bearer {token}")]

    def read_stalls(self, role: str) -> Stalls:
        stalls = Stalls()
        for process in self._cluster.list_processes(role):
            if not Path(f"/proc/{process['pid']}").exists():
                continue
            with self._opener.open(f"{process['monitoring_url']}/metrics", timeout=60) as response:
                text = response.read().decode()
            values = dict(re.findall(r"^dodeca_event_loop_(\w+)\S* (\S+)$", text, re.MULTILINE))
            stalls.count += int(values["stalls_total"])
            stalls.max_ms = max(stalls.max_ms, 1000 * float(values["max_stall_seconds"]))
        return stalls


class BackgroundWork:
    """Each run_ method works until the monotonic `deadline`, and describes its progress."""

    def __init__(self, cluster: LocalCluster, options: LoadOptions) -> None:
        self._cluster = cluster
        self._options = options
        self._client = create_boto_client(cluster.read_description())
        self._garbage_keys: list[str] = []
        self._segment_sizes: dict[Path, int] = {}

    def write_filler_objects(self, bytes_per_node: int) -> None:
        workload = json.loads(self._options.workload_path.read_text())
        workload["sizes"] = FILLER_SIZES
        object_bytes = bytes_per_node * len(self._cluster.list_processes("node")) / 1.5
        workload["object_count"] = math.ceil(object_bytes / get_mean_object_size(workload))
        path = self._cluster.directory / "filler-workload.json"
        path.write_text(json.dumps(workload))
        options = replace(self._options, workload_path=path, bucket=FILLER_BUCKET)
        preload_objects(self._cluster, replace(options, setup_connection_count=64))
        pages = self._client.get_paginator("list_objects_v2").paginate(Bucket=FILLER_BUCKET)
        self._garbage_keys = list(pages.search(f"Contents[?Size==`{DELETED_OBJECT_SIZE}`].Key"))
        self._segment_sizes = {
            path: path.stat().st_size for path in self._cluster.directory.rglob("segment-*")
        }

    def run_warm_up(self, _deadline: float) -> str:
        for start in range(0, len(self._garbage_keys), 1000):
            objects = [{"Key": key} for key in self._garbage_keys[start:start + 1000]]
            self._client.delete_objects(Bucket=FILLER_BUCKET, Delete={"Objects": objects})
        return f"deleted {len(self._garbage_keys):,} large objects"

    def run_steady_load(self, _deadline: float) -> str:
        return "none"

    def run_compaction(self, deadline: float) -> str:
        sizes = {path: size for path, size in self._segment_sizes.items() if path.exists()}
        sleep_until(deadline)
        freed_bytes = sum(size for path, size in sizes.items() if not path.exists())
        return f"replaced {freed_bytes / 1e6:,.0f} of {sum(sizes.values()) / 1e6:,.0f} MB"

    def run_scrub(self, deadline: float) -> str:
        stored_bytes = self._cluster.get_status()["capacity"]["raw_used_bytes"]
        initial_bytes = self._count_read_bytes()
        period_s = max(1, round(deadline - time.monotonic()))
        self._cluster.run_command("config", "set", "scrub_period", f"{period_s}s")
        sleep_until(deadline)
        self._cluster.run_command("config", "set", "scrub_period", "30d")
        read_bytes = self._count_read_bytes() - initial_bytes
        return f"read {read_bytes / 1e6:,.0f} of {stored_bytes / 1e6:,.0f} MB"

    def run_listing(self, deadline: float) -> str:
        client = ListingClient(self._cluster, self._options.bucket)
        key_count, pass_count, last_key = 0, 0, ""
        while time.monotonic() < deadline:
            keys = client.list_page({"start-after": last_key} if last_key else {}).names
            key_count += len(keys)
            pass_count += not keys
            last_key = keys[-1] if keys else ""
        return f"listed {key_count:,} keys, in {pass_count} whole passes"

    def run_bucket_deletions(self, deadline: float) -> str:
        bucket_count = 0
        while time.monotonic() < deadline:
            self._client.create_bucket(Bucket="empty")
            self._client.delete_bucket(Bucket="empty")
            bucket_count += 1
            sleep_until(min(deadline, time.monotonic() + WINDOW_S / 2))
        return f"deleted {bucket_count} empty buckets"

    def run_rebuild(self, deadline: float) -> str:
        name = self._cluster.list_processes("node")[0]["name"]
        self._cluster.run_local("stop", "--node", name)
        self._cluster.run_command("node", "declare-lost", name)
        return self._wait_for_transfers("rebuilt_bytes", deadline)

    def run_rebalance(self, deadline: float) -> str:
        self._cluster.run_command("rebalance", "throttle", "unlimited")
        self._cluster.run_command("rebalance", "start")
        return self._wait_for_transfers("moved_bytes", deadline)

    def _wait_for_transfers(self, counter_name: str, deadline: float) -> str:
        start_time = time.monotonic()
        while True:
            sleep_until(min(deadline, time.monotonic() + POLL_INTERVAL_S))
            status = self._cluster.get_status()
            is_running = (status["placement_groups"]["rebuilding_slot_count"] > 0
                          or status["rebalance"]["state"] != "idle")
            if not is_running or time.monotonic() >= deadline:
                return (f"wrote {status['traffic'][counter_name] / 1e6:,.0f} MB in"
                        f" {time.monotonic() - start_time:.0f} s,"
                        f" {'unfinished' if is_running else 'finished'}")

    def _count_read_bytes(self) -> int:
        paths = [Path(f"/proc/{node['pid']}/io") for node in self._cluster.list_processes("node")]
        return sum(int(path.read_text().split("\nread_bytes:")[1].split()[0]) for path in paths)


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.monotonic()))


def run_phases(
    cluster: LocalCluster, arguments: argparse.Namespace
) -> tuple[list[Phase], JsonObject]:
    """Returns the phases and the report of the load."""
    options = make_load_options(arguments)
    work = BackgroundWork(cluster, options)
    print("Writing the initial objects, and adding an empty rack.", flush=True)
    work.write_filler_objects(arguments.garbage_size << 20)
    preload_objects(cluster, options)
    cluster.run_local("add-rack")
    stall_reader = StallReader(cluster)
    schedule = [
        ("warm-up", work.run_warm_up, WARM_UP_WINDOW_COUNT),
        ("steady", work.run_steady_load, STEADY_WINDOW_COUNT),
        ("compaction", work.run_compaction, arguments.windows),
        ("scrub", work.run_scrub, arguments.windows),
        ("list", work.run_listing, arguments.windows),
        ("buckets", work.run_bucket_deletions, 1),
        ("rebuild", work.run_rebuild, arguments.windows),
        ("rebalance", work.run_rebalance, arguments.windows),
    ]
    duration_s = WINDOW_S * sum(window_count for _, _, window_count in schedule)
    load_arguments = ("--skip-preload", f"--rate={arguments.rate}", f"--duration={duration_s}")
    phases = []
    with start_load(cluster, options, *load_arguments) as load:
        load.wait_for_timed_phase()
        start_time, first_window = time.monotonic(), 0
        for name, run_work, window_count in schedule:
            deadline = start_time + WINDOW_S * (first_window + window_count)
            description = run_work(deadline)
            sleep_until(deadline)
            stalls_by_role = {role: stall_reader.read_stalls(role) for role in ROLES}
            phases.append(Phase(name, first_window, window_count, description, stalls_by_role))
            print(f"[{time.monotonic() - start_time:5.1f} s] {name}: {description}", flush=True)
            first_window += window_count
        return phases, load.wait_for_report()


def print_summary(phases: list[Phase], report: JsonObject) -> None:
    print("\nEach p99 is that of the phase's worst window, and its ratio is to the mean of the"
          "\nsteady windows. Stalls are iterations of an event loop above 2 ms of CPU time: their"
          "\nnumber in the phase, and the longest one in ms since the start of the processes.\n")
    print(f"{'PHASE':10}{'READ P99':>18}{'WRITE P99':>18}"
          + "".join(f"{role.upper() + ' STALLS':>16}" for role in ROLES) + "  WORK")
    slow_phase_names = []
    for previous, phase in zip(phases, phases[1:]):
        row, ratios = f"{phase.name:10}", []
        for kind in ("reads", "writes"):
            p99_ms = max(phase.list_p99_ms(report, kind))
            ratios.append(p99_ms / (statistics.mean(phases[1].list_p99_ms(report, kind)) or 1))
            row += f"{p99_ms:8.1f} ms{ratios[-1]:6.2f}x"
        for role, stalls in phase.stalls_by_role.items():
            row += f"{stalls.count - previous.stalls_by_role[role].count:10}{stalls.max_ms:6.1f}"
        print(f"{row}  {phase.work}")
        if max(ratios) > P99_RATIO_LIMIT:
            slow_phase_names.append(phase.name)
    print(f"\nPhases above {P99_RATIO_LIMIT}x: {', '.join(slow_phase_names) or 'none'}.")


def run_benchmark() -> int:
    arguments = parse_arguments()
    with start_benchmark_cluster(arguments) as cluster:
        phases, report = run_phases(cluster, arguments)
    if arguments.output:
        output = {"phases": [asdict(phase) for phase in phases], "load_report": report}
        arguments.output.write_text(json.dumps(output))
    print_summary(phases, report)
    if failure_count := count_failed_requests(report):
        print(f"The run does not count: {failure_count} requests failed or returned wrong data:"
              f" {report['total']['errors']}")
        return 1
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
