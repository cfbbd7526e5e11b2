"""Versions, object locks and lifecycle rules, through the S3 API."""

import json
from datetime import datetime, timezone
from pathlib import Path

from harness.boto_client import create_versioned_bucket
from harness.cluster import wait_until
from support.objects import capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, BotoClient, create_boto_client
from support.s3_tools import run_tool

DENIED = (403, "AccessDenied")


def create_client_and_bucket(cluster: ObservedCluster, bucket: str) -> BotoClient:
    client = create_boto_client(cluster.read_description())
    create_versioned_bucket(client, bucket)
    return client


def list_version_ids(client: BotoClient, bucket: str) -> list[str]:
    """Lists one version or delete marker per page."""
    pages = client.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=1)
    return [
        entry["VersionId"]
        for page in pages for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])]


def test_overwrite_and_deletion_can_be_undone(shared_cluster: ObservedCluster) -> None:
    bucket = "undo"
    client = shared_cluster.create_objects(bucket).client
    target = {"Bucket": bucket, "Key": "key"}
    assert "VersionId" not in client.put_object(**target, Body=b"1")
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    second_id = client.put_object(**target, Body=b"2")["VersionId"]
    marker_id = client.delete_object(**target)["VersionId"]
    assert list_version_ids(client, bucket) == [marker_id, second_id, "null"]
    assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    assert capture_error(lambda: client.get_object(**target)) == (404, "NoSuchKey")
    assert capture_error(lambda: client.get_object(**target, VersionId=marker_id))[0] == 405
    assert capture_error(lambda: client.delete_bucket(Bucket=bucket)) == (409, "BucketNotEmpty")

    assert client.delete_object(**target, VersionId=marker_id)["DeleteMarker"]
    assert client.head_object(**target)["VersionId"] == second_id
    copy = client.copy_object(**target, CopySource={**target, "VersionId": "null"})
    assert copy["CopySourceVersionId"] == "null"
    assert client.get_object(**target)["Body"].read() == b"1"
    tags = [{"Key": "a", "Value": "b"}]
    client.put_object_tagging(**target, VersionId=second_id, Tagging={"TagSet": tags})
    assert client.get_object_tagging(**target, VersionId=second_id)["TagSet"] == tags
    assert client.get_object_tagging(**target)["TagSet"] == []

    entries = [{"Key": "key", "VersionId": value} for value in list_version_ids(client, bucket)]
    assert client.delete_objects(Bucket=bucket, Delete={"Objects": entries})["Deleted"] == entries
    error = capture_error(lambda: client.get_object(**target, VersionId=second_id))
    assert error == (404, "NoSuchVersion")
    client.delete_bucket(Bucket=bucket)


def test_append_only_key_adds_versions_and_removes_none(shared_cluster: ObservedCluster) -> None:
    bucket = "append-versions"
    owner = create_client_and_bucket(shared_cluster, bucket)
    key = shared_cluster.query_json("key", "create", "--append-only")
    client = create_boto_client({**shared_cluster.read_description(), **key})
    target = {"Bucket": bucket, "Key": "key"}
    first_id = client.put_object(**target, Body=b"1")["VersionId"]
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"2")["ETag"]}
    completion = client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    suspension = {"Bucket": bucket, "VersioningConfiguration": {"Status": "Suspended"}}
    assert capture_error(lambda: client.delete_object(**target, VersionId=first_id)) == DENIED
    assert capture_error(lambda: client.put_bucket_versioning(**suspension)) == DENIED
    assert capture_error(lambda: client.delete_bucket_lifecycle(Bucket=bucket)) == DENIED
    assert capture_error(lambda: client.put_object_retention(**target, Retention={})) == DENIED
    marker_id = owner.delete_object(**target)["VersionId"]
    owner.put_bucket_versioning(**suspension)
    assert client.get_bucket_versioning(Bucket=bucket)["Status"] == "Suspended"
    assert capture_error(lambda: client.put_object(**target, Body=b"3")) == DENIED
    assert list_version_ids(client, bucket) == [marker_id, completion["VersionId"], first_id]


