"""The operator's steps that add monitors and recover them."""

import contextlib
import json
import shutil
import subprocess

from harness.cluster import run_dodeca
from support.daemon import run_daemon
from support.observed_cluster import ObservedCluster

FOUNDERS = ("mon1", "mon2", "mon3", "mon4", "mon5")


class MonitorOperator:
    """Runs the monitors that `dodeca local` does not know. Monitor monN is in rack N."""

    def __init__(self, cluster: ObservedCluster, stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self.stack = stack
        self.cluster_file = cluster.directory / "cluster.toml"

    def get_address(self, number: int) -> str:
        return f"{self.cluster.get_process(f'r{number:02}n01')['host']}:7000"

    def make_arguments(self, number: int) -> list[str]:
        directory = self.cluster.directory / f"mon{number}"
        directory.mkdir(exist_ok=True)
        return [
            f"--cluster-file={self.cluster_file}",
            f"--data-directory={directory}",
            f"--listen={self.get_address(number)}",
            f"--name=mon{number}",
        ]

    def start_monitor(self, number: int, monitor_id: int) -> None:
        log_path = self.cluster.directory / "logs" / f"mon{number}.log"
        arguments = (*self.make_arguments(number), f"--id={monitor_id}")
        self.stack.enter_context(run_daemon(log_path, "monitor", "run", *arguments))

    def add_monitor(self, number: int, monitor_id: int) -> None:
        self.start_monitor(number, monitor_id)
        address = self.get_address(number)
        flags = (f"--id={monitor_id}", f"--rack=r{number:02}", f"--address={address}")
        self.cluster.run_command("monitor", "add", f"mon{number}", *flags)

    def list_in_cluster_file(self, number: int) -> None:
        text = self.cluster_file.read_text()
        self.cluster_file.write_text(text.replace("= []", f'= ["{self.get_address(number)}"]'))

    def run_recovery(self, *sources: str) -> "subprocess.CompletedProcess[str]":
        arguments = (*self.make_arguments(6), "--rack=r06", "--json", *sources)
        return run_dodeca("monitor", "recover", *arguments, check=False)

    def recover_monitors(self, *sources: str) -> None:
        """Follows the steps that the command prints, up to a group of three."""
        result = self.run_recovery(*sources)
        assert result.returncode == 0, result.stderr
        monitor_id = json.loads(result.stdout)["monitor_id"]
        self.list_in_cluster_file(6)
        self.start_monitor(6, monitor_id)
        for offset in (1, 2):
            self.add_monitor(6 + offset, monitor_id + offset)
        assert self.cluster.wait_until_healthy()["monitors"]["total"] == 3

    def destroy_monitors(self, *names: str) -> None:
        self.cluster.control_processes("kill", *names)
        for name in names:
            shutil.rmtree(self.cluster.get_data_directory(name))
            self.cluster.get_data_directory(name).mkdir()
