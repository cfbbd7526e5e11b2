"""Daemons that a test runs itself, beside those of `dodeca local`."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import DODECA_PATH, wait_until


@contextlib.contextmanager
def run_daemon(
    log_path: Path, *arguments: str, descriptor_limit: int = 1024
) -> Iterator["subprocess.Popen[bytes]"]:
    """Enters the context when the daemon listens or has exited, and ends it with SIGTERM."""
    command = ["prlimit", f"--nofile={descriptor_limit}", str(DODECA_PATH), *arguments]
    with log_path.open("wb") as log:
        daemon = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        wait_until(
            lambda: daemon.poll() is not None or "listens on" in log_path.read_text(),
            "the daemon listens or has exited",
        )
        yield daemon
        daemon.terminate()
        daemon.wait(timeout=60)
    finally:
        daemon.kill()
        daemon.wait()
