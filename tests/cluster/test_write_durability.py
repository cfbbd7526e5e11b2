"""P1: a write is saved on 10 pieces, and stays readable with any 2 further nodes lost."""

import random

from harness.cluster import wait_until
from support.firewall import Firewall
from support.objects import BOUNDARY_SIZES, KIB, MIB, capture_error, compute_etag
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.recorded_load import record_load

# These racks have no monitor.
RACKS = ("r06", "r07", "r08", "r09", "r10", "r11", "r12")


def test_write_with_nine_nodes_fails_and_never_becomes_visible(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("saved", count=20)
    cluster.control_processes("kill", *RACKS[:3])

    for size in BOUNDARY_SIZES:
        objects.bodies[f"refused/{size}"] = None
        assert capture_error(lambda: objects.put_object(f"refused/{size}", size))[0] == 503
    assert capture_error(lambda: objects.put_object("saved/0005", KIB))[0] == 503
    assert capture_error(lambda: objects.delete_object("saved/0006"))[0] == 503
    objects.verify_objects()

    cluster.control_processes("start", *RACKS[:3])
    cluster.verify_full_redundancy()
    objects.verify_objects()
    cluster.control_processes("kill", *RACKS[3:])
    objects.verify_objects()


def test_objects_saved_on_ten_nodes_are_readable_on_eight(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    cluster.control_processes("kill", *RACKS[:2])
    objects.change_objects("new")

    cluster.control_processes("kill", *RACKS[2:4])
    objects.verify_objects()

    # The two nodes that missed the writes catch up from the same 8.
    cluster.control_processes("start", *RACKS[:2])
    objects.verify_objects()
    cluster.wait_until_caught_up()
    cluster.control_processes("kill", *RACKS[4:6])
    objects.verify_objects()


def test_ten_piece_stripes_return_to_twelve_after_a_restart(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    cluster.control_processes("kill", *RACKS[:2])
    objects.put_mixed_objects("new")
    locate_command = ("object", "locate", objects.bucket, "new/0008")
    assert cluster.query_json(*locate_command)["verified_piece_count"] == 10

    cluster.control_processes("start", *RACKS[:2])
    cluster.verify_full_redundancy()
    assert cluster.query_json(*locate_command)["verified_piece_count"] == 12
    assert cluster.get_traffic("catch_up_bytes") > 0
    assert cluster.get_traffic("rebuilt_bytes") == 0
    cluster.control_processes("kill", *RACKS[2:6])
    objects.verify_objects()


def test_pieces_missed_by_running_nodes_are_repaired(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    """The two nodes keep their heartbeats, so the monitors cannot know that they miss writes."""
    objects = cluster.create_objects()
    firewall.partition_hosts(cluster.get_hosts("gateway"), cluster.get_hosts(*RACKS[:2]))
    objects.put_mixed_objects("new")

    def has_twelve_pieces(key: str) -> bool:
        location = cluster.query_json("object", "locate", objects.bucket, key)
        return bool(location["verified_piece_count"] == 12)

    for key in objects.bodies:
        wait_until(lambda: has_twelve_pieces(key), f"key={key} has 12 pieces")
    # The status counts no piece that a running gateway cannot reach.
    cluster.control_processes("kill", "gw1")
    cluster.verify_full_redundancy()


def test_no_saved_write_is_lost_when_every_process_is_killed(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2")
    with record_load(cluster, allows_errors=True) as load:
        for _ in range(3):
            cluster.control_processes("kill")
            cluster.control_processes("start")
            load.wait_for_writes()
    cluster.verify_full_redundancy()
    assert cluster.get_traffic("rebuilt_bytes") == 0


def test_multipart_upload_survives_faults_between_its_steps(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    target = {"Bucket": objects.bucket, "Key": "key"}
    target["UploadId"] = objects.client.create_multipart_upload(**target)["UploadId"]
    bodies = [random.Random(size).randbytes(size) for size in (5 * MIB, 5 * MIB + 1, KIB)]
    parts: list[dict[str, object]] = []
    # Each part misses two other nodes, so only 6 nodes receive all of them from the gateway.
    for body, racks in zip(bodies, (RACKS[0:2], RACKS[2:4], RACKS[4:6])):
        cluster.control_processes("kill", *racks)
        part_number = len(parts) + 1
        etag = objects.client.upload_part(**target, PartNumber=part_number, Body=body)["ETag"]
        parts.append({"PartNumber": part_number, "ETag": etag})
        cluster.control_processes("start", *racks)
    objects.verify_objects()

    cluster.control_processes("kill", *RACKS[0:2])
    objects.client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
    cluster.control_processes("kill", "r04n01", "r05n01")
    assert compute_etag(objects.read_object("key")) == compute_etag(b"".join(bodies))
    cluster.control_processes("start")
    cluster.verify_full_redundancy()
