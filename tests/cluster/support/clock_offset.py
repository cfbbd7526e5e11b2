"""Processes with a wrong wall clock."""

import subprocess
from pathlib import Path

CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* result) {
  const int status = syscall(SYS_clock_gettime, clock_id, result);
  if (clock_id == CLOCK_REALTIME) result->tv_sec += OFFSET_S;
  return status;
}
"""


def build_clock_library(directory: Path, offset_s: int) -> str:
    """Returns a value of LD_PRELOAD that adds `offset_s` to the wall clock."""
    path = f"{directory}/clock{offset_s}.so"
    command = ["clang-19", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-xc", "-", f"-o{path}"]
    subprocess.run(command, input=CLOCK_LIBRARY_SOURCE, text=True, check=True)
    return path
