"""What each machine measures during a load, and the merged report of all machines."""

import json
import os
import re
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from harness.cluster import JsonObject
from harness.load import count_failed_requests
from harness.machine import GATEWAY_PORT, MONITOR_PORT, Machine
from harness.usage import read_cpu_microseconds

WINDOW_S = 10


def read_cpu_seconds(machine: Machine) -> dict[str, float]:
    """Returns the cumulative CPU time of the machine, and that of its daemons by "ROLE PID"."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    tick_rate = os.sysconf("SC_CLK_TCK")
    seconds = {"machine": sum(ticks[:3] + ticks[5:7]) / tick_rate, "steal": ticks[7] / tick_rate}
    for daemon in machine.daemons:
        if pid := machine.find_pid(daemon):
            seconds[f"{daemon.role} {pid}"] = read_cpu_microseconds(pid) / 1e6
    return seconds


def read_round_trips_ms(host: str) -> list[float]:
    """Returns TCP's smoothed round trip of each connection from `host` to a monitor or a node."""
    selector = f"src {host} and dport >= :{MONITOR_PORT} and dport < :{GATEWAY_PORT}"
    output = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", selector], text=True)
    return [float(value) for value in re.findall(r" rtt:([\d.]+)", output)]


def sample_windows(machine: Machine, duration_s: int) -> list[JsonObject]:
    windows = []
    start_time, previous = time.monotonic(), read_cpu_seconds(machine)
    for end_s in range(WINDOW_S, duration_s + 1, WINDOW_S):
        time.sleep(max(0.0, start_time + end_s - time.monotonic()))
        current = read_cpu_seconds(machine)
        cores = {name: (current[name] - previous.get(name, 0)) / WINDOW_S for name in current}
        round_trips_ms = read_round_trips_ms(machine.host) if machine.find_gateway() else []
        windows.append({"cores": cores, "round_trips_ms": round_trips_ms})
        previous = current
    return windows


def compute_percentile(counts: "Counter[float]", quantile: float) -> float:
    remaining_count = quantile * sum(counts.values())
    for value in sorted(counts):
        remaining_count -= counts[value]
        if remaining_count <= 0:
            return value
    return 0


def format_percentiles(counts: "Counter[float]") -> str:
    return f"{compute_percentile(counts, 0.5):.1f}, {compute_percentile(counts, 0.99):.1f}"


def summarize_window(loads: list[JsonObject], samples: list[JsonObject]) -> dict[str, str]:
    row = {"WINDOW": f"{loads[0]['start_s']} s"}
    for kind in ("read", "write"):
        latencies_ms: Counter[float] = Counter()
        for load in loads:
            for bound_us, count in load[f"{kind}_histogram_us"].items():
                latencies_ms[int(bound_us) / 1000] += count
        row[f"{kind.upper()} MS"] = format_percentiles(latencies_ms)
    row["ROUND TRIP MS"] = format_percentiles(
        Counter(value for sample in samples for value in sample["round_trips_ms"])
    )
    cores_by_role = defaultdict(list)
    for sample in samples:
        for name, cores in sample["cores"].items():
            cores_by_role[name.split()[0]].append(cores)
    for role in ("gateway", "node", "monitor", "machine", "steal"):
        values = cores_by_role[role] or [0]
        row[role.upper()] = f"{statistics.median(values):.2f}, {max(values):.2f}"
    return row


def print_report(paths: list[Path]) -> int:
    """Merges the result files of one load. Returns the number of failed requests."""
    results = [json.loads(path.read_text()) for path in paths]
    loads = [result["load"] for result in results if result["load"]]
    if not loads:
        raise RuntimeError(f"none of the {len(paths)} result files is that of a gateway's machine")
    print("Times are the median and the p99 of all samples; cores are the median and the maximum.")
    for index, windows in enumerate(zip(*(load["windows"] for load in loads))):
        samples = [sample for result in results for sample in result["windows"][index:index + 1]]
        row = summarize_window(list(windows), samples)
        for cells in (row.values(),) if index else (row.keys(), row.values()):
            print("".join(f"{cell:>15}" for cell in cells))
    totals = [load["total"] for load in loads]
    failure_count = sum(map(count_failed_requests, loads))
    errors: Counter[str] = sum((Counter(total["errors"]) for total in totals), Counter())
    print(
        f"{sum(total['count'] for total in totals):,} requests at"
        f" {sum(total['ops_per_s'] for total in totals):,.0f}/s, {failure_count} failed"
        f" {dict(errors)}, longest wait {max(total['max_ms'] for total in totals):.0f} ms"
    )
    for result in results:
        for name, value in result["figures"].items():
            print(f"{name}: {value}")
    return failure_count
