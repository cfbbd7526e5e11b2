"""The exit status and the events of an operator's command tell what happened."""

import secrets
import signal

from harness.cluster import wait_until
from support.background_command import (
    make_gate_command,
    make_log_command,
    read_names,
    start_command,
)
from support.observed_cluster import EXIT_FAILURE, ClusterFactory, ObservedCluster, find_node


def test_removal_fails_for_a_mistyped_name_and_can_be_repeated(cluster: ObservedCluster) -> None:
    cluster.run_local("add-rack", "--nodes=1")
    cluster.control_processes("stop", "r13n01", "mon5")
    access_key = cluster.query_json("key", "create")["access_key"]
    for group, action, name in [
        ("key", "revoke", access_key),
        ("node", "remove", "r13n01"),
        ("monitor", "remove", "mon5"),
    ]:
        result = cluster.run_command(group, action, name[:-1], check=False)
        assert result.returncode == EXIT_FAILURE and "unknown" in result.stderr
        for _ in range(2):
            cluster.run_command(group, action, name)
    assert cluster.run_command("key", "revoke", "", check=False).returncode == EXIT_FAILURE


def test_declaring_an_out_node_lost_leaves_an_event(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--groups=16")
    cluster.control_processes("stop", "r11n01")
    cluster.run_command("config", "set", "down_out_timeout", "1s")
    cluster.wait_for_status(lambda status: not find_node(status, "r11n01")["in"], "the node is out")
    cluster.run_command("node", "declare-lost", "r11n01", "--reason=ticket 42")
    events = cluster.query_json("events", "--name=r11n01")["events"]
    assert [event["code"] for event in events if event["reason"] == "ticket 42"] == [
        "NODE_DECLARED_LOST"
    ]


def test_roll_starts_again_for_another_secret(cluster: ObservedCluster) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    command = f"--exec={make_log_command(log_path)}; {make_gate_command(gate_path)}"
    arguments = ("maintenance", "roll", "--rack=r06", "--rack=r07", "--no-restart", command)
    with start_command(cluster, *arguments) as roll:
        wait_until(log_path.exists, "the first command runs")
        roll.process.send_signal(signal.SIGINT)
        gate_path.touch()
        assert roll.wait_for_report(EXIT_FAILURE)["finished_nodes"] == ["r06n01"]
    cluster.run_command("cluster", "rotate-secret", "add")
    cluster.run_command(*arguments)
    assert read_names(log_path) == ["r06n01", "r06n01", "r07n01"]


def test_monitor_with_another_secret_is_named_in_the_log(cluster: ObservedCluster) -> None:
    monitors = [process["name"] for process in cluster.list_processes("monitor")]
    follower = next(name for name in monitors if name != cluster.get_leader())
    cluster.control_processes("stop", follower)
    (cluster.directory / "cluster.secret").write_text(secrets.token_hex(32))
    cluster.control_processes("start", follower)
    host = cluster.get_process(follower)["host"]
    message = f"cannot authenticate with the monitor at address={host}:"
    wait_until(
        lambda: any(message in cluster.read_log(name) for name in monitors), "a log has the cause"
    )
