"""P2: a read returns the latest saved version or an error."""

import contextlib
import random
from pathlib import Path

from harness.cluster import wait_until
from support.disk_faults import (
    BLOCK_SIZE,
    ROW_SIZE,
    corrupt_data_block,
    measure_segment_bytes,
    put_single_row_object,
    roll_back_disks,
)
from support.firewall import Firewall
from support.objects import KIB, MIB, ObjectSet, capture_error, compute_etag
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.recorded_load import record_load
from support.s3_client import HttpClient, create_boto_client

# The owners and the body of a write whose commit is interrupted.
PARTIAL_RACKS = ("r10", "r11", "r12")
PARTIAL_BODY = random.Random(3).randbytes(ROW_SIZE)


def test_concurrent_clients_of_several_gateways_are_linearizable(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--gateways=3")
    with record_load(cluster) as load:
        load.wait_for_writes(1000)
    cluster.verify_full_redundancy()


def test_read_with_seven_nodes_is_an_error_and_never_a_404(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("saved", KIB)
    cluster.control_processes("kill", "r08", "r09", "r10", "r11", "r12")

    for key in ("saved", "absent"):
        assert capture_error(lambda: objects.read_object(key))[0] == 503
        assert capture_error(
            lambda: objects.client.head_object(Bucket=objects.bucket, Key=key)
        )[0] == 503
    assert capture_error(objects.list_etags)[0] == 503


def test_read_decodes_around_four_corrupt_pieces(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    for slot in range(4):
        corrupt_data_block(cluster, owners[slot], objects.bodies["key"] or b"", slot)
    objects.verify_objects()
    cluster.verify_full_redundancy()


def test_read_of_five_corrupt_pieces_is_an_error(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", KIB)  # The read must not fall back to this version.
    owners = put_single_row_object(cluster, objects, "key")
    for slot in range(5):
        corrupt_data_block(cluster, owners[slot], objects.bodies["key"] or b"", slot)
    assert capture_error(lambda: objects.read_object("key"))[0] == 503

    # The lost object blocks neither a lease nor its own replacement.
    cluster.request_lease("r12")
    cluster.release_lease("r12")
    objects.put_object("key", KIB)
    objects.verify_objects()


def test_running_download_keeps_its_version(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("running-download")
    objects.put_object("key", 48 * MIB)
    response = objects.client.get_object(Bucket=objects.bucket, Key="key")
    first_part = response["Body"].read(MIB)
    objects.put_object("key", 48 * MIB)
    second_part = response["Body"].read(MIB)
    objects.delete_object("key")
    assert compute_etag(first_part + second_part + response["Body"].read()) == response["ETag"]


def test_interrupted_upload_leaves_the_saved_version(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", MIB)
    headers = {"Content-Length": str(64 * MIB), "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
    for kills_gateway in (False, True):
        client = HttpClient(cluster.read_description())
        with contextlib.closing(client.connection):
            body = random.Random(2).randbytes(32 * MIB)
            client.start_request("PUT", f"/{objects.bucket}/key", body, headers)
            objects.verify_objects()
            if kills_gateway:
                cluster.control_processes("kill", "gw1")
                cluster.control_processes("start", "gw1")
        objects.verify_objects()
    cluster.verify_full_redundancy()


def test_old_disks_do_not_outvote_the_saved_version(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    """Eight old disks agree on the old version, but none of them can complete its sync."""
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    with roll_back_disks(cluster, owners[:8], scratch_directory):
        objects.put_object("key", KIB)
        cluster.verify_full_redundancy()
    cluster.control_processes("pause", *owners[8:])
    cluster.control_processes("start", *owners[:8])
    assert capture_error(lambda: objects.read_object("key"))[0] == 503
    cluster.control_processes("resume", *owners[8:])
    assert capture_error(lambda: objects.read_object("key"))[0] == 503


def commit_on_three_nodes(
    cluster: ObservedCluster, firewall: Firewall, objects: ObjectSet, key: str
) -> bool:
    """Overwrites `key` through gw1, and kills gw1 when only PARTIAL_RACKS have the commit.

    Returns False if the write gave up earlier, which it does if the machine is slow.
    """
    processes = cluster.list_processes("node")
    nodes = [node["name"] for node in processes if node["rack"] not in PARTIAL_RACKS]
    objects.put_object(key, KIB)
    cluster.verify_full_redundancy()
    min_sizes = {node: measure_segment_bytes(cluster, node) + BLOCK_SIZE for node in nodes}

    # The paused nodes hold the write in its stage until the other 9 are cut off.
    cluster.control_processes("pause", *PARTIAL_RACKS)
    client = HttpClient(cluster.read_description())
    with contextlib.closing(client.connection):
        client.start_request("PUT", f"/{objects.bucket}/{key}", PARTIAL_BODY)
        wait_until(
            lambda: all(measure_segment_bytes(cluster, node) > min_sizes[node] for node in nodes),
            "9 nodes have staged their pieces",
        )
        firewall.drop_packets(cluster.get_hosts("gw1", *PARTIAL_RACKS), cluster.get_hosts(*nodes))
        cluster.control_processes("resume", *PARTIAL_RACKS)
        assert client.connection.getresponse().status == 503
    cluster.control_processes("kill", "gw1")
    location = cluster.query_json("object", "locate", objects.bucket, key)
    if location["size_bytes"] == ROW_SIZE and location["verified_piece_count"] == 3:
        return True
    firewall.heal_partitions()
    cluster.control_processes("start", "gw1")
    return False


def test_failed_write_that_was_read_once_stays_visible(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache")
    objects = cluster.create_objects()
    keys = (f"key{index}" for index in range(5))
    key = next(key for key in keys if commit_on_three_nodes(cluster, firewall, objects, key))

    reader = ObjectSet(create_boto_client(cluster.read_description(), gateway_index=1))
    cluster.control_processes("pause", "r06", "r07", "r08", "r09")
    assert compute_etag(reader.read_object(key)) == compute_etag(PARTIAL_BODY)
    cluster.control_processes("kill", *PARTIAL_RACKS)
    cluster.control_processes("resume", "r06", "r07", "r08", "r09")
    assert compute_etag(reader.read_object(key)) == compute_etag(PARTIAL_BODY)
