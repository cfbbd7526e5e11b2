"""The usage of buckets and users, and their quotas."""

from collections.abc import Callable

from botocore.exceptions import ClientError

from harness.cluster import wait_until
from support.monitoring import MonitoringClient, fetch_url
from support.objects import KIB, MIB, capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, create_boto_client
from support.users import create_user, make_policy

QUOTA_EXCEEDED = (403, "QuotaExceeded")


def wait_for_usage(cluster: ObservedCluster, kind: str, name: str, count: int, size: int) -> None:
    def has_usage() -> bool:
        entries = cluster.query_json(kind, "list")[f"{kind}s"]
        entry = next(entry for entry in entries if entry["name"] == name)
        return (entry["object_count"], entry["size_bytes"]) == (count, size)

    wait_until(has_usage, f"{kind} {name} has {count} objects and {size} bytes")


def is_accepted(request: Callable[[], object]) -> bool:
    try:
        request()
    except ClientError as error:
        assert error.response["Error"]["Code"] == QUOTA_EXCEEDED[1]
        return False
    return True


def test_usage_follows_every_kind_of_write_and_the_loss_of_owners(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--groups=16")
    objects = cluster.create_objects()
    client = objects.client
    objects.put_objects("small", [KIB] * 40)
    objects.put_object("replaced", MIB)
    objects.put_object("replaced", 2 * KIB)
    objects.put_object("deleted", MIB)
    objects.delete_object("deleted")
    client.put_object_tagging(Bucket=BUCKET, Key="replaced", Tagging={"TagSet": []})
    objects.put_object("large", 33 * MIB)
    client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/large")
    upload = {"Bucket": BUCKET, "Key": "parts"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    etag = client.upload_part(**upload, PartNumber=1, Body=bytes(MIB))["ETag"]
    size = 42 * KIB + 67 * MIB
    wait_for_usage(cluster, "bucket", BUCKET, 43, size)
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    client.complete_multipart_upload(**upload, MultipartUpload=parts)
    wait_for_usage(cluster, "bucket", BUCKET, 44, size)

    cluster.run_command("user", "create", "news", f"--own-bucket={BUCKET}")
    cluster.run_command("bucket", "set", BUCKET, "--max-objects=1000")
    wait_for_usage(cluster, "user", "news", 44, size)
    monitoring = MonitoringClient(cluster)
    assert fetch_url(monitoring.get_url("mon1", "/usage")).status == 401
    wait_until(lambda: "Largest users" in monitoring.fetch_text("mon1", "/"), "the page has it")
    assert "at its quota" not in monitoring.fetch_text("mon1", "/")
    metrics = monitoring.fetch_metrics(cluster.get_leader(), "/usage")
    assert metrics[f'dodeca_bucket_size_bytes{{bucket="{BUCKET}"}}'] == size
    assert metrics[f'dodeca_bucket_max_objects{{bucket="{BUCKET}"}}'] == 1000
    assert metrics['dodeca_user_objects{user="news"}'] == 44
    cluster.run_command("bucket", "set", BUCKET, "--max-objects=44")
    mark = f"{BUCKET} <b class=critical>at its quota"
    wait_until(lambda: mark in monitoring.fetch_text("mon1", "/"), "the page marks the bucket")

    cluster.control_processes("kill", "r11n01", "r12n01")
    client.delete_object(Bucket=BUCKET, Key="copy")
    wait_for_usage(cluster, "bucket", BUCKET, 43, size - 33 * MIB)
    cluster.control_processes("start", "r11n01", "r12n01")
    cluster.wait_until_caught_up()
    cluster.control_processes("stop", "r09n01", "r10n01")
    client.delete_object(Bucket=BUCKET, Key="large")
    wait_for_usage(cluster, "bucket", BUCKET, 42, size - 66 * MIB)


def test_usage_counts_each_version_once(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--groups=16")
    client = cluster.create_objects().client
    key = {"Bucket": BUCKET, "Key": "key"}
    client.put_object(**key, Body=bytes(1))
    client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    versions = [client.put_object(**key, Body=bytes(size))["VersionId"] for size in (10, 100)]
    for version in ("null", *versions):
        tags = {"TagSet": [{"Key": "a", "Value": version}]}
        client.put_object_tagging(**key, VersionId=version, Tagging=tags)
    client.put_object_acl(**key, ACL="private")
    wait_for_usage(cluster, "bucket", BUCKET, 3, 111)
    # This change of a version has no effect.
    version = client.put_object(**key, Body=bytes(1000))["VersionId"]
    client.put_object_acl(**key, ACL="private")
    client.put_object(Bucket=BUCKET, Key="later", Body=bytes(10_000))
    wait_for_usage(cluster, "bucket", BUCKET, 5, 11_111)
    client.delete_object(**key, VersionId=version)
    later = client.head_object(Bucket=BUCKET, Key="later")["VersionId"]
    client.delete_object(Bucket=BUCKET, Key="later", VersionId=later)
    client.delete_object(**key, VersionId=versions[1])
    wait_for_usage(cluster, "bucket", BUCKET, 2, 11)
    client.delete_object(**key)
    client.delete_object(**key, VersionId="null")
    wait_for_usage(cluster, "bucket", BUCKET, 1, 10)


def test_quotas_refuse_uploads_and_allow_deletions(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--groups=16", "--gateway-threads=1")
    objects = cluster.create_objects()
    cluster.run_command("bucket", "set", BUCKET, "--max-size=100KiB")
    assert capture_error(lambda: objects.put_object("a", 101 * KIB)) == QUOTA_EXCEEDED
    objects.put_object("a", 100 * KIB)
    wait_until(lambda: not is_accepted(lambda: objects.put_object("b", 0)), "the bucket is full")
    arguments = {"Bucket": BUCKET, "Key": "c"}
    assert capture_error(
        lambda: objects.client.copy_object(**arguments, CopySource=f"{BUCKET}/a")
    ) == QUOTA_EXCEEDED
    assert capture_error(
        lambda: objects.client.create_multipart_upload(**arguments)
    ) == QUOTA_EXCEEDED
    objects.delete_object("a")
    wait_until(lambda: is_accepted(lambda: objects.put_object("b", KIB)), "the bucket has room")
    cluster.run_command("bucket", "set", BUCKET, "--max-size=none")
    objects.put_object("a", MIB)

    key = create_user(cluster, "news", make_policy("s3:*", "*"), "--max-objects=2")
    client = create_boto_client({**cluster.read_description(), **key})
    for bucket in ("news-1", "news-2"):
        client.create_bucket(Bucket=bucket)
        client.put_object(Bucket=bucket, Key="a")
    wait_until(
        lambda: not is_accepted(lambda: objects.client.put_object(Bucket="news-1", Key="b")),
        "the user's quota also applies to another key",
    )
    client.put_object(Bucket="news-1", Key="a")
    client.put_object(Bucket=BUCKET, Key="unowned")
