"""`maintenance roll --monitor-exec` never costs the monitors their majority."""

from support.background_command import make_gate_command, make_local_command, start_command
from support.known_bugs import check_known_bug, expect_known_bug
from support.observed_cluster import EXIT_REFUSED, ClusterFactory
from support.restarts import restart_processes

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


@expect_known_bug("U7")
def test_killed_roll_keeps_its_monitor_reserved(start_cluster: ClusterFactory) -> None:
    renewal_timeout_s = 5
    cluster = start_cluster(*CLUSTER_FLAGS)
    with start_command(cluster, *ROLL, "--host=mon1", "--monitor-exec=true") as roll:
        roll.wait_for_progress("waiting for it to restart")
    check = ("maintenance", "check", "--rack=r02", "--wait", f"--timeout={6 * renewal_timeout_s}s")
    result = cluster.run_command(*check, check=False)
    assert result.returncode in (0, EXIT_REFUSED)
    check_known_bug(result.returncode == EXIT_REFUSED, "mon2 may stop before mon1 has restarted")
