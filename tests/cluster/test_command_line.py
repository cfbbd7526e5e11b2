"""The contract of the `dodeca` command: help, JSON, exit statuses, bad input and secrets."""

import json
import re
import shlex
import stat
from pathlib import Path

import pytest

from harness.cluster import JsonObject, run_dodeca, wait_until
from support.disk_faults import hash_tree
from support.objects import KIB, ObjectSet, capture_error
from support.observed_cluster import EXIT_FAILURE, EXIT_NO_MAJORITY, EXIT_USAGE, ObservedCluster
from support.s3_client import create_boto_client

DOCUMENTED_COMMANDS = {
    "": "status audit events viewer-token",
    "maintenance": "check request extend release list",
    "rebalance": "plan start pause resume cancel status throttle",
    "node": "run format drain remove declare-lost",
    "monitor": "run add remove",
    "gateway": "run",
    "cluster": "accept-loss init",
    "config": "get set",
    "key": "create list revoke",
    "object": "locate",
    "local": "up stop kill pause resume start add-rack replace-disk down",
}
# The arguments, the expected exit status, and a text that the error must contain.
BAD_COMMANDS = [
    ("", EXIT_USAGE, "--help"),
    ("frobnicate", EXIT_USAGE, "frobnicate"),
    ("status --frobnicate", EXIT_USAGE, "--frobnicate"),
    ("status --timeout 5", EXIT_USAGE, "--timeout"),
    ("maintenance request --duration 1h", EXIT_USAGE, "--rack"),
    ("maintenance request --rack r01", EXIT_USAGE, "--duration"),
    ("maintenance request --rack r01 --duration soon", EXIT_USAGE, "soon"),
    ("maintenance request --rack r01 --duration 0s", EXIT_USAGE, "0s"),
    ("maintenance request --rack r01 --duration=-1h", EXIT_USAGE, "-1h"),
    ("maintenance request --rack r01 --duration 30d", EXIT_USAGE, "max_lease_duration"),
    ("maintenance request --rack r01 --duration 99999999999999999999h", EXIT_USAGE, "9999h"),
    ("maintenance request --rack r01 --rack r99 --duration 1h", EXIT_FAILURE, "r99"),
    ("maintenance request --node r01n01 --node r01n09 --duration 1h", EXIT_FAILURE, "r01n09"),
    ("maintenance extend --node r01n01 --duration 1h", EXIT_FAILURE, "r01n01"),
    ("rebalance throttle 200", EXIT_USAGE, "200"),
    ("rebalance throttle 0MiB/s", EXIT_USAGE, "rebalance pause"),
    ("config set frobnicate 1s", EXIT_FAILURE, "down_out_timeout"),
    ("config set down_out_timeout 1GiB", EXIT_USAGE, "1GiB"),
    ("node drain r99n01", EXIT_FAILURE, "r99n01"),
    ("object locate absent-bucket key", EXIT_FAILURE, "absent-bucket"),
    ("local kill --dir {directory} --node r01n01 --node r99n01", EXIT_FAILURE, "r99n01"),
    ("local kill --dir {directory} --node ''", EXIT_USAGE, "--node"),
    ("local replace-disk --dir {directory} --node r01n01", EXIT_FAILURE, "running"),
    ("local add-rack --dir {directory} --nodes 0", EXIT_USAGE, "--nodes"),
    ("local up --dir {directory} --racks 14", EXIT_USAGE, "--racks"),
]


def list_commands(*path: str) -> list[tuple[str, ...]]:
    """Returns every command below `path`, according to --help."""
    section = run_dodeca(*path, "--help").stdout.partition("Subcommands:\n")[2].split("\n\n")[0]
    names = re.findall(r"^  (\S+)", section, re.MULTILINE)
    return [command for name in names for command in list_commands(*path, name)] or [path]


def assert_command_fails(
    arguments: list[str], exit_status: int, text: str, config_path: Path | None = None
) -> None:
    # The timeout ends a daemon that starts although it should not.
    result = run_dodeca(*arguments, check=False, config_path=config_path, timeout_s=60)
    assert result.returncode == exit_status, result.stdout + result.stderr
    assert text in result.stderr and not result.stdout
    result = run_dodeca(*arguments, "--json", check=False, config_path=config_path)
    assert result.returncode == exit_status
    assert text in json.loads(result.stdout)["error"]["message"]


def capture_state(cluster: ObservedCluster) -> JsonObject:
    return {
        "description": cluster.read_description(),
        "leases": cluster.list_leased_nodes(),
        "settings": cluster.query_json("config", "get")["settings"],
        "rebalance": cluster.query_json("rebalance", "status"),
    }


