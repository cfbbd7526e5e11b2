"""P2: a read returns the latest saved version or an error."""

import contextlib
import random

from support.disk_faults import corrupt_data_block, put_single_row_object
from support.objects import KIB, MIB, capture_error, compute_etag
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.recorded_load import record_load
from support.s3_client import HttpClient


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
