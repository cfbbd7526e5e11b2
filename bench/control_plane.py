"""Times the control plane on 5 real monitors, with stand-in nodes that have no disks.

Each stand-in keeps its own copy of the map: the default size needs about 8 GB of memory.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from harness.benchmark import make_integer_parser, run_and_exit
from harness.cluster import BUILD_DIRECTORY, DODECA_PATH, JsonObject, run_dodeca, wait_until
from harness.usage import read_cpu_microseconds

MONITOR_COUNT = 5
LEASE_DURATION = "--duration=1h"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="./dev bench control-plane",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--racks", type=make_integer_parser(12), default=50, help="initial number of racks")
    add("--nodes-per-rack", type=make_integer_parser(1), default=20, help="nodes in each rack")
    add("--threads", type=make_integer_parser(1), default=8, help="threads of the stand-ins")
    add("--trials", type=make_integer_parser(1), default=5, help="repetitions of each measurement")
    add("--idle-seconds", type=make_integer_parser(1), default=4, help="length of a CPU sample")
    add("--parent-directory", type=Path, default=BUILD_DIRECTORY.parent,
        help="where the monitors' temporary directory is created")
    return parser.parse_args()


def find_free_address(host: str) -> str:
    with socket.create_server((host, 0)) as server:
        return f"{host}:{server.getsockname()[1]}"


class MockCluster:
    """Monitors and stand-in nodes, which run until `stack` is closed."""

    def __init__(self, stack: contextlib.ExitStack, arguments: argparse.Namespace) -> None:
        self._stack = stack
        self._arguments = arguments
        self._directory = Path(stack.enter_context(
            tempfile.TemporaryDirectory(prefix="cluster-", dir=arguments.parent_directory)
        ))
        self._rack_count = 0
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._fleet_names: list[str] = []
        self._monitor_names = [f"mon{index}" for index in range(1, MONITOR_COUNT + 1)]
        run_dodeca("cluster", "init", f"--dir={self._directory}", *(
            f"--monitor={name},r{index:02},{find_free_address(f'127.0.1.{index}')}"
            for index, name in enumerate(self._monitor_names, 1)
        ))
        for name in self._monitor_names:
            (self._directory / name).mkdir()
            self._start_process(name, str(DODECA_PATH), "monitor", "run", f"--name={name}",
                                f"--data-directory={self._directory / name}")

    def _start_process(self, name: str, *command: str) -> None:
        path = self._directory / name
        with open(f"{path}.out", "wb") as output, open(f"{path}.log", "wb") as log:
            process = subprocess.Popen(
                [*command, f"--cluster-file={self._directory / 'cluster.toml'}"],
                stdin=subprocess.PIPE, stdout=output, stderr=log,
            )
        self._processes[name] = self._stack.enter_context(process)
        self._stack.callback(process.kill)

    def check_processes(self) -> None:
        for name, process in self._processes.items():
            if process.poll() is not None:
                log = (self._directory / f"{name}.log").read_text()[-2000:]
                raise RuntimeError(f"{name} exited with status {process.returncode}:\n{log}")

    def add_racks(self, rack_count: int) -> None:
        """Returns once the new nodes are up."""
        self._fleet_names.append(f"fleet{len(self._fleet_names)}")
        self._start_process(
            self._fleet_names[-1], str(BUILD_DIRECTORY / "mock_nodes"),
            f"--first-rack={self._rack_count + 1}", f"--racks={rack_count}",
            f"--nodes-per-rack={self._arguments.nodes_per_rack}",
            f"--threads={self._arguments.threads}",
        )
        self._rack_count += rack_count
        wait_until(self.are_all_nodes_up, "all nodes are up", interval_s=0.5)

    def are_all_nodes_up(self) -> bool:
        self.check_processes()
        node_count = self._rack_count * self._arguments.nodes_per_rack
        return bool(sum(node["up"] for node in self.query_json("status")["nodes"]) == node_count)

    def query_json(self, *arguments: str, expected_status: int = 0) -> JsonObject:
        result = run_dodeca(
            *arguments, "--json", check=False, config_path=self._directory / "admin.toml"
        )
        if result.returncode != expected_status:
            raise RuntimeError(
                f"dodeca {' '.join(arguments)} exited with status {result.returncode}, expected"
                f" {expected_status}: {result.stdout[:2000]}{result.stderr[:2000]}"
            )
        output: JsonObject = json.loads(result.stdout)
        return output

    def time_command(self, *arguments: str, expected_status: int = 0) -> float:
        """Returns the milliseconds from the start of the command to its exit."""
        start_ns = time.monotonic_ns()
        self.query_json(*arguments, expected_status=expected_status)
        return (time.monotonic_ns() - start_ns) / 1e6

    def time_map_change(self, *arguments: str) -> float:
        """Returns the milliseconds from the start of the command until every node has its map."""
        start_ns = time.monotonic_ns()
        output = self.query_json(*arguments)
        epoch = (output if "epoch" in output else self.query_json("status"))["epoch"]
        duration_ms = (self.wait_for_epoch(epoch) - start_ns) / 1e6
        if duration_ms <= 0:
            raise RuntimeError(f"dodeca {' '.join(arguments)} did not change epoch={epoch}")
        return duration_ms

    def time_map_change_with_frozen_follower(self, *arguments: str) -> float:
        leader = self.query_json("status")["monitors"]["leader"]
        follower = self._processes[random.choice(sorted(set(self._monitor_names) - {leader}))]
        follower.send_signal(signal.SIGSTOP)
        try:
            return self.time_map_change(*arguments)
        finally:
            follower.send_signal(signal.SIGCONT)

    def wait_for_epoch(self, epoch: int) -> int:
        """Returns the monotonic nanoseconds at which the last node had applied `epoch`."""
        def find_arrival_time(name: str) -> int:
            self.check_processes()
            lines = (self._directory / f"{name}.out").read_text().split("\n")[:-1]
            arrivals = (map(int, line.split()) for line in lines)
            return next((time_ns for min_epoch, time_ns in arrivals if min_epoch >= epoch), 0)

        return max(
            wait_until(lambda: find_arrival_time(name), f"{name} has epoch={epoch}")
            for name in self._fleet_names
        )

    def measure_monitor_cores(self, duration_s: float) -> float:
        """Returns the cores that the busiest monitor uses, an upper bound for the leader."""
        pids = [self._processes[name].pid for name in self._monitor_names]
        start_counts = {pid: read_cpu_microseconds(pid) for pid in pids}
        time.sleep(duration_s)
        max_count = max(read_cpu_microseconds(pid) - start_counts[pid] for pid in pids)
        return max_count / duration_s / 1e6


def run_trial(cluster: MockCluster, trial_index: int, idle_s: float) -> dict[str, float]:
    racks = [f"--rack=r{(trial_index + offset) % 12 + 1:02}" for offset in (0, 5, 6)]
    time_change, time_command = cluster.time_map_change, cluster.time_command
    return {
        "Idle leader, % of a core": 100 * cluster.measure_monitor_cores(idle_s),
        "Status, ms": time_command("status"),
        "Lease check of a rack, ms": time_command("maintenance", "check", racks[0], LEASE_DURATION),
        "Lease check of 3 racks (refused), ms":
            time_command("maintenance", "check", *racks, LEASE_DURATION, expected_status=3),
        "Plan for a new rack, ms": time_command("rebalance", "plan"),
        "Map change: a setting, ms":
            time_change("config", "set", "down_out_timeout", "40m"),
        "Map change: barrier and rack lease, ms":
            time_change("maintenance", "request", racks[0], LEASE_DURATION),
        "Map change: release, ms": time_change("maintenance", "release", racks[0]),
        "Map change: plan and start a rebalance, ms": time_change("rebalance", "start"),
        "Map change: cancel it, ms": time_change("rebalance", "cancel"),
        "Map change: a setting, frozen follower, ms":
            cluster.time_map_change_with_frozen_follower("config", "set", "down_out_timeout", "1h"),
    }


def run_benchmark() -> int:
    arguments = parse_arguments()
    samples = defaultdict(list)
    with contextlib.ExitStack() as stack:
        start_time = time.monotonic()
        cluster = MockCluster(stack, arguments)
        cluster.add_racks(arguments.racks)
        print(f"{arguments.racks * arguments.nodes_per_rack} stand-in nodes in {arguments.racks}"
              f" racks registered in {time.monotonic() - start_time:.1f} s.", flush=True)
        start_time = time.monotonic()
        placement = cluster.query_json("cluster", "activate")
        cluster.wait_for_epoch(placement["epoch"])
        print(f"{placement['group_count']} placement groups activated in"
              f" {time.monotonic() - start_time:.1f} s.", flush=True)
        cluster.add_racks(1)
        for trial_index in range(arguments.trials):
            for name, value in run_trial(cluster, trial_index, arguments.idle_seconds).items():
                samples[name].append(value)
        if not cluster.are_all_nodes_up():
            raise RuntimeError("a stand-in node was marked down")
    print(f"{arguments.trials} trials; load average {os.getloadavg()[0]:.0f} on {os.cpu_count()}"
          " cores. Times include the start of the command.")
    print(f"{'':44}{'median':>8}{'worst':>8}")
    for name, values in samples.items():
        print(f"{name:44}{statistics.median(values):8.0f}{max(values):8.0f}")
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
