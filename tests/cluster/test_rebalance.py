"""P5: a rebalance can be controlled, and deletes an old piece only after the release."""

import time

import pytest

from harness.cluster import JsonObject, wait_until
from support.disk_faults import measure_segment_bytes
from support.firewall import Firewall
from support.objects import KIB, MIB, ObjectSet
from support.observed_cluster import ClusterFactory, ObservedCluster, find_node
from support.recorded_load import record_load

OLD_NODES = [f"r{number:02}n01" for number in range(1, 13)]
DESTINATION = "r13n01"
# Each move takes a few objects, and the new node can switch all of its slots at once.
FEW_GROUPS_FLAG = "--groups=16"


def prepare_rebalance(cluster: ObservedCluster, object_count: int, size: int) -> ObjectSet:
    objects = cluster.create_objects()
    objects.put_objects("object", [size] * object_count)
    cluster.run_local("add-rack")
    piece_bytes = object_count * size // 8
    wait_until(
        lambda: int(cluster.query_json("rebalance", "plan")["total_bytes"]) > 0.8 * piece_bytes,
        "the plan covers the objects",
    )
    return objects


def count_removed_shards(cluster: ObservedCluster) -> int:
    return sum(cluster.read_log(node).count("removing group=") for node in OLD_NODES)


def get_moved_bytes(cluster: ObservedCluster) -> int:
    return int(cluster.query_json("rebalance", "status")["moved_bytes"])


