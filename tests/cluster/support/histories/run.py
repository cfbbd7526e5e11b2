"""Rounds of random requests on new keys through three gateways, each round with one fault."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import JsonObject, wait_until
from support.clock_offset import build_clock_library
from support.firewall import Firewall
from support.histories.client import EXPIRY_TAG, VERSION_WRITE_NAMES, WRITE_NAMES, KeyClient
from support.histories.model import Operation
from support.link_delay import delay_links
from support.observed_cluster import ObservedCluster
from support.s3_client import BUCKET, create_boto_client
from support.versions import set_versioning

FAULTS = ("none", "kill", "pauses", "cut", "cut_with_node", "link_delay", "node_kill")
CLOCK_OFFSETS_S = {"gw2": -10, "gw3": 30}
GATEWAY_COUNT = 3
KEYS_PER_ROUND = 16
MAX_WRITE_COUNT = 40  # Per client and round, which bounds the checker's search.
# The owners spread a commit that only some of them have within 4.5 s.
SETTLING_DURATION_S = 6


class HistoryRun:
    def __init__(
        self, cluster: ObservedCluster, firewall: Firewall, versioning: str, seed: int
    ) -> None:
        self._cluster = cluster
        self._firewall = firewall
        self._versioning = versioning
        self._random = random.Random(seed)
        self._description = cluster.read_description()
        self._s3_client = create_boto_client(self._description, attempt_count=10)
        self.histories: dict[str, list[Operation]] = {}

    def record_histories(self, round_count: int) -> None:
        for gateway in CLOCK_OFFSETS_S:
            self._cluster.control_processes("stop", gateway)
            self._start_gateway(gateway)
        self._s3_client.create_bucket(Bucket=BUCKET)
        if self._versioning != "Unversioned":
            set_versioning(self._s3_client, BUCKET, self._versioning)
        for index in range(round_count):
            self._run_round(index, FAULTS[index % len(FAULTS)])
        time.sleep(SETTLING_DURATION_S)
        with ThreadPoolExecutor(KEYS_PER_ROUND) as executor:
            list(executor.map(self._read_final_state, self.histories))

    def _start_gateway(self, gateway: str) -> None:
        with pytest.MonkeyPatch.context() as patch:
            if offset_s := CLOCK_OFFSETS_S.get(gateway):
                patch.setenv("LD_PRELOAD", build_clock_library(self._cluster.directory, offset_s))
            self._cluster.control_processes("start", gateway)

    @contextlib.contextmanager
    def _connect_client(self, path: str, gateway_index: int) -> Iterator[KeyClient]:
        client = KeyClient(self._description, gateway_index, path, self.histories[path])
        with contextlib.closing(client.http_client.connection):
            yield client

    def _read_final_state(self, path: str) -> None:
        with self._connect_client(path, self._random.randrange(GATEWAY_COUNT)) as client:
            for version_id in (*client.list_version_ids()[-3:], None):
                client.read_key(version_id)

    def _wait_until_writable(self, path: str, gateway_index: int) -> None:
        def send_write() -> bool:
            with self._connect_client(path, gateway_index) as client:
                client.send_write("put")
                return not client.has_failed

        wait_until(send_write, f"gateway_index={gateway_index} accepts a write")

    def _start_lifecycle_pass(self, index: int) -> None:
        rule: JsonObject = {"ID": str(index), "Status": "Enabled", "Filter": {"Tag": EXPIRY_TAG}}
        rules = [{**rule, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}]
        self._s3_client.put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": rules}
        )

    def _draw_write_names(self, restores: bool) -> list[str]:
        """Few kinds per client make a rare sequence of two kinds likely."""
        names = [*WRITE_NAMES, "put", "conditional_put", "self_copy", "tags"]
        if self._versioning != "Unversioned" and not restores:
            names += VERSION_WRITE_NAMES
        return self._random.sample(names, self._random.randint(1, 2))

    def _run_client(
        self, path: str, gateway_index: int, names: list[str], is_stopped: threading.Event
    ) -> None:
        generator = random.Random(f"{path} {gateway_index} {names}")
        with self._connect_client(path, gateway_index) as client:
            for _ in range(MAX_WRITE_COUNT):
                name = generator.choice(names)
                if name == "restore":
                    client.restore_key(self._cluster)
                else:
                    client.send_write(name)
                if client.has_failed:
                    return
                if is_stopped.is_set() or generator.random() < 0.2:
                    for version_id in (*client.list_version_ids()[-1:], None):
                        client.read_key(version_id)
                if is_stopped.is_set():
                    return

    def _run_round(self, index: int, fault: str) -> None:
        """A busy gateway gets the fault. Another races it, and a third writes once during it."""
        busy_index, racing_index, late_index = self._random.sample(range(GATEWAY_COUNT), 3)
        paths = [f"/{BUCKET}/{index:03}-{fault}-{number:02}" for number in range(KEYS_PER_ROUND)]
        self.histories.update({path: [] for path in paths})
        for number, path in enumerate(paths):
            self._wait_until_writable(path, number % GATEWAY_COUNT)
        self._start_lifecycle_pass(index)
        restored_path = paths[0] if self._versioning == "Enabled" else None
        is_stopped = threading.Event()
        with ThreadPoolExecutor(GATEWAY_COUNT * KEYS_PER_ROUND) as executor:
            futures = []

            def start_clients(gateway_index: int, selected_paths: list[str]) -> None:
                for path in selected_paths:
                    names = self._draw_write_names(path == restored_path)
                    if gateway_index == busy_index and self._random.random() < 0.3:
                        names = ["put"]
                    if path == restored_path and gateway_index != busy_index:
                        names.append("restore")
                    arguments = (path, gateway_index, names, is_stopped)
                    futures.append(executor.submit(self._run_client, *arguments))

            try:
                start_clients(busy_index, paths)
                start_clients(racing_index, paths if fault == "none" else paths[::4])
                time.sleep(1.5 if fault == "none" else 0.15)
                with self._inject_fault(fault, f"gw{busy_index + 1}"):
                    is_stopped.set()
                    time.sleep(0.5)
                    start_clients(late_index, paths)
                    time.sleep(1.5)
            finally:
                is_stopped.set()
            for future in futures:
                future.result()
        self._cluster.wait_until_caught_up()

    @contextlib.contextmanager
    def _inject_fault(self, fault: str, gateway: str) -> Iterator[None]:
        cluster = self._cluster
        node = self._random.choice(cluster.list_processes("node"))["name"]
        if fault == "kill":
            cluster.control_processes("kill", gateway)
            yield
            self._start_gateway(gateway)
        elif fault == "node_kill":
            cluster.control_processes("kill", node)
            yield
            cluster.control_processes("start", node)
        elif fault == "pauses":
            for command in ("pause", "resume", "pause"):
                cluster.control_processes(command, gateway)
                time.sleep(0.4 if command == "pause" else 0)
            yield
            cluster.control_processes("resume", gateway)
        elif fault.startswith("cut"):
            hosts = cluster.get_hosts(gateway, *[node] * (fault == "cut_with_node"))
            self._firewall.partition_hosts(hosts, cluster.get_hosts("node") - hosts)
            yield
            self._firewall.heal_partitions()
        elif fault == "link_delay":
            [host] = cluster.get_hosts(gateway)
            with delay_links(host, f"{host.rsplit('.', 2)[0]}.0.0/16", 0.45):
                yield
                time.sleep(2)
        else:
            yield