def test_every_command_has_help_with_an_example_and_json() -> None:
    commands = list_commands()
    for group, names in DOCUMENTED_COMMANDS.items():
        assert {(*group.split(), name) for name in names.split()} <= set(commands)
    for command in commands:
        text = run_dodeca(*command, "--help").stdout
        assert "--json" in text, command
        example = text.partition("Example:\n")[2]
        assert example.strip().startswith(f"dodeca {' '.join(command)}"), command
        assert all(f"  {flag}" in text for flag in re.findall(r"--[a-z-]+", example)), command


@pytest.mark.parametrize(
    "command",
    [
        "status",
        "audit",
        "maintenance list",
        "maintenance check --rack r01 --node r02n01 --duration 1h",
        "maintenance release --rack r01",
        "rebalance plan",
        "rebalance start",
        "rebalance pause",
        "rebalance resume",
        "rebalance cancel",
        "rebalance status",
        "config get",
        "key list",
    ],
)
def test_command_without_effect_prints_text_or_json(
    shared_cluster: ObservedCluster, command: str
) -> None:
    shared_cluster.wait_until_caught_up()  # A backlog from an earlier test would refuse the check.
    state = capture_state(shared_cluster)
    config_flag = f"--config={shared_cluster.read_description()['config']}"
    text = run_dodeca(*command.split(), config_flag).stdout
    assert text and not text.startswith("{")
    assert shared_cluster.query_json(*command.split())
    assert capture_state(shared_cluster) == state


def test_status_has_the_documented_fields(shared_cluster: ObservedCluster) -> None:
    status = shared_cluster.wait_until_healthy()
    assert status["epoch"] > 0
    assert status["monitors"]["in_quorum"] == status["monitors"]["total"] == 5
    assert shared_cluster.get_process(status["monitors"]["leader"])["role"] == "monitor"
    group_count = status["placement_groups"]["total"]
    assert status["placement_groups"]["by_available_pieces"] == {"12": group_count}
    expected_node = {"name": "r03n01", "rack": "r03", "up": True, "in": True, "leased": False,
                     "capacity_bytes": 1 << 30, "slot_count": group_count}
    assert expected_node.items() <= status["nodes"][2].items()
    assert {"used_bytes", "backlog_pieces"} <= status["nodes"][2].keys()
    expected_rebalance = {"state": "idle", "moved_bytes": 0, "total_bytes": 0}
    assert expected_rebalance.items() <= status["rebalance"].items()
    counters = {"rebuilt_bytes", "catch_up_bytes", "moved_bytes", "scrub_repaired_bytes"}
    assert counters <= status["traffic"].keys()


def test_status_has_the_version_of_each_process(shared_cluster: ObservedCluster) -> None:
    version = json.loads(run_dodeca("--version", "--json").stdout)["version"]
    shared_cluster.create_objects("versions").put_object("key", KIB)
    wait_until(lambda: len(shared_cluster.query_json("status")["gateways"]), "a gateway report")
    status = shared_cluster.wait_until_healthy()
    processes = status["monitors"]["members"] + status["nodes"] + status["gateways"]
    assert [process["version"] for process in processes] == [version] * (5 + 12 + 1)
    assert shared_cluster.read_description()["endpoints"][0].endswith(status["gateways"][0]["name"])


@pytest.mark.parametrize("command, exit_status, text", BAD_COMMANDS)
def test_bad_command_changes_nothing(
    shared_cluster: ObservedCluster, command: str, exit_status: int, text: str
) -> None:
    state = capture_state(shared_cluster)
    arguments = [word.format(directory=shared_cluster.directory) for word in shlex.split(command)]
    assert_command_fails(arguments, exit_status, text, Path(state["description"]["config"]))
    assert capture_state(shared_cluster) == state


@pytest.mark.parametrize(
    "flag", ["--racks=11", "--monitors=0", "--node-capacity=1", "--set=frobnicate=1s", "--groups=3"]
)
def test_bad_local_up_creates_nothing(scratch_directory: Path, flag: str) -> None:
    arguments = ["local", "up", f"--dir={scratch_directory}/cluster", flag]
    try:
        assert_command_fails(arguments, EXIT_USAGE, flag.partition("=")[0])
        assert not list(scratch_directory.iterdir())
    finally:
        run_dodeca("local", "down", arguments[2], check=False)


