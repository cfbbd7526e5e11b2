"""Restarts of a whole cluster, and the maintenance cycle."""

import json
import os
from pathlib import Path

import pytest

from harness.cycle import CycleOptions, MaintenanceCycle
from harness.load import WORKLOAD_DIRECTORY, LoadOptions, count_failed_requests
from support.observed_cluster import ObservedCluster


def test_down_and_up_keep_the_data_the_map_and_the_counters(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    cluster.control_processes("stop", "r07")
    objects.put_mixed_objects("object")
    cluster.control_processes("start", "r07")
    for command in ("stop", "replace-disk", "start"):
        cluster.control_processes(command, "r08n01")
    cluster.run_local("add-rack")
    cluster.run_command("rebalance", "start")
    cluster.wait_until_rebalanced()
    cluster.verify_full_redundancy()
    cluster.request_lease("r09")
    traffic = cluster.get_status()["traffic"]
    assert all(traffic[name] > 0 for name in ("catch_up_bytes", "rebuilt_bytes", "moved_bytes"))

    description = cluster.read_description()
    cluster.run_local("down")
    assert all(process["pid"] is None for process in cluster.read_description()["processes"])
    for process in description["processes"]:
        with pytest.raises(ProcessLookupError):
            os.kill(process["pid"], 0)
    cluster.run_local("up")
    objects.verify_objects()
    assert cluster.list_leased_nodes() == {"r09n01"}
    assert cluster.wait_until_caught_up()["traffic"] == traffic

    cluster.control_processes("kill")
    cluster.run_local("up")
    assert cluster.wait_until_caught_up()["traffic"] == traffic
    objects.change_objects("reopened")
    objects.verify_objects()


def test_processes_have_the_documented_layout(shared_cluster: ObservedCluster) -> None:
    processes = shared_cluster.read_description()["processes"]
    assert len(shared_cluster.get_hosts()) == len(processes) == 12 + 5 + 1
    assert all(process["host"].startswith("127.") for process in processes)
    assert len({monitor["rack"] for monitor in shared_cluster.list_processes("monitor")}) == 5
    groups = {
        (process["rack"], os.getpgid(process["pid"]))
        for process in processes
        if process["role"] != "gateway"
    }
    assert len(groups) == len({group for _, group in groups}) == 12


@pytest.mark.parametrize("takes_leader_rack", [False, True])
def test_maintenance_cycle_fails_no_request(
    cluster: ObservedCluster, scratch_directory: Path, takes_leader_rack: bool
) -> None:
    workload = json.loads((WORKLOAD_DIRECTORY / "demo.json").read_text())
    workload_path = scratch_directory / "workload.json"
    workload_path.write_text(json.dumps({**workload, "object_count": 1000, "connections": 32}))
    options = CycleOptions(
        LoadOptions(workload_path), rate=100, duration_s=15, takes_leader_rack=takes_leader_rack
    )
    result = MaintenanceCycle(cluster, options, print).run_cycle()
    assert result.load_report["total"]["count"] > 0
    assert count_failed_requests(result.load_report) == 0, result.load_report["total"]
    assert result.traffic["rebuilt_bytes"] == 0
    assert result.traffic["catch_up_bytes"] > 0 and result.traffic["moved_bytes"] > 0
    assert result.has_audit_passed
