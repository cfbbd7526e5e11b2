"""Fills a cluster, moves data to a new rack without a throttle under load, and prints the rate."""

import argparse
import json
import math
import time
from dataclasses import replace

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    parse_workload_path,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject, LocalCluster
from harness.load import (
    LoadOptions,
    count_failed_requests,
    get_mean_object_size,
    preload_objects,
    start_load,
)
from harness.usage import ROLES, measure_usage

P99_LIMIT_MS = 50
# The first window of the load report shows the latency without a rebalance.
START_DELAY_S = 10
POLL_INTERVAL_S = 0.25
SETUP_CONNECTION_COUNT = 1024


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("rebalance", __doc__, "--data-size 8 --rate 10000")
    parser.set_defaults(nodes_per_rack=20)
    add = parser.add_argument
    add("--data-size", type=make_integer_parser(1), default=40,
        help="GB of objects, those of the load included; their pieces take 1.5 times as much")
    add("--data-workload", type=parse_workload_path, default="archive-mix",
        help="name or JSON file whose object sizes the stored data has")
    add("--workload", type=parse_workload_path, default="documents", help="name or JSON file")
    add("--rate", type=make_integer_parser(1), default=2000, help="requests/s of the load")
    add("--duration", type=make_integer_parser(2 * START_DELAY_S), default=40,
        help="seconds of load")
    add("--seed", type=make_integer_parser(0), default=1, help="seed of the load")
    return parser.parse_args()


def store_objects(cluster: LocalCluster, options: LoadOptions) -> float:
    """Returns the bytes of the stored objects."""
    start_time = time.monotonic()
    report = preload_objects(cluster, options)
    if count_failed_requests(report) > 0:
        raise RuntimeError(f"a write of the initial data in bucket={options.bucket} failed")
    preload = report["preload"]
    byte_count = float(preload["mb_per_s"] * 1e6 * preload["count"] / preload["ops_per_s"])
    print(f"Wrote {preload['count']:,} objects of {byte_count / 1e9:.1f} GB"
          f" in {time.monotonic() - start_time:.0f} s.", flush=True)
    return byte_count


def fill_cluster(
    cluster: LocalCluster, options: LoadOptions, arguments: argparse.Namespace
) -> None:
    """Stores the objects of the load, and then other objects up to --data-size."""
    missing_bytes = arguments.data_size * 1e9 - store_objects(cluster, options)
    if missing_bytes <= 0:
        return
    workload = json.loads(arguments.data_workload.read_text())
    workload["object_count"] = math.ceil(missing_bytes / get_mean_object_size(workload))
    path = cluster.directory / "data-workload.json"
    path.write_text(json.dumps(workload))
    store_objects(cluster, replace(options, workload_path=path, bucket="data"))


def run_rebalance(cluster: LocalCluster, deadline: float) -> tuple[JsonObject, float]:
    """Returns the status of the rebalance at its end or at `deadline`, and its duration."""
    cluster.run_command("rebalance", "throttle", "unlimited")
    start_time = time.monotonic()
    cluster.run_command("rebalance", "start")
    while True:
        status: JsonObject = cluster.query_json("rebalance", "status")
        if status["state"] == "idle" or time.monotonic() >= deadline:
            return status, time.monotonic() - start_time
        time.sleep(POLL_INTERVAL_S)


def run_benchmark() -> int:
    arguments = parse_arguments()
    options = LoadOptions(
        arguments.workload,
        seed=arguments.seed,
        setup_connection_count=SETUP_CONNECTION_COUNT,
    )
    with start_benchmark_cluster(arguments) as cluster:
        fill_cluster(cluster, options, arguments)
        cluster.run_local("add-rack")
        load_arguments = (f"--rate={arguments.rate}", f"--duration={arguments.duration}")
        with start_load(cluster, options, "--skip-preload", *load_arguments) as load:
            load.wait_for_timed_phase()
            deadline = time.monotonic() + arguments.duration
            time.sleep(START_DELAY_S)
            initial_usage = measure_usage(cluster)
            status, duration_s = run_rebalance(cluster, deadline)
            usage = measure_usage(cluster) - initial_usage
            report = load.wait_for_report()
        audit = cluster.run_command("audit", "--timeout", "10m", check=False)

    print("\nWINDOW   READ P99  WRITE P99")
    worst_p99_ms = 0.0
    for window in report["windows"]:
        read_ms, write_ms = window["reads"]["p99_ms"], window["writes"]["p99_ms"]
        worst_p99_ms = max(worst_p99_ms, read_ms, write_ms)
        print(f"{window['start_s']:4.0f} s {read_ms:7.1f} ms {write_ms:7.1f} ms")
    rate_mb = status["moved_bytes"] / duration_s / 1e6
    print(
        f"\nMoved {status['moved_bytes'] / 1e6:,.0f} MB in {duration_s:.1f} s"
        f" (then {status['state']}): {rate_mb:,.1f} MB/s,"
        f" {rate_mb / arguments.nodes_per_rack:.1f} MB/s per new node."
    )
    cores = ", ".join(f"{role} {usage[role] / duration_s / 1e6:.1f}" for role in ROLES)
    print(
        f"Meanwhile the disk wrote {usage['disk_written_bytes'] / duration_s / 1e6:,.0f} MB/s and"
        f" read {usage['disk_read_bytes'] / duration_s / 1e6:,.0f} MB/s. Cores: {cores}."
    )
    seconds = report["timeline"][START_DELAY_S:START_DELAY_S + math.ceil(duration_s)]
    print("p99 of all requests in those seconds, in ms:",
          *(f"{second['p99_ms']:.0f}" for second in seconds))
    if count_failed_requests(report) > 0 or audit.returncode != 0:
        print(f"The run does not count: a request or the audit failed.\n{audit.stdout}")
        return 1
    verdict = "stayed within" if worst_p99_ms <= P99_LIMIT_MS else "EXCEEDED"
    print(f"p99 {verdict} {P99_LIMIT_MS} ms.")
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
