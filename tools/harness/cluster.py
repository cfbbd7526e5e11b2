"""A local cluster, controlled only through the `dodeca` command."""

import abc
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Optional, TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / "build" / "release"
DODECA_PATH = Path(os.environ.get("DODECA_BINARY", BUILD_DIRECTORY / "dodeca"))
COMMAND_TIMEOUT_S = 900

JsonObject = dict[str, Any]
T = TypeVar("T")


class CommandError(RuntimeError):
    """A command exited with a non-zero status."""

    def __init__(self, result: "subprocess.CompletedProcess[str]") -> None:
        super().__init__(
            f"{' '.join(map(str, result.args))} exited with status {result.returncode}:\n"
            f"{result.stdout[-4000:]}{result.stderr[-4000:]}"
        )
        self.result = result


def run_dodeca(
    *arguments: str,
    check: bool = True,
    config_path: Optional[Path] = None,
    timeout_s: float = COMMAND_TIMEOUT_S,
    prefix: Sequence[str] = (),
) -> "subprocess.CompletedProcess[str]":
    """Runs `dodeca`. With `check`, a non-zero exit status raises CommandError."""
    environment = {name: value for name, value in os.environ.items() if name != "DODECA_CONFIG"}
    if config_path is not None:
        environment["DODECA_CONFIG"] = str(config_path)
    result = subprocess.run(
        [*prefix, str(DODECA_PATH), *arguments],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_s,
    )
    if check and result.returncode != 0:
        raise CommandError(result)
    return result


def wait_until(
    predicate: Callable[[], T], description: str, timeout_s: float = 120, interval_s: float = 0.1
) -> T:
    """Returns the first true result of `predicate`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} expired while waiting until {description}")
        time.sleep(interval_s)
    return result


class OperatorClient(abc.ABC):
    """Runs the operator's commands on one cluster."""

    @abc.abstractmethod
    def get_config_path(self) -> Path:
        """Returns the path of the cluster's admin.toml."""

    def make_client_prefix(self) -> list[str]:
        return []

    def run_command(
        self, *arguments: str, check: bool = True
    ) -> "subprocess.CompletedProcess[str]":
        prefix = self.make_client_prefix()
        return run_dodeca(
            *arguments, check=check, config_path=self.get_config_path(), prefix=prefix
        )

    def query_json(self, *arguments: str) -> JsonObject:
        output: JsonObject = json.loads(self.run_command(*arguments, "--json").stdout)
        return output

    def get_status(self) -> JsonObject:
        return self.query_json("status")

    def has_all_pieces(self) -> bool:
        """Returns whether every placement group has 12 available pieces."""
        groups = self.get_status()["placement_groups"]
        return bool(groups["by_available_pieces"].get("12") == groups["total"])


class LocalCluster(OperatorClient):
    """The cluster that `dodeca local` keeps in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def read_description(self) -> JsonObject:
        """Returns the content of cluster.json."""
        description: JsonObject = json.loads((self.directory / "cluster.json").read_text())
        return description

    def list_processes(self, role: str, rack: Optional[str] = None) -> list[JsonObject]:
        return [
            process
            for process in self.read_description()["processes"]
            if process["role"] == role and rack in (None, process["rack"])
        ]

    def make_client_prefix(self) -> list[str]:
        """Returns the start of a command line that keeps a client on the nodes' CPUs.

        Linux shares a CPU among sessions, and the cluster's weight is divided among all CPUs. A
        client would thus take nine tenths of the CPU of a pinned gateway thread.
        """
        cpus: set[int] = set()
        for node in self.list_processes("node"):
            with contextlib.suppress(ProcessLookupError):
                cpus |= os.sched_getaffinity(node["pid"]) if node["pid"] else set()
        return ["taskset", "--cpu-list", ",".join(map(str, sorted(cpus)))] if cpus else []

    def run_local(self, command: str, *arguments: str) -> None:
        """Runs `dodeca local COMMAND` on this cluster."""
        run_dodeca("local", command, "--dir", str(self.directory), *arguments)

    def get_config_path(self) -> Path:
        return Path(self.read_description()["config"])


@contextlib.contextmanager
def start_cluster(
    directory: Path, up_arguments: Sequence[str] = (), keeps_data: bool = False
) -> Iterator[LocalCluster]:
    """Runs a cluster in `directory`, which is removed afterwards unless `keeps_data` is set."""
    cluster = LocalCluster(directory)
    try:
        cluster.run_local("up", *up_arguments)
        yield cluster
    finally:
        if (directory / "cluster.json").exists():
            cluster.run_local("down")
        if not keeps_data:
            shutil.rmtree(directory, ignore_errors=True)
