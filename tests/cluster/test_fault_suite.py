"""Failures at scale, under clients whose history is checked for linearizability.

Half of the clients use gw1, which has no cache, and the others gw2, which has the default one.
DODECA_TEST_NODES_PER_RACK sets the size of the 12 racks, and DODECA_TEST_SEED the random faults.
"""

import os
import random
import time

import pytest

from harness.cluster import JsonObject
from support.firewall import Firewall
from support.monitoring import MonitoringClient
from support.objects import KIB, ObjectSet, capture_error
from support.observed_cluster import (
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    get_min_available_pieces,
    list_health_codes,
)
from support.recorded_load import record_load
from support.s3_client import create_boto_client
from support.versioned_load import run_versioned_load

NODES_PER_RACK = int(os.environ.get("DODECA_TEST_NODES_PER_RACK", "2"))
SEED = int(os.environ.get("DODECA_TEST_SEED", "1"))
SIZE_FLAGS = (f"--nodes-per-rack={NODES_PER_RACK}", "--gateways=2", "--timeout=10m")


def list_node_names(cluster: ObservedCluster, *racks: str) -> list[str]:
    return [node["name"] for rack in racks for node in cluster.list_processes("node", rack)]


def count_rack_slots(status: JsonObject, rack: str) -> int:
    return sum(node["slot_count"] for node in status["nodes"] if node["rack"] == rack)


def start_slow_rebalance(cluster: ObservedCluster) -> None:
    cluster.run_local("add-rack")
    cluster.run_command("rebalance", "throttle", "32KiB/s")
    cluster.run_command("rebalance", "start")
    cluster.wait_for_status(lambda status: count_rack_slots(status, "r13"), "a slot has switched")


def finish_without_rebuild(cluster: ObservedCluster, allows_flapping: bool = False) -> None:
    cluster.run_command("rebalance", "throttle", "unlimited")
    cluster.wait_until_rebalanced()
    cluster.verify_full_redundancy()
    # A node that the faults have hit three times stays reported for down_out_timeout.
    if allows_flapping:
        status = cluster.wait_for_status(
            lambda status: set(list_health_codes(status)) <= {"NODE_FLAPPING"}, "the faults end"
        )
    else:
        status = cluster.wait_until_healthy()
    assert status["traffic"]["rebuilt_bytes"] == 0


def test_rack_maintenance_during_a_rebalance_and_a_failure(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*SIZE_FLAGS)
    objects = cluster.create_objects()
    objects.put_objects("preload", [64 * KIB] * 1000)
    with run_versioned_load(cluster), record_load(cluster) as load:
        start_slow_rebalance(cluster)
        cluster.control_processes("kill", "r09n01")
        cluster.wait_until_down("r09n01")
        rack = cluster.get_process(cluster.get_leader())["rack"]
        cluster.request_lease(rack)
        assert cluster.request_lease("r10", check=False).returncode == EXIT_REFUSED
        cluster.control_processes("stop", rack)
        status = cluster.wait_until_down(*list_node_names(cluster, rack))
        assert status["rebalance"]["state"] == "running"

        def has_only_blocked_moves(current: JsonObject) -> bool:
            assert get_min_available_pieces(current) >= 10
            remaining_counts.append(current["rebalance"]["remaining_move_count"])
            load.wait_for_writes(10)
            return len(remaining_counts) > 30 and remaining_counts[-30] == remaining_counts[-1]

        remaining_counts: list[int] = []
        cluster.run_command("rebalance", "throttle", "unlimited")
        cluster.wait_for_status(has_only_blocked_moves, "the rebalance has stopped advancing", 600)
        assert remaining_counts[-1] < status["rebalance"]["remaining_move_count"]

        cluster.control_processes("start", rack, "r09n01")
        cluster.release_lease(rack)
        finish_without_rebuild(cluster)
    objects.verify_objects()


