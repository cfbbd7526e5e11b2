"""The resources that a cluster consumes."""

import contextlib
import os
import re
import urllib.request
from collections import Counter
from pathlib import Path

from harness.cluster import LocalCluster

ROLES = ("gateway", "node", "monitor")
SECTOR_SIZE = 512
# The indexes and units of the fields of a block device's stat file.
DISK_COUNTERS = {
    "disk_reads": (0, 1),
    "disk_read_bytes": (2, SECTOR_SIZE),
    "disk_writes": (4, 1),
    "disk_written_bytes": (6, SECTOR_SIZE),
    "disk_flushes": (15, 1),
}


def read_cpu_microseconds(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) * 10**6 // os.sysconf("SC_CLK_TCK")


def count_context_switches(pid: int) -> int:
    """Returns how often the present threads of the process have been given a CPU."""
    count = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += int(path.read_text().split()[2])
    return count


def read_disk_counters(directory: Path) -> dict[str, int]:
    """Returns the DISK_COUNTERS of the block device of `directory`, if it is on one."""
    device = directory.stat().st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not disk_path.exists():
        return {}
    fields = disk_path.read_text().split()
    return {name: int(fields[index]) * unit for name, (index, unit) in DISK_COUNTERS.items()}


def count_reads_by_outcome(cluster: LocalCluster) -> "Counter[str]":
    """Returns where the running gateways have found and validated the versions of their reads."""
    pattern = r'^dodeca_gateway_cache_reads_total{outcome="(\w+)"} (\d+)'
    counts: Counter[str] = Counter()
    headers = {"Authorization": f"Bearer {cluster.query_json('viewer-token')['viewer_token']}"}
    for process in cluster.read_description()["processes"]:
        if process["role"] == "gateway":
            request = urllib.request.Request(f"{process['monitoring_url']}/metrics", None, headers)
            with urllib.request.urlopen(request, timeout=10) as file:
                for outcome, count in re.findall(pattern, file.read().decode(), re.MULTILINE):
                    counts[outcome] += int(count)
    return counts


def format_shares(counts: "Counter[str]") -> str:
    total_count = max(1, sum(counts.values()))
    return ", ".join(f"{name} {count / total_count:.1%}" for name, count in counts.items())


def read_network_counters() -> dict[str, int]:
    """Returns the traffic of the loopback interface."""
    fields = Path("/proc/net/dev").read_text().partition("lo:")[2].split()
    return {"network_bytes": int(fields[0]), "network_packets": int(fields[1])}


def measure_usage(cluster: LocalCluster) -> "Counter[str]":
    """Returns cumulative counters: CPU us and switches by role, DISK_COUNTERS and loopback traffic.

    The disk and network counters include the other users of the machine. The disk counters are 0 if
    the cluster's file system is not on one block device.
    """
    usage: Counter[str] = Counter()
    for process in cluster.read_description()["processes"]:
        if Path(f"/proc/{process['pid']}").exists():
            usage[process["role"]] += read_cpu_microseconds(process["pid"])
            usage[f"{process['role']}_switches"] += count_context_switches(process["pid"])
    usage.update(read_disk_counters(cluster.directory))
    usage.update(read_network_counters())
    return usage


def restart_with_cold_caches(cluster: LocalCluster) -> None:
    """Restarts every process, and evicts only the cluster's files from the page cache."""
    cluster.run_local("down")
    for path in cluster.directory.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fsync(file.fileno())  # Dirty pages are not evicted.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.run_local("up")
