"""Runs the maintenance cycle on a fresh local cluster, and prints its figures.

With a --seed that is a multiple of 3, it services the rack of the monitor leader.
"""

import argparse
import json
import math
import os
from dataclasses import asdict

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    make_load_options,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cycle import FULL_CYCLE_S, CycleOptions, CycleResult, MaintenanceCycle
from harness.load import count_failed_requests

P99_LIMIT_MS = 50
MIN_MOVED_RATIO = 0.9


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(
        "maintenance-cycle", __doc__, "--nodes-per-rack 20 --rate 500 --seed 3"
    )
    parser.set_defaults(nodes_per_rack=3)
    add_load_arguments(parser, default_rate=2000)
    add = parser.add_argument
    add("--duration", type=make_integer_parser(10), default=FULL_CYCLE_S, help="seconds of load")
    add("--kill", action="store_true", help="kill the rack and the node, with SIGKILL")
    add("--demo", action="store_true", help="use the defaults of a short run sized to the machine")
    if parser.parse_args().demo:
        core_count = len(os.sched_getaffinity(0))
        parser.set_defaults(
            nodes_per_rack=3 if core_count >= 16 else 1,
            workload="demo",
            rate=min(2000, 100 * core_count),
            duration=30,
        )
    return parser.parse_args()


def print_figures(result: CycleResult) -> None:
    report = result.load_report
    total = report["total"]
    print(
        "\nWINDOW   READ P99  WRITE P99  FIRST BYTE P99  LONGEST WAIT  ERRORS    MB/S"
        "  CORES  STEAL  DISK IO/S  DISK MB/S  PROBE SYNC"
    )
    for window, host in zip(report["windows"], result.host_windows):
        reads, writes = window["reads"], window["writes"]
        print(
            f"{window['start_s']:4.0f} s {reads['p99_ms']:7.1f} ms {writes['p99_ms']:7.1f} ms"
            f" {window['first_byte']['p99_ms']:12.1f} ms"
            f" {max(reads['max_ms'], writes['max_ms']):10.1f} ms"
            f" {reads['error_count'] + writes['error_count']:7}"
            f" {reads['mb_per_s'] + writes['mb_per_s']:7.0f}"
            f" {host.busy_cores:6.1f} {host.stolen_cores:6.1f} {host.disk_requests_per_s:10.0f}"
            f" {host.disk_mb_per_s:10.0f} {host.mean_sync_ms:8.1f} ms"
        )
    grants = " and ".join(f"{duration_s:.2f} s" for duration_s in result.grant_durations_s)
    durations_s = result.catch_up_durations_s
    catch_ups = ", ".join(
        f"{fraction:.0%} after {durations_s[math.ceil(fraction * len(durations_s)) - 1]:.1f} s"
        for fraction in (0.5, 0.9, 1)
    )
    rows = {
        "Requests": f"{total['count']:,} at {total['ops_per_s']:,.0f}/s,"
        f" {total['mb_per_s']:,.1f} MB/s",
        "Worst window p99": f"{get_worst_p99_ms(result):.1f} ms",
        "Longest wait": f"{total['max_ms']:.1f} ms",
        "From each step on": format_waits_by_step(result),
        "Errors": f"{count_failed_requests(report)} ({report['wrong']} wrong,"
        f" {report['stale']} stale) {total['errors'] or ''}",
        "Bytes rebuilt": f"{result.traffic['rebuilt_bytes']:,}",
        "Bytes caught up": f"{result.traffic['catch_up_bytes']:,}",
        "Bytes moved": f"{result.moved_bytes:,} of {result.planned_bytes:,} planned"
        f" ({result.moved_bytes / max(1, result.planned_bytes):.0%})",
        "Leases granted in": grants,
        "Lease refused in": f"{result.refusal_duration_s:.3f} s",
        "Back to 12 pieces": f"{result.recovery_duration_s:.2f} s after the rack's return",
        "Nodes caught up": catch_ups,
        "Audit": "passed" if result.has_audit_passed else "FAILED",
    }
    print()
    for label, value in rows.items():
        print(f"{label:19}{value}".rstrip())


def format_waits_by_step(result: CycleResult) -> str:
    """Lists the longest wait of the requests that ended between each step and the next."""
    timeline = result.load_report["timeline"]
    starts = [int(time_s) for time_s in result.step_times_s.values()]
    waits = []
    for name, start, end in zip(result.step_times_s, starts, starts[1:] + [len(timeline)]):
        if seconds := timeline[start:max(end, start + 1)]:
            waits.append(f"{name} {max(second['max_ms'] for second in seconds):.0f} ms")
    return ", ".join(waits)


def get_worst_p99_ms(result: CycleResult) -> float:
    windows = result.load_report["windows"]
    return float(max(window[kind]["p99_ms"] for window in windows for kind in ("reads", "writes")))


def list_violated_conditions(result: CycleResult, options: CycleOptions) -> list[str]:
    violations = {
        "a request failed or returned wrong data": count_failed_requests(result.load_report) > 0,
        "pieces were rebuilt": result.traffic["rebuilt_bytes"] > 0,
        f"the rebalance moved less than {MIN_MOVED_RATIO:.0%} of its plan":
            result.moved_bytes < MIN_MOVED_RATIO * result.planned_bytes,
        "the maintenance did not finish under the load": result.steps_end_s > options.duration_s,
        "the audit failed": not result.has_audit_passed,
    }
    return [description for description, is_violated in violations.items() if is_violated]


def run_benchmark() -> int:
    arguments = parse_arguments()
    options = CycleOptions(
        load=make_load_options(arguments),
        rate=arguments.rate,
        duration_s=arguments.duration,
        takes_leader_rack=arguments.seed % 3 == 0,
        kills_processes=arguments.kill,
    )
    print("Each object is stored as 8 data and 4 parity pieces, one per rack.")
    with start_benchmark_cluster(arguments) as cluster:
        cycle = MaintenanceCycle(cluster, options, lambda step: print(step, flush=True))
        result = cycle.run_cycle()
    if arguments.output:
        arguments.output.write_text(json.dumps(asdict(result)))

    print_figures(result)
    if violations := list_violated_conditions(result, options):
        print(f"\nThe run does not count: {'; '.join(violations)}.")
        return 1
    is_within_limit = get_worst_p99_ms(result) <= P99_LIMIT_MS
    print(
        f"\nThe run counts, and p99 {'stayed within' if is_within_limit else 'EXCEEDED'}"
        f" {P99_LIMIT_MS} ms in {'every' if is_within_limit else 'a'} window."
    )
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