def test_retention_and_legal_hold(shared_cluster: ObservedCluster) -> None:
    bucket = "locked"
    client = create_boto_client(shared_cluster.read_description())
    client.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    configuration = {
        "ObjectLockEnabled": "Enabled",
        "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 4}},
    }
    client.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)
    response = client.get_object_lock_configuration(Bucket=bucket)
    assert response["ObjectLockConfiguration"] == configuration
    version = {"Bucket": bucket, "Key": "key"}
    version["VersionId"] = client.put_object(**version, Body=b"1")["VersionId"]
    bypass: dict[str, object] = {**version, "BypassGovernanceRetention": True}
    head = client.head_object(**version)
    assert (head["ObjectLockRetainUntilDate"] - head["LastModified"]).days == 4 * 365 + 1
    assert capture_error(lambda: client.delete_object(**version)) == DENIED
    client.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
    client.put_object_tagging(**version, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    assert client.head_object(**version)["LastModified"] == head["LastModified"]
    assert capture_error(lambda: client.delete_object(**bypass)) == DENIED
    client.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
    client.delete_object(**bypass)

    bypass["VersionId"] = client.put_object(Bucket=bucket, Key="key", Body=b"2")["VersionId"]
    date = datetime(9000, 1, 2, 3, 4, 5, 678000, timezone.utc)
    retention = {"Mode": "COMPLIANCE", "RetainUntilDate": date}
    client.put_object_retention(**bypass, Retention=retention)
    assert client.get_object_retention(Bucket=bucket, Key="key")["Retention"] == retention
    assert capture_error(lambda: client.put_object_retention(**bypass, Retention={})) == DENIED
    assert capture_error(lambda: client.delete_object(**bypass)) == DENIED
    assert list_version_ids(client, bucket) == [bypass["VersionId"]]


def test_lifecycle_rule_removes_an_expired_delete_marker(shared_cluster: ObservedCluster) -> None:
    bucket = "expiry"
    client = create_client_and_bucket(shared_cluster, bucket)
    client.put_object(Bucket=bucket, Key="recent", Body=b"1")
    client.delete_object(Bucket=bucket, Key="recent")
    expected_ids = list_version_ids(client, bucket)
    client.delete_object(Bucket=bucket, Key="only-marker")
    rule: dict[str, object] = {
        "ID": "old",
        "Filter": {"Prefix": ""},
        "Status": "Enabled",
        "Expiration": {"ExpiredObjectDeleteMarker": True},
        "NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 2},
    }

    def put_rule(**changes: object) -> None:
        client.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": [{**rule, **changes}]})

    assert capture_error(lambda: put_rule(Filter={"Tag": {"Key": "a", "Value": "b"}}))[0] == 501
    assert capture_error(lambda: put_rule(Expiration={"Days": 1}))[0] == 501
    put_rule()
    assert client.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == [rule]
    wait_until(lambda: list_version_ids(client, bucket) == expected_ids, "the marker has expired")


def test_rclone_and_the_manifest_show_earlier_versions(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster()
    client = create_client_and_bucket(cluster, BUCKET)
    first_id = client.put_object(Bucket=BUCKET, Key="a.txt", Body=b"old")["VersionId"]
    second_id = client.put_object(Bucket=BUCKET, Key="a.txt", Body=b"newer")["VersionId"]
    client.delete_object(Bucket=BUCKET, Key="deleted")
    assert cluster.query_json("object", "locate", BUCKET, "a.txt")["size_bytes"] == 5
    path = scratch_directory / "manifest.jsonl"
    cluster.run_command("audit", f"--manifest={path}")
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    assert {line["version_id"]: line["size_bytes"] for line in lines} == {first_id: 3, second_id: 5}

    remote = f"dodeca:{BUCKET}"
    old_name, name = run_tool(cluster, "rclone", "lsf", "--s3-versions", remote).split()
    assert name == "a.txt"
    assert run_tool(cluster, "rclone", "cat", "--s3-versions", f"{remote}/{old_name}") == "old"
    run_tool(cluster, "rclone", "backend", "cleanup-hidden", remote)
    assert list_version_ids(client, BUCKET) == [second_id]
