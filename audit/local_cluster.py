"""A cluster of `dodeca local`, and the faults that the schedules inject into it."""

import contextlib
import http.client
import json
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from audit.commands import STATUS_DELAY_SECONDS, AuditError, Operator, are_recovered
from audit.record import CacheSample, FaultEvent, FaultPhase
from audit.s3_client import Gateway

OPERATOR_ADDRESS = "127.0.0.1"  # The source address of the CLI's connections.
S3_PORT = 9000
CACHE_READS_PATTERN = r'^dodeca_gateway_cache_reads_total\{.*outcome="(\w+)".*\} (\d+)$'


@dataclass
class ActiveFault:
    name: str
    targets: list[str]
    revert_action: Callable[[], object]


class LocalCluster:
    def __init__(self, operator: Operator, directory: Path, seed: int) -> None:
        self.directory = directory
        self.random = random.Random(seed)
        self._operator = operator
        self._fault_count = 0

    @contextlib.contextmanager
    def run_daemons(self, nodes_per_rack: int, settings: list[str]) -> Iterator[None]:
        """Starts 12 racks, 5 monitors and 3 gateways, of which gw3 has no cache."""
        capacity_mib = max(256, 2048 // nodes_per_rack)
        self._run_local("up", "--nodes-per-rack", str(nodes_per_rack), "--gateways", "3",
                        "--gateway-threads", "2", "--node-capacity", f"{capacity_mib}MiB",
                        *(f"--set={setting}" for setting in settings))
        try:
            self.signal_processes("stop", ["gw3"])
            with open(self._get_processes()["gw3"]["config_file"], "a") as config:
                config.write('cache_size = "0"\n')
            self.signal_processes("start", ["gw3"])
            yield
        finally:
            self._run_local("kill")
            self._run_local("down")

    def get_gateways(self) -> list[Gateway]:
        description = self._load_description()
        return [Gateway(f"gw{number}", url, description["access_key"], description["secret_key"])
                for number, url in enumerate(description["endpoints"], 1)]

    def create_cache_sampler(self) -> Callable[[], None]:
        """The result records the cache metrics of each gateway that answers."""
        token = self._operator.require_command("viewer-token")["viewer_token"]
        addresses = {name: urlsplit(process["monitoring_url"]).netloc
                     for name, process in self._get_processes().items()
                     if process["role"] == "gateway"}

        def sample_caches() -> None:
            for name, address in addresses.items():
                with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(
                        http.client.HTTPConnection(address, timeout=0.5)) as connection:
                    connection.request("GET", "/metrics",
                                       headers={"authorization": f"Bearer {token}"})
                    matches = re.findall(CACHE_READS_PATTERN,
                                         connection.getresponse().read().decode(), re.MULTILINE)
                    self._operator.writer.append(CacheSample(
                        name, time.monotonic(), {key: int(count) for key, count in matches}))

        return sample_caches

    def list_names(self, role: str = "", rack: str = "") -> list[str]:
        return [name for name, process in self._get_processes().items()
                if role in ("", process["role"]) and rack in ("", process["rack"])]

    def get_rack(self, name: str) -> str:
        return str(self._get_processes()[name]["rack"])

    def choose_node(self, rack: str) -> str:
        return self.random.choice(self.list_names("node", rack))

    def add_rack(self) -> None:
        self._run_local("add-rack")

    def signal_processes(self, action: str, names: list[str]) -> None:
        processes = self._get_processes()
        result = self._run_local(action, *(f"--{processes[name]['role']}={name}" for name in names))
        exited_names = set(result["selected"]) - set(result["changed"])
        if exited_names:
            raise AuditError(f"action={action} had no effect on {sorted(exited_names)}")

    def inject_signal(self, action: str, names: list[str]) -> ActiveFault:
        """`action` is "stop", "kill" or "pause"."""
        return self._inject_fault(
            action, names, lambda: self.signal_processes(action, names),
            lambda: self.signal_processes("resume" if action == "pause" else "start", names))

    def inject_partition(self, minority: list[str], direction: str = "both") -> ActiveFault:
        """Drops packets "inbound" to `minority`, "outbound" or "both". Clients reach both sides.

        Requires: the process is in a network namespace of its own.
        """
        hosts = {name: process["host"] for name, process in self._get_processes().items()}
        hosts["operator"] = OPERATOR_ADDRESS
        inside = ", ".join(hosts[name] for name in minority)
        outside = ", ".join(host for name, host in hosts.items() if name not in minority)
        pairs = {"inbound": [(outside, inside)], "outbound": [(inside, outside)],
                 "both": [(outside, inside), (inside, outside)]}[direction]
        rules = "\n".join([
            "table ip audit { chain input { type filter hook input priority 0;",
            f"tcp dport {S3_PORT} accept", f"tcp sport {S3_PORT} accept",
            *(f"ip saddr {{ {source} }} ip daddr {{ {destination} }} drop"
              for source, destination in pairs), "}", "}"])
        return self._inject_fault(
            "partition", minority,
            lambda: subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True),
            lambda: subprocess.run(["nft", "delete", "table", "ip", "audit"], check=True))

    def inject_corruption(self, nodes: list[str]) -> ActiveFault:
        """Inverts bytes throughout the segments of running nodes. An audit triggers the repair."""
        def invert_bytes() -> None:
            for path in [path for node in nodes for path in self._list_segments(node)]:
                with contextlib.suppress(FileNotFoundError), path.open("r+b", 0) as segment:
                    content = segment.read()
                    for offset in range(self.random.randint(64, 1000), len(content), 997):
                        segment.seek(offset)
                        segment.write(bytes([content[offset] ^ 0xFF]))

        def audit_until_repaired() -> None:
            for _ in range(5):
                if self._operator.run_command("audit", "--timeout", "1m").exit_status == 0:
                    return
            raise AuditError(f"5 audits did not repair the corrupt pieces of nodes={nodes}")

        return self._inject_fault("corruption", nodes, invert_bytes, audit_until_repaired)

    def inject_disk_change(self, names: list[str], change: Callable[[str], object]) -> ActiveFault:
        """Kills the processes and applies `change` to each; the revert starts them."""
        def kill_and_change() -> None:
            self.signal_processes("kill", names)
            for name in names:
                change(name)

        return self._inject_fault("disk_change", names, kill_and_change,
                                  lambda: self.signal_processes("start", names))

    def replace_disk(self, node: str) -> None:
        self._run_local("replace-disk", "--node", node)

    def save_disk(self, name: str) -> None:
        shutil.copytree(self._get_data_directory(name), self.directory / f"{name}.copy")

    def has_saved_disk(self, name: str) -> bool:
        return (self.directory / f"{name}.copy").exists()

    def restore_disk(self, name: str) -> None:
        shutil.rmtree(self._get_data_directory(name))
        (self.directory / f"{name}.copy").rename(self._get_data_directory(name))

    def truncate_segments(self, node: str) -> None:
        for path in self._list_segments(node):
            with path.open("r+b") as segment:
                segment.truncate(path.stat().st_size // 2)

    def delete_index(self, node: str) -> None:
        shutil.rmtree(self._get_data_directory(node) / "index")

    def revert_faults(self, *faults: ActiveFault, wait: bool = True) -> None:
        for fault in faults:
            self._note_phase(fault.name, "reverting")
            fault.revert_action()
            self._note_phase(fault.name, "reverted")
        if wait:
            self.wait_for_recovery([name for fault in faults for name in fault.targets])

    def wait_for_recovery(self, names: list[str]) -> None:
        time.sleep(STATUS_DELAY_SECONDS)
        self._operator.wait_for_status(f"the recovery of {names[:5]}",
                                       lambda status: are_recovered(status, names))

    def _inject_fault(self, kind: str, targets: list[str], inject: Callable[[], object],
                      revert: Callable[[], object]) -> ActiveFault:
        self._fault_count += 1
        name = f"{kind}-{self._fault_count}"
        self._operator.writer.append(FaultEvent(name, "injecting", time.monotonic(), kind, targets))
        inject()
        self._note_phase(name, "injected")
        return ActiveFault(name, targets, revert)

    def _note_phase(self, name: str, phase: FaultPhase) -> None:
        self._operator.writer.append(FaultEvent(name, phase, time.monotonic()))

    def _run_local(self, *arguments: str) -> Any:
        process = subprocess.run(
            [self._operator.binary, "local", *arguments, "--dir", self.directory, "--json"],
            capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise AuditError(f"`local {arguments[0]}` failed: {process.stderr}")
        return json.loads(process.stdout)

    def _load_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def _get_processes(self) -> dict[str, Any]:
        return {process["name"]: process for process in self._load_description()["processes"]}

    def _get_data_directory(self, name: str) -> Path:
        return Path(self._get_processes()[name]["data_directory"])

    def _list_segments(self, node: str) -> list[Path]:
        return sorted(self._get_data_directory(node).glob("segment-*"))
