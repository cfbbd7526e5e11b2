"""Measures the machine beside a load, to tell a slow host from a slow cluster."""

import os
import statistics
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from harness.usage import read_disk_counters

WINDOW_S = 10  # That of s3load.
SYNC_INTERVAL_S = 0.1


@dataclass(frozen=True)
class HostWindow:
    """Means over one window. They include every process of the machine."""

    busy_cores: float
    stolen_cores: float
    disk_requests_per_s: float
    disk_mb_per_s: float
    mean_sync_ms: float  # Of the probe's own write of one page, with fdatasync.


def read_host_counters(directory: Path) -> tuple[float, ...]:
    """Returns the cumulative counters of the first four fields of HostWindow."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, _idle, _iowait, irq, softirq, steal = ticks
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    disk = read_disk_counters(directory)
    return (
        (user + nice + system + irq + softirq) / ticks_per_s,
        steal / ticks_per_s,
        disk.get("disk_reads", 0) + disk.get("disk_writes", 0),
        (disk.get("disk_read_bytes", 0) + disk.get("disk_written_bytes", 0)) / 1e6,
    )


class HostProbe:
    """A context whose exit ends the sampling."""

    def __init__(self, directory: Path) -> None:
        self.windows: list[HostWindow] = []
        self._directory = directory
        self._is_stopping = threading.Event()
        self._thread: threading.Thread | None = None

    def __enter__(self) -> "HostProbe":
        return self

    def __exit__(self, *_exception: object) -> None:
        self._is_stopping.set()
        if self._thread:
            self._thread.join()

    def start_sampling(self, duration_s: float) -> None:
        self._thread = threading.Thread(target=self._sample_windows, args=(duration_s,))
        self._thread.start()

    def _sample_windows(self, duration_s: float) -> None:
        start_time = time.monotonic()
        with (self._directory / "host-probe").open("wb", buffering=0) as file:
            while len(self.windows) * WINDOW_S < duration_s and not self._is_stopping.is_set():
                end_s = min(duration_s, (len(self.windows) + 1) * WINDOW_S)
                self.windows.append(self._sample_window(file.fileno(), start_time + end_s))

    def _sample_window(self, descriptor: int, end_time: float) -> HostWindow:
        start_time = time.monotonic()
        initial_counters = read_host_counters(self._directory)
        sync_durations_s = []
        while True:
            sync_time = time.monotonic()
            os.pwrite(descriptor, os.urandom(4096), 0)
            os.fdatasync(descriptor)
            sync_durations_s.append(time.monotonic() - sync_time)
            if self._is_stopping.wait(SYNC_INTERVAL_S) or time.monotonic() >= end_time:
                break
        duration_s = time.monotonic() - start_time
        busy, stolen, requests, megabytes = (
            (final - initial) / duration_s
            for initial, final in zip(initial_counters, read_host_counters(self._directory))
        )
        mean_sync_ms = statistics.mean(sync_durations_s) * 1e3
        return HostWindow(busy, stolen, requests, megabytes, mean_sync_ms)
