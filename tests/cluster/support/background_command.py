"""Operator commands that run beside a test, and the shell commands that a roll executes."""

import contextlib
import json
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import DODECA_PATH, JsonObject, wait_until
from support.observed_cluster import ObservedCluster


class BackgroundCommand:
    """An operator command with --json, whose progress can be read while it runs."""

    def __init__(self, process: "subprocess.Popen[str]", progress_path: Path) -> None:
        self.process = process
        self._progress_path = progress_path

    def wait_for_progress(self, text: str) -> None:
        def has_text() -> bool:
            has_ended = self.process.poll() is not None
            progress = self._progress_path.read_text()
            assert text in progress or not has_ended, progress
            return text in progress

        wait_until(has_text, f"the progress contains {text!r}")

    def wait_for_report(self, expected_status: int = 0) -> JsonObject:
        output, _ = self.process.communicate(timeout=300)
        assert self.process.returncode == expected_status, output
        report: JsonObject = json.loads(output)
        return report


@contextlib.contextmanager
def start_command(cluster: ObservedCluster, *arguments: str) -> Iterator[BackgroundCommand]:
    config_flag = f"--config={cluster.read_description()['config']}"
    with tempfile.NamedTemporaryFile(dir=cluster.directory) as progress:
        process = subprocess.Popen(
            # A shell starts a background job, which the test run may be, with SIGINT ignored.
            ["env", "--default-signal=INT,HUP", DODECA_PATH, *arguments, config_flag, "--json"],
            stdout=subprocess.PIPE,
            stderr=progress,
            text=True,
        )
        try:
            yield BackgroundCommand(process, Path(progress.name))
        finally:
            process.kill()
            process.wait()
            print(Path(progress.name).read_text())


def make_local_command(cluster: ObservedCluster, *commands: str, role: str = "node") -> str:
    """Returns a template that runs `dodeca local` with each of `commands`."""
    prefix = shlex.join([str(DODECA_PATH), "local"])
    flags = f"--dir={shlex.quote(str(cluster.directory))} --{role} {{{role}}}"
    return " && ".join(f"{prefix} {command} {flags}" for command in commands)


def make_swap_flag(cluster: ObservedCluster) -> str:
    return "--exec=" + make_local_command(cluster, "stop", "replace-disk", "start")


def make_log_command(path: Path, role: str = "node") -> str:
    return f"echo {{{role}}} >> {shlex.quote(str(path))}"


def make_gate_command(path: Path) -> str:
    """Returns a command that ends once `path` exists, or its directory is gone."""
    directory = shlex.quote(str(path.parent))
    return f"until [ -e {shlex.quote(str(path))} ] || [ ! -d {directory} ]; do sleep 0.1; done"


def read_names(path: Path) -> list[str]:
    return path.read_text().split() if path.exists() else []
