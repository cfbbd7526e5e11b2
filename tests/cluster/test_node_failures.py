"""Down is not out: what is rebuilt, when, and how often."""

import time

from harness.cluster import JsonObject
from support.objects import KIB, ObjectSet
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    find_node,
    get_min_available_pieces,
    list_health_codes,
)
from support.recorded_load import record_load

# A lost node is rebuilt on the other node of its rack.
CLUSTER_FLAGS = ("--nodes-per-rack=2", "--groups=64", "--gateways=2")
NODE = "r07n01"
RACK_PEER = "r07n02"
OBJECT_COUNT = 200
OBJECT_SIZE = 64 * KIB


def put_uniform_objects(cluster: ObservedCluster) -> ObjectSet:
    objects = cluster.create_objects()
    objects.put_objects("object", [OBJECT_SIZE] * OBJECT_COUNT)
    cluster.verify_full_redundancy()
    return objects


def compute_piece_bytes(cluster: ObservedCluster, objects: ObjectSet, node: str) -> int:
    """Returns the bytes that `node` holds of the objects of put_uniform_objects."""
    locations = [
        cluster.query_json("object", "locate", objects.bucket, key) for key in objects.bodies
    ]
    pieces = [piece for location in locations for piece in location["pieces"]]
    return sum(OBJECT_SIZE // 8 for piece in pieces if piece["node"] == node)


def wait_until_rebuilt(cluster: ObservedCluster, *nodes: str) -> JsonObject:
    return cluster.wait_for_status(
        lambda status: get_min_available_pieces(status) == 12
        and not any(find_node(status, node)["slot_count"] for node in nodes),
        f"nodes={nodes} are rebuilt",
    )


def has_begun_rebuild(status: JsonObject) -> bool:
    return bool(
        status["traffic"]["rebuilt_bytes"]
        or status["placement_groups"]["rebuilding_slot_count"]
        or not all(node["in"] for node in status["nodes"])
    )


def test_frozen_nodes_fail_no_request_and_cause_no_rebuild(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    with record_load(cluster) as load:
        for nodes in ([NODE], [NODE, "r08n01"]):
            cluster.control_processes("pause", *nodes)
            cluster.wait_until_down(*nodes)
            load.wait_for_writes()
            cluster.control_processes("resume", *nodes)
            assert not has_begun_rebuild(cluster.wait_until_caught_up())
    cluster.verify_full_redundancy()
    assert cluster.get_traffic("rebuilt_bytes") == 0


def test_lost_node_is_rebuilt_once_after_down_out_timeout(start_cluster: ClusterFactory) -> None:
    timeout_s = 4
    cluster = start_cluster(*CLUSTER_FLAGS, f"--set=down_out_timeout={timeout_s}s")
    objects = put_uniform_objects(cluster)
    lost_bytes = compute_piece_bytes(cluster, objects, NODE)

    kill_time = time.monotonic()
    cluster.control_processes("kill", NODE)
    cluster.wait_for_status(has_begun_rebuild, "the rebuild has begun")
    assert time.monotonic() - kill_time >= timeout_s
    status = wait_until_rebuilt(cluster, NODE)
    assert find_node(status, RACK_PEER)["slot_count"] == status["placement_groups"]["total"]
    assert status["traffic"]["rebuilt_bytes"] == lost_bytes
    cluster.verify_full_redundancy()

    # The decision rests on pieces, not on the number of nodes that are down.
    cluster.request_lease("r08", "r09")
    cluster.control_processes("kill", "r08", "r09", "r10", "r11")
    objects.verify_objects()


def test_overrun_lease_is_rebuilt_only_after_its_grace_period(
    start_cluster: ClusterFactory,
) -> None:
    lease_s, grace_s = 6, 6
    cluster = start_cluster(
        *CLUSTER_FLAGS,
        "--set=down_out_timeout=1s",
        "--set=urgent_down_out_timeout=1s",
        f"--set=lease_grace_period={grace_s}s",
    )
    objects = put_uniform_objects(cluster)
    request_time = time.monotonic()
    cluster.request_lease(NODE, duration=f"{lease_s}s")
    cluster.control_processes("kill", NODE, cluster.get_leader())

    status = cluster.wait_for_status(
        lambda status: "LEASE_OVERRUN" in list_health_codes(status) or has_begun_rebuild(status),
        "the status shows the overrun",
    )
    assert not has_begun_rebuild(status)
    cluster.wait_for_status(has_begun_rebuild, "the rebuild has begun")
    assert time.monotonic() - request_time >= lease_s + grace_s
    wait_until_rebuilt(cluster, NODE)
    assert not cluster.list_leased_nodes()
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_leased_node_and_dark_rack_outlast_the_rebuild_of_another_node(
    start_cluster: ClusterFactory,
) -> None:
    """The third node's rebuild proves that the timers of the others would have expired."""
    cluster = start_cluster(
        *CLUSTER_FLAGS, "--set=down_out_timeout=3s", "--set=urgent_down_out_timeout=3s"
    )
    objects = put_uniform_objects(cluster)
    lost_bytes = compute_piece_bytes(cluster, objects, NODE)
    cluster.request_lease("r08n01")
    cluster.control_processes("kill", "r08n01", "r09")
    status = cluster.wait_until_down("r08n01", "r09n01", "r09n02")
    assert "RACK_DOWN" in list_health_codes(status)

    cluster.control_processes("kill", NODE)
    status = cluster.wait_for_status(
        lambda status: find_node(status, NODE)["slot_count"] == 0
        and status["placement_groups"]["rebuilding_slot_count"] == 0,
        f"node={NODE} is rebuilt",
    )
    assert [node["name"] for node in status["nodes"] if not node["in"]] == [NODE]
    cluster.control_processes("start", "r08n01", "r09")
    cluster.release_lease("r08n01")
    cluster.verify_full_redundancy()
    assert cluster.get_traffic("rebuilt_bytes") == lost_bytes


def test_node_that_returns_during_its_rebuild_keeps_its_slots(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS, "--set=rebuild_bytes_per_second=8KiB/s")
    objects = put_uniform_objects(cluster)
    slot_count = find_node(cluster.get_status(), NODE)["slot_count"]
    cluster.control_processes("stop", NODE)
    cluster.wait_until_down(NODE)
    cluster.run_command("node", "declare-lost", NODE)
    cluster.wait_for_status(lambda status: status["traffic"]["rebuilt_bytes"], "a piece is rebuilt")

    cluster.control_processes("start", NODE)
    cluster.wait_for_status(lambda status: find_node(status, NODE)["in"], f"node={NODE} is in")
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "1GiB/s")
    cluster.verify_full_redundancy()
    assert find_node(cluster.get_status(), NODE)["slot_count"] > slot_count / 2
    objects.verify_objects()


def test_declare_lost_rebuilds_under_load_and_ends_the_lease(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    with record_load(cluster) as load:
        result = cluster.run_command("node", "declare-lost", NODE, check=False)
        assert result.returncode == EXIT_FAILURE and "is up" in result.stderr
        cluster.request_lease(NODE)
        cluster.control_processes("kill", NODE)
        cluster.wait_until_down(NODE)
        assert cluster.run_command("node", "remove", NODE, check=False).returncode == EXIT_REFUSED

        cluster.run_command("node", "declare-lost", NODE)
        wait_until_rebuilt(cluster, NODE)
        assert not cluster.list_leased_nodes()
        cluster.run_command("node", "remove", NODE)
        load.wait_for_writes()
    assert cluster.query_json("node", "list")["removed_nodes"] == [NODE]
    assert cluster.get_status()["health"] == "ok"
    cluster.verify_full_redundancy()


def test_lost_rack_is_rebuilt_on_other_racks_only_on_command(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS, "--set=rack_down_out_timeout=1s")
    objects = put_uniform_objects(cluster)
    cluster.control_processes("kill", "r07")
    cluster.wait_until_down(NODE, RACK_PEER)
    for node in (NODE, RACK_PEER):
        cluster.run_command("node", "declare-lost", node)
    status = cluster.wait_for_status(
        lambda status: "REBUILD_BLOCKED" in list_health_codes(status), "the rebuild is blocked"
    )
    assert status["traffic"]["rebuilt_bytes"] == 0
    output = cluster.run_command("rebalance", "status", "--wait", check=False).stdout
    assert "The cluster is balanced" not in output and "rebuild" in output

    for node in (NODE, RACK_PEER):
        cluster.run_command("node", "declare-lost", node, "--share-rack")
    wait_until_rebuilt(cluster, NODE, RACK_PEER)
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_drained_node_is_copied_and_can_be_removed(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    with record_load(cluster) as load:
        cluster.run_command("node", "drain", NODE)
        status = cluster.wait_until_rebalanced()
        assert find_node(status, NODE)["slot_count"] == 0
        assert status["traffic"]["moved_bytes"] > 0 and status["traffic"]["rebuilt_bytes"] == 0
        cluster.request_lease(NODE)
        cluster.control_processes("stop", NODE)
        cluster.run_command("node", "remove", NODE)
        assert not cluster.list_leased_nodes()
        load.wait_for_writes()
    cluster.verify_full_redundancy()


def test_replaced_disk_is_refilled_once_after_the_release(cluster: ObservedCluster) -> None:
    objects = put_uniform_objects(cluster)
    cluster.request_lease(NODE)
    cluster.control_processes("stop", NODE)
    cluster.control_processes("replace-disk", NODE)
    cluster.control_processes("start", NODE)
    cluster.wait_for_status(lambda status: find_node(status, NODE)["up"], f"node={NODE} is up")
    objects.verify_objects()
    assert cluster.get_traffic("rebuilt_bytes") == 0

    cluster.release_lease(NODE)
    cluster.verify_full_redundancy()
    assert cluster.get_traffic("rebuilt_bytes") == OBJECT_COUNT * OBJECT_SIZE // 8
    cluster.control_processes("kill", "r08", "r09", "r10", "r11")
    objects.verify_objects()


def test_source_that_is_lost_during_a_rebalance_is_rebuilt(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS, "--set=down_out_timeout=4s")
    objects = put_uniform_objects(cluster)
    cluster.run_local("add-rack")
    with record_load(cluster) as load:
        cluster.run_command("rebalance", "throttle", "1KiB/s")
        cluster.run_command("rebalance", "start")
        cluster.control_processes("kill", NODE)
        # The repair does not wait for the moves, and their throttle does not apply to it.
        status = wait_until_rebuilt(cluster, NODE)
        assert status["rebalance"]["state"] == "running"
        cluster.run_command("rebalance", "throttle", "unlimited")
        cluster.wait_until_rebalanced()
        load.wait_for_writes()
    cluster.verify_full_redundancy()
    objects.verify_objects()
