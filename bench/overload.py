"""Measures the peak rate of a workload, then offers a multiple of it, and prints the goodput."""

import argparse
import dataclasses
import statistics
import time

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    parse_workload_path,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject, LocalCluster, wait_until
from harness.load import LoadOptions, start_load


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("overload", __doc__, "--workload large-put --duration 20")
    parser.set_defaults(node_capacity="4GiB")
    add = parser.add_argument
    add("--workload", type=parse_workload_path, default="small-put", help="name or JSON file")
    add("--factor", type=make_integer_parser(1), default=5, help="offered rate over the peak")
    add("--connections", type=make_integer_parser(1), default=8000, help="during the overload")
    add("--peak-duration", type=make_integer_parser(1), default=8, help="seconds of closed loop")
    add("--duration", type=make_integer_parser(2), default=24, help="seconds of overload")
    return parser.parse_args()


def run_phase(cluster: LocalCluster, options: LoadOptions, *arguments: str) -> JsonObject:
    with start_load(cluster, options, *arguments) as load:
        return load.wait_for_report()


def run_benchmark() -> int:
    arguments = parse_arguments()
    options = LoadOptions(arguments.workload, bucket="peak")
    with start_benchmark_cluster(arguments) as cluster:
        peak = run_phase(cluster, options, "--rate=0", f"--duration={arguments.peak_duration}")
        peak_rate = peak["total"]["ops_per_s"]
        overload = run_phase(
            cluster,
            dataclasses.replace(options, bucket="overload"),
            f"--rate={arguments.factor * peak_rate:.0f}",
            f"--connections={arguments.connections}",
            f"--duration={arguments.duration}",
        )
        end_time = time.monotonic()
        wait_until(cluster.has_all_pieces, "every group has 12 pieces")
        catch_up_duration_s = time.monotonic() - end_time
        down_events = cluster.query_json("events", "--code=NODE_DOWN")["events"]
    # The gateways refuse requests only after some seconds of overload.
    seconds = overload["timeline"][arguments.duration // 2:arguments.duration]
    goodput = statistics.mean(second["ops_per_s"] for second in seconds)
    median_ms = statistics.median(second["p50_ms"] for second in seconds)
    print(f"Peak: {peak_rate:.0f} requests/s")
    print(f"Second half of the overload: {goodput:.0f} requests/s, {goodput / peak_rate:.0%} of the"
          f" peak; median response after {median_ms:.0f} ms, refusals included")
    print(f"Errors by kind: {overload['total']['errors']}; nodes marked down: {len(down_events)}")
    print(f"Every group had 12 pieces {catch_up_duration_s:.0f} s after the load's end")
    return 1 if overload["wrong"] or overload["stale"] or down_events else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
