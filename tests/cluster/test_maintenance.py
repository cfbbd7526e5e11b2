"""P3: a lease is granted exactly when 10 pieces and the monitor majority remain."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import JsonObject, wait_until
from support.firewall import Firewall
from support.observed_cluster import (
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    find_node,
    get_min_available_pieces,
)
from support.recorded_load import record_load


def parse_refusal(result: "subprocess.CompletedProcess[str]") -> JsonObject:
    assert result.returncode == EXIT_REFUSED, result.stdout + result.stderr
    refusal: JsonObject = json.loads(result.stdout)["refusal"]
    return refusal


def get_blocker_names(refusal: JsonObject) -> set[str]:
    assert all(blocker["action"] for blocker in refusal["blockers"]), refusal
    return {blocker["name"] for blocker in refusal["blockers"]}


@pytest.mark.parametrize("disturbance", ["none", "leader-killed", "rebalance"])
def test_only_two_of_six_concurrent_rack_requests_are_granted(
    start_cluster: ClusterFactory, disturbance: str
) -> None:
    cluster = start_cluster("--gateways=2")
    racks = ["r07", "r08", "r09", "r10", "r11", "r12"]
    with record_load(cluster) as load:
        if disturbance == "rebalance":
            cluster.run_local("add-rack")
            cluster.run_command("rebalance", "throttle", "20KiB/s")
            cluster.run_command("rebalance", "start")
            cluster.wait_for_status(
                lambda status: find_node(status, "r13n01")["slot_count"] > 0, "a slot has switched"
            )
        leader = cluster.get_leader()
        with ThreadPoolExecutor(len(racks)) as executor:
            requests = [executor.submit(cluster.request_lease, rack, check=False) for rack in racks]
            if disturbance == "leader-killed":
                wait_until(cluster.list_leased_nodes, "a lease exists", interval_s=0)
                cluster.control_processes("kill", leader)
        results = {f"{rack}n01": request.result() for rack, request in zip(racks, requests)}

        granted_nodes = {node for node, result in results.items() if result.returncode == 0}
        assert len(granted_nodes) == 2, results
        assert cluster.list_leased_nodes() == granted_nodes
        for node in results.keys() - granted_nodes:
            refusal = parse_refusal(results[node])
            assert refusal["code"] == "TOO_FEW_PIECES" and refusal["unsafe_groups"]
            assert granted_nodes <= get_blocker_names(refusal)
        if disturbance == "rebalance":
            assert cluster.get_status()["rebalance"]["state"] == "running"

        cluster.control_processes("stop", *granted_nodes)
        assert get_min_available_pieces(cluster.wait_until_down(*granted_nodes)) == 10
        load.wait_for_writes()


def test_failures_and_leases_are_counted_together(cluster: ObservedCluster) -> None:
    cluster.control_processes("kill", "r07n01")
    cluster.wait_until_down("r07n01")
    grant = json.loads(cluster.request_lease("r08").stdout)
    assert grant["min_available_pieces"] == 10
    assert "no slack" in grant["warnings"][0]
    assert json.loads(cluster.request_lease("r08").stdout)["already_granted"]

    cluster.control_processes("kill", cluster.get_leader())
    for command in ("check", "request"):
        arguments = ("maintenance", command, "--rack=r09", "--duration=1h")
        refusal = parse_refusal(cluster.run_command(*arguments, "--json", check=False))
        assert get_blocker_names(refusal) == {"r07n01", "r08n01"}
        text = cluster.run_command(*arguments, check=False).stdout
        assert "r07n01" in text and "dodeca maintenance release" in text
    assert cluster.list_leased_nodes() == {"r08n01"}

    # A node that is already down costs no further piece.
    cluster.request_lease("r07n01")


def test_unsafe_extension_is_refused_for_running_nodes(cluster: ObservedCluster) -> None:
    cluster.request_lease("r07", "r08")
    cluster.control_processes("kill", "r07n01", "r09n01")
    cluster.wait_until_down("r07n01", "r09n01")
    arguments = ("maintenance", "extend", "--rack=r07", "--duration=5h", "--json")
    refusal = parse_refusal(cluster.run_command(*arguments, "--rack=r08", check=False))
    assert refusal["code"] == "TOO_FEW_PIECES" and "r09n01" in get_blocker_names(refusal)
    leases = json.loads(cluster.run_command("maintenance", "list", "--json").stdout)["leases"]
    extended_nodes = [lease["node"] for lease in leases if lease["duration_seconds"] == 5 * 3600]
    assert extended_nodes == ["r07n01"]
    cluster.run_command(*arguments)


def test_waiting_request_is_granted_after_a_release(cluster: ObservedCluster) -> None:
    cluster.request_lease("r07", "r08")
    arguments = ("maintenance", "request", "--rack=r09", "--duration=1h", "--wait")
    parse_refusal(cluster.run_command(*arguments, "--timeout=2s", "--json", check=False))
    with ThreadPoolExecutor() as executor:
        request = executor.submit(cluster.run_command, *arguments, "--timeout=2m")
        cluster.run_command("maintenance", "extend", "--rack=r08", "--duration=2h")
        assert cluster.list_leased_nodes() == {"r07n01", "r08n01"}
        cluster.release_lease("r07")
        request.result()
    assert cluster.list_leased_nodes() == {"r08n01", "r09n01"}


def test_lease_that_costs_the_monitor_majority_is_refused(cluster: ObservedCluster) -> None:
    cluster.wait_until_healthy()  # Three monitors are a quorum only if none is recovering.
    cluster.control_processes("kill", "mon1", "mon2")
    cluster.wait_for_status(
        lambda status: status["monitors"]["in_quorum"] == 3, "two monitors are outside the quorum"
    )
    refusal = parse_refusal(cluster.request_lease("r03", check=False))
    assert refusal["code"] == "MONITOR_MAJORITY"
    assert get_blocker_names(refusal) == {"mon1", "mon2"}
    cluster.request_lease("r01")
    cluster.request_lease("r03n01")


def test_failure_that_is_not_yet_detected_prevents_a_grant(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--set=heartbeat_timeout=1h", "--set=barrier_timeout=3s")
    cluster.control_processes("pause", "r07n01")
    refusal = parse_refusal(cluster.request_lease("r08", "r09", check=False))
    assert "r07n01" in get_blocker_names(refusal)
    assert not cluster.list_leased_nodes()


def test_grant_repairs_recent_ten_piece_writes(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    """The map shows 12 available pieces, while the writes reach only 10 nodes."""
    objects = cluster.create_objects()
    firewall.partition_hosts(cluster.get_hosts("gateway"), cluster.get_hosts("r07", "r08"))
    objects.put_mixed_objects("recent")
    # While the gateway runs, the lease is unsafe. A new process also has no buffered pieces to
    # deliver after the partition.
    cluster.control_processes("kill", "gw1")
    cluster.request_lease("r09", "r10")
    cluster.control_processes("kill", "r09", "r10", "r11", "r12")
    firewall.heal_partitions()
    for key in objects.bodies:
        location = cluster.query_json("object", "locate", objects.bucket, key)
        assert location["verified_piece_count"] == 8, key
    cluster.control_processes("start", "gw1")
    objects.verify_objects()
