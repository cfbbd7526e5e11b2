"""Runs one workload on a fresh, healthy cluster, and prints its rate and its cost per request."""

import argparse
import os
from collections import Counter
from pathlib import Path

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    parse_workload_path,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import LocalCluster
from harness.load import LoadOptions, count_failed_requests, start_load

ROLES = ("gateway", "node", "monitor")


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("throughput", __doc__, "--workload small-put --seed 2")
    parser.set_defaults(node_capacity="4GiB")
    add = parser.add_argument
    add("--workload", type=parse_workload_path, default="small-get", help="name or JSON file")
    add("--rate", type=make_integer_parser(0), default=0, help="requests/s; 0 is a closed loop")
    add("--connections", type=make_integer_parser(1), help="instead of the workload's")
    add("--duration", type=make_integer_parser(1), default=10, help="seconds of load")
    add("--seed", type=make_integer_parser(0), default=1, help="seed of the load")
    add("--max-write-bytes", type=make_integer_parser(1), default=20 * 10**9,
        help="end the load after writing this many object bytes")
    return parser.parse_args()


def measure_cpu_ticks(cluster: LocalCluster) -> "Counter[str]":
    """Returns the user and system time of the cluster's processes in clock ticks, by role."""
    ticks: Counter[str] = Counter()
    for process in cluster.read_description()["processes"]:
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        ticks[process["role"]] += int(fields[11]) + int(fields[12])
    return ticks


def run_benchmark() -> int:
    arguments = parse_arguments()
    load_arguments = [
        f"--rate={arguments.rate}",
        f"--duration={arguments.duration}",
        f"--max-write-bytes={arguments.max_write_bytes}",
    ]
    if arguments.connections:
        load_arguments.append(f"--connections={arguments.connections}")
    options = LoadOptions(arguments.workload, seed=arguments.seed)
    with start_benchmark_cluster(arguments) as cluster:
        with start_load(cluster, options, *load_arguments) as load:
            load.wait_for_timed_phase()
            initial_ticks = measure_cpu_ticks(cluster)
            report = load.wait_for_report()
        ticks = measure_cpu_ticks(cluster) - initial_ticks

    total = report["total"]
    us_per_tick_and_request = 1e6 / os.sysconf("SC_CLK_TCK") / total["count"]
    costs = [f"{role} {ticks[role] * us_per_tick_and_request:.0f}" for role in ROLES]
    costs.append(f"load generator {report['cpu_s'] * 1e6 / total['count']:.0f}")
    for name, operation in report["operations"].items():
        print(f"{name:10} p50 {operation['p50_ms']:7.1f} ms   p99 {operation['p99_ms']:7.1f} ms")
    failed_count = count_failed_requests(report)
    print(f"CPU us per request: {', '.join(costs)}")
    print(f"Errors: {failed_count} {total['errors'] or ''}")
    print(f"{arguments.workload.stem}: {total['ops_per_s']:.0f} requests/s,"
          f" {total['mb_per_s']:.0f} MB/s")
    return 1 if failed_count else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
