"""Replacement of monitors, backups, and recovery from the loss of their majority."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.monitor_operator import FOUNDERS, MonitorOperator
from support.objects import KIB
from support.observed_cluster import EXIT_FAILURE, EXIT_NO_MAJORITY, EXIT_REFUSED, ObservedCluster
from support.recorded_load import record_load


@pytest.fixture
def operator(cluster: ObservedCluster) -> Iterator[MonitorOperator]:
    with contextlib.ExitStack() as stack:
        yield MonitorOperator(cluster, stack)


def restart_processes(cluster: ObservedCluster, *names: str) -> None:
    cluster.control_processes("kill", *names)
    cluster.control_processes("start", *names)


def list_node_names(cluster: ObservedCluster) -> list[str]:
    return [process["name"] for process in cluster.list_processes("node")]


def test_processes_restart_with_a_config_file_that_lists_replaced_monitors(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    objects = cluster.create_objects("archive")
    objects.put_mixed_objects("saved", count=10)
    with record_load(cluster) as load:
        for number, founder in enumerate(FOUNDERS[:4], start=6):
            operator.add_monitor(number, number)
            cluster.run_command("monitor", "remove", founder)
            cluster.control_processes("stop", founder)
            load.wait_for_writes(20)
    # A gateway has no disk, so its file must list one present monitor.
    restart_processes(cluster, "gw1")
    objects.put_object("saved/0001", KIB)

    operator.add_monitor(10, 10)
    cluster.run_command("monitor", "remove", "mon5")
    cluster.control_processes("stop", "mon5", "r12n01")
    cluster.control_processes("start", "r12n01")
    restart_processes(cluster, "r11n01")
    operator.list_in_cluster_file(6)  # For the commands. The two nodes have read the old list.
    assert cluster.wait_until_healthy()["monitors"]["total"] == 5
    cluster.verify_full_redundancy()
    objects.verify_objects()
    objects.put_object("saved/0002", KIB)


def test_recovery_from_a_backup_that_predates_a_bucket_and_a_rebalance(
    cluster: ObservedCluster, operator: MonitorOperator, scratch_directory: Path
) -> None:
    backup = scratch_directory / "backup"
    cluster.run_command("monitor", "backup", str(backup))
    assert backup.stat().st_mode & 0o777 == 0o600
    assert cluster.run_command("monitor", "backup", str(backup), check=False).returncode != 0
    objects = cluster.create_objects()
    objects.put_mixed_objects("saved", count=30)
    cluster.run_local("add-rack")
    cluster.run_command("rebalance", "start")
    slot_counts = [node["slot_count"] for node in cluster.wait_until_rebalanced()["nodes"]]
    objects.change_objects("changed")
    assert operator.run_recovery(f"--backup={backup}").returncode == EXIT_REFUSED

    operator.destroy_monitors(*FOUNDERS)
    nodes = list_node_names(cluster)
    cluster.control_processes("kill", *nodes)
    cluster.control_processes("start", *nodes[:7])
    refusal = operator.run_recovery(f"--backup={backup}")
    assert refusal.returncode == EXIT_REFUSED and nodes[7] in refusal.stderr
    cluster.control_processes("start", *nodes[7:])
    damaged_backup = scratch_directory / "damaged"
    damaged_backup.write_bytes(backup.read_bytes()[:-1])
    assert operator.run_recovery(f"--backup={damaged_backup}").returncode == EXIT_FAILURE
    # A file with the size of the largest state is judged by its content.
    os.truncate(damaged_backup, 65 << 20)
    assert "larger than" not in operator.run_recovery(f"--backup={damaged_backup}").stderr

    operator.recover_monitors(f"--backup={backup}", "--reason=fire")
    events = cluster.run_command("events").stdout.splitlines()
    (event,) = (line for line in events if "MONITORS_RECOVERED" in line)
    assert "are missing" in event and "fire" in event
    assert [node["slot_count"] for node in cluster.get_status()["nodes"]] == slot_counts
    objects.verify_objects()
    objects.change_objects("recovered")
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_recovery_with_nine_owners_needs_a_flag(
    cluster: ObservedCluster, operator: MonitorOperator, scratch_directory: Path
) -> None:
    backup = scratch_directory / "backup"
    cluster.run_command("monitor", "backup", str(backup))
    operator.destroy_monitors(*FOUNDERS)
    cluster.control_processes("kill", *list_node_names(cluster)[9:])
    refusal = operator.run_recovery(f"--backup={backup}")
    assert refusal.returncode == EXIT_REFUSED and "--trust-disks" in refusal.stderr
    result = operator.run_recovery(f"--backup={backup}", "--trust-disks")
    assert result.returncode == 0, result.stderr


def test_override_for_three_of_five_monitors_with_one_recovering(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("saved", count=10)
    cluster.control_processes("kill", "mon1", "mon2")
    restart_processes(cluster, "mon3")
    change = ("config", "set", "down_out_timeout", "1h", "--timeout=3s")
    assert cluster.run_command(*change, check=False).returncode == EXIT_NO_MAJORITY
    cluster.control_processes("stop", "mon3", "mon4", "mon5")

    operator.recover_monitors(f"--survivor={cluster.get_data_directory('mon4')}")
    # The old group regains its majority, and nodes with the old list ignore it.
    cluster.control_processes("start", *FOUNDERS)
    restart_processes(cluster, "r11n01", "r12n01")
    with record_load(cluster) as load:
        load.wait_for_writes()
    cluster.control_processes("stop", *FOUNDERS)
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_monitors_on_empty_disks_cause_no_deletion(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("saved", count=10)
    operator.destroy_monitors(*FOUNDERS)
    log_sizes = {name: len(cluster.read_log(name)) for name in FOUNDERS}
    cluster.control_processes("start", *FOUNDERS)
    nodes = list_node_names(cluster)
    restart_processes(cluster, *nodes)
    wait_until(
        lambda: all("dodeca monitor recover" in cluster.read_log(node) for node in nodes),
        "every node has refused the monitors",
    )
    result = cluster.run_command("status", "--timeout=3s", check=False)
    assert result.returncode == EXIT_FAILURE and "dodeca monitor recover" in result.stderr
    for name, size in log_sizes.items():
        assert "registered node" not in cluster.read_log(name)[size:]

    cluster.control_processes("stop", *FOUNDERS)
    operator.recover_monitors(f"--node-address={cluster.get_process(nodes[0])['host']}:7100")
    cluster.verify_full_redundancy()
    objects.verify_objects()
