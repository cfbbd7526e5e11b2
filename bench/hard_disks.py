"""Runs documents on modelled hard disks and flash, during a lease and a rebalance."""

import argparse
import json
import time

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject, LocalCluster
from harness.disk_model import read_disk_counters, use_disk_model
from harness.load import (
    LoadOptions,
    count_failed_requests,
    get_mean_object_size,
    preload_objects,
    start_load,
)
from harness.usage import count_reads_by_outcome, format_shares

P99_LIMIT_MS = 50
LEASED_RACK = "r07"
# Of a piece, in the log and the index.
OVERHEAD_BYTES = 450
# Of a fast directory's quota, when small pieces start to leave it.
FAST_LIVE_FRACTION = 0.64


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("hard-disks", __doc__, "--objects 100000 --duration 30")
    parser.set_defaults(node_capacity="16GiB", no_gateway_cache=True)
    add_load_arguments(parser, default_rate=1750)
    add = parser.add_argument
    add("--objects", type=make_integer_parser(10_000), default=500_000, help="number of objects")
    add("--cold-percent", type=int, choices=range(101), default=20, metavar="0..100",
        help="pieces that do not fit in the flash; 100 runs without a fast directory")
    add("--warm-up", type=make_integer_parser(0), default=10,
        help="seconds of load before the rebalance and the lease")
    add("--duration", type=make_integer_parser(10), default=60, help="seconds of load in all")
    return parser.parse_args()


def count_bytes(cluster: LocalCluster, pattern: str) -> int:
    return sum(path.stat().st_size for path in cluster.directory.glob(pattern))


def run_maintenance(cluster: LocalCluster) -> float:
    """Starts the rebalance, and leases and stops a rack. Returns the duration of the grant."""
    cluster.run_command("rebalance", "start")
    start_time = time.monotonic()
    cluster.run_command("maintenance", "request", f"--rack={LEASED_RACK}", "--duration=1h")
    grant_duration_s = time.monotonic() - start_time
    cluster.run_local("stop", f"--rack={LEASED_RACK}")
    return grant_duration_s


def print_report(report: JsonObject) -> None:
    print("\nWINDOW   READ P99  WRITE P99")
    worst_p99_ms = 0.0
    for window in report["windows"]:
        read_ms, write_ms = window["reads"]["p99_ms"], window["writes"]["p99_ms"]
        worst_p99_ms = max(worst_p99_ms, read_ms, write_ms)
        print(f"{window['start_s']:4.0f} s {read_ms:7.1f} ms {write_ms:7.1f} ms")
    verdict = "stayed within" if worst_p99_ms <= P99_LIMIT_MS else "EXCEEDED"
    print(f"Modelled: {report['total']['ops_per_s']:.0f} requests/s with"
          f" {count_failed_requests(report)} errors; p99 {verdict} {P99_LIMIT_MS} ms.")


def run_benchmark() -> int:
    arguments = parse_arguments()
    workload = json.loads(arguments.workload.read_text()) | {"object_count": arguments.objects}
    pieces_per_node = arguments.objects * 12 / (arguments.racks * arguments.nodes_per_rack)
    piece_bytes = pieces_per_node * get_mean_object_size(workload) / 8
    fast_bytes = piece_bytes * (1 - arguments.cold_percent / 100) + pieces_per_node * OVERHEAD_BYTES
    fast_flags = [f"--fast-capacity={int(fast_bytes / FAST_LIVE_FRACTION)}B"]
    # The page cache and the read copies share a tenth of the pieces' bytes.
    copy_cache_bytes = int(piece_bytes / 40)
    with use_disk_model(int(piece_bytes / 10) - copy_cache_bytes), start_benchmark_cluster(
        arguments,
        f"--copy-cache-size={copy_cache_bytes}B",
        *(fast_flags if arguments.cold_percent < 100 else []),
    ) as cluster:
        workload_path = cluster.directory / "workload.json"
        workload_path.write_text(json.dumps(workload))
        options = LoadOptions(workload_path, seed=arguments.seed, setup_connection_count=512)
        if count_failed_requests(preload_objects(cluster, options)):
            raise RuntimeError("the preload has failed requests")
        cluster.run_local("add-rack")
        load_arguments = (f"--rate={arguments.rate}", f"--duration={arguments.duration}")
        with start_load(cluster, options, "--skip-preload", *load_arguments) as load:
            load.wait_for_timed_phase()
            nodes = [process for process in cluster.read_description()["processes"]
                     if process["name"] == "r01n01"]
            initial_counters = read_disk_counters(nodes)
            time.sleep(arguments.warm_up)
            slow_bytes = count_bytes(cluster, "r01n01/segment-*[0-9a-f]")
            start_time = time.monotonic()
            grant_duration_s = run_maintenance(cluster)
            while (status := cluster.query_json("rebalance", "status"))["state"] != "idle":
                if time.monotonic() >= start_time + arguments.duration - arguments.warm_up:
                    break
                time.sleep(1)
            move_rate = status["moved_bytes"] / (time.monotonic() - start_time)
            report = load.wait_for_report()
        counters = read_disk_counters(nodes) - initial_counters
        print("Reads:", format_shares(count_reads_by_outcome(cluster)))
        print(f"r01n01 made {counters.seek_count / arguments.duration:.0f} seeks/s,"
              f" and was {counters.busy_seconds / arguments.duration:.0%} busy.")
    print(f"The hard disk of r01n01 had {slow_bytes / piece_bytes:.0%} of its pieces' bytes."
          f" The lease took {grant_duration_s:.1f} s. The rebalance moved"
          f" {move_rate / arguments.nodes_per_rack / 1e6:.1f} MB/s per new node.")
    print_report(report)
    if arguments.output:
        arguments.output.write_text(json.dumps(report))
    return 1 if count_failed_requests(report) else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
