"""Multipart uploads with Debian's S3 clients, under faults, and the space that their parts use."""

import hashlib
import os
import random
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import ClientError

from harness.cluster import JsonObject, wait_until
from support.disk_faults import hash_tree, measure_segment_bytes
from support.objects import KIB, MIB
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, BotoClient
from support.s3_tools import run_tool

MIN_PART_SIZE = 5 * MIB
# 20480 is the full-size run, which needs 35 GiB of disk space.
LARGE_OBJECT_SIZE = int(os.environ.get("DODECA_LARGE_OBJECT_MIB", "100")) * MIB
MAX_GATEWAY_MEMORY_SIZE = 512 * MIB


class Upload:
    """An open upload that remembers the latest version of each part."""

    def __init__(self, client: BotoClient, key: str, **options: str) -> None:
        self.client = client
        response = client.create_multipart_upload(Bucket=BUCKET, Key=key, **options)
        self.arguments = {"Bucket": BUCKET, "Key": key, "UploadId": response["UploadId"]}
        self.parts: dict[int, JsonObject] = {}

    def upload_part(self, number: int, body: bytes, **options: str) -> None:
        response = self.client.upload_part(
            **self.arguments, PartNumber=number, Body=body, **options
        )
        checksums = {name: value for name, value in response.items() if "Checksum" in name}
        self.parts[number] = {"PartNumber": number, "ETag": response["ETag"], **checksums}

    def complete_upload(self) -> Any:
        parts = [self.parts[number] for number in sorted(self.parts)]
        return self.client.complete_multipart_upload(
            **self.arguments, MultipartUpload={"Parts": parts}
        )


def create_bucket(cluster: ObservedCluster) -> BotoClient:
    return cluster.create_objects().client


def test_boto3_uses_every_operation_while_a_rack_is_stopped(cluster: ObservedCluster) -> None:
    client = create_bucket(cluster)
    bodies = [random.Random(size).randbytes(size) for size in (MIN_PART_SIZE, 6 * MIB + 1, 7)]
    upload = Upload(client, "a b/video", ContentType="video/mp4", ChecksumAlgorithm="SHA256")
    upload.upload_part(1, bodies[0], ChecksumAlgorithm="SHA256")
    cluster.control_processes("stop", "r03")
    for number, body in ((2, b"replaced"), (2, bodies[1]), (9, bodies[2])):
        upload.upload_part(number, body, ChecksumAlgorithm="SHA256")
    copy = Upload(client, "copy")

    pagination = {"PageSize": 1}
    pages = client.get_paginator("list_parts").paginate(
        **upload.arguments, PaginationConfig=pagination
    )
    assert list(pages.search("Parts[].Size")) == list(map(len, bodies))
    pages = client.get_paginator("list_multipart_uploads").paginate(
        Bucket=BUCKET, PaginationConfig=pagination
    )
    assert list(pages.search("Uploads[].Key")) == ["a b/video", "copy"]
    assert client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0

    digests = b"".join(hashlib.md5(body).digest() for body in bodies)
    for _ in range(2):
        response = upload.complete_upload()
        assert response["ETag"] == f'"{hashlib.md5(digests).hexdigest()}-3"'
        assert response["ChecksumSHA256"].endswith("-3")
    content = b"".join(bodies)
    response = client.get_object(Bucket=BUCKET, Key="a b/video", ChecksumMode="ENABLED")
    assert (response["ContentType"], response["Body"].read()) == ("video/mp4", content)
    response = client.get_object(Bucket=BUCKET, Key="a b/video", PartNumber=2)
    assert (response["PartsCount"], response["Body"].read()) == (3, bodies[1])
    with pytest.raises(ClientError, match="NoSuchUpload"):
        upload.upload_part(1, b"late")

    response = client.upload_part_copy(
        **copy.arguments,
        PartNumber=1,
        CopySource={"Bucket": BUCKET, "Key": "a b/video"},
        CopySourceRange=f"bytes={4 * MIB}-{len(content) - 2}",
    )
    copy.parts[1] = {"PartNumber": 1, "ETag": response["CopyPartResult"]["ETag"]}
    copy.complete_upload()
    assert client.get_object(Bucket=BUCKET, Key="copy")["Body"].read() == content[4 * MIB:-1]
    cluster.control_processes("start", "r03")
    cluster.verify_full_redundancy()


@pytest.mark.parametrize("tool", ["aws", "rclone"])
def test_tool_copies_a_large_file_while_a_rack_is_stopped(
    cluster: ObservedCluster, scratch_directory: Path, tool: str
) -> None:
    source, copy = scratch_directory / "source", scratch_directory / "copy"
    source.mkdir()
    (source / "video").write_bytes(random.Random(1).randbytes(43 * MIB + 1))
    client = create_bucket(cluster)
    cluster.control_processes("stop", "r03")

    bucket = {"aws": f"s3://{BUCKET}", "rclone": f"dodeca:{BUCKET}"}[tool]
    # The default thresholds of rclone are 200 MiB and more.
    flags = ["--s3-upload-cutoff=8M", "--s3-copy-cutoff=8M"] if tool == "rclone" else []
    paths = [str(source), f"{bucket}/uploaded", f"{bucket}/copied", str(copy)]
    for origin, destination in zip(paths, paths[1:]):
        run_tool(cluster, tool, "sync", *flags, origin, destination)
    assert hash_tree(copy) == hash_tree(source)
    for key in ("uploaded/video", "copied/video"):
        assert client.head_object(Bucket=BUCKET, Key=key, PartNumber=1)["PartsCount"] > 1
    assert "Uploads" not in client.list_multipart_uploads(Bucket=BUCKET)


