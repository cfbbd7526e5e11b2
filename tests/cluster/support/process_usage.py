"""The resource counters that Linux keeps for a cluster's processes."""

import re
from pathlib import Path

from support.observed_cluster import ObservedCluster


def _read_field(pid: int, file_name: str, field: str) -> int:
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return int(re.findall(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[0])


def get_peak_memory_bytes(cluster: ObservedCluster, name: str) -> int:
    return _read_field(cluster.get_process(name)["pid"], "status", "VmHWM") << 10


def count_node_read_bytes(cluster: ObservedCluster) -> int:
    return sum(_read_field(node["pid"], "io", "rchar") for node in cluster.list_processes("node"))