def test_local_up_refuses_a_directory_with_other_files(scratch_directory: Path) -> None:
    (scratch_directory / "notes.txt").write_text("unrelated")
    arguments = ["local", "up", f"--dir={scratch_directory}"]
    try:
        assert_command_fails(arguments, EXIT_FAILURE, str(scratch_directory))
        assert [path.name for path in scratch_directory.iterdir()] == ["notes.txt"]
    finally:
        run_dodeca("local", "down", arguments[2], check=False)


@pytest.mark.parametrize("command", ["status", "node run", "monitor run", "gateway run"])
@pytest.mark.parametrize(
    "content, text",
    [(None, "bad.toml"), ("cluster_file = ", "bad.toml"), ("frobnicate = 1", "frobnicate"),
     ("cluster_file = 5", "cluster_file"), ("", "cluster_file")],
)
def test_bad_config_file_is_rejected(
    scratch_directory: Path, command: str, content: str | None, text: str
) -> None:
    path = scratch_directory / "bad.toml"
    if content is not None:
        path.write_text(content)
    assert_command_fails([*command.split(), f"--config={path}"], EXIT_USAGE, text)
    assert set(scratch_directory.iterdir()) <= {path}


def test_unformatted_foreign_or_locked_directory_is_refused_untouched(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    cluster.control_processes("stop", "r07n01", "mon5")
    directories = {name: scratch_directory / name for name in ("empty", "files", "foreign")}
    for name in ("empty", "files"):
        directories[name].mkdir()
    (directories["files"] / "notes.txt").write_text("unrelated")
    (directories["foreign"] / "lost+found").mkdir(parents=True)  # As on a new file system.
    # No process of this second cluster ever runs.
    other_cluster = scratch_directory / "other"
    monitor_flag = f"--monitor=mon1,r01,{cluster.get_process('mon5')['host']}:7001"
    run_dodeca("cluster", "init", f"--dir={other_cluster}", monitor_flag)
    run_dodeca("node", "format", f"--cluster-file={other_cluster}/cluster.toml",
               f"--data-directory={directories['foreign']}")
    # A paused process keeps its lock, and does not change its files.
    cluster.control_processes("pause", "r08n01", "mon4")
    directories["locked node"] = cluster.get_data_directory("r08n01")
    directories["locked monitor"] = cluster.get_data_directory("mon4")
    directories["stopped node"] = cluster.get_data_directory("r07n01")
    directories["stopped monitor"] = cluster.get_data_directory("mon5")

    refused_names = {
        "node run": directories.keys() - {"stopped node"},
        "node format": directories.keys() - {"empty"},
        "monitor run": directories.keys() - {"empty", "stopped monitor"},
    }
    for command, names in refused_names.items():
        config = cluster.directory / f"config/{'mon5' if 'monitor' in command else 'r07n01'}.toml"
        for directory in (directories[name] for name in sorted(names)):
            digests = hash_tree(directory)
            arguments = [*command.split(), f"--config={config}", f"--data-directory={directory}"]
            assert_command_fails(arguments, EXIT_FAILURE, str(directory))
            assert hash_tree(directory) == digests, arguments


def test_command_without_a_cluster_exits_with_no_majority(cluster: ObservedCluster) -> None:
    cluster.run_local("down")
    config_path = Path(cluster.read_description()["config"])
    assert_command_fails(["status", "--timeout=1s"], EXIT_NO_MAJORITY, "monitor", config_path)


def test_secrets_stay_out_of_logs_output_and_public_files(shared_cluster: ObservedCluster) -> None:
    cluster = shared_cluster
    key = cluster.query_json("key", "create")
    cluster.create_objects("secrets").put_object("key", KIB)
    description = cluster.read_description()
    denied_client = create_boto_client({**description, "secret_key": key["secret_key"]})
    assert capture_error(lambda: ObjectSet(denied_client, "secrets").read_object("key"))[0] == 403
    cluster_secret = (cluster.directory / "cluster.secret").read_text().strip()
    secrets = [description["secret_key"], key["secret_key"], cluster_secret]

    public_texts = {
        command: cluster.run_command(*command.split()).stdout.encode()
        for command in ("status --json", "key list", "key list --json", "config get --json")
    }
    for process in description["processes"]:
        public_texts[process["name"]] = Path(f"/proc/{process['pid']}/cmdline").read_bytes()
    for path in cluster.directory.rglob("*"):
        is_public = path.is_file() and path.stat().st_mode & (stat.S_IRGRP | stat.S_IROTH)
        if is_public or path.parent.name == "logs":
            public_texts[str(path)] = path.read_bytes()
    assert any(name.endswith("gw1.log") for name in public_texts)
    for name, text in public_texts.items():
        assert not any(secret.encode() in text for secret in secrets), name
