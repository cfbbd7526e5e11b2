"""The hard disk model of the benchmarks."""

import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import BUILD_DIRECTORY

LIBRARY_PATH = BUILD_DIRECTORY / "libdisk_model.so"
SEEK_DURATION_S = 0.008
WRITE_COUNT = 50
# The calls of a small write of the baseline, release 0.3.0, on ext4 without a journal.
SCRIPT = f"""
import ctypes, os, time
libc = ctypes.CDLL(None)
file = os.open("r01n01/log.journal", os.O_WRONLY | os.O_CREAT)
directory = os.open(".", os.O_RDONLY)
start_time = time.monotonic()
for _ in range({WRITE_COUNT}):
    assert libc.pwrite(file, b"x", ctypes.c_size_t(1), ctypes.c_long(0)) == 1
    assert libc.fdatasync(directory) == 0
print(time.monotonic() - start_time)
"""


def test_flush_through_another_directory_costs_a_seek(tmp_path: Path) -> None:
    (tmp_path / "r01n01").mkdir()
    output = subprocess.check_output(
        [sys.executable, "-c", SCRIPT],
        cwd=tmp_path,
        env={**os.environ, "LD_PRELOAD": str(LIBRARY_PATH)},
    )
    assert float(output) >= WRITE_COUNT * SEEK_DURATION_S
