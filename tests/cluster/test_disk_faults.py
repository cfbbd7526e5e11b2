"""Old, damaged, vanished and full disks cause no wrong answer, and the audit detects damage."""

import json
import os
import shutil
from pathlib import Path

import pytest

from harness.cluster import JsonObject, wait_until
from support.daemon import run_daemon
from support.disk_faults import ROW_SIZE, corrupt_data_block, put_single_row_object, roll_back_disks
from support.objects import KIB, capture_error
from support.observed_cluster import (
    EXIT_FAILURE,
    ClusterFactory,
    ObservedCluster,
    list_health_codes,
)


def run_failing_audit(cluster: ObservedCluster) -> JsonObject:
    result = cluster.run_command("audit", "--json", check=False)
    assert result.returncode == EXIT_FAILURE, result.stdout
    report: JsonObject = json.loads(result.stdout)
    return report


def test_audit_fails_for_a_corrupt_piece_which_is_then_repaired(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    corrupt_data_block(cluster, owners[3], objects.bodies["key"] or b"", slot=3)
    [piece] = run_failing_audit(cluster)["damaged_pieces"]
    assert (piece["node"], piece["bucket"], piece["key"]) == (owners[3], objects.bucket, "key")
    cluster.verify_full_redundancy()


@pytest.mark.parametrize("row", [0, 3])
def test_read_reports_a_corrupt_cached_block_to_its_owner(
    cluster: ObservedCluster, row: int
) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", 4 * ROW_SIZE)
    cluster.verify_full_redundancy()
    owner = cluster.query_json("object", "locate", objects.bucket, "key")["pieces"][3]["node"]
    body = objects.bodies["key"] or b""
    corrupt_data_block(cluster, owner, body[row * ROW_SIZE:], slot=3)

    def read_and_check_log() -> bool:
        assert objects.read_object("key") == body
        return "corrupt" in cluster.read_log(owner)

    wait_until(read_and_check_log, "the owner has discarded the block")
    cluster.verify_full_redundancy()


def test_audit_fails_for_a_missing_piece(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    # Under a lease, the node fetches the record, but not the piece.
    cluster.request_lease(owners[0])
    cluster.control_processes("stop", owners[0])
    assert run_failing_audit(cluster)["unreachable_nodes"] == [owners[0]]
    cluster.control_processes("replace-disk", owners[0])
    cluster.control_processes("start", owners[0])
    assert [piece["key"] for piece in run_failing_audit(cluster)["damaged_pieces"]] == ["key"]
    cluster.release_lease(owners[0])
    cluster.verify_full_redundancy()


def test_rebuild_rejects_corrupt_inputs(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    for slot in (1, 2):
        corrupt_data_block(cluster, owners[slot], objects.bodies["key"] or b"", slot)
    # Only 7 intact pieces are reachable, so the rebuild must read the corrupt ones.
    cluster.control_processes("stop", owners[0], *owners[10:])
    for command in ("replace-disk", "start"):
        cluster.control_processes(command, owners[0])
    wait_until(
        lambda: all("corrupt" in cluster.read_log(node) for node in owners[1:3]),
        "the rebuild has read both corrupt pieces",
    )
    assert cluster.get_traffic("rebuilt_bytes") == 0
    cluster.control_processes("start", *owners[10:])
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", *owners[8:])
    objects.verify_objects()


def test_old_disks_bring_back_no_old_version(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    # The writes are saved on 10 nodes, and two of those then forget them.
    with roll_back_disks(cluster, ("r07n01", "r08n01", "mon1"), scratch_directory):
        cluster.control_processes("kill", "r09n01", "r10n01")
        objects.change_objects("new")
        cluster.run_command("config", "set", "down_out_timeout", "2h")
    cluster.control_processes("start")
    objects.verify_objects()
    assert cluster.query_json("config", "get", "down_out_timeout")["value"] == "2h"
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", "r03n01", "r04n01", "r11n01", "r12n01")
    objects.verify_objects()


def test_nodes_that_missed_deletes_and_a_rebalance_serve_nothing_stale(
    cluster: ObservedCluster,
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    cluster.run_local("add-rack")
    cluster.control_processes("stop", "r07", "r08")
    objects.change_objects("new")
    cluster.run_command("rebalance", "start")
    cluster.control_processes("start", "r07")
    cluster.wait_for_status(
        lambda status: status["rebalance"]["remaining_move_count"]
        == status["rebalance"]["waiting_move_count"],
        "only the moves from the stopped node remain",
    )
    cluster.control_processes("start", "r08")
    objects.verify_objects()
    cluster.wait_until_rebalanced()
    cluster.verify_full_redundancy()
    objects.verify_objects()


@pytest.mark.parametrize("damage", ["truncated-segment", "missing-segment", "missing-index"])
def test_node_with_damaged_files_is_repaired(cluster: ObservedCluster, damage: str) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("object")
    node = "r07n01"
    cluster.control_processes("stop", node)
    segment = max(cluster.list_segment_files(node), key=lambda path: path.stat().st_size)
    if damage == "truncated-segment":
        os.truncate(segment, segment.stat().st_size // 2)
    elif damage == "missing-segment":
        segment.unlink()
    else:
        shutil.rmtree(cluster.get_data_directory(node) / "index")
    cluster.control_processes("start", node)
    objects.verify_objects()

    # The first audit may be what discovers the damage.
    cluster.wait_until_caught_up()
    cluster.run_command("audit", check=False)
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", "r08", "r09", "r10", "r11")
    objects.verify_objects()


def test_node_whose_directory_is_emptied_stops_counting(cluster: ObservedCluster) -> None:
    """An empty directory in place of the data is what an unmounted disk leaves."""
    objects = cluster.create_objects()
    objects.put_mixed_objects("before")
    node = "r07n01"
    directory = cluster.get_data_directory(node)
    shutil.rmtree(directory)
    directory.mkdir()
    cluster.stopped_names.add(node)
    objects.put_mixed_objects("after")
    cluster.wait_until_down(node)
    assert not list(directory.iterdir())
    objects.verify_objects()


def test_full_cluster_refuses_writes_and_recovers(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--node-capacity=32MiB", "--groups=32")
    objects = cluster.create_objects()
    while objects.try_put_object(f"fill/{len(objects.bodies):04}", 512 * KIB):
        assert len(objects.bodies) * 64 * KIB < 32 << 20
    assert capture_error(lambda: objects.put_object("fill/0000", 8 << 20))[0] == 507
    cluster.wait_for_status(
        lambda status: "NODE_NEARLY_FULL" in list_health_codes(status), "the status warns"
    )
    assert all(node["used_bytes"] <= 32 << 20 for node in cluster.get_status()["nodes"])

    cluster.control_processes("kill", "r07")
    cluster.control_processes("start", "r07")
    cluster.verify_full_redundancy()
    objects.verify_objects()
    cluster.run_local("add-rack")
    cluster.run_command("rebalance", "start")
    cluster.wait_until_rebalanced()

    keys = sorted(objects.bodies)
    for key in keys[::2]:
        objects.delete_object(key)
    for index in range(len(keys) // 4):
        wait_until(lambda: objects.try_put_object(f"refill/{index}", 512 * KIB), "space is free")
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_node_with_too_few_descriptors_discards_nothing(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--node-capacity=32MiB", "--groups=32")
    objects = cluster.create_objects()
    objects.put_objects("object", [512 * KIB] * 60)
    cluster.verify_full_redundancy()
    node = "r07n01"
    cluster.control_processes("stop", node)
    traffic = cluster.get_status()["traffic"]

    log_path = cluster.directory / "logs" / "limited.log"
    arguments = ("node", "run", f"--config={cluster.directory}/config/{node}.toml")
    for limit in (8, 10, 12, 14, 16, 20, 24, 32, 40):
        with run_daemon(log_path, *arguments, descriptor_limit=limit) as daemon:
            objects.verify_objects()
        assert daemon.returncode in (0, EXIT_FAILURE), log_path.read_text()
    cluster.control_processes("start", node)
    cluster.verify_full_redundancy()
    assert cluster.get_status()["traffic"] == traffic
