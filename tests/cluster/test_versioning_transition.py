"""Requests for the null version around the enabling and the suspension of versioning."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import wait_until
from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient, create_boto_client
from support.versions import create_versioned_bucket, list_versions, put_version, set_versioning


def test_removal_of_null_versions_adds_no_marker_once_versioning_is_enabled(
    shared_cluster: ObservedCluster,
) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket, keys = "null-removals", [f"key{index:03}" for index in range(600)]
    client.create_bucket(Bucket=bucket)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: put_version(client, bucket, key, b""), keys))
        entries = [{"Key": key, "VersionId": "null"} for key in keys]
        batch = executor.submit(client.delete_objects, Bucket=bucket, Delete={"Objects": entries})
        reader = HttpClient(shared_cluster.read_description())
        while not batch.done() and reader.send_request("HEAD", f"/{bucket}/key000").status == 200:
            pass
        set_versioning(client, bucket, "Enabled")
        assert batch.result()["Deleted"] == entries
    assert list_versions(client, bucket) == []
    assert list_versions(client, bucket, element="DeleteMarkers") == []


def test_tagged_null_version_is_modified_since_the_date_of_the_one_it_replaced(
    shared_cluster: ObservedCluster,
) -> None:
    client = create_boto_client(shared_cluster.read_description())
    reader = HttpClient(shared_cluster.read_description())
    bucket = create_versioned_bucket(client)
    set_versioning(client, bucket, "Suspended")
    dates = [""]

    def replace_within_one_second() -> bool:
        put_version(client, bucket, "key", b"%d" % len(dates))
        dates.append(reader.send_request("HEAD", f"/{bucket}/key").headers["Last-Modified"])
        return dates[-1] == dates[-2]

    wait_until(replace_within_one_second, "two versions have the same date")
    client.put_object_tagging(Bucket=bucket, Key="key", Tagging={"TagSet": []})
    condition = {"If-Modified-Since": dates[-2]}
    assert reader.send_request("GET", f"/{bucket}/key?versionId=null", b"", condition).status == 200
