"""A local cluster with the queries, waits and checks that several tests share."""

import contextlib
import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import JsonObject, LocalCluster, run_dodeca, wait_until
from support.objects import ObjectSet
from support.s3_client import BUCKET, create_boto_client

EXIT_FAILURE = 1
EXIT_USAGE = 2
EXIT_REFUSED = 3
EXIT_NO_MAJORITY = 4
LOG_TAIL_LINE_COUNT = 6
LATEST_FEATURE_VERSION = 5

ClusterFactory = Callable[..., "ObservedCluster"]


def make_selector(*names: str) -> list[str]:
    """Returns the flags that select racks (r03), nodes (r03n01), monitors and gateways by name."""
    patterns = {"rack": r"r\d+", "node": r"r\d+n\d+", "monitor": r"mon\d+", "gateway": r"gw\d+"}
    return [
        next(f"--{role}={name}" for role in patterns if re.fullmatch(patterns[role], name))
        for name in names
    ]


def find_node(status: JsonObject, name: str) -> JsonObject:
    return next(node for node in status["nodes"] if node["name"] == name)


def list_health_codes(status: JsonObject) -> list[str]:
    return [check["code"] for check in status["health_checks"]]


def get_min_available_pieces(status: JsonObject) -> int:
    return min(map(int, status["placement_groups"]["by_available_pieces"]))


