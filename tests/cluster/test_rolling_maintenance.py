"""`maintenance roll`, the disk swap and the expansion: one command each."""

import os
import re
import signal

import pytest

from harness.cluster import wait_until
from support.background_command import (
    make_gate_command,
    make_local_command,
    make_log_command,
    read_names,
    start_command,
)
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    EXIT_USAGE,
    ClusterFactory,
    ObservedCluster,
    find_node,
    get_min_available_pieces,
)
from support.recorded_load import record_load
from support.restarts import move_node

RESTART_ROLL = ("maintenance", "roll")
ROLL = (*RESTART_ROLL, "--no-restart")
THREE_RACKS = ("--rack=r06", "--rack=r07", "--rack=r08")


def list_pids(cluster: ObservedCluster, role: str) -> set[int]:
    return {process["pid"] for process in cluster.list_processes(role)}


def test_roll_restarts_every_process_under_load(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--gateways=2")
    objects = cluster.create_objects()
    objects.put_mixed_objects("before")
    old_pids = list_pids(cluster, "node") | list_pids(cluster, "monitor")
    arguments = (
        *RESTART_ROLL,
        "--all",
        f"--exec={make_local_command(cluster, 'kill', 'start')}",
        f"--monitor-exec={make_local_command(cluster, 'stop', 'start', role='monitor')}",
    )
    with record_load(cluster), start_command(cluster, *arguments) as roll:

        def has_roll_ended() -> bool:
            assert len({name[:3] for name in cluster.list_leased_nodes()}) <= 1
            return roll.process.poll() is not None

        wait_until(has_roll_ended, "the roll has ended", timeout_s=600)
        report = roll.wait_for_report()
    assert [wave["racks"] for wave in report["waves"]] == [[f"r{n:02}"] for n in range(1, 13)]
    assert (len(report["finished_nodes"]), len(report["finished_monitors"])) == (24, 5)
    assert not old_pids & (list_pids(cluster, "node") | list_pids(cluster, "monitor"))
    assert not cluster.list_leased_nodes()
    assert cluster.get_traffic("rebuilt_bytes") == 0
    cluster.verify_full_redundancy()
    objects.verify_objects()


def shrink_capacity(cluster: ObservedCluster, node: str) -> None:
    cluster.control_processes("stop", node)
    config_path = cluster.directory / "config" / f"{node}.toml"
    config_path.write_text(re.sub("capacity = .*", 'capacity = "200KiB"', config_path.read_text()))
    cluster.control_processes("start", node)


def make_node_full_with_backlog(cluster: ObservedCluster, full_node: str) -> None:
    cluster.control_processes("stop", full_node)
    cluster.create_objects().put_object("missed", 4 << 20)
    shrink_capacity(cluster, full_node)
    wait_until(lambda: "DISK_FULL" in cluster.run_command("status").stdout, "the node is full")


def test_full_node_of_a_failed_machine_keeps_its_lease(cluster: ObservedCluster) -> None:
    move_node(cluster, "r11n01", "r12n01")
    make_node_full_with_backlog(cluster, "r12n01")
    arguments = ("--node=r11n01", "--exec=true", "--node-timeout=2s", "--min-pieces=10")
    with start_command(cluster, *RESTART_ROLL, *arguments, "--timeout=60s") as roll:
        assert roll.wait_for_report(EXIT_FAILURE)["leased_nodes"] == ["r11n01", "r12n01"]


def test_roll_releases_a_full_node_that_cannot_catch_up(cluster: ObservedCluster) -> None:
    full_node = "r12n01"
    make_node_full_with_backlog(cluster, full_node)
    with start_command(cluster, *ROLL, f"--node={full_node}", "--exec=echo begun") as roll:
        roll.wait_for_progress("| begun")
        wait_until(lambda: not cluster.list_leased_nodes(), "the lease has ended")
        roll.wait_for_progress("its disk is full")


def test_roll_and_check_do_not_count_on_a_full_disk(cluster: ObservedCluster) -> None:
    full_node = "r12n01"
    shrink_capacity(cluster, full_node)
    check = ("maintenance", "check", "--rack=r06", "--rack=r07", "--duration=1h")
    wait_until(
        lambda: "Refused (DISK_FULL)" in cluster.run_command(*check, check=False).stdout,
        "the check is refused",
    )
    blocked_roll = cluster.run_command(
        *ROLL, *THREE_RACKS, "--exec=true {node}", "--timeout=2s", check=False
    )
    assert blocked_roll.returncode == EXIT_REFUSED and full_node in blocked_roll.stdout

    report = cluster.query_json(*ROLL, *THREE_RACKS, "--exec=true {node}", "--min-pieces=10")
    assert [wave["racks"] for wave in report["waves"]] == [["r06"], ["r07"], ["r08"]]


def test_dry_run_and_bad_arguments_change_nothing(cluster: ObservedCluster) -> None:
    log_path = cluster.directory / "executed"
    command = f"--exec={make_log_command(log_path)}"
    plan = cluster.query_json(*ROLL, "--all", command, "--dry-run")
    assert len(plan["waves"]) == plan["min_wave_count"] == 12
    assert all(wave["safe"] for wave in plan["waves"])
    plan_text = cluster.run_command(*ROLL, "--all", "--dry-run", "--min-pieces=10").stdout
    assert "12 nodes in 6 waves (the fewest possible)" in plan_text
    for arguments, expected_status in [
        ((command,), EXIT_USAGE),
        (("--all",), EXIT_USAGE),
        (("--all", command, "--expect-restart"), EXIT_USAGE),
        (("--all", "--exec", " "), EXIT_USAGE),
        (("--all", command, "--min-pieces=9"), EXIT_USAGE),
        (("--all", command, "--duration=30d"), EXIT_USAGE),
        (("--node=r01n01", "--monitor-exec=true"), EXIT_USAGE),
        (("--node=r01n01", "--node=r99n01", command), EXIT_FAILURE),
        (("--rack=r99", command), EXIT_FAILURE),
    ]:
        assert cluster.run_command(*ROLL, *arguments, check=False).returncode == expected_status
    assert not log_path.exists() and not list(cluster.directory.glob("roll-*"))
    assert not cluster.list_leased_nodes()


def test_failed_command_is_reported_and_runs_again(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2")
    log_path = cluster.directory / "executed"
    log_command = make_log_command(log_path)
    failing_command = f"{log_command}; [ {{node}} != r07n02 ] || {{ echo 'no {{rack}}'; exit 7; }}"
    arguments = (*ROLL, *THREE_RACKS, f"--exec={failing_command}", "--settle-time=5s")
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("r07n02 (has yet to keep running")
        report = roll.wait_for_report(EXIT_FAILURE)
    assert report["failures"] == [
        {"name": "r07n02", "message": "the command exited with status 7", "output": ["no r07"]}
    ]
    assert report["remaining_nodes"] == ["r07n02"]
    assert not cluster.list_leased_nodes() and not report["leased_nodes"]

    corrected_arguments = (*ROLL, *THREE_RACKS, f"--exec={log_command}")
    plan = cluster.query_json(*corrected_arguments, "--dry-run")
    assert sum(len(wave["nodes"]) for wave in plan["waves"]) == 6
    log_path.unlink()
    cluster.run_command(*corrected_arguments, "--resume")
    assert sorted(read_names(log_path)) == report["remaining_nodes"]
    assert not cluster.list_leased_nodes() and not list(cluster.directory.glob("roll-*"))


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_roll_resumes(cluster: ObservedCluster, signal_number: signal.Signals) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    command = f"{make_log_command(log_path)}; [ {{rack}} != r07 ] || {make_gate_command(gate_path)}"
    arguments = (*ROLL, *THREE_RACKS, f"--exec={command}")
    with start_command(cluster, *arguments) as roll:
        wait_until(lambda: "r07n01" in read_names(log_path), "the second wave has begun")
        assert "another process" in cluster.run_command(*arguments, check=False).stderr
        roll.process.send_signal(signal_number)
        gate_path.touch()
        if signal_number == signal.SIGINT:
            assert roll.wait_for_report(EXIT_FAILURE)["remaining_nodes"] == ["r08n01"]
    unfinished_nodes = ["r07n01"] if signal_number == signal.SIGKILL else []
    assert cluster.list_leased_nodes() == {*unfinished_nodes}
    os.utime(next(cluster.directory.glob("roll-*/state.json")), (0, 0))
    assert "--resume or --restart" in cluster.run_command(*arguments, check=False).stderr
    next(cluster.directory.glob("roll-*/state.json")).touch()
    cluster.run_command(*arguments)
    assert read_names(log_path) == ["r06n01", "r07n01", *unfinished_nodes, "r08n01"]
    assert not cluster.list_leased_nodes()


def test_roll_waits_out_failures_and_other_leases(cluster: ObservedCluster) -> None:
    log_path = cluster.directory / "executed"
    arguments = (*ROLL, *THREE_RACKS, f"--exec={make_log_command(log_path)}")
    cluster.control_processes("stop", "r11n01")
    cluster.wait_until_down("r11n01")
    with start_command(cluster, *arguments, "--timeout=5s") as roll:
        assert roll.wait_for_report(EXIT_REFUSED)["refusal"]["blockers"][0]["name"] == "r11n01"
    cluster.request_lease("r06n01")
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("r06n01 has another lease")
        cluster.release_lease("r06n01")
        roll.wait_for_progress("r11n01 is down")
        cluster.control_processes("kill", "mon1", "mon2", "mon3")
        roll.wait_for_progress("Waiting for the monitors")
        assert not read_names(log_path)
        cluster.control_processes("start")
        roll.wait_for_report()
    assert read_names(log_path) == ["r06n01", "r07n01", "r08n01"]


def test_roll_skips_a_node_that_is_rebuilt_elsewhere(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=32")
    cluster.control_processes("stop", "r06n02")
    cluster.wait_until_down("r06n02")
    with start_command(cluster, *ROLL, "--rack=r06", "--rack=r07", "--exec=true") as roll:
        roll.wait_for_progress("r06n02 is down")
        assert not cluster.list_leased_nodes()
        cluster.run_command("node", "declare-lost", "r06n02")
        report = roll.wait_for_report()
    assert report["skipped_nodes"] == ["r06n02"]
    assert find_node(cluster.get_status(), "r06n02")["slot_count"] == 0
    assert report["finished_nodes"] == ["r06n01", "r07n01", "r07n02"]


def test_lease_is_extended_until_a_killed_node_is_back(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--set=heartbeat_timeout=1m")
    command = f"--exec={make_local_command(cluster, 'kill')}"
    with start_command(cluster, *ROLL, "--node=r06n01", command, "--duration=9s") as roll:
        roll.wait_for_progress("r06n01 (has yet to come up)")
        cluster.stopped_names.add("r06n01")

        def get_expiry_time() -> str:
            return str(cluster.query_json("maintenance", "list")["leases"][0]["expiry_time"])

        first_expiry_time = get_expiry_time()
        wait_until(lambda: get_expiry_time() > first_expiry_time, "the lease is extended")
        cluster.control_processes("start", "r06n01")
        roll.wait_for_report()
    assert get_min_available_pieces(cluster.get_status()) == 12


@pytest.mark.parametrize(
    ("flags", "expected_message"),
    [
        (("--exec=sleep 600",), "the command did not end"),
        (("--exec=true",), "the node did not restart"),
    ],
)
def test_node_timeout_stops_the_roll(
    cluster: ObservedCluster, flags: tuple[str, ...], expected_message: str
) -> None:
    flags += ("--node-timeout=3s", "--min-pieces=11")
    with start_command(cluster, *RESTART_ROLL, *THREE_RACKS, *flags) as roll:
        report = roll.wait_for_report(EXIT_FAILURE)
    assert expected_message in report["failures"][0]["message"]
    assert len(report["waves"]) == 1 and cluster.list_leased_nodes() == {"r06n01"}


def test_restarted_roll_keeps_a_rack_in_one_wave(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2")
    arguments = (*ROLL, "--rack=r06", "--rack=r07")
    flags = ("--exec=test {node} = r06n01 || sleep 600", "--node-timeout=5s", "--min-pieces=11")
    with start_command(cluster, *arguments, *flags) as roll:
        roll.wait_for_report(EXIT_FAILURE)
    assert cluster.list_leased_nodes() == {"r06n02"}
    with start_command(cluster, *arguments, "--exec=true", "--restart") as roll:
        report = roll.wait_for_report()
    waves = [sorted(wave["nodes"]) for wave in report["waves"]]
    assert waves == [["r06n01", "r06n02"], ["r07n01", "r07n02"]]
    assert not cluster.list_leased_nodes()


def test_roll_refills_each_new_disk_before_the_next_wave(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 40)
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "100KiB/s")
    command = f"--exec={make_local_command(cluster, 'stop', 'replace-disk', 'start')}"
    with start_command(cluster, *RESTART_ROLL, *THREE_RACKS, command) as roll:
        roll.wait_for_progress("r06n01 (refilling")
        assert not cluster.list_leased_nodes()
        cluster.run_command("config", "set", "rebuild_bytes_per_second", "1GiB/s")
        roll.wait_for_report()
    cluster.run_command("audit")
    objects.verify_objects()


@pytest.mark.parametrize("old_state", ["up", "down", "out"])
def test_manual_disk_swap_shows_the_refill(cluster: ObservedCluster, old_state: str) -> None:
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 40)
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "50KiB/s")
    if old_state != "up":
        cluster.control_processes("stop", "r06n01")
        cluster.wait_until_down("r06n01")
    if old_state == "out":
        cluster.run_command("node", "declare-lost", "r06n01")
    arguments = ("node", "replace-disk", "r06n01")
    with start_command(cluster, *arguments) as swap:
        swap.wait_for_progress("r06n01 may be stopped now")
        assert cluster.list_leased_nodes() == {"r06n01"}
        for command in ("stop", "replace-disk", "start"):
            cluster.control_processes(command, "r06n01")
        swap.wait_for_progress("/s, about ")
    # The repeated command follows the refill, and does not erase the new disk.
    with start_command(cluster, *arguments, "--exec=false") as swap:
        swap.wait_for_progress("continuing with r06n01")
        cluster.run_command("config", "set", "rebuild_bytes_per_second", "1GiB/s")
        swap.wait_for_report()
    cluster.run_command("audit")


def test_expansion_and_drain_show_their_progress(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 40)
    cluster.run_local("add-rack")
    wait_until(
        lambda: int(cluster.query_json("rebalance", "plan")["total_bytes"]) > 500_000,
        "the heartbeats include the objects",
    )
    plan = cluster.query_json("rebalance", "plan", "--throttle=1kB/s")
    assert plan["estimated_seconds"] == pytest.approx(plan["total_bytes"] / 1000, abs=1)
    with start_command(cluster, "rebalance", "start", "--wait", "--throttle=20KiB/s") as expansion:
        expansion.wait_for_progress(" remaining")
        cluster.run_command("rebalance", "cancel")
        assert not expansion.wait_for_report(EXIT_FAILURE)["balanced"]
    assert cluster.query_json("rebalance", "start", "--wait", "--throttle=unlimited")["balanced"]
    assert find_node(cluster.get_status(), "r13n01")["slot_count"] > 0
    cluster.run_command("node", "drain", "r01n01", "--wait")
    assert find_node(cluster.get_status(), "r01n01")["slot_count"] == 0
    objects.verify_objects()


def test_request_that_is_killed_during_the_barrier_gets_no_lease(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--set=heartbeat_timeout=1m", "--set=barrier_timeout=1m")
    cluster.control_processes("pause", "r11n01")
    with start_command(cluster, "maintenance", "request", "--rack=r06", "--duration=1h"):
        wait_until(cluster.list_leased_nodes, "the lease is pending")
    cluster.control_processes("resume", "r11n01")

    def is_withdrawn() -> bool:
        leases = cluster.query_json("maintenance", "list")["leases"]
        assert all(lease["state"] == "pending" for lease in leases)
        return not leases

    wait_until(is_withdrawn, "the lease is withdrawn")
