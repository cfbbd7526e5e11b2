"""The memory that requests take."""

import base64
import contextlib
import hashlib
import http.client
from collections.abc import Sequence

from support.objects import MIB
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.process_usage import get_peak_memory_bytes
from support.restarts import restart_processes
from support.s3_client import BUCKET, HttpClient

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


def test_batch_deletions_stay_within_buffer_memory(start_cluster: ClusterFactory) -> None:
    buffer_memory_mib = 64
    cluster = start_cluster(*CLUSTER_FLAGS)
    cluster.create_objects()
    with open(cluster.get_process("gw1")["config_file"], "a") as config:
        config.write(f'buffer_memory = "{buffer_memory_mib}MiB"\n')
    restart_processes(cluster, "gw1")
    initial_bytes = get_peak_memory_bytes(cluster, "gw1")
    send_burst(cluster, "POST", make_batch_deletions(BUCKET, 250, 32))
    growth_mib = (get_peak_memory_bytes(cluster, "gw1") - initial_bytes) // MIB
    cluster.control_processes("kill")
    assert growth_mib < 1.5 * buffer_memory_mib
