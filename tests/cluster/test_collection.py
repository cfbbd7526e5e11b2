"""Garbage is freed, deleted keys stay deleted, and buckets can be deleted."""

import shutil
from pathlib import Path

from harness.cluster import wait_until
from support.disk_faults import measure_segment_bytes
from support.objects import MIB, ObjectSet, capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import HttpClient, create_boto_client

NODES = ("r07n01", "r08n01")


def collect_garbage(cluster: ObservedCluster) -> None:
    """Shortens the write horizon only while no upload runs, since it is also their timeout."""
    cluster.wait_until_caught_up()
    epoch = cluster.query_json("config", "set", "max_write_duration", "2s")["epoch"]
    cluster.wait_for_status(
        lambda status: status["epoch"] > epoch
        and not any(node["garbage_items"] for node in status["nodes"] if node["up"]),
        "no node has garbage",
    )
    cluster.run_command("config", "set", "max_write_duration", "6h")


def test_deleted_keys_stay_deleted_after_stopped_nodes_and_old_disks_return(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    cluster.control_processes("stop", *NODES)
    for name in NODES:
        shutil.copytree(cluster.get_data_directory(name), scratch_directory / name)
    objects.change_objects("new")
    cluster.control_processes("start", *NODES)
    collect_garbage(cluster)
    objects.verify_objects()

    cluster.control_processes("kill", *NODES)
    shutil.rmtree(cluster.get_data_directory(NODES[0]))
    (scratch_directory / NODES[0]).rename(cluster.get_data_directory(NODES[0]))
    shutil.rmtree(cluster.get_data_directory(NODES[1]) / "index")
    cluster.control_processes("start", *NODES)
    cluster.verify_full_redundancy()
    # The old disk replaces all its records, and the rebuilt index drops just the collected ones.
    assert "discarding write_count=" in cluster.read_log(NODES[0])
    assert "that were collected before horizon=" in cluster.read_log(NODES[1])
    assert "discarding write_count=" not in cluster.read_log(NODES[1])
    cluster.control_processes("kill", "r09n01", "r10n01", "r11n01", "r12n01")
    objects.verify_objects()


def test_interrupted_uploads_are_freed_while_a_leased_rack_is_stopped(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--node-capacity=128MiB")
    objects = cluster.create_objects()
    cluster.request_lease("r12")
    cluster.control_processes("stop", "r12")
    headers = {"Content-Length": str(256 * MIB), "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
    # A gateway sends only whole stripes of up to 64 MiB.
    for index in range(2):
        client = HttpClient(cluster.read_description())
        client.start_request("PUT", f"/{objects.bucket}/{index}", bytes(130 * MIB), headers)
        client.connection.close()
    wait_until(lambda: measure_segment_bytes(cluster, NODES[0]) > 10 * MIB, "blocks are stored")

    collect_garbage(cluster)
    # The open segment of 2 MiB is not compacted.
    wait_until(lambda: measure_segment_bytes(cluster, NODES[0]) < 3 * MIB, "segments are deleted")
    objects.verify_objects()


def test_bucket_is_deleted_only_when_empty_and_returns_empty(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2")
    objects = cluster.create_objects()
    client, bucket = objects.client, objects.bucket
    other_client = create_boto_client(cluster.read_description(), gateway_index=1)
    for _ in range(5):
        objects.put_object("key", MIB)
        assert capture_error(lambda: client.delete_bucket(Bucket=bucket)) == (409, "BucketNotEmpty")
        objects.verify_objects()
        objects.delete_object("key")
        other_client.delete_bucket(Bucket=bucket)

        assert capture_error(lambda: client.head_bucket(Bucket=bucket))[0] == 404
        assert capture_error(lambda: objects.put_object("key", 1)) == (404, "NoSuchBucket")
        assert capture_error(lambda: client.delete_bucket(Bucket=bucket)) == (404, "NoSuchBucket")
        assert client.list_buckets()["Buckets"] == []
        client.create_bucket(Bucket=bucket)
        ObjectSet(other_client, bucket).verify_objects()
