"""The usage and the quota of a bucket, in S3, the CLI, the metrics and the dashboard."""

from collections.abc import Callable

import pytest
from botocore.exceptions import ClientError

from harness.cluster import JsonObject, wait_until
from support.monitoring import MonitoringClient
from support.objects import capture_error
from support.observed_cluster import ObservedCluster
from support.s3_client import create_boto_client


def is_refused(request: Callable[[], object]) -> bool:
    try:
        request()
    except ClientError as error:
        assert error.response["Error"]["Code"] == "QuotaExceeded"
        return True
    return False


def wait_for_usage(cluster: ObservedCluster, bucket: str, expected: JsonObject) -> None:
    def has_usage() -> bool:
        [status] = cluster.query_json("bucket", "list", bucket)["buckets"]
        return bool(expected.items() <= status.items())

    wait_until(has_usage, f"bucket={bucket} has usage={expected}")


def test_full_bucket_refuses_only_new_data(shared_cluster: ObservedCluster) -> None:
    cluster, bucket = shared_cluster, "size-quota"
    client = create_boto_client(cluster.read_description())
    client.create_bucket(Bucket=bucket)
    target = {"Bucket": bucket, "Key": "key"}
    client.put_object(**target, Body=bytes(600))
    upload = {"Bucket": bucket, "Key": "upload"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    etag = client.upload_part(**upload, PartNumber=1, Body=bytes(400))["ETag"]
    wait_for_usage(cluster, bucket,
                   {"objects": 1, "bytes": 1000, "open_uploads": 1, "part_bytes": 400})

    cluster.run_command("bucket", "set-quota", bucket, "--max-size=1kB", "--reason=budget")
    wait_until(lambda: is_refused(lambda: client.put_object(**target, Body=bytes(600))),
               "the gateway refuses a PUT")
    requests: list[Callable[[], object]] = [
        lambda: client.copy_object(Bucket=bucket, Key="copy", CopySource=target),
        lambda: client.create_multipart_upload(**target),
        lambda: client.upload_part(**upload, PartNumber=2, Body=b"1"),
        lambda: client.upload_part_copy(**upload, PartNumber=2, CopySource=target)]
    assert {capture_error(request) for request in requests} == {(403, "QuotaExceeded")}
    client.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    wait_for_usage(cluster, bucket, {"objects": 2, "bytes": 1000, "open_uploads": 0, "full": True})

    monitoring, leader = MonitoringClient(cluster), cluster.get_leader()
    metrics = monitoring.fetch_metrics(leader)
    assert [metrics[f'dodeca_cluster_bucket_{name}{{bucket="{bucket}"}}'] for name in (
        "bytes", "objects", "max_bytes", "max_objects", "full")] == [1000, 2, 1000, float("inf"), 1]
    assert bucket in monitoring.fetch_text(leader, "/").partition("id=buckets")[2].partition(
        ">full<")[0]
    assert "BUCKET_QUOTA_CHANGED" in cluster.run_command("events", f"--name={bucket}").stdout

    client.delete_object(**target)
    wait_until(lambda: not is_refused(lambda: client.put_object(**target)),
               "the gateway accepts a PUT")


def test_each_limit_is_set_and_removed_by_itself(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("count-quota")
    objects.put_object("key", 10)
    wait_for_usage(shared_cluster, objects.bucket, {"objects": 1})
    for flag, expected in (("--max-size=1MiB", [1 << 20, None, False]),
                           ("--max-objects=1", [1 << 20, 1, True]),
                           ("--max-size=none", [None, 1, True]),
                           ("--max-objects=none", [None, None, False])):
        [status] = shared_cluster.query_json("bucket", "set-quota", objects.bucket, flag)["buckets"]
        assert [status["max_bytes"], status["max_objects"], status["full"]] == expected


@pytest.mark.parametrize("arguments, message", [
    (["list", "absent"], "bucket=absent does not exist"),
    (["set-quota", "absent", "--max-size=1GiB"], "bucket=absent does not exist"),
    (["set-quota", "absent"], "--max-size or --max-objects is required"),
    (["set-quota", "absent", "--max-objects=1.5"], "non-negative integer"),
    (["set-quota", "absent", "--max-size=large"], "--max-size")])
def test_invalid_command_names_its_error(
    shared_cluster: ObservedCluster, arguments: list[str], message: str
) -> None:
    result = shared_cluster.run_command("bucket", *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr
