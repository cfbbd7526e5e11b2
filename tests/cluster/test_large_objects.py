"""Long runs, copies that move no bytes, and the re-encoding of large objects."""

import base64
import hashlib
import json
import random
import time
import zlib
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import ClientError

from harness.cluster import JsonObject, wait_until
from support.objects import MIB
from support.observed_cluster import EXIT_FAILURE, ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, BotoClient

PART_SIZES = [8 * MIB] * 8 + [5 * MIB + 1, 7]
CONTENT = random.Random(1).randbytes(sum(PART_SIZES))


def upload_in_parts(client: BotoClient, key: str) -> None:
    response = client.create_multipart_upload(
        Bucket=BUCKET, Key=key, ContentType="video/mp4", ChecksumAlgorithm="CRC32", Tagging="a=b")
    arguments = {"Bucket": BUCKET, "Key": key, "UploadId": response["UploadId"]}
    parts = []
    for number, size in enumerate(PART_SIZES, 1):
        offset = sum(PART_SIZES[:number - 1])
        part = client.upload_part(**arguments, PartNumber=number, ChecksumAlgorithm="CRC32",
                                  Body=CONTENT[offset:offset + size])
        parts.append({"PartNumber": number, "ETag": part["ETag"],
                      "ChecksumCRC32": part["ChecksumCRC32"]})
    client.complete_multipart_upload(**arguments, MultipartUpload={"Parts": parts})


def describe_object(client: BotoClient, key: str, bucket: str = BUCKET) -> Any:
    response = client.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
    del response["ResponseMetadata"]
    return response


def verify_ranges(client: BotoClient, key: str, bucket: str = BUCKET) -> None:
    generator = random.Random(2)
    ranges = [(0, len(CONTENT)), (len(CONTENT) - 9, 9)]
    ranges += [(generator.randrange(len(CONTENT)), 1 << exponent) for exponent in range(4, 24, 2)]
    for offset, size in ranges:
        response = client.get_object(
            Bucket=bucket, Key=key, Range=f"bytes={offset}-{offset + size - 1}")
        assert response["Body"].read() == CONTENT[offset:offset + size], (offset, size)


def locate_object(cluster: ObservedCluster, key: str, bucket: str = BUCKET) -> JsonObject:
    return cluster.query_json("object", "locate", bucket, key)


def count_stored_objects(cluster: ObservedCluster) -> float:
    """Returns the bytes of the pieces of each record, in units of those of CONTENT."""
    return round(float(cluster.query_json("audit")["verified_bytes"]) / 1.5 / len(CONTENT), 1)


def test_ranges_of_a_large_put_survive_four_stopped_racks(cluster: ObservedCluster) -> None:
    client = cluster.create_objects().client
    client.put_object(Bucket=BUCKET, Key="video", Body=CONTENT)
    verify_ranges(client, "video")
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", "r06n01", "r07n01", "r08n01", "r09n01")
    verify_ranges(client, "video")


def test_large_put_is_verified_against_its_digests(cluster: ObservedCluster) -> None:
    client = cluster.create_objects().client
    arguments = {"Bucket": BUCKET, "Key": "video", "Body": CONTENT}
    with pytest.raises(ClientError, match="BadDigest"):
        client.put_object(**arguments, ContentMD5=base64.b64encode(bytes(16)).decode())
    assert client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0
    response = client.put_object(**arguments, ChecksumAlgorithm="SHA256")
    assert response["ETag"] == f'"{hashlib.md5(CONTENT).hexdigest()}"'
    assert base64.b64decode(response["ChecksumSHA256"]) == hashlib.sha256(CONTENT).digest()


