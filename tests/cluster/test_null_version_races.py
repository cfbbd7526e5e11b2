"""A change of the null version beside its replacement, in a suspended bucket."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient, create_boto_client
from support.versions import create_versioned_bucket, put_version, set_versioning

DURATION_S = 5


def test_null_version_that_becomes_a_marker_is_not_absent(cluster: ObservedCluster) -> None:
    description = cluster.read_description()
    boto_client = create_boto_client(description)
    bucket = create_versioned_bucket(boto_client)
    set_versioning(boto_client, bucket, "Suspended")
    put_version(boto_client, bucket, "key", b"content")
    deadline = time.monotonic() + DURATION_S
    has_failed = threading.Event()

    def replace_repeatedly() -> None:
        client = HttpClient(description)
        while time.monotonic() < deadline and not has_failed.is_set():
            for method in ("DELETE", "PUT"):
                client.send_request(method, f"/{bucket}/key")
        client.connection.close()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(replace_repeatedly)
        client, target = HttpClient(description), f"/{bucket}/key?acl&versionId=null"
        while not future.done():
            if client.send_request("PUT", target, headers={"x-amz-acl": "private"}).status == 404:
                has_failed.set()
        client.connection.close()
        future.result()
    assert not has_failed.is_set(), "the change got 404, although the version exists"