def test_rebalance_can_be_throttled_paused_and_cancelled(cluster: ObservedCluster) -> None:
    objects = prepare_rebalance(cluster, object_count=600, size=64 * KIB)
    plan = cluster.query_json("rebalance", "plan")
    assert cluster.get_status()["rebalance"]["state"] == "idle"

    rate = 100 * KIB
    cluster.run_command("rebalance", "throttle", f"{rate}B/s")
    start_time = time.monotonic()
    cluster.run_command("rebalance", "start")
    wait_until(lambda: get_moved_bytes(cluster) > 4 * rate, "the rebalance has made progress")
    assert get_moved_bytes(cluster) <= rate * (time.monotonic() - start_time + 1)

    assert cluster.query_json("rebalance", "pause")["state"] == "paused"
    cluster.run_command("rebalance", "throttle", "unlimited")
    cluster.control_processes("kill", cluster.get_leader())
    # Without the pause, the rebalance would finish during these reads.
    objects.verify_objects()
    rebalance = cluster.get_status()["rebalance"]
    assert rebalance["state"] == "paused"
    assert rebalance["moved_bytes"] < plan["total_bytes"] / 2

    cluster.run_command("rebalance", "throttle", f"{rate}B/s")
    cluster.run_command("rebalance", "resume")
    paused_bytes = int(rebalance["moved_bytes"])
    wait_until(lambda: get_moved_bytes(cluster) > paused_bytes + rate, "the moves continue")
    cluster.run_command("rebalance", "cancel")
    slot_count = find_node(cluster.wait_until_rebalanced(), DESTINATION)["slot_count"]
    assert cluster.query_json("rebalance", "plan")["move_count"] == plan["move_count"] - slot_count
    assert slot_count < plan["move_count"]
    cluster.verify_full_redundancy()

    cluster.run_command("rebalance", "throttle", "unlimited")
    cluster.run_command("rebalance", "start")
    status = cluster.wait_until_rebalanced()
    assert find_node(status, DESTINATION)["slot_count"] == plan["move_count"]
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_rebalance_finishes_under_load_with_the_minimum_of_moves(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--gateways=2")
    objects = prepare_rebalance(cluster, object_count=300, size=64 * KIB)
    with record_load(cluster) as load:
        cluster.run_command("rebalance", "start")
        status = cluster.wait_until_rebalanced()
        load.wait_for_writes()
    share = status["placement_groups"]["total"] * 12 / 13
    assert status["rebalance"]["total_move_count"] <= 1.02 * share
    assert [node["slot_count"] for node in status["nodes"]] == pytest.approx([share] * 13, rel=0.02)
    assert status["traffic"]["rebuilt_bytes"] == 0
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_moves_free_the_space_of_the_source(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--node-capacity=64MiB")
    objects = prepare_rebalance(cluster, object_count=100, size=MIB)
    source = "r12n01"
    initial_bytes = measure_segment_bytes(cluster, source)
    assert initial_bytes > 100 * MIB / 8

    cluster.run_command("node", "drain", source)
    assert find_node(cluster.wait_until_rebalanced(), source)["slot_count"] == 0
    wait_until(
        lambda: measure_segment_bytes(cluster, source) < initial_bytes / 4, "the source is empty"
    )
    objects.verify_objects()


class SteppedMoves:
    """Holds all moves to DESTINATION at one step. Each method continues from the previous one."""

    def __init__(self, cluster: ObservedCluster, firewall: Firewall) -> None:
        self._cluster = cluster
        self._firewall = firewall
        racks = cluster.query_json("rebalance", "plan")["racks"]
        self._source_racks = [
            rack["rack"] for rack in racks if rack["planned_slot_count"] < rack["slot_count"]
        ]
        self.source = f"{self._source_racks[-1]}n01"
        self._leased_racks = self._source_racks[-3:-1]

    def hold_at_copy(self) -> None:
        # A switch needs 10 other available slots, so two leases prevent it.
        self._cluster.request_lease(*self._leased_racks)
        self._cluster.run_command("rebalance", "throttle", "16KiB/s")
        self._cluster.run_command("rebalance", "start")
        wait_until(lambda: get_moved_bytes(self._cluster) > 0, "the copy has begun")

    def hold_at_switch(self) -> None:
        self._cluster.run_command("rebalance", "throttle", "unlimited")
        status = self._cluster.wait_for_status(self._has_copied, "the copies are complete")
        assert find_node(status, DESTINATION)["slot_count"] == 0

    def hold_at_verify(self) -> None:
        """The destination gets its slots from the monitors, but reaches no node to sync with."""
        self._firewall.partition_hosts(
            self._cluster.get_hosts(DESTINATION), self._cluster.get_hosts(*OLD_NODES)
        )
        initial_count = find_node(self._cluster.get_status(), self.source)["slot_count"]
        self._cluster.release_lease(*self._leased_racks)
        self._cluster.wait_for_status(
            lambda status: find_node(status, self.source)["slot_count"] < initial_count,
            "a slot of the source has switched",
        )

    def hold_at_release(self) -> None:
        """A map has released the source's slot, but the source has not seen that map."""
        self._cluster.control_processes("pause", self.source)
        self._firewall.heal_partitions()
        self._cluster.wait_for_status(
            lambda status: not find_node(status, DESTINATION)["catching_up"],
            "the switched slots are released",
        )

    def finish_moves(self) -> None:
        self._firewall.heal_partitions()
        self._cluster.control_processes("resume", self.source)
        self._cluster.release_lease(*self._leased_racks)
        self._cluster.run_command("rebalance", "throttle", "unlimited")

    def _has_copied(self, status: JsonObject) -> bool:
        if find_node(status, DESTINATION)["used_bytes"] == 0:
            return False
        rebalance = status["rebalance"]
        runnable_count = rebalance["total_move_count"] - rebalance["waiting_move_count"]
        return bool(self._cluster.read_log(DESTINATION).count("copied group=") >= runnable_count)


@pytest.mark.parametrize("victim_role", ["source", "destination", "leader"])
@pytest.mark.parametrize("step", ["copy", "switch", "verify", "release"])
def test_move_killed_at_each_step_loses_nothing(
    firewall: Firewall, start_cluster: ClusterFactory, step: str, victim_role: str
) -> None:
    cluster = start_cluster(FEW_GROUPS_FLAG)
    objects = prepare_rebalance(cluster, object_count=100, size=64 * KIB)
    move_count = int(cluster.query_json("rebalance", "plan")["move_count"])
    moves = SteppedMoves(cluster, firewall)
    steps = {
        "copy": moves.hold_at_copy,
        "switch": moves.hold_at_switch,
        "verify": moves.hold_at_verify,
        "release": moves.hold_at_release,
    }
    for name, hold_moves in steps.items():
        assert count_removed_shards(cluster) == 0
        hold_moves()
        if name == "switch":
            objects.change_objects("after-copy")
        if name == step:
            break
    assert "removing group=" not in cluster.read_log(moves.source)

    victims = {"source": moves.source, "destination": DESTINATION, "leader": cluster.get_leader()}
    cluster.control_processes("kill", victims[victim_role])
    moves.finish_moves()
    if victim_role != "leader":
        cluster.wait_until_down(victims[victim_role])
    objects.change_objects("after-kill")
    objects.verify_objects()

    cluster.control_processes("start", victims[victim_role])
    status = cluster.wait_until_rebalanced()
    assert find_node(status, DESTINATION)["slot_count"] == move_count
    assert status["traffic"]["rebuilt_bytes"] == 0
    wait_until(lambda: count_removed_shards(cluster) >= move_count, "the old shards are removed")
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", *OLD_NODES[:4])
    objects.verify_objects()