def test_rename_moves_no_bytes_and_its_deletion_frees_them(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--set=max_write_duration=20s")
    client = cluster.create_objects().client
    client.create_bucket(Bucket="target")
    upload_in_parts(client, "video")
    source = describe_object(client, "video")
    cluster.wait_until_caught_up()
    segment_sizes = [sum(path.stat().st_size for path in cluster.list_segment_files("r01n01"))]

    copy = {"Bucket": "target", "Key": "copy", "CopySource": f"{BUCKET}/video"}
    assert client.copy_object(**copy)["CopyObjectResult"]["ETag"] == source["ETag"]
    segment_sizes.append(sum(path.stat().st_size for path in cluster.list_segment_files("r01n01")))
    assert segment_sizes[1] - segment_sizes[0] < MIB // 8
    with pytest.raises(ClientError, match="PreconditionFailed"):
        client.copy_object(**copy, CopySourceIfMatch='"other"')
    client.delete_object(Bucket=BUCKET, Key="video")
    client.delete_bucket(Bucket=BUCKET)
    cluster.control_processes("kill")
    cluster.control_processes("start")
    cluster.verify_full_redundancy()

    assert describe_object(client, "copy", "target") | {"LastModified": 0} == source | {
        "LastModified": 0}
    assert client.get_object_tagging(Bucket="target", Key="copy")["TagSet"][0]["Value"] == "b"
    assert client.list_objects_v2(Bucket="target")["Contents"][0]["Size"] == len(CONTENT)
    # The composite checksum can be verified only with the source's parts.
    assert b"".join(
        client.get_object(Bucket="target", Key="copy", PartNumber=number)["Body"].read()
        for number in range(1, len(PART_SIZES) + 1)) == CONTENT
    parts = client.get_object_attributes(
        Bucket="target", Key="copy", ObjectAttributes=["ObjectParts"])["ObjectParts"]["Parts"]
    assert [part["Size"] for part in parts] == PART_SIZES
    verify_ranges(client, "copy", "target")
    client.delete_object(Bucket="target", Key="copy")
    wait_until(lambda: count_stored_objects(cluster) == 0, "the pieces are freed", 180)


def test_restored_version_outlives_the_one_that_it_links(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--set=max_write_duration=10s")
    client = cluster.create_objects().client
    client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    key = {"Bucket": BUCKET, "Key": "video"}
    original = key | {"VersionId": client.put_object(**key, Body=CONTENT)["VersionId"]}
    restored, removed = (
        key | {"VersionId": client.copy_object(**key, CopySource=original)["VersionId"]}
        for _ in range(2))
    assert len(locate_object(cluster, "video")["tails"]) == 1
    client.put_object(**key, Body=b"newer")
    client.put_object_tagging(**restored, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    client.delete_object(**original)
    client.delete_object(**removed)
    wait_until(lambda: any("deleting a released" in cluster.read_log(node["name"])
                           for node in cluster.list_processes("node")), "a tail is deleted", 180)
    assert client.get_object(**restored)["Body"].read() == CONTENT


def test_locate_fails_if_the_owners_of_a_tail_do_not_answer(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=16")
    client = cluster.create_objects().client

    def list_owners(key: str) -> set[str]:
        return {piece["node"] for piece in locate_object(cluster, key)["pieces"]}

    client.put_object(Bucket=BUCKET, Key="video", Body=CONTENT)
    tail_owners = list_owners("video")
    key = next(key for key in map(str, range(500)) if len(tail_owners - list_owners(key)) >= 5)
    client.copy_object(Bucket=BUCKET, Key=key, CopySource=f"{BUCKET}/video")
    killed_nodes = sorted(tail_owners - list_owners(key))[:5]
    cluster.control_processes("kill", *killed_nodes)
    result = cluster.run_command("object", "locate", BUCKET, key, "--json", check=False)
    location = json.loads(result.stdout)
    assert (result.returncode, location["verified_piece_count"]) == (EXIT_FAILURE, None)
    assert location["tails"][0]["size_bytes"] == len(CONTENT)
    assert location["tails"][0]["errors"].keys() >= set(killed_nodes)


def test_copy_with_another_checksum_computes_it(cluster: ObservedCluster) -> None:
    client = cluster.create_objects().client
    upload_in_parts(client, "video")
    client.copy_object(
        Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/video", ChecksumAlgorithm="SHA256")
    assert locate_object(cluster, "copy")["tails"] == []
    assert "ChecksumSHA256" in describe_object(client, "copy")
    verify_ranges(client, "copy")
    client.copy_object(
        Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/video", ChecksumAlgorithm="CRC32")
    checksum = base64.b64decode(describe_object(client, "copy")["ChecksumCRC32"])
    assert checksum == zlib.crc32(CONTENT).to_bytes(4, "big")


def test_reencoding_changes_nothing_for_clients(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    client = cluster.create_objects().client
    upload_in_parts(client, "video")
    description = describe_object(client, "video")
    cluster.run_command("config", "set", "reencode_bytes_per_second", "1GiB/s")
    cluster.run_command("config", "set", "reencode_delay", "1s")
    wait_until(lambda: len(locate_object(cluster, "video")["tails"]), "it is re-encoded", 180)

    assert describe_object(client, "video") == description
    verify_ranges(client, "video")
    for number in (1, 8, 9, 10):
        response = client.get_object(Bucket=BUCKET, Key="video", PartNumber=number)
        offset = sum(PART_SIZES[:number - 1])
        assert response["PartsCount"] == len(PART_SIZES)
        assert response["Body"].read() == CONTENT[offset:offset + PART_SIZES[number - 1]]
    wait_until(lambda: count_stored_objects(cluster) == 1, "the parts are freed")
    manifest = scratch_directory / "manifest.jsonl"
    cluster.run_command("audit", f"--manifest={manifest}")
    line = json.loads(manifest.read_text())
    assert (line["size_bytes"], line["verified_piece_count"]) == (len(CONTENT), 12)


def test_raised_rate_reaches_a_waiting_reencoding(cluster: ObservedCluster) -> None:
    upload_in_parts(cluster.create_objects().client, "video")
    cluster.run_command("config", "set", "reencode_bytes_per_second", "1B/s")
    cluster.run_command("config", "set", "reencode_delay", "1s")
    time.sleep(5)  # Nothing shows that the node has begun to wait.
    assert locate_object(cluster, "video")["tails"] == []
    cluster.run_command("config", "set", "reencode_bytes_per_second", "1GiB/s")
    wait_until(lambda: len(locate_object(cluster, "video")["tails"]), "it is re-encoded", 120)


def test_reports_name_the_copy_whose_tail_is_lost(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    client = cluster.create_objects().client
    client.put_object(Bucket=BUCKET, Key="video", Body=CONTENT)
    client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/video")
    client.delete_object(Bucket=BUCKET, Key="video")
    cluster.verify_full_redundancy()
    cluster.control_processes("stop")
    for node in cluster.list_processes("node")[:5]:
        with max(cluster.list_segment_files(node["name"]), key=lambda path: path.stat().st_size
                 ).open("r+b") as segment:
            segment.seek(2 * MIB)
            segment.write(bytes(2 * MIB))
    cluster.control_processes("start")
    cluster.wait_until_caught_up()

    manifest = scratch_directory / "manifest.jsonl"
    result = cluster.run_command("audit", f"--manifest={manifest}", "--json", check=False)
    assert result.returncode == EXIT_FAILURE
    assert json.loads(result.stdout)["lost_objects"] == [{"bucket": BUCKET, "key": "copy"}]
    assert json.loads(manifest.read_text())["verified_piece_count"] == 7
    assert locate_object(cluster, "copy")["verified_piece_count"] == 7
