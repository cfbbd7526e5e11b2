"""The processor time and memory that requests take."""

import base64
import contextlib
import hashlib
import http.client
from collections.abc import Sequence

from support.known_bugs import check_known_bug, expect_known_bug
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.process_usage import count_node_cpu_ticks
from support.s3_client import HttpClient, create_boto_client
from support.versions import create_versioned_bucket

# The timeout keeps the overloaded nodes up.
CLUSTER_FLAGS = ("--monitors=1", "--groups=4", "--gateway-threads=1", "--set=heartbeat_timeout=1m")


def send_burst(cluster: ObservedCluster, method: str, requests: Sequence[tuple[str, str]]) -> None:
    """Lets the gateway receive all (target, body) at once, and accepts any outcome."""
    description = cluster.read_description()
    clients = [HttpClient(description) for _ in requests]
    with contextlib.ExitStack() as stack:
        for client in clients:
            stack.enter_context(contextlib.closing(client.connection))
        cluster.control_processes("pause", "gw1")
        try:
            for client, (target, body) in zip(clients, requests):
                digest = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
                client.start_request(method, target, body.encode(), {"Content-MD5": digest})
        finally:
            cluster.control_processes("resume", "gw1")
        with contextlib.suppress(OSError, http.client.HTTPException):
            for client in clients:
                client.connection.getresponse().read()


def make_batch_deletions(bucket: str, batch_count: int, key_count: int) -> list[tuple[str, str]]:
    """The keys are BATCH-INDEX, with 4 digits each."""
    batches = (
        "".join(f"<Object><Key>{batch:04}-{index:04}</Key></Object>" for index in range(key_count))
        for batch in range(batch_count)
    )
    return [(f"/{bucket}?delete=", f"<Delete>{batch}</Delete>") for batch in batches]


@expect_known_bug("H105", is_deterministic=False)
def test_page_of_versions_does_not_scan_later_markers(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    client = create_boto_client(cluster.read_description())
    bucket = create_versioned_bucket(client)
    send_burst(cluster, "POST", make_batch_deletions(bucket, 5, 1000))
    cluster.wait_until_caught_up()

    def measure_page_ticks(key_marker: str) -> int:
        initial_ticks = count_node_cpu_ticks(cluster)
        for _ in range(20):
            client.list_object_versions(Bucket=bucket, KeyMarker=key_marker, MaxKeys=10)
        return count_node_cpu_ticks(cluster) - initial_ticks

    last_page_ticks, first_page_ticks = measure_page_ticks("0004-0980"), measure_page_ticks("0")
    check_known_bug(
        first_page_ticks < 5 * max(last_page_ticks, 5), f"{first_page_ticks=} {last_page_ticks=}"
    )
