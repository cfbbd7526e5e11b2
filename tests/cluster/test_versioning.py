"""Versioning and object lock, through boto3."""

import datetime
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness.cluster import wait_until
from support.objects import capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, create_boto_client
from support.users import make_policy
from support.versions import (
    create_versioned_bucket,
    list_versions,
    put_version,
    read_body,
    set_versioning,
)

DENIED = (403, "AccessDenied")


def get_future_date(days: int) -> datetime.datetime:
    now = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=0)
    return now + datetime.timedelta(days=days)


def test_history_follows_enabling_and_suspension(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = "suspended-history"
    client.create_bucket(Bucket=bucket)
    put_version(client, bucket, "key", b"plain")
    set_versioning(client, bucket, "Enabled")
    first = put_version(client, bucket, "key", b"first")
    assert list_versions(client, bucket) == [("key", first), ("key", "null")]
    assert read_body(client, bucket, "key", "null") == b"plain"

    set_versioning(client, bucket, "Suspended")
    assert put_version(client, bucket, "key", b"suspended") == "null"
    set_versioning(client, bucket, "Enabled")
    second = put_version(client, bucket, "key", b"second")
    for page_size in (1, 2, 1000):
        expected = [("key", second), ("key", "null"), ("key", first)]
        assert list_versions(client, bucket, page_size) == expected

    marker = client.delete_object(Bucket=bucket, Key="key")["VersionId"]
    assert capture_error(lambda: read_body(client, bucket, "key")) == (404, "NoSuchKey")
    assert capture_error(lambda: read_body(client, bucket, "key", marker))[0] == 405
    assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    assert capture_error(lambda: client.delete_bucket(Bucket=bucket)) == (409, "BucketNotEmpty")
    for version_id, body in ((marker, b"second"), (second, b"suspended"), ("null", b"first")):
        client.delete_object(Bucket=bucket, Key="key", VersionId=version_id)
        assert read_body(client, bucket, "key") == body
    assert capture_error(lambda: read_body(client, bucket, "key", second)) == (404, "NoSuchVersion")
    client.delete_object(Bucket=bucket, Key="key", VersionId=first)
    client.delete_bucket(Bucket=bucket)


def test_copies_uploads_and_tags_name_versions(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client)
    target = {"Bucket": bucket, "Key": "key"}
    old = put_version(client, bucket, "key", b"old")
    upload = {"UploadId": client.create_multipart_upload(**target)["UploadId"], **target}
    source = {"VersionId": old, **target}
    part = client.upload_part_copy(PartNumber=1, CopySource=source, **upload)["CopyPartResult"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    completed = client.complete_multipart_upload(MultipartUpload=parts, **upload)["VersionId"]
    copy = client.copy_object(CopySource=source, **target)
    assert copy["CopySourceVersionId"] == old
    ids = [copy["VersionId"], completed, old]
    assert list_versions(client, bucket) == [("key", version_id) for version_id in ids]

    for version_id in ids:
        tags = {"TagSet": [{"Key": "id", "Value": version_id}]}
        client.put_object_tagging(VersionId=version_id, Tagging=tags, **target)
    attributes = client.get_object_attributes(
        VersionId=completed, ObjectAttributes=["ObjectParts", "ObjectSize"], **target
    )
    assert attributes["ObjectParts"]["Parts"] == [{"PartNumber": 1, "Size": 3}]
    for version_id in ids:
        assert client.get_object_tagging(**target)["TagSet"][0]["Value"] == version_id
        assert read_body(client, bucket, "key") == b"old"
        client.delete_object(VersionId=version_id, **target)


@pytest.mark.parametrize(
    ("status", "source_suffix"),
    [("Enabled", ""), ("Suspended", ""), ("Suspended", "?versionId=null")],
)
def test_copy_to_the_same_key_undoes_no_concurrent_write(
    shared_cluster: ObservedCluster, status: str, source_suffix: str
) -> None:
    client = create_boto_client(shared_cluster.read_description(), attempt_count=10)
    bucket = create_versioned_bucket(client)
    set_versioning(client, bucket, status)
    with ThreadPoolExecutor(1) as executor:
        for index in range(40):
            key = f"key-{index}"
            put_version(client, bucket, key, b"old")
            write = executor.submit(put_version, client, bucket, key, b"new")
            client.copy_object(
                Bucket=bucket, Key=key, CopySource=f"{bucket}/{key}{source_suffix}",
                MetadataDirective="REPLACE", Metadata={"mode": "644"})
            write.result()
            assert read_body(client, bucket, key) == b"new"


def test_absent_object_names_its_delete_marker_during_removals(
    shared_cluster: ObservedCluster,
) -> None:
    client = create_boto_client(shared_cluster.read_description(), attempt_count=10)
    target = {"Bucket": create_versioned_bucket(client), "Key": "key"}
    client.put_object(Body=b"", **target)

    def add_and_remove_markers() -> None:
        for _ in range(60):
            client.delete_object(VersionId=client.delete_object(**target)["VersionId"], **target)

    def read_until_done(operation: Callable[..., object]) -> None:
        while not removals.done():
            try:
                operation(**target)
            except ClientError as error:
                metadata = error.response["ResponseMetadata"]
                if metadata["HTTPStatusCode"] == 404:
                    assert metadata["HTTPHeaders"].get("x-amz-delete-marker") == "true"

    with ThreadPoolExecutor(5) as executor:
        removals = executor.submit(add_and_remove_markers)
        list(executor.map(read_until_done, [client.head_object, client.get_object] * 2))
        removals.result()


def test_batch_reports_markers_conditions_and_locks(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client, has_object_lock=True)
    ids = [put_version(client, bucket, "many", b"%d" % index) for index in range(50)]
    held = put_version(client, bucket, "held", b"", ObjectLockLegalHoldStatus="ON")
    put_version(client, bucket, "marked", b"")
    objects = [{"Key": "many", "VersionId": version_id} for version_id in ids[1:]]
    objects += [{"Key": "held", "VersionId": held}, {"Key": "marked"}]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [(error["Key"], error["Code"]) for error in result["Errors"]] == [
        ("held", "AccessDenied")
    ]
    marker = result["Deleted"][-1]["DeleteMarkerVersionId"]
    assert list_versions(client, bucket, element="DeleteMarkers") == [("marked", marker)]
    assert read_body(client, bucket, "many") == b"0"


def test_reads_of_a_lock_see_the_tags_of_its_version(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client, has_object_lock=True)
    for key in ("open", "secret"):
        put_version(client, bucket, key, b"", Tagging=f"{key}=1", ObjectLockLegalHoldStatus="OFF")
    policy = make_policy(
        "s3:GetObjectLegalHold",
        f"arn:aws:s3:::{bucket}/*",
        Effect="Deny",
        Principal="*",
        Condition={"StringEquals": {"s3:ExistingObjectTag/secret": "1"}},
    )
    client.put_bucket_policy(Bucket=bucket, Policy=policy)

    def is_hold_stated(key: str) -> bool:
        return "ObjectLockLegalHoldStatus" in client.head_object(Bucket=bucket, Key=key)

    wait_until(lambda: not is_hold_stated("secret"), "the policy applies")
    target = {"Bucket": bucket, "Key": "secret"}
    assert capture_error(lambda: client.get_object_legal_hold(**target)) == DENIED
    assert is_hold_stated("open")


def test_retention_only_grows(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client, has_object_lock=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 2}}
    client.put_object_lock_configuration(
        Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
    )
    assert capture_error(lambda: set_versioning(client, bucket, "Suspended"))[0] == 409
    old, _, governed = (put_version(client, bucket, "key", b"") for _ in range(3))
    target = {"Bucket": bucket, "Key": "key"}

    def set_retention(mode: str, days: int, bypasses: bool) -> None:
        retention = {"Mode": mode, "RetainUntilDate": get_future_date(days)}
        client.put_object_retention(
            VersionId=old, Retention=retention, BypassGovernanceRetention=bypasses, **target
        )

    def delete_version(version_id: str, bypasses: bool) -> None:
        client.delete_object(VersionId=version_id, BypassGovernanceRetention=bypasses, **target)

    assert client.head_object(**target)["ObjectLockRetainUntilDate"] > get_future_date(1)
    # Responses omit the fraction of the default date.
    default_retention = client.get_object_retention(**target)["Retention"]
    client.put_object_retention(Retention=default_retention, **target)
    assert capture_error(lambda: delete_version(governed, False)) == DENIED
    delete_version(governed, True)
    assert capture_error(lambda: set_retention("GOVERNANCE", 1, False)) == DENIED
    set_retention("COMPLIANCE", 3, True)
    set_retention("COMPLIANCE", 4, False)
    assert capture_error(lambda: set_retention("COMPLIANCE", 3, True)) == DENIED
    assert capture_error(lambda: set_retention("GOVERNANCE", 5, True)) == DENIED
    assert capture_error(lambda: delete_version(old, True)) == DENIED
    assert ("key", old) in list_versions(client, bucket)


def test_concurrent_writes_are_versions_after_an_outage(
    start_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = start_cluster("--gateways=2")
    clients = [create_boto_client(cluster.read_description(), index) for index in range(2)]
    clients[0].create_bucket(Bucket=BUCKET)
    set_versioning(clients[0], BUCKET, "Enabled")
    nodes = [process["name"] for process in cluster.list_processes("node")]
    cluster.control_processes("kill", *nodes[:2])

    def write_version(index: int) -> str:
        return put_version(clients[index % 2], BUCKET, "key", b"%d" % index)

    with ThreadPoolExecutor(8) as pool:
        ids = list(pool.map(write_version, range(200)))
    cluster.control_processes("start", *nodes[:2])
    cluster.wait_until_caught_up()
    manifest = tmp_path / "manifest.jsonl"
    cluster.run_command("audit", f"--manifest={manifest}")
    lines = [json.loads(line) for line in manifest.read_text().splitlines()]
    assert {line["version_id"]: line["verified_piece_count"] for line in lines} == dict.fromkeys(
        ids, 12
    )

    cluster.control_processes("kill", *nodes[2:6])
    assert sorted(list_versions(clients[1], BUCKET, 64)) == sorted(("key", id) for id in ids)
    for index, version_id in enumerate(ids):
        assert read_body(clients[1], BUCKET, "key", version_id) == b"%d" % index


def test_tagging_outlasts_removals_of_the_latest_version(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client)
    put_version(client, bucket, "key", b"base")

    def add_and_remove_versions() -> None:
        for _ in range(30):
            version_id = put_version(client, bucket, "key", b"temporary")
            client.delete_object(Bucket=bucket, Key="key", VersionId=version_id)

    with ThreadPoolExecutor(1) as executor:
        removals = executor.submit(add_and_remove_versions)
        while not removals.done():
            tagging = {"TagSet": [{"Key": "a", "Value": "b"}]}
            client.put_object_tagging(Bucket=bucket, Key="key", Tagging=tagging)
        removals.result()
