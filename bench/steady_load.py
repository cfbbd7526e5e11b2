"""Runs the load of the maintenance cycle without maintenance, and prints its cost per request."""

import argparse
import json
import time
from collections import Counter

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    make_load_options,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject
from harness.host_probe import WINDOW_S, HostProbe, HostWindow
from harness.load import count_failed_requests, preload_objects, start_load
from harness.usage import ROLES, count_reads_by_outcome, format_shares, measure_usage

PIECE_BYTES_PER_OBJECT_BYTE = 12 / 8


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("steady-load", __doc__, "--gateways 4 --rate 17500")
    parser.set_defaults(nodes_per_rack=20)
    add_load_arguments(parser, default_rate=35000)
    parser.add_argument("--duration", type=make_integer_parser(2 * WINDOW_S), default=2 * WINDOW_S,
                        help=f"seconds of load; the first {WINDOW_S} are not measured")
    return parser.parse_args()


def print_figures(report: JsonObject, usage: "Counter[str]", host: HostWindow) -> None:
    """`usage` and `host` cover the windows of `report` after the first."""
    windows = [window for window in report["windows"][1:] if window["reads"]["count"]]
    summaries = {kind: [window[kind] for window in windows] for kind in ("reads", "writes")}
    request_count = sum(summary["count"] for kind in summaries.values() for summary in kind)
    cost = {name: value / request_count for name, value in usage.items()}
    piece_mb_per_s = PIECE_BYTES_PER_OBJECT_BYTE * summaries["writes"][0]["mb_per_s"]
    print(f"Requests: {report['total']['ops_per_s']:.0f}/s, {count_failed_requests(report)} failed")
    print(f"Host: {host.busy_cores:.1f} cores, {host.stolen_cores:.1f} stolen,"
          f" probe sync {host.mean_sync_ms:.1f} ms")
    print(f"Disk: {host.disk_requests_per_s:.0f} requests/s, {host.disk_mb_per_s:.0f} MB/s,"
          f" {host.disk_mb_per_s / max(piece_mb_per_s, 1e-3):.2f} bytes per byte of pieces")
    print(f"Packets per request: {cost['network_packets']:.1f}")
    print("Context switches per request:",
          ", ".join(f"{role} {cost[role + '_switches']:.2f}" for role in ROLES))
    print("CPU us per request:", ", ".join(f"{role} {cost[role]:.0f}" for role in ROLES))
    print("Worst window p50/p99:", ", ".join(
        f"{kind} {max(summary['p50_ms'] for summary in values):.1f}"
        f"/{max(summary['p99_ms'] for summary in values):.1f} ms"
        for kind, values in summaries.items()
    ))


def run_benchmark() -> int:
    arguments = parse_arguments()
    options = make_load_options(arguments)
    load_arguments = (f"--rate={arguments.rate}", f"--duration={arguments.duration}")
    with start_benchmark_cluster(arguments) as cluster, HostProbe(cluster.directory) as probe:
        if count_failed_requests(preload_objects(cluster, options)):
            raise RuntimeError("the preload has failed requests")
        with start_load(cluster, options, "--skip-preload", *load_arguments) as load:
            load.wait_for_timed_phase()
            probe.start_sampling(arguments.duration)
            time.sleep(WINDOW_S)
            initial_usage = measure_usage(cluster)
            report = load.wait_for_report()
        usage = measure_usage(cluster)
        print("Reads, with the warm-up:", format_shares(count_reads_by_outcome(cluster)))
    usage.subtract(initial_usage)
    if arguments.output:
        arguments.output.write_text(json.dumps({"load_report": report, "usage": usage}))
    print_figures(report, usage, probe.windows[1])
    return 1 if count_failed_requests(report) else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
