"""`maintenance roll --monitor-exec` never costs the monitors their majority."""

import pytest

from support.background_command import make_gate_command, make_local_command, start_command
from support.clock_offset import build_clock_library
from support.observed_cluster import EXIT_FAILURE, EXIT_REFUSED, ClusterFactory
from support.restarts import move_node, restart_processes

CLUSTER_FLAGS = ("--monitors=3", "--groups=16")
ROLL = ("maintenance", "roll")


def test_roll_awaits_the_restart_of_a_stalled_monitor(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    cluster.control_processes("pause", "mon2")
    command = make_local_command(cluster, "resume", role="monitor")
    with start_command(cluster, *ROLL, "--host=mon2", f"--monitor-exec={command}") as roll:
        roll.wait_for_progress("waiting for it to restart")
        restart_processes(cluster, "mon2")
        assert roll.wait_for_report()["finished_monitors"] == ["mon2"]


def test_roll_with_a_lagging_clock_awaits_the_restart(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    cluster.control_processes("pause", "mon2")
    command = make_local_command(cluster, "resume", role="monitor")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_clock_library(cluster.directory, -3600))
        with start_command(cluster, *ROLL, "--host=mon2", f"--monitor-exec={command}") as roll:
            patch.undo()
            roll.wait_for_progress("waiting for it to restart")
            restart_processes(cluster, "mon2")
            assert roll.wait_for_report()["finished_monitors"] == ["mon2"]


def test_roll_with_a_leading_clock_recognizes_the_start(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    cluster.control_processes("kill", "mon2")
    command = "--monitor-exec=LD_PRELOAD= " + make_local_command(cluster, "start", role="monitor")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_clock_library(cluster.directory, 3600))
        report = cluster.query_json(*ROLL, "--host=mon2", "--node-timeout=60s", command)
    cluster.stopped_names.remove("mon2")
    assert report["finished_monitors"] == ["mon2"]


def test_leases_and_rolls_count_the_monitor_of_a_running_command(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    gate_path = cluster.directory / "gate"
    command = f"--monitor-exec=echo begun; {make_gate_command(gate_path)}"
    arguments = (*ROLL, "--no-restart", command)
    with start_command(cluster, *arguments, "--host=mon1") as roll:
        roll.wait_for_progress("| begun")
        result = cluster.request_lease("r02", check=False)
        assert result.returncode == EXIT_REFUSED and "MONITOR_MAJORITY" in result.stdout
        with start_command(cluster, *arguments, "--host=mon2") as second_roll:
            second_roll.wait_for_progress("another roll is restarting")
            gate_path.touch()
            second_roll.wait_for_report()
        roll.wait_for_report()
    cluster.request_lease("r02")


def test_killed_roll_keeps_its_monitor_reserved(start_cluster: ClusterFactory) -> None:
    renewal_timeout_s = 5
    cluster = start_cluster(*CLUSTER_FLAGS)
    leader = cluster.get_leader()
    monitor, other_rack = ("mon2", "r01") if leader == "mon1" else ("mon1", "r02")
    with start_command(cluster, *ROLL, f"--host={monitor}", "--monitor-exec=true") as roll:
        roll.wait_for_progress("waiting for it to restart")
    restart_processes(cluster, leader)
    cluster.wait_until_healthy()
    check = ("maintenance", "check", f"--rack={other_rack}", "--wait")
    result = cluster.run_command(*check, f"--timeout={3 * renewal_timeout_s}s", check=False)
    assert result.returncode == EXIT_REFUSED and "MONITOR_MAJORITY" in result.stdout
    restart_processes(cluster, monitor)
    cluster.run_command(*check, "--timeout=60s")


def test_repeated_roll_takes_over_the_reservation(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    arguments = (*ROLL, "--host=mon1", "--monitor-exec=true")
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("waiting for it to restart")
    with start_command(cluster, *arguments, "--no-restart") as roll:
        assert roll.wait_for_report()["finished_monitors"] == ["mon1"]
    cluster.request_lease("r02")


def test_roll_begins_with_the_monitor_that_a_failed_roll_has_reserved(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    leader = cluster.get_leader()  # A roll otherwise takes it last.
    result = cluster.run_command(*ROLL, f"--host={leader}", "--monitor-exec=false", check=False)
    assert result.returncode == EXIT_FAILURE
    hosts = [f"--host=mon{number}" for number in (1, 2, 3)]
    flags = ("--monitor-exec=true", "--no-restart", "--timeout=40s")
    report = cluster.query_json(*ROLL, *hosts, *flags)
    assert len(report["finished_monitors"]) == 3


def test_tools_show_the_reservation_of_a_failed_roll(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    result = cluster.run_command(*ROLL, "--host=mon1", "--monitor-exec=false", check=False)
    assert result.returncode == EXIT_FAILURE
    commands = [("status",), ("maintenance", "list"), ("maintenance", "release", "--rack=r01")]
    for command in commands:
        assert cluster.query_json(*command)["monitor_reservation"]["monitor"] == "mon1"

    cluster.wait_for_status(
        lambda status: status["monitor_reservation"]["expiry_time"], "the renewals have ended"
    )
    for command in commands:
        assert "mon1 by an ended roll" in cluster.run_command(*command).stdout

    restart_processes(cluster, "mon1")
    cluster.wait_for_status(
        lambda status: status["monitor_reservation"] is None, "the reservation has ended"
    )
    for command in commands:
        assert "Reserved" not in cluster.run_command(*command).stdout


def test_repeated_roll_keeps_the_lease_of_a_machine_that_may_reboot(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    move_node(cluster, "r01n01", "mon1")
    cluster.wait_until_healthy()
    arguments = (*ROLL, "--host=mon1", "--monitor-exec=false")
    assert cluster.run_command(*arguments, check=False).returncode == EXIT_FAILURE

    def check_refused_repetition() -> None:
        result = cluster.run_command(*arguments, "--timeout=3s", check=False)
        assert result.returncode == EXIT_REFUSED
        assert cluster.list_leased_nodes() == {"r01n01"}

    # First the reservation of the monitor is refused, and then the lease.
    gate_path = cluster.directory / "gate"
    command = f"--monitor-exec=echo begun; {make_gate_command(gate_path)}"
    flags = ("--rack=r01", "--process-only", "--no-restart", command)
    with start_command(cluster, *ROLL, *flags) as other_roll:
        other_roll.wait_for_progress("| begun")
        check_refused_repetition()
        gate_path.touch()
        other_roll.wait_for_report()
    cluster.control_processes("stop", "r07n01")
    cluster.wait_until_down("r07n01")
    check_refused_repetition()


def test_repeated_roll_begins_with_the_machine_that_it_has_leased(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    for number in (1, 2, 3):
        move_node(cluster, f"r0{number}n01", f"mon{number}")
    cluster.wait_until_healthy()
    arguments = (*ROLL, "--all", "--no-restart")
    command = f"--monitor-exec=test {{monitor}} != {cluster.get_leader()}"
    assert cluster.run_command(*arguments, command, check=False).returncode == EXIT_FAILURE
    # Another command discards the progress.
    report = cluster.query_json(*arguments, "--monitor-exec=true", "--timeout=40s")
    assert len(report["finished_monitors"]) == 3 and not cluster.list_leased_nodes()


def test_monitor_step_warns_if_it_leaves_no_spare_piece(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    move_node(cluster, "r01n01", "mon1")
    cluster.wait_until_healthy()
    arguments = (*ROLL, "--host=mon1", "--node=r07n01", "--no-restart", "--settle-time=1s")
    command = f"--exec=[ {{node}} = r01n01 ] || ({make_local_command(cluster, 'stop')}; false)"
    assert cluster.run_command(*arguments, command, check=False).returncode == EXIT_FAILURE
    cluster.stopped_names.add("r07n01")
    assert cluster.list_leased_nodes() == {"r07n01"}
    result = cluster.run_command(*arguments, "--monitor-exec=true", "--timeout=40s")
    assert "Monitor mon1: leased its machine; a failed node has taken" in result.stderr
