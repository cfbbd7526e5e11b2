"""Writes tests/fixtures/format-VERSION-interrupted.tar.xz with the binary in DODECA_BINARY.

Its cluster was stopped cleanly with unfinished work: staged writes, a withdrawal, an unlinked blob,
blobs for downloads and a quarantined block. It has also removed shards, an upload and a bucket.
"""

import argparse
import contextlib
from pathlib import Path

from generate_format_fixture import BucketWriter, make_body, start_fixture_cluster, write_fixture
from harness.cluster import JsonObject, wait_until
from support.disk_faults import BLOCK_SIZE, ROW_SIZE, corrupt_data_block, measure_segment_bytes
from support.objects import KIB, MIB
from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient, create_boto_client

DRAINED_NODE = "r12n01"
MONITORS = ("mon1", "mon2", "mon3")
PAUSED_NODES = ("r02n01", "r03n01", "r04n01")
TAGGING = b"<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
PART_COUNT = 130  # More than a node removes in one step.


def remove_shards_and_uploads(cluster: ObservedCluster, bucket: BucketWriter) -> None:
    cluster.run_local("add-rack")
    cluster.run_command("node", "drain", DRAINED_NODE)
    cluster.wait_until_rebalanced()
    upload = bucket.start_upload("aborted", KIB)["parameters"]
    for number in range(2, PART_COUNT + 1):
        bucket.client.upload_part(**upload, PartNumber=number, Body=b"part")
    bucket.client.abort_multipart_upload(**upload)
    deleted = BucketWriter(bucket.client, "deleted")
    deleted.put_object("key", KIB)
    deleted.delete_object("key")
    bucket.client.delete_bucket(Bucket=deleted.name)


def start_transfers(cluster: ObservedCluster, bucket: BucketWriter) -> list[HttpClient]:
    """Returns the clients of a download of a deleted object, and of an unfinished PUT."""
    download, upload = (HttpClient(cluster.read_description()) for _ in range(2))
    bucket.put_object("downloaded", 40 * MIB)
    download.start_request("GET", f"/{bucket.name}/downloaded")
    download.connection.sock.recv(1)
    bucket.delete_object("downloaded")
    initial_size = measure_segment_bytes(cluster, "r01n01")
    headers = {"Content-Length": str(130 * MIB), "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
    body = make_body("streamed", 100 * MIB)
    upload.start_request("PUT", f"/{bucket.name}/streamed", body, headers)
    wait_until(
        lambda: measure_segment_bytes(cluster, "r01n01") > initial_size + 256 * KIB,
        "a node has the streamed blocks",
    )
    bucket.objects["streamed"] = None
    return [download, upload]


def withdraw_revision(cluster: ObservedCluster, bucket: BucketWriter) -> None:
    """Without the monitors, a revision is refused after its stage."""
    cluster.control_processes("stop", *MONITORS)
    client = HttpClient(cluster.read_description())
    with contextlib.closing(client.connection):
        response = client.send_request("PUT", f"/{bucket.name}/withdrawn?tagging", TAGGING)
        assert response.status == 503
    cluster.control_processes("start", *MONITORS)


def stage_writes(cluster: ObservedCluster, bucket: BucketWriter) -> None:
    """Kills the gateway while its stages wait for a write quorum."""

    def count_records(key: str) -> int:
        paths = cluster.list_segment_files("r01n01")
        return sum(path.read_bytes().count(key.encode()) for path in paths)

    requests = {
        "staged/overwritten": ("PUT", "", b"refused"),
        "staged/deleted": ("DELETE", "", b""),
        "staged/tagged": ("PUT", "?tagging", TAGGING),
    }
    initial_counts = {key: count_records(key) for key in requests}
    cluster.control_processes("pause", *PAUSED_NODES)
    with contextlib.ExitStack() as stack:
        for key, (method, query, body) in requests.items():
            client = HttpClient(cluster.read_description())
            stack.callback(client.connection.close)
            client.start_request(method, f"/{bucket.name}/{key}{query}", body)
        wait_until(
            lambda: all(count_records(key) > initial_counts[key] for key in requests),
            "a node has every stage",
        )
        cluster.control_processes("kill", "gw1")
    cluster.control_processes("resume", *PAUSED_NODES)
    cluster.control_processes("start", "gw1")


def quarantine_block(cluster: ObservedCluster, bucket: BucketWriter, key: str) -> None:
    """Stops the cluster. The block is intact again, as after a transient read error."""
    pieces = cluster.query_json("object", "locate", bucket.name, key)["pieces"]
    node, *other_nodes = (piece["node"] for piece in pieces)
    cluster.control_processes("stop", *other_nodes[:5])  # These prevent the repair.
    body = make_body(f"{key} {ROW_SIZE}", ROW_SIZE)
    [path] = [
        path for path in cluster.list_segment_files(node) if body[:BLOCK_SIZE] in path.read_bytes()
    ]
    intact_bytes = path.read_bytes()
    corrupt_data_block(cluster, node, body, 0)
    cluster.run_command("object", "locate", bucket.name, key, check=False)
    wait_until(lambda: "corrupt" in cluster.read_log(node), "the block is quarantined")
    cluster.control_processes("kill", "gw1")
    cluster.run_local("down")
    with path.open("r+b") as file:
        file.write(intact_bytes)


def populate_cluster(cluster: ObservedCluster, _: Path) -> JsonObject:
    settings = start_fixture_cluster(cluster)
    bucket = BucketWriter(create_boto_client(cluster.read_description()), "archive")
    for key in ("staged/overwritten", "staged/deleted", "staged/tagged", "withdrawn"):
        bucket.put_object(key, 3 * KIB)
    bucket.put_object("quarantined", ROW_SIZE)
    upload = bucket.start_upload("unfinished", 10 * KIB)
    remove_shards_and_uploads(cluster, bucket)
    cluster.verify_full_redundancy()
    keys = cluster.query_json("key", "list")["keys"]
    stage_writes(cluster, bucket)
    cluster.verify_full_redundancy()
    withdraw_revision(cluster, bucket)
    cluster.verify_full_redundancy()
    with contextlib.ExitStack() as stack:
        for client in start_transfers(cluster, bucket):
            stack.callback(client.connection.close)
        quarantine_block(cluster, bucket, "quarantined")
    return {
        "buckets": {bucket.name: bucket.objects},
        "cors_rules": {},
        "keys": keys,
        "settings": settings,
        "upload": upload,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", type=int)
    write_fixture(f"{parser.parse_args().version}-interrupted", populate_cluster)
