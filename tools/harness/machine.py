"""The daemons of one machine, in a cluster that spans separate machines."""

import contextlib
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from harness.cluster import DODECA_PATH, OperatorClient, run_dodeca, wait_until

RACK_COUNT = 12
MONITOR_COUNT = 5
NEW_RACK = f"r{RACK_COUNT + 1}"
MONITOR_PORT = 7000
FIRST_NODE_PORT = 7100
GATEWAY_PORT = 9000


@dataclass(frozen=True)
class Daemon:
    role: str
    name: str
    rack: str
    host: str
    port: int

    def get_address(self) -> str:
        return f"{self.host}:{self.port}"


def plan_daemons(
    storage_hosts: list[str],
    new_rack_hosts: list[str],
    gateway_hosts: list[str],
    nodes_per_host: int,
) -> list[Daemon]:
    """Assigns `storage_hosts` to the racks round-robin. The first ones also run the monitors."""
    daemons = []
    for host_index, host in enumerate(storage_hosts + new_rack_hosts):
        rack = NEW_RACK if host in new_rack_hosts else f"r{host_index % RACK_COUNT + 1:02}"
        if host_index < MONITOR_COUNT:
            daemons.append(Daemon("monitor", f"mon{host_index + 1}", rack, host, MONITOR_PORT))
        for index in range(nodes_per_host):
            name = f"{rack}h{host_index:02}n{index}"
            daemons.append(Daemon("node", name, rack, host, FIRST_NODE_PORT + index))
    for index, host in enumerate(gateway_hosts):
        daemons.append(Daemon("gateway", f"gateway{index}", "", host, GATEWAY_PORT))
    return daemons


@dataclass
class Machine(OperatorClient):
    """Every method that takes daemons ignores those of other machines."""

    host: str
    daemons: list[Daemon]  # Of the whole cluster.
    cluster_directory: Path  # The output of `dodeca cluster init`.
    data_directory: Path
    log_directory: Path
    flags_by_role: dict[str, list[str]]

    def get_config_path(self) -> Path:
        return self.cluster_directory / "admin.toml"

    def list_daemons(self, role: str) -> list[Daemon]:
        return [daemon for daemon in self.daemons if daemon.role == role]

    def find_gateway(self) -> Optional[Daemon]:
        gateways = self.list_daemons("gateway")
        return next((gateway for gateway in gateways if gateway.host == self.host), None)

    def find_pid(self, daemon: Daemon) -> Optional[int]:
        """Returns None unless `daemon` is running on this machine."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self._get_pid_path(daemon).read_text())
            if self._make_cluster_flag() in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def start_daemons(self, daemons: list[Daemon]) -> None:
        self.data_directory.mkdir(parents=True, exist_ok=True)
        for daemon in daemons:
            if daemon.host != self.host or self.find_pid(daemon):
                continue
            command = [str(DODECA_PATH), daemon.role, "run", *self._prepare_daemon(daemon)]
            with (self.log_directory / f"{daemon.name}.log").open("a") as log:
                process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            self._get_pid_path(daemon).write_text(str(process.pid))

    def signal_daemons(self, daemons: list[Daemon], signal_number: int) -> None:
        for daemon in daemons:
            if pid := self.find_pid(daemon):
                os.kill(pid, signal_number)

    def stop_daemons(self, daemons: list[Daemon], signal_number: int = signal.SIGTERM) -> None:
        self.signal_daemons(daemons, signal_number)
        wait_until(lambda: not any(map(self.find_pid, daemons)), "the daemons have exited")

    def _prepare_daemon(self, daemon: Daemon) -> list[str]:
        """Creates the daemon's data directory if it is absent, and returns its flags."""
        flags = [self._make_cluster_flag(), *self.flags_by_role.get(daemon.role, [])]
        if daemon.role != "monitor":
            flags.append(f"--listen={daemon.get_address()}")
        if daemon.role == "gateway":
            return flags
        directory = self.data_directory / daemon.name
        flags += [f"--name={daemon.name}", f"--data-directory={directory}"]
        directory.mkdir(exist_ok=True)
        if daemon.role == "node":
            flags.append(f"--rack={daemon.rack}")
            if not any(directory.iterdir()):
                run_dodeca("node", "format", *flags)
        return flags

    def _make_cluster_flag(self) -> str:
        return f"--cluster-file={self.cluster_directory / 'cluster.toml'}"

    def _get_pid_path(self, daemon: Daemon) -> Path:
        return self.data_directory / f"{daemon.name}.pid"
