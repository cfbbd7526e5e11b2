"""Runs a command under the system call filter of the packaged systemd units.

Usage: system_call_filter.py UNIT_SETTINGS_PATH COMMAND...

A refused call kills the process, whereas systemd returns an error that a daemon may ignore.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import seccomp


def expand_names(names: list[str]) -> set[str]:
    """Replaces each of systemd's groups, such as @system-service, with its system calls."""
    system_calls = {name for name in names if not name.startswith("@")}
    groups = sorted(set(names) - system_calls)
    if not groups:
        return system_calls
    output = subprocess.check_output(["systemd-analyze", "syscall-filter", *groups], text=True)
    return system_calls | expand_names(re.findall(r"^ +([@\w-]+)$", output, re.M))


if __name__ == "__main__":
    settings = re.findall(r"^SystemCallFilter=(.*)$", Path(sys.argv[1]).read_text(), re.M)
    system_call_filter = seccomp.SyscallFilter(seccomp.KILL_PROCESS)
    for system_call in expand_names(" ".join(settings).split()):
        if seccomp.resolve_syscall(seccomp.Arch.NATIVE, system_call) >= 0:
            system_call_filter.add_rule(seccomp.ALLOW, system_call)
    system_call_filter.load()
    os.execvp(sys.argv[2], sys.argv[2:])
