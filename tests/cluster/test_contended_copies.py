"""Copies to the same key beside other writers, without a fault."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient, create_boto_client
from support.versions import create_versioned_bucket, put_version

CLIENT_COUNT = 8
DURATION_S = 4


def test_concurrent_copies_to_the_same_key_succeed(cluster: ObservedCluster) -> None:
    description = cluster.read_description()
    boto_client = create_boto_client(description)
    bucket = create_versioned_bucket(boto_client)
    put_version(boto_client, bucket, "key", b"content")
    headers = {"x-amz-copy-source": f"/{bucket}/key", "x-amz-metadata-directive": "REPLACE"}
    deadline = time.monotonic() + DURATION_S

    def copy_repeatedly(_: int) -> set[int]:
        client = HttpClient(description)
        statuses: set[int] = set()
        while not statuses or time.monotonic() < deadline:
            statuses.add(client.send_request("PUT", f"/{bucket}/key", headers=headers).status)
        client.connection.close()
        return statuses

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        statuses = set.union(*executor.map(copy_repeatedly, range(CLIENT_COUNT)))
    assert statuses == {200}
