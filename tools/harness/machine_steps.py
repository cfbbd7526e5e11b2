"""The steps of the benchmark on separate machines. Every machine runs each step at once."""

import contextlib
import json
import os
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from harness import cycle
from harness.barrier import Barrier
from harness.cluster import JsonObject, wait_until
from harness.load import LoadOptions, LoadRun, find_hottest_key, start_generator
from harness.machine import MONITOR_COUNT, NEW_RACK, Machine
from harness.machine_report import WINDOW_S, sample_windows
from harness.usage import evict_page_cache

# The time in which a generator builds its key table and opens its connections.
LOAD_START_DELAY_S = 4
REBUILT_NODE_COUNT = 3


@dataclass
class MachineSteps:
    machine: Machine
    barrier: Barrier
    is_operator: bool
    load: LoadOptions
    load_flags: list[str]
    rate: float  # Of all generators together.
    duration_s: int
    result_path: Path
    _figures: JsonObject = field(default_factory=dict)
    _start_time: float = 0

    def start_cluster(self) -> None:
        machine = self.machine
        daemons = [daemon for daemon in machine.daemons if daemon.rack != NEW_RACK]
        machine.start_daemons(daemons)
        node_count = sum(daemon.role == "node" for daemon in daemons)
        self._run_on_operator("cluster", "activate", f"--nodes={node_count}", "--timeout=90s")

    def remove_cluster(self) -> None:
        self.machine.stop_daemons(self.machine.daemons, signal.SIGKILL)
        for daemon in self.machine.daemons:
            shutil.rmtree(self.machine.data_directory / daemon.name, ignore_errors=True)
        self._get_key_path().unlink(missing_ok=True)

    def evict_caches(self) -> None:
        daemons = [daemon for daemon in self.machine.daemons if self.machine.find_pid(daemon)]
        self.machine.stop_daemons([daemon for daemon in daemons if daemon.role != "monitor"])
        for node in self.machine.list_daemons("node"):
            evict_page_cache(self.machine.data_directory / node.name)
        self.barrier.wait_for_all()
        self.machine.start_daemons(daemons)
        if self.is_operator:
            wait_until(self.machine.has_all_pieces, "every group has 12 pieces", 300, 0.5)

    def preload_objects(self) -> None:
        if self._is_generator():
            self._create_access_key()
            with self._start_generator("--preload-only") as run:
                run.wait_for_report()
        self.barrier.wait_for_all()
        os.sync()
        if self.is_operator:
            wait_until(self.machine.has_all_pieces, "every group has 12 pieces", 300, 0.5)

    def run_load(self) -> None:
        with self._measure_load():
            pass

    def run_lease(self) -> None:
        with self._measure_load():
            self._request_lease("r12")
            self._sleep_until(self.duration_s)
            self._run_on_operator("maintenance", "release", "--rack=r12")

    def run_rebuilds(self) -> None:
        """Three nodes are lost before the load. Their rebuilds run in every second window."""
        machine = self.machine
        by_rack = {node.rack: node for node in machine.list_daemons("node")}
        lost_nodes = list(by_rack.values())[MONITOR_COUNT:MONITOR_COUNT + REBUILT_NODE_COUNT]
        machine.stop_daemons(lost_nodes)
        self.barrier.wait_for_all()
        self._set_rebuild_rate(is_held=True)
        for node in lost_nodes:
            self._run_on_operator("node", "declare-lost", node.name)
        with self._measure_load():
            for end_s in range(WINDOW_S, self.duration_s + 1, WINDOW_S):
                self._sleep_until(end_s)
                self._set_rebuild_rate(is_held=end_s % (2 * WINDOW_S) == 0)
                self._record_figure(
                    "rebuilt_bytes", lambda: int(machine.get_status()["traffic"]["rebuilt_bytes"])
                )

    def run_cycle(self) -> None:
        machine = self.machine
        machine.start_daemons(machine.daemons)
        if self.is_operator:
            node_count = len(machine.list_daemons("node"))
            wait_until(
                lambda: node_count
                == sum(bool(node["up"]) for node in machine.get_status()["nodes"]),
                "the new rack is up",
            )
        self._record_figure(
            "planned_bytes", lambda: cycle.throttle_rebalance(machine, self.duration_s)
        )
        self.barrier.wait_for_all()
        leader = machine.get_status()["monitors"]["leader"]
        rack = next(
            monitor.rack
            for monitor in machine.list_daemons("monitor")
            if (monitor.name == leader) == (self.load.seed % 3 == 0)
        )
        frozen_node = cycle.select_loaded_node(
            machine, self.load.bucket, find_hottest_key(self.load.workload_path), rack
        )
        with self._measure_load("--verify-after"):
            self._run_on_operator("rebalance", "start")
            self._service_racks(rack, frozen_node)
            self._sleep_until(self.duration_s)
            self._record_figure(
                "moved_bytes", lambda: machine.get_status()["rebalance"]["moved_bytes"]
            )

    def audit_cluster(self) -> None:
        if self.is_operator:
            cycle.finish_rebalance(self.machine, timeout_s=10 * self.duration_s)
            print(self.machine.run_command("audit", "--timeout=10m").stdout)

    def _service_racks(self, rack: str, frozen_node: str) -> None:
        machine = self.machine
        scale = self.duration_s / cycle.FULL_CYCLE_S
        rack_daemons = [daemon for daemon in machine.daemons if daemon.rack == rack]
        frozen_daemons = [daemon for daemon in machine.daemons if daemon.name == frozen_node]
        self._sleep_until(cycle.LEASE_TIME_S * scale)
        self._request_lease(rack)
        self.barrier.wait_for_all()
        stop_time_s = time.time() - self._start_time
        machine.stop_daemons(rack_daemons)
        self._sleep_until(stop_time_s + cycle.FREEZE_DELAY_S * scale)
        machine.signal_daemons(frozen_daemons, signal.SIGSTOP)
        time.sleep(cycle.FREEZE_DURATION_S * scale)
        self._record_figure(
            "refusal_s", lambda: cycle.request_unsafe_lease(machine, ["r11", "r12"])
        )
        machine.signal_daemons(frozen_daemons, signal.SIGCONT)
        self._sleep_until(stop_time_s + cycle.RACK_STOP_DURATION_S * scale)
        machine.start_daemons(rack_daemons)
        self._record_figure("catch_up_s", lambda: cycle.wait_for_catch_up(machine))
        self._run_on_operator("maintenance", "release", f"--rack={rack}")
        next_rack = f"r{int(rack[1:]) + 1:02}"
        self._request_lease(next_rack)
        time.sleep(cycle.SECOND_LEASE_DURATION_S * scale)
        self._run_on_operator("maintenance", "release", f"--rack={next_rack}")

    @contextlib.contextmanager
    def _measure_load(self, *flags: str) -> Iterator[None]:
        """Enters when the load starts. Exits when it has ended and the result file is written."""
        if self._is_generator():
            self._create_access_key()
        self.barrier.wait_for_all()
        self._start_time = time.time() + LOAD_START_DELAY_S
        first_epoch = self.machine.get_status()["epoch"] if self.is_operator else 0
        flags += (
            "--skip-preload",
            f"--start-unix-ms={int(self._start_time * 1000)}",
            f"--rate={self.rate / len(self.machine.list_daemons('gateway'))}",
            f"--duration={self.duration_s}",
        )
        with contextlib.ExitStack() as stack:
            run = None
            if self._is_generator():
                run = stack.enter_context(self._start_generator(*flags))
            self._sleep_until(0)
            sampler = stack.enter_context(ThreadPoolExecutor())
            windows = sampler.submit(sample_windows, self.machine, self.duration_s)
            yield
            result = {"windows": windows.result(), "load": run.wait_for_report() if run else None}
        self.barrier.wait_for_all()
        self._record_figure("events", lambda: self._count_events(first_epoch))
        self.result_path.write_text(json.dumps({**result, "figures": self._figures}))

    def _count_events(self, first_epoch: int) -> JsonObject:
        events = self.machine.query_json("events", "--limit=1000")["events"]
        return Counter(event["code"] for event in events if event["epoch"] > first_epoch)

    def _is_generator(self) -> bool:
        return self.machine.find_gateway() is not None

    def _get_key_path(self) -> Path:
        return self.machine.data_directory / "access-key.json"

    def _create_access_key(self) -> None:
        if not self._get_key_path().exists():
            self._get_key_path().write_text(json.dumps(self.machine.query_json("key", "create")))

    def _start_generator(self, *flags: str) -> contextlib.AbstractContextManager[LoadRun]:
        gateways, gateway = self.machine.list_daemons("gateway"), self.machine.find_gateway()
        assert gateway is not None
        key = json.loads(self._get_key_path().read_text())
        flags += (
            f"--generator-count={len(gateways)}",
            f"--generator-index={gateways.index(gateway)}",
            *self.load_flags,
        )
        return start_generator({**key, "endpoints": [gateway.get_address()]}, self.load, flags)

    def _set_rebuild_rate(self, is_held: bool) -> None:
        rate = "1KiB/s" if is_held else "1GiB/s"
        self._run_on_operator("config", "set", "rebuild_bytes_per_second", rate)

    def _request_lease(self, rack: str) -> None:
        self._record_figure("lease_s", lambda: cycle.request_lease(self.machine, rack))

    def _run_on_operator(self, *arguments: str) -> None:
        if self.is_operator:
            self.machine.run_command(*arguments)

    def _record_figure(self, name: str, measure: Callable[[], object]) -> None:
        """Calls `measure` only on the operator's machine."""
        if self.is_operator:
            self._figures.setdefault(name, []).append(measure())

    def _sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0.0, self._start_time + elapsed_s - time.time()))