class ObservedCluster(LocalCluster):
    """Tracks which processes the test has stopped, to tell them from processes that crashed."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.stopped_names: set[str] = set()

    def run_local(self, command: str, *arguments: str) -> None:
        result = run_dodeca("local", command, f"--dir={self.directory}", "--json", *arguments)
        report = json.loads(result.stdout)
        if command in ("stop", "kill", "down"):
            expected_names = set(report["selected"]) - self.stopped_names
            self.stopped_names.update(report["selected"])
            assert set(report["changed"]) == expected_names, "a process had exited by itself"
            assert not report.get("used_sigkill"), "a process did not stop on SIGTERM"
        elif command == "start":
            assert set(report["changed"]) <= self.stopped_names, "a process had exited by itself"
            self.stopped_names.difference_update(report["selected"])
        elif command == "up":
            self.stopped_names.clear()

    def control_processes(self, command: str, *names: str) -> None:
        """Runs `dodeca local COMMAND` on the named processes and racks, or on all processes."""
        self.run_local(command, *make_selector(*names))

    def restart_with_default_cache(self, gateway: str) -> None:
        """Undoes --no-gateway-cache for one gateway."""
        path = self.directory / "config" / f"{gateway}.toml"
        config, match_count = re.subn(r"^cache_size = .*\n", "", path.read_text(), flags=re.M)
        assert match_count == 1
        path.write_text(config)
        self.control_processes("stop", gateway)
        self.control_processes("start", gateway)

    def set_address(self, node: str, host: str, port: int) -> None:
        """Changes where a stopped node listens."""
        description = self.read_description()
        process = next(process for process in description["processes"] if process["name"] == node)
        process.update(host=host, port=port)
        (self.directory / "cluster.json").write_text(json.dumps(description))
        path = Path(process["config_file"])
        line = f'listen = "{host}:{port}"'
        path.write_text(re.sub("^listen = .*", line, path.read_text(), flags=re.M))

    def create_objects(self, bucket: str = BUCKET) -> ObjectSet:
        """Creates an empty bucket."""
        client = create_boto_client(self.read_description())
        client.create_bucket(Bucket=bucket)
        return ObjectSet(client, bucket)

    def get_leader(self) -> str:
        return str(self.get_status()["monitors"]["leader"])

    def get_process(self, name: str) -> JsonObject:
        processes = self.read_description()["processes"]
        return next(process for process in processes if process["name"] == name)

    def get_hosts(self, *selectors: str) -> set[str]:
        """Returns the addresses of the processes whose name, rack or role is in `selectors`."""
        return {
            process["host"]
            for process in self.read_description()["processes"]
            if not selectors or {process["name"], process["rack"], process["role"]} & {*selectors}
        }

    def get_data_directory(self, name: str) -> Path:
        return Path(self.get_process(name)["data_directory"])

    def list_segment_files(self, node: str) -> list[Path]:
        return sorted(self.get_data_directory(node).glob("segment-*"))

    def find_node_files(self, text: str) -> list[Path]:
        """Returns the files in the nodes' data directories that contain `text`."""
        paths = []
        for node in self.list_processes("node"):
            for path in self.get_data_directory(node["name"]).rglob("*"):
                with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                    if text.encode() in path.read_bytes():
                        paths.append(path)
        return paths

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_traffic(self, counter: str) -> int:
        return int(self.get_status()["traffic"][counter])

    def request_lease(
        self, *names: str, duration: str = "1h", check: bool = True
    ) -> "subprocess.CompletedProcess[str]":
        arguments = (*make_selector(*names), f"--duration={duration}", "--timeout=90s", "--json")
        return self.run_command("maintenance", "request", *arguments, check=check)

    def release_lease(self, *names: str) -> None:
        self.run_command("maintenance", "release", *make_selector(*names))

    def list_leased_nodes(self) -> set[str]:
        return {lease["node"] for lease in self.query_json("maintenance", "list")["leases"]}

    def wait_for_status(
        self, predicate: Callable[[JsonObject], object], description: str, timeout_s: float = 180
    ) -> JsonObject:
        """Returns the first status that satisfies `predicate`."""

        def get_matching_status() -> JsonObject:
            status = self.get_status()
            return status if predicate(status) else {}

        return wait_until(get_matching_status, description, timeout_s)

    def wait_until_down(self, *nodes: str) -> JsonObject:
        return self.wait_for_status(
            lambda status: not any(find_node(status, node)["up"] for node in nodes),
            f"nodes={nodes} are down",
        )

    def wait_until_caught_up(self) -> JsonObject:
        """Waits until every running node is up and has nothing left to fetch."""
        return self.wait_for_status(
            lambda status: all(
                node["up"] and not node["catching_up"] and node["backlog_pieces"] == 0
                for node in status["nodes"]
                if node["name"] not in self.stopped_names
            ),
            "every running node has caught up",
        )

    def wait_until_healthy(self) -> JsonObject:
        return self.wait_for_status(lambda status: status["health"] == "ok", "health is ok")

    def wait_until_rebalanced(self) -> JsonObject:
        return self.wait_for_status(
            lambda status: status["rebalance"]["state"] == "idle", "the rebalance has finished"
        )

    def verify_full_redundancy(self) -> None:
        """Waits until the status shows 12 available pieces everywhere, then audits the disks."""
        self.wait_until_caught_up()
        self.wait_for_status(
            lambda status: get_min_available_pieces(status) == 12, "every group has 12 pieces"
        )
        self.run_command("audit", "--timeout=10m")

    def upgrade_feature_version(self) -> None:
        """Runs `cluster upgrade`, and waits until every disk has the latest format."""
        self.run_command("cluster", "upgrade")
        assert self.get_status()["feature_version"] == LATEST_FEATURE_VERSION
        for node in self.list_processes("node"):
            path = self.get_data_directory(node["name"]) / "identity"
            wait_until(lambda: path.read_bytes()[8] == LATEST_FEATURE_VERSION, f"{path} is raised")

    def print_diagnostics(self) -> None:
        for path in sorted(self.directory.glob("logs/*.log")):
            lines = self.read_log(path.stem).splitlines()[-LOG_TAIL_LINE_COUNT:]
            print(f"--- {path.name}", *lines, sep="\n")
        if (self.directory / "cluster.json").exists():
            result = self.run_command("status", "--timeout=3s", check=False)
            print(result.stdout, result.stderr)
