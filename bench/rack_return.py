"""Leases, stops and restarts one rack under load, and prints the latency and cost of each second.

It is the maintenance cycle without the rebalance and the frozen node, and with fewer objects.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    make_load_options,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import JsonObject, LocalCluster, wait_until
from harness.load import count_failed_requests, preload_objects, start_load
from harness.usage import read_disk_counters, read_network_counters

LEASE_TIME_S = 5
STOP_TIME_S = 8


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("rack-return", __doc__, "--gateways 4 --rate 10000")
    parser.set_defaults(nodes_per_rack=20)
    add_load_arguments(parser, default_rate=35000)
    add = parser.add_argument
    add("--objects", type=make_integer_parser(1), default=20000, help="objects of the preload")
    add("--absence", type=make_integer_parser(1), default=40, help="seconds without the rack")
    add("--tail", type=make_integer_parser(1), default=15, help="seconds of load after its return")
    return parser.parse_args()


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0.0, monotonic_time - time.monotonic()))


def sample_host(directory: Path, start_time: float, duration_s: int) -> list["Counter[str]"]:
    """Returns what the whole machine has consumed in each second."""
    samples = []
    for second in range(duration_s + 1):
        sleep_until(start_time + second)
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:8]]
        cpu = {"busy_ticks": sum(ticks) - ticks[3] - ticks[4]}
        samples.append(Counter({**cpu, **read_disk_counters(directory), **read_network_counters()}))
    return [later - earlier for earlier, later in zip(samples, samples[1:])]


def service_rack(cluster: LocalCluster, start_time: float, absence_s: int) -> dict[str, float]:
    """Returns the time of each step, from `start_time`."""
    step_times_s = {}

    def record_step(name: str, time_s: float = 0) -> None:
        sleep_until(start_time + time_s)
        step_times_s[name] = time.monotonic() - start_time

    def has_caught_up() -> bool:
        return all(node["up"] and not node["catching_up"] for node in cluster.get_status()["nodes"])

    leader = cluster.get_status()["monitors"]["leader"]
    monitors = cluster.list_processes("monitor")
    rack = next(monitor["rack"] for monitor in monitors if monitor["name"] != leader)
    record_step("lease", LEASE_TIME_S)
    cluster.run_command("maintenance", "request", "--rack", rack, "--duration", "30m")
    record_step("granted")
    record_step("stop", STOP_TIME_S)
    cluster.run_local("stop", "--rack", rack)
    record_step("return", STOP_TIME_S + absence_s)
    cluster.run_local("start", "--rack", rack)
    wait_until(has_caught_up, "every node has caught up", timeout_s=600, interval_s=0.5)
    record_step("caught up")
    cluster.run_command("maintenance", "release", "--rack", rack)
    return step_times_s


def print_figures(
    report: JsonObject, samples: list["Counter[str]"], step_times_s: dict[str, float]
) -> None:
    print("SECOND  P50  P99  MAX CORES KPACKETS FLUSHES MB/S")
    for second, (latency, host) in enumerate(zip(report["timeline"], samples)):
        if second < LEASE_TIME_S - 1 or STOP_TIME_S + 2 < second < step_times_s["return"] - 2:
            continue
        steps = [name for name, time_s in step_times_s.items() if int(time_s) == second]
        print(f"{second:6} {latency['p50_ms']:4.0f} {latency['p99_ms']:4.0f}"
              f" {latency['max_ms']:4.0f} {host['busy_ticks'] / 100:5.1f}"
              f" {host['network_packets'] / 1e3:8.0f} {host['disk_flushes']:7}"
              f" {host['disk_written_bytes'] / 1e6:4.0f} {', '.join(steps)}".rstrip())
    print("Write p99 of each window, ms:",
          " ".join(f"{window['writes']['p99_ms']:.0f}" for window in report["windows"]))
    print(f"Failed requests: {count_failed_requests(report)}")
    print(f"Lease granted in {step_times_s['granted'] - step_times_s['lease']:.2f} s")
    print(f"Back to 12 pieces in {step_times_s['caught up'] - step_times_s['return']:.2f} s")


def run_benchmark() -> int:
    arguments = parse_arguments()
    duration_s = STOP_TIME_S + arguments.absence + arguments.tail
    load_arguments = ("--skip-preload", f"--rate={arguments.rate}", f"--duration={duration_s}")
    workload = {**json.loads(arguments.workload.read_text()), "object_count": arguments.objects}
    with tempfile.NamedTemporaryFile("w") as file, start_benchmark_cluster(arguments) as cluster:
        Path(file.name).write_text(json.dumps(workload))
        options = replace(make_load_options(arguments), workload_path=Path(file.name))
        if count_failed_requests(preload_objects(cluster, options)):
            raise RuntimeError("the preload has failed requests")
        with start_load(cluster, options, *load_arguments) as load, ThreadPoolExecutor() as pool:
            load.wait_for_timed_phase()
            start_time = time.monotonic()
            sampling = pool.submit(sample_host, cluster.directory, start_time, duration_s)
            step_times_s = service_rack(cluster, start_time, arguments.absence)
            report = load.wait_for_report()
    if arguments.output:
        results = {"load_report": report, "start_time": start_time, "step_times_s": step_times_s}
        arguments.output.write_text(json.dumps(results))
    print_figures(report, sampling.result(), step_times_s)
    return 1 if count_failed_requests(report) else 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
