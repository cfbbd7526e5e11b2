"""Runs the nodes of a local cluster on bench/disk_model, and reads its counters."""

import contextlib
import os
import struct
import tempfile
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import BUILD_DIRECTORY, JsonObject, LocalCluster

COUNTER_DIRECTORY_VARIABLE = "DISK_MODEL_COUNTER_DIRECTORY"
# The demotion of the last blocks is over once the disks have been idle this long.
IDLE_SECONDS = 1.5


@dataclass(frozen=True)
class DiskCounters:
    busy_seconds: float
    seek_count: int
    byte_count: int

    def __sub__(self, other: "DiskCounters") -> "DiskCounters":
        return DiskCounters(
            self.busy_seconds - other.busy_seconds,
            self.seek_count - other.seek_count,
            self.byte_count - other.byte_count,
        )


@contextlib.contextmanager
def use_disk_model(page_cache_bytes: int) -> Iterator[None]:
    """Applies the model to the clusters that start within the context."""
    with tempfile.TemporaryDirectory(prefix="disk-counters-") as counter_directory:
        variables = {
            "LD_PRELOAD": str(BUILD_DIRECTORY / "libdisk_model.so"),
            "DISK_MODEL_CACHE_BYTES": str(page_cache_bytes),
            COUNTER_DIRECTORY_VARIABLE: counter_directory,
        }
        os.environ.update(variables)
        try:
            yield
        finally:
            for name in variables:
                del os.environ[name]


def read_disk_counters(nodes: Iterable[JsonObject]) -> DiskCounters:
    """Returns the sums over the hard disks of `nodes`, which are processes of cluster.json."""
    directory = Path(os.environ[COUNTER_DIRECTORY_VARIABLE])
    rows = [struct.unpack("3Q", (directory / str(node["pid"])).read_bytes()) for node in nodes]
    busy_nanoseconds, seek_count, byte_count = map(sum, zip(*rows))
    return DiskCounters(busy_nanoseconds / 1e9, seek_count, byte_count)


def wait_for_idle_disks(cluster: LocalCluster) -> None:
    previous = None
    while previous != (current := read_disk_counters(cluster.list_processes("node"))):
        previous = current
        time.sleep(IDLE_SECONDS)
