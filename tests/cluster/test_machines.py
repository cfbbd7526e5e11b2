"""Leases and rolls on machines that reboot, and that run several nodes or a monitor."""

import shlex

import pytest

from harness.cluster import DODECA_PATH, wait_until
from support.background_command import (
    make_local_command,
    make_log_command,
    read_names,
    start_command,
)
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_NO_MAJORITY,
    EXIT_REFUSED,
    EXIT_USAGE,
    ClusterFactory,
    ObservedCluster,
    make_selector,
)
from support.recorded_load import record_load
from support.restarts import move_node

ROLL = ("maintenance", "roll")
PROCESS_ONLY_REQUEST = ("maintenance", "request", "--duration=1h", "--process-only")
THREE_RACKS = ("--rack=r06", "--rack=r07", "--rack=r08")


def make_reboot_command(cluster: ObservedCluster, *selector: str, downtime_s: int = 1) -> str:
    """Returns a command that ends at once. Two seconds later, the selected processes restart."""
    prefix = shlex.join([str(DODECA_PATH), "local"])
    flags = " ".join([f"--dir={shlex.quote(str(cluster.directory))}", *selector])
    return f"(sleep 2; {prefix} kill {flags}; sleep {downtime_s}; {prefix} start {flags}) & true"


def test_default_roll_waits_for_reboots(cluster: ObservedCluster) -> None:
    old_processes = [cluster.get_process(f"r0{number}n01") for number in (6, 7, 8)]
    command = make_reboot_command(cluster, "--node={node}")
    with record_load(cluster):
        cluster.run_command(*ROLL, *THREE_RACKS, f"--exec={command}")
        for process in old_processes:
            assert cluster.get_process(process["name"])["pid"] not in (None, process["pid"])
        assert cluster.has_all_pieces()


@pytest.mark.parametrize("rebooted_process", ["r01n01", "mon1"])
def test_reboot_is_covered_by_leases_on_the_whole_machine(
    start_cluster: ClusterFactory, rebooted_process: str
) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=32")
    move_node(cluster, "r01n02", rebooted_process)
    old_pid = cluster.get_process(rebooted_process)["pid"]
    command = make_reboot_command(cluster, *make_selector(rebooted_process, "r01n02"))
    arguments = ("--node=r01n01", f"--exec={command}")
    if rebooted_process == "mon1":
        arguments = ("--host=mon1", f"--monitor-exec={command}")
    with record_load(cluster), start_command(cluster, *ROLL, *arguments) as roll:
        roll.wait_for_report()
        assert cluster.get_process(rebooted_process)["pid"] not in (None, old_pid)
        assert cluster.has_all_pieces() and not cluster.list_leased_nodes()
    events = cluster.query_json("events", "--name=r01n02")["events"]
    codes = [event["code"] for event in events]
    assert "NODE_STARTED" in codes[codes.index("LEASE_GRANTED"):codes.index("LEASE_RELEASED")]