def test_stalls_and_reboots_fail_no_request_and_cause_no_rebuild(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*SIZE_FLAGS)
    generator = random.Random(SEED)
    with run_versioned_load(cluster), record_load(cluster) as load:
        for waits_until_down in (True, False, False, True, False, False):
            racks = [f"r{number:02}" for number in generator.sample(range(1, 13), 2)]
            frozen_nodes, rebooted_nodes = (
                generator.sample(list_node_names(cluster, rack), max(1, NODES_PER_RACK // 4))
                for rack in racks
            )
            cluster.control_processes("pause", *frozen_nodes)
            cluster.control_processes(generator.choice(["kill", "stop"]), *rebooted_nodes)
            if waits_until_down:
                cluster.wait_until_down(*frozen_nodes, *rebooted_nodes)
            load.wait_for_writes()
            cluster.control_processes("resume", *frozen_nodes)
            cluster.control_processes("start", *rebooted_nodes)
            cluster.wait_until_caught_up()
    finish_without_rebuild(cluster, allows_flapping=True)
    monitoring = MonitoringClient(cluster)
    assert monitoring.fetch_metrics("gw1")["dodeca_gateway_cache_bytes"] == 0
    assert monitoring.fetch_metrics("gw2")["dodeca_gateway_cache_bytes"] > 0


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_rack_is_cut_off_with_the_leader_during_a_rebalance(
    firewall: Firewall, start_cluster: ClusterFactory, direction: str
) -> None:
    cluster = start_cluster(*SIZE_FLAGS)
    objects = cluster.create_objects()
    objects.put_objects("preload", [64 * KIB] * 300)
    isolated_objects = ObjectSet(create_boto_client(cluster.read_description(), gateway_index=1))
    with run_versioned_load(cluster), record_load(cluster, allows_errors=True) as load:
        start_slow_rebalance(cluster)
        old_leader = cluster.get_leader()
        rack = cluster.get_process(old_leader)["rack"]
        isolated_hosts = cluster.get_hosts(rack, "gw2")
        other_hosts = cluster.get_hosts() - isolated_hosts
        if direction == "both":
            firewall.partition_hosts(isolated_hosts, other_hosts)
        elif direction == "inbound":
            firewall.drop_packets(other_hosts, isolated_hosts)
        else:
            firewall.drop_packets(isolated_hosts, other_hosts)

        status = cluster.wait_until_down(*list_node_names(cluster, rack))
        assert status["monitors"]["leader"] != old_leader
        cluster.run_command("rebalance", "throttle", "unlimited")
        load.wait_for_writes()
        objects.bodies["refused"] = None
        assert capture_error(lambda: isolated_objects.put_object("refused", KIB))[0] == 503

        firewall.heal_partitions()
        finish_without_rebuild(cluster)
        load.wait_for_writes()
    assert not [error for error in load.errors if "gateway=gw1" in error]
    objects.verify_objects()


def test_random_faults_beyond_the_budget_give_no_wrong_read(start_cluster: ClusterFactory) -> None:
    """Requests may fail here: up to 4 racks, a gateway and the leader are unavailable at once."""
    cluster = start_cluster(*SIZE_FLAGS)
    generator = random.Random(SEED)
    with run_versioned_load(cluster), record_load(cluster, allows_errors=True) as load:
        start_slow_rebalance(cluster)
        for _ in range(8):
            victims = [f"r{number:02}" for number in generator.sample(range(1, 14), 4)]
            victims += [cluster.get_leader(), generator.choice(["gw1", "gw2"])]
            generator.shuffle(victims)
            for victim in victims:
                cluster.control_processes(generator.choice(["kill", "pause"]), victim)
                time.sleep(generator.uniform(0, 0.3))  # Varies the overlap; nothing depends on it.
            generator.shuffle(victims)
            for victim in victims:
                cluster.control_processes("resume", victim)
                cluster.control_processes("start", victim)
            load.wait_for_writes(50)
        finish_without_rebuild(cluster, allows_flapping=True)
