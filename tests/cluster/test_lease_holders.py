"""A lease covers the whole selection, and lasts until its holder ends it."""

import signal

import pytest

from harness.cluster import wait_until
from support.background_command import (
    make_gate_command,
    make_log_command,
    read_names,
    start_command,
)
from support.disk_faults import put_single_row_object
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    EXIT_USAGE,
    ClusterFactory,
    ObservedCluster,
    get_min_available_pieces,
)
from support.restarts import move_node

NODE = "r07n01"
ROLL = ("maintenance", "roll", f"--node={NODE}", "--no-restart")
REQUEST = ("maintenance", "request", "--duration=1h")
RELEASE = ("maintenance", "release", "--rack=r07")


def assert_lease_is_held(cluster: ObservedCluster) -> None:
    for arguments in (RELEASE, (*REQUEST, "--rack=r07"), ("maintenance", "check", "--rack=r07")):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == EXIT_REFUSED and "LEASE_HELD" in result.stdout
        assert cluster.list_leased_nodes() == {NODE}


def test_only_its_holder_or_force_ends_a_lease(
    cluster: ObservedCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    log_path = cluster.directory / "executed"
    command = f"{make_log_command(log_path)}; {make_gate_command(cluster.directory / 'gate')}"
    with start_command(cluster, *ROLL, f"--exec={command}"):
        wait_until(log_path.exists, "the command runs")
        assert_lease_is_held(cluster)
    cluster.run_command(*RELEASE)
    assert not cluster.list_leased_nodes()

    cluster.request_lease("r07")
    monkeypatch.setenv("SUDO_USER", "second-operator")
    assert_lease_is_held(cluster)
    cluster.request_lease("r08")
    assert cluster.query_json(*RELEASE, "--rack=r08")["kept_nodes"] == [NODE]
    assert cluster.list_leased_nodes() == {NODE}
    cluster.run_command(*RELEASE, "--force")
    assert not cluster.list_leased_nodes()


def test_resumed_roll_waits_for_nodes_that_failed_after_its_grant(cluster: ObservedCluster) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    arguments = (*ROLL, f"--exec={make_log_command(log_path)}; {make_gate_command(gate_path)}")
    with start_command(cluster, *arguments):
        wait_until(lambda: read_names(log_path), "the command runs")
    gate_path.touch()
    cluster.control_processes("stop", "r09n01", "r10n01")
    cluster.wait_until_down("r09n01", "r10n01")
    assert cluster.run_command(*arguments, "--timeout=5s", check=False).returncode == EXIT_REFUSED
    assert read_names(log_path) == [NODE]
    cluster.control_processes("start")
    cluster.run_command(*arguments)
    assert read_names(log_path) == [NODE, NODE]


def test_repeated_hangup_lets_the_wave_finish(cluster: ObservedCluster) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    command = f"echo begun; {make_gate_command(gate_path)}; sleep 1; {make_log_command(log_path)}"
    with start_command(cluster, *ROLL, "--node=r08n01", f"--exec={command}") as roll:
        roll.wait_for_progress("| begun")
        roll.process.send_signal(signal.SIGHUP)
        roll.wait_for_progress("stopping after this step")
        roll.process.send_signal(signal.SIGHUP)
        gate_path.touch()
        assert roll.wait_for_report(EXIT_FAILURE)["finished_nodes"] == [NODE]
    assert read_names(log_path) == [NODE] and not cluster.list_leased_nodes()


def test_lease_covers_each_selected_machine_or_is_refused(cluster: ObservedCluster) -> None:
    prefix = cluster.get_process("r10n01")["host"].removesuffix(".10.1")
    for host, expected_text in [("mon3", "--rack r03"), (f"{prefix}.010.001", "leading zeros")]:
        result = cluster.run_command(*REQUEST, f"--host={host}", f"--host={NODE}", check=False)
        assert result.returncode == EXIT_USAGE and expected_text in result.stderr
        assert not cluster.list_leased_nodes()

    move_node(cluster, "r08n01", NODE)
    cluster.control_processes("pause", "r08n01")
    cluster.wait_until_down("r08n01")
    cluster.run_command(*REQUEST, f"--host={NODE}")
    cluster.control_processes("resume", "r08n01")
    assert cluster.list_leased_nodes() == {NODE, "r08n01"}


def test_node_that_returns_on_a_leased_machine_does_not_count(cluster: ObservedCluster) -> None:
    move_node(cluster, "r08n01", NODE)
    cluster.control_processes("stop", "r08n01")
    cluster.wait_until_down("r08n01")
    arguments = ("maintenance", "roll", f"--host={NODE}", "--min-pieces=10", "--exec=echo begun")
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("| begun")
        cluster.control_processes("start", "r08n01")
        cluster.wait_for_status(lambda status: get_min_available_pieces(status) == 11, "11 pieces")
        result = cluster.request_lease("r09", check=False)
        assert result.returncode == EXIT_REFUSED and "r08n01" in result.stdout


def test_roll_counts_a_stalled_node_of_its_machine(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=1")
    owners = sorted(put_single_row_object(cluster, cluster.create_objects(), "key"))
    stalled_node, leased_node = owners[6:8]
    [empty_node] = {"r07n01", "r07n02"} - {stalled_node}
    move_node(cluster, stalled_node, empty_node)
    cluster.run_command(*REQUEST, f"--node={leased_node}", "--wait")
    cluster.control_processes("pause", stalled_node)
    cluster.wait_until_down(stalled_node)
    roll = ("maintenance", "roll", f"--host={empty_node}", "--no-restart")
    for command in (roll, ("node", "replace-disk", empty_node, "--no-copy")):
        with start_command(cluster, *command, "--exec=true") as waiting_command:
            waiting_command.wait_for_progress(f"{stalled_node} may return")
            assert cluster.list_leased_nodes() == {leased_node}
    cluster.run_command("maintenance", "release", f"--node={leased_node}")
    assert cluster.query_json(*roll, "--exec=true")["skipped_nodes"] == [stalled_node]
    cluster.control_processes("resume", stalled_node)


def test_machine_whose_nodes_are_out_fails_the_request(cluster: ObservedCluster) -> None:
    cluster.control_processes("stop", "r08n01")
    cluster.run_command("node", "declare-lost", "r08n01")
    for command in (REQUEST, ("maintenance", "check")):
        result = cluster.run_command(*command, f"--host={NODE}", "--host=r08n01", check=False)
        assert result.returncode == EXIT_FAILURE and "node=r08n01" in result.stderr
    assert not cluster.list_leased_nodes()


def test_queued_request_covers_a_node_that_returns_from_out(cluster: ObservedCluster) -> None:
    move_node(cluster, "r08n01", NODE)
    blocking_racks = ("--rack=r09", "--rack=r10")
    cluster.run_command(*REQUEST, *blocking_racks, "--wait")
    cluster.control_processes("stop", "r08n01")
    cluster.run_command("node", "declare-lost", "r08n01")
    with start_command(cluster, *REQUEST, f"--host={NODE}", "--wait", "--timeout=5m") as request:
        wait_until(lambda: bool(cluster.query_json("maintenance", "list")["queue"]), "it is queued")
        cluster.control_processes("start", "r08n01")
        cluster.wait_for_status(lambda status: get_min_available_pieces(status) == 10, "10 pieces")
        cluster.run_command("maintenance", "release", *blocking_racks)
        request.wait_for_report()
    assert cluster.list_leased_nodes() == {NODE, "r08n01"}


def test_waiting_check_counts_a_node_that_returns_from_out(cluster: ObservedCluster) -> None:
    move_node(cluster, "r08n01", NODE)
    blocking_racks = ("--rack=r09", "--rack=r10")
    cluster.run_command(*REQUEST, *blocking_racks, "--wait")
    cluster.control_processes("stop", "r08n01")
    cluster.run_command("node", "declare-lost", "r08n01")
    arguments = ("maintenance", "check", f"--host={NODE}")
    with start_command(cluster, *arguments, "--wait", "--timeout=5m") as check:
        assert cluster.run_command(*arguments, check=False).returncode == EXIT_REFUSED
        cluster.control_processes("start", "r08n01")
        cluster.wait_for_status(lambda status: get_min_available_pieces(status) == 10, "10 pieces")
        cluster.run_command("maintenance", "release", *blocking_racks)
        assert check.wait_for_report()["nodes"] == [NODE, "r08n01"]


def test_monitor_roll_counts_a_machine_whose_nodes_are_down(cluster: ObservedCluster) -> None:
    move_node(cluster, "r02n01", "mon2")
    cluster.request_lease("r09")
    cluster.control_processes("stop", "r02n01")
    cluster.wait_until_down("r02n01")
    roll = ("maintenance", "roll", "--host=mon2", "--no-restart", "--monitor-exec=true")
    with start_command(cluster, *roll) as command:
        command.wait_for_progress("r02n01 is down")
        cluster.control_processes("stop", "mon2")
        command.wait_for_progress("r02n01 may return")
        cluster.control_processes("start", "mon2", "r02n01")
        cluster.release_lease("r09")
        assert command.wait_for_report()["finished_monitors"] == ["mon2"]


def test_lease_does_not_count_a_node_that_returns_beside_a_reserved_monitor(
    cluster: ObservedCluster,
) -> None:
    move_node(cluster, "r02n01", "mon2")
    cluster.control_processes("stop", "r02n01")
    cluster.run_command("node", "declare-lost", "r02n01")
    roll = ("maintenance", "roll", "--host=mon2", "--monitor-exec=echo begun")
    with start_command(cluster, *roll) as command:
        command.wait_for_progress("| begun")
        cluster.control_processes("start", "r02n01")
        cluster.wait_for_status(lambda status: get_min_available_pieces(status) == 12, "12 pieces")
        result = cluster.run_command(*REQUEST, "--rack=r09", "--rack=r10", check=False)
    assert result.returncode == EXIT_REFUSED and "r02n01" in result.stdout
