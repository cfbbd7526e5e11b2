"""Conditional writes, limited keys, the record of who changed a bucket, and the fixity manifest."""

import base64
import contextlib
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import JsonObject, run_dodeca
from support.objects import capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, BotoClient, HttpClient, create_boto_client

DENIED = (403, "AccessDenied")


def create_limited_client(cluster: ObservedCluster, *flags: str) -> BotoClient:
    key = cluster.query_json("key", "create", *flags)
    return create_boto_client({**cluster.read_description(), **key})


def test_key_is_limited_to_its_prefix(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("prefix-scope")
    objects.put_object("other/a", 10)
    client = create_limited_client(shared_cluster, "--prefix=équipe/")
    client.put_object(Bucket=objects.bucket, Key="équipe/a", Body=b"1")
    listing = client.list_objects_v2(Bucket=objects.bucket, Prefix="équipe/", StartAfter="a")
    assert [entry["Key"] for entry in listing["Contents"]] == ["équipe/a"]
    assert capture_error(lambda: client.get_object(Bucket=objects.bucket, Key="other/a")) == DENIED
    assert "équipe/" in [key["prefix"] for key in shared_cluster.query_json("key", "list")["keys"]]


def test_append_only_key_adds_objects_and_destroys_none(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("append-only")
    client = create_limited_client(shared_cluster, "--append-only")
    target = {"Bucket": objects.bucket, "Key": "key"}
    client.put_object(**target, Body=b"1")
    assert capture_error(lambda: client.put_object(**target, Body=b"2")) == DENIED
    assert capture_error(lambda: client.delete_object(**target)) == DENIED
    assert client.get_object(**target)["Body"].read() == b"1"


def test_conditional_increments_through_two_gateways(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2")
    objects = cluster.create_objects()
    cluster.control_processes("stop", "r01n01")
    writer_count, increment_count = 4, 10

    def run_increments(index: int) -> None:
        client = HttpClient(cluster.read_description(), index % 2)
        with contextlib.closing(client.connection):
            statuses: list[int] = []
            while statuses.count(200) < increment_count:
                latest = client.send_request("GET", f"/{BUCKET}/counter")
                exists = latest.status == 200
                headers = {"If-Match": latest.headers["ETag"]} if exists else {"If-None-Match": "*"}
                body = str(int(latest.body) + 1 if exists else 1).encode()
                statuses.append(
                    client.send_request("PUT", f"/{BUCKET}/counter", body, headers).status)
                assert statuses[-1] in (200, 412)

    with ThreadPoolExecutor(writer_count) as executor:
        list(executor.map(run_increments, range(writer_count)))
    body = objects.client.get_object(Bucket=BUCKET, Key="counter")["Body"].read()
    assert int(body) == writer_count * increment_count
    assert "Uploads" not in objects.client.list_multipart_uploads(Bucket=BUCKET)


def test_each_entry_of_a_commit_log_has_one_writer(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2")
    objects = cluster.create_objects()
    writer_count, commit_count = 8, 5

    def run_commits(index: int) -> list[tuple[int, bytes]]:
        client = HttpClient(cluster.read_description(), index % 2)
        with contextlib.closing(client.connection):
            body = str(index).encode()
            statuses: list[int] = []
            while statuses.count(200) < commit_count:
                statuses.append(client.send_request(
                    "PUT", f"/{BUCKET}/{len(statuses)}", body, {"If-None-Match": "*"}).status)
                assert statuses[-1] in (200, 412)
                assert client.send_request("GET", f"/{BUCKET}/{len(statuses) - 1}").status == 200
            return [(number, body) for number, status in enumerate(statuses) if status == 200]

    with ThreadPoolExecutor(writer_count) as executor:
        results = list(executor.map(run_commits, range(writer_count)))
    assert sorted(commit for commits in results for commit in commits) == [
        (number, objects.client.get_object(Bucket=BUCKET, Key=str(number))["Body"].read())
        for number in range(writer_count * commit_count)]


def test_events_name_the_key_that_changed_a_bucket(shared_cluster: ObservedCluster) -> None:
    key = shared_cluster.query_json("key", "create")
    client = create_boto_client({**shared_cluster.read_description(), **key})
    bucket = "attributed"
    client.create_bucket(Bucket=bucket)
    rules = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]
    client.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    client.delete_bucket(Bucket=bucket)
    events = [
        event for event in shared_cluster.query_json("events")["events"]
        if bucket in event["subjects"]]
    assert sorted(event["code"] for event in events) == [
        "BUCKET_CORS_CHANGED", "BUCKET_CREATED", "BUCKET_DELETED"]
    assert all(event["actor"].startswith(key["access_key"] + "@127.") for event in events)


def test_manifest_lists_each_object_with_its_verified_pieces(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster()
    objects = cluster.create_objects()
    for key, size in [("empty", 0), ('a\n"é', 1000), ("replaced", 1), ("replaced", 2), ("gone", 1)]:
        objects.put_object(key, size)
    objects.client.delete_object(Bucket=BUCKET, Key="gone")
    objects.client.put_object(Bucket=BUCKET, Key="sha", Body=b"1", ChecksumAlgorithm="SHA256")
    objects.client.create_multipart_upload(Bucket=BUCKET, Key="open")
    bodies = {key: body or b"" for key, body in objects.bodies.items() if key != "gone"}
    bodies["sha"] = b"1"
    path = scratch_directory / "manifest.jsonl"

    def write_manifest(expected_status: int, piece_count: int) -> dict[str, JsonObject]:
        config = cluster.read_description()["config"]
        result = run_dodeca("audit", f"--config={config}", f"--manifest={path}", check=False)
        assert result.returncode == expected_status, result.stderr
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        assert sorted((line["key"], line["size_bytes"], line["etag"]) for line in lines) == sorted(
            (key, len(body), hashlib.md5(body).hexdigest()) for key, body in bodies.items())
        assert {line["verified_piece_count"] for line in lines} == {piece_count}
        assert all(line["verification_time"] >= line["modification_time"] for line in lines)
        return {line["key"]: line for line in lines}

    line = write_manifest(0, 12)["sha"]
    assert base64.b64decode(line["checksum"]) == hashlib.sha256(b"1").digest()
    cluster.control_processes("stop", "r01n01")
    write_manifest(1, 11)
    cluster.control_processes("stop", "r02n01", "r03n01", "r04n01", "r05n01")
    write_manifest(1, 11)  # The earlier file remains.
    assert not list(scratch_directory.glob("*.partial"))