def test_replaced_aborted_and_abandoned_parts_free_their_space(
    start_cluster: ClusterFactory,
) -> None:
    # The segments of such a node have 1 MiB.
    cluster = start_cluster("--node-capacity=64MiB")
    client = create_bucket(cluster)
    body = random.Random(1).randbytes(16 * MIB)
    piece_size = len(body) // 8
    completed, aborted, abandoned = (Upload(client, "video") for _ in range(3))
    for upload in (completed, aborted, abandoned):
        for number in (1, 1, 2):
            upload.upload_part(number, body)
    nodes = [process["name"] for process in cluster.list_processes("node")]
    cluster.wait_until_caught_up()
    assert measure_segment_bytes(cluster, "r03n01") >= 6 * piece_size

    cluster.control_processes("stop", "r03")
    del completed.parts[2]
    completed.complete_upload()
    client.abort_multipart_upload(**aborted.arguments)
    cluster.run_command("config", "set", "abandoned_upload_timeout", "1s")
    wait_until(
        lambda: "Uploads" not in client.list_multipart_uploads(Bucket=BUCKET), "the upload expires"
    )
    cluster.control_processes("start", "r03")
    # The store tolerates garbage of half the live bytes, 2 sealed segments and the open one.
    wait_until(
        lambda: all(measure_segment_bytes(cluster, node) < 3 * piece_size + MIB for node in nodes),
        "every node has freed the parts",
    )
    assert client.get_object(Bucket=BUCKET, Key="video")["Body"].read() == body
    cluster.verify_full_redundancy()


def make_fault_schedule(
    cluster: ObservedCluster, leased_rack: str, killed_node: str, part_count: int
) -> dict[int, Callable[[], object]]:
    """Returns the event that precedes a part, by its index."""

    def start_rebalance() -> None:
        cluster.run_local("add-rack")
        cluster.run_command("rebalance", "start")

    def stop_leased_rack() -> None:
        cluster.request_lease(leased_rack)
        cluster.control_processes("stop", leased_rack)

    def end_faults() -> None:
        cluster.control_processes("start", leased_rack, killed_node)
        cluster.release_lease(leased_rack)

    events = [
        stop_leased_rack,
        lambda: cluster.control_processes("kill", killed_node),
        start_rebalance,
        end_faults,
    ]
    return {(index + 1) * part_count // 5: event for index, event in enumerate(events)}


def measure_peak_memory(cluster: ObservedCluster, name: str) -> int:
    status = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) * KIB


def test_large_object_survives_a_lease_a_kill_and_a_rebalance(
    start_cluster: ClusterFactory,
) -> None:
    capacity_mib = max(1024, LARGE_OBJECT_SIZE // MIB // 4)
    cluster = start_cluster(f"--node-capacity={capacity_mib}MiB", "--groups=16")
    client = create_bucket(cluster)
    cluster.run_command("rebalance", "throttle", "unlimited")
    part_size = min(max(LARGE_OBJECT_SIZE // 20, MIN_PART_SIZE), 16 * MIB)
    part_count = LARGE_OBJECT_SIZE // part_size
    pattern = random.Random(1).randbytes(part_size + part_count)

    def make_part(index: int) -> bytes:
        return pattern[index:index + part_size]

    upload = Upload(client, "video")
    events = make_fault_schedule(cluster, "r01", "r05n01", part_count)

    def upload_part(index: int) -> None:
        events.get(index, lambda: None)()
        upload.upload_part(index + 1, make_part(index))

    # One worker applies each event in turn, while the others upload.
    with ThreadPoolExecutor(8) as executor:
        boundaries = [0, *events, part_count]
        for first, end in zip(boundaries, boundaries[1:]):
            list(executor.map(upload_part, range(first, end)))
    upload.complete_upload()
    cluster.wait_until_rebalanced()
    cluster.wait_until_caught_up()

    events = make_fault_schedule(cluster, "r02", "r06n01", part_count)
    body = client.get_object(Bucket=BUCKET, Key="video")["Body"]
    for index in range(part_count):
        events.get(index, lambda: None)()
        is_equal = body.read(part_size) == make_part(index)
        assert is_equal, f"part index={index} has wrong bytes"
    assert body.read() == b""
    peak_size = measure_peak_memory(cluster, "gw1")
    print(f"gateway peak_memory_mib={peak_size // MIB}")
    assert peak_size < MAX_GATEWAY_MEMORY_SIZE
    cluster.wait_until_rebalanced()
    print(f"moved_mib={cluster.get_traffic('moved_bytes') // MIB}")
    assert cluster.get_traffic("moved_bytes") > 0
    cluster.verify_full_redundancy()