def test_lease_of_a_node_covers_its_machine(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=32")
    move_node(cluster, "r06n02", "r06n01")
    cluster.request_lease("r06n01")
    assert cluster.list_leased_nodes() == {"r06n01", "r06n02"}
    assert "@" in cluster.query_json("maintenance", "list")["leases"][0]["holder"]
    cluster.release_lease("r06n01")
    assert not cluster.list_leased_nodes()
    cluster.run_command(*PROCESS_ONLY_REQUEST, "--node=r06n01")
    assert cluster.list_leased_nodes() == {"r06n01"}
    cluster.release_lease("r06n01")

    log_path = cluster.directory / "executed"
    command = f"--exec={make_log_command(log_path, role='host')}"
    cluster.run_command(*ROLL, "--host=r06n02", command, "--no-restart")
    assert read_names(log_path) == [cluster.get_process("r06n01")["host"]]


def test_lease_of_a_node_counts_the_monitor_on_its_machine(cluster: ObservedCluster) -> None:
    move_node(cluster, "r03n01", "mon3")
    cluster.control_processes("kill", "mon1", "mon2")
    cluster.wait_for_status(lambda status: status["monitors"]["in_quorum"] == 3, "3 monitors")
    result = cluster.request_lease("r03n01", check=False)
    assert result.returncode == EXIT_REFUSED
    assert "MONITOR_MAJORITY" in result.stdout and "Monitor mon3 runs on" in result.stdout
    cluster.run_command(*PROCESS_ONLY_REQUEST, "--node=r03n01")

    cluster.control_processes("kill", "mon3")
    cluster.control_processes("start", "mon3")

    def has_explanation() -> bool:
        status = cluster.run_command("status", "--timeout=2s", check=False)
        assert status.returncode == EXIT_NO_MAJORITY
        return "4 must run, one more than a majority, because 1 restarted" in status.stderr

    wait_until(has_explanation, "the error names the quorum")


def test_roll_skips_a_dead_machine_and_resumes(cluster: ObservedCluster) -> None:
    log_path, hosts_path = cluster.directory / "executed", cluster.directory / "hosts"
    hosts = [cluster.get_process(f"r0{number}n01")["host"] for number in (6, 7, 8)]
    hosts_path.write_text(f"\ufeff# week 2\r\n{hosts[0]}\r\n\r\nr07n01\r\n{hosts[2]} # last")
    broken_path = cluster.directory / "broken-r07n01"
    broken_path.touch()
    command = (
        f"--exec={make_log_command(log_path)}; {make_local_command(cluster, 'kill')} && "
        f"[ ! -e {shlex.quote(str(cluster.directory))}/broken-{{node}} ] && "
        + make_local_command(cluster, "start")
    )
    arguments = (*ROLL, f"--hosts-file={hosts_path}", command, "--settle-time=2s")
    with record_load(cluster):
        with start_command(cluster, *arguments) as roll:
            roll.wait_for_progress("a failed node has taken the spare piece")
            report = roll.wait_for_report(EXIT_FAILURE)
        assert report["finished_nodes"] == ["r06n01", "r08n01"]
        assert [failure["name"] for failure in report["failures"]] == ["r07n01"]
        assert cluster.list_leased_nodes() == {*report["leased_nodes"]} == {"r07n01"}
        broken_path.unlink()
        cluster.run_command(*arguments)
    assert read_names(log_path) == ["r06n01", "r07n01", "r08n01", "r07n01"]
    assert not cluster.list_leased_nodes()


def test_roll_stops_for_a_command_that_fails_everywhere(cluster: ObservedCluster) -> None:
    log_path = cluster.directory / "executed"
    command = f"{make_log_command(log_path)}; [ {{rack}} = r05 ] || [ {{rack}} = r08 ]"
    arguments = (*ROLL, f"--exec={command}", "--no-restart", "--settle-time=1s", "--rack=r05")
    result = cluster.run_command(*arguments, *THREE_RACKS, check=False)
    assert result.returncode == EXIT_FAILURE
    assert read_names(log_path) == ["r05n01", "r06n01", "r07n01"]
    # A selection without the failed machines repeats no finished one.
    cluster.run_command(*arguments, "--rack=r08")
    assert read_names(log_path)[3:] == ["r08n01"]
    assert not list(cluster.directory.glob("roll-*"))


def test_bad_machine_selection_changes_nothing(cluster: ObservedCluster) -> None:
    empty_path = cluster.directory / "empty"
    empty_path.write_text("# nothing\n")
    for flag, expected_status in [
        (f"--hosts-file={empty_path}", EXIT_USAGE),
        (f"--hosts-file={cluster.directory}/absent", EXIT_FAILURE),
        ("--host=127.0.0.1", EXIT_FAILURE),
        ("--host=mon1", EXIT_USAGE),
    ]:
        result = cluster.run_command(*ROLL, flag, "--exec=true", check=False)
        assert result.returncode == expected_status, result.stderr
    assert not cluster.list_leased_nodes()
