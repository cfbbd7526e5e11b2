"""A request that arrives or continues after its client has given up."""

import contextlib
import os
import select
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.firewall import Firewall
from support.half_close import HalfClosingClient
from support.known_bugs import check_known_bug, expect_known_bug
from support.objects import KIB, ObjectSet
from support.observed_cluster import ClusterFactory, ObservedCluster

RETRANSMISSION_COUNT_OFFSET = 2  # In struct tcp_info.
CLIENT_TIMEOUT_SECONDS = 0.5
SDK_TIMEOUT_SECONDS = 3  # That of the AWS SDK for C++, which is the shortest.

pytestmark = pytest.mark.parametrize("flags", [[], ["--https"]], ids=["http", "https"])


@contextlib.contextmanager
def pause_second_gateway(cluster: ObservedCluster) -> Iterator[None]:
    process_id = cluster.get_process("gw2")["pid"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        tasks = Path(f"/proc/{process_id}/task")
        wait_until(
            lambda: all("State:\tT" in path.read_text() for path in tasks.glob("*/status")),
            "every thread of gw2 has stopped",
        )
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("is_copy", [True, False])
def test_write_that_a_partition_has_delayed_does_not_begin(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str], is_copy: bool
) -> None:
    cluster = start_cluster(*flags)
    objects = cluster.create_objects()
    objects.put_object("source", KIB)
    objects.put_object("destination", 2 * KIB)
    client = HalfClosingClient(cluster.read_description())
    for _ in range(20):  # The gateway's kernel then delays its acknowledgements.
        assert client.send_request("HEAD", f"/{objects.bucket}/source").status == 200
    connection = client.transport
    firewall.drop_packets({connection.getsockname()[0]}, cluster.get_hosts("gateway"))
    headers = {"x-amz-copy-source": f"{objects.bucket}/source"} if is_copy else {}
    body = b"" if is_copy else b"older"
    client.start_request("PUT", f"/{objects.bucket}/destination", body, headers)

    def count_retransmissions() -> int:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)
        return int(info[RETRANSMISSION_COUNT_OFFSET])

    wait_until(count_retransmissions, "the request has had a retransmission timeout")
    client.close_output()
    firewall.heal_partitions()
    assert client.connection.getresponse().status == 400
    objects.verify_objects()


def test_write_that_waits_for_the_nodes_ends_with_its_client(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    objects = cluster.create_objects()
    requests = {"overwritten": ("PUT", b"older"), "deleted": ("DELETE", b"")}
    clients = {key: HalfClosingClient(cluster.read_description(), 1) for key in requests}
    for key, client in clients.items():
        assert client.send_request("PUT", f"/{objects.bucket}/{key}", b"first").status == 200
    gateway_host = clients["deleted"].transport.getpeername()[0]
    firewall.partition_hosts({gateway_host}, cluster.get_hosts("node"))
    for key, (method, body) in requests.items():
        clients[key].start_request(method, f"/{objects.bucket}/{key}", body)
    sockets = [client.transport for client in clients.values()]
    select.select(sockets, [], [], CLIENT_TIMEOUT_SECONDS)
    for client in clients.values():
        client.close_output()

    for key in requests:
        objects.put_object(key, KIB)
    firewall.heal_partitions()
    statuses = {client.connection.getresponse().status for client in clients.values()}
    objects.verify_objects()
    assert statuses <= {400, 503}


def test_put_that_a_paused_gateway_has_received_does_not_undo_a_later_one(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    client = HalfClosingClient(cluster.read_description(), gateway_index=1)
    assert client.send_request("HEAD", f"/{objects.bucket}/key").status == 200
    with pause_second_gateway(cluster):
        client.start_request("PUT", f"/{objects.bucket}/key", b"older")
        client.close_output()
        objects.put_object("key", 2 * KIB)
    status = client.connection.getresponse().status
    objects.verify_objects()
    assert status == 400


def run_deletion_with_lost_close(
    firewall: Firewall, cluster: ObservedCluster, headers: dict[str, str]
) -> ObjectSet:
    """Writes "key" while a paused gateway has an abandoned deletion of it."""
    objects = cluster.create_objects()
    client, waiting_client = (HalfClosingClient(cluster.read_description(), 1) for _ in range(2))
    for writer in (client, waiting_client):
        assert writer.send_request("PUT", f"/{objects.bucket}/key", b"first").status == 200
    (host, port), gateway_host = client.transport.getsockname(), client.transport.getpeername()[0]
    firewall.drop_packets({host}, {gateway_host}, "tcp flags fin")
    with pause_second_gateway(cluster):
        client.start_request("DELETE", f"/{objects.bucket}/key", headers=headers)
        waiting_client.start_request("DELETE", f"/{objects.bucket}/other", headers=headers)
        select.select([client.transport], [], [], SDK_TIMEOUT_SECONDS)
        client.transport.close()
        objects.put_object("key", KIB)

    assert waiting_client.connection.getresponse().status == 204
    address = f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
    wait_until(
        lambda: f"{address} 01 " not in Path("/proc/net/tcp").read_text(),
        "the gateway's side of the connection is no longer established",
    )
    return objects


def test_deletion_whose_close_is_lost_does_not_undo_a_later_write(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    headers = {"User-Agent": "Python-urllib/3.11"}
    run_deletion_with_lost_close(firewall, cluster, headers).verify_objects()


def test_deletion_of_a_browser_whose_close_is_lost_does_not_undo_a_later_write(
    request: pytest.FixtureRequest,
    firewall: Firewall,
    start_cluster: ClusterFactory,
    flags: list[str],
) -> None:
    if "--https" not in flags:
        request.applymarker(expect_known_bug("L17"))
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    headers = {"Origin": "https://example.com", "Connection": "keep-alive"}
    objects = run_deletion_with_lost_close(firewall, cluster, headers)
    check_known_bug(objects.list_etags(), "the later write remains")
    objects.verify_objects()


@pytest.mark.parametrize("timeout_seconds", [CLIENT_TIMEOUT_SECONDS, SDK_TIMEOUT_SECONDS])
def test_repeated_deletion_does_not_undo_a_later_write_if_a_proxy_hides_its_close(
    start_cluster: ClusterFactory, flags: list[str], timeout_seconds: float
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    objects = cluster.create_objects()
    client, proxy = (HalfClosingClient(cluster.read_description(), index) for index in range(2))
    path = f"/{objects.bucket}/key"
    assert proxy.send_request("PUT", path, b"first").status == 200
    first_headers, second_headers = (
        {"amz-sdk-invocation-id": "id", "amz-sdk-request": f"attempt={number}"} for number in (1, 2)
    )
    with pause_second_gateway(cluster):
        proxy.start_request("DELETE", path, headers=first_headers)
        select.select([proxy.transport], [], [], timeout_seconds)
        assert client.send_request("DELETE", path, headers=second_headers).status == 204
        objects.put_object("key", KIB)
    status = proxy.connection.getresponse().status
    objects.verify_objects()
    assert status == 400


def test_deletion_that_a_proxy_forwards_just_after_its_retry_does_not_undo_a_later_write(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    objects = cluster.create_objects()
    client, proxy = (HalfClosingClient(cluster.read_description(), index) for index in range(2))

    def send_deletion(sender: HalfClosingClient, number: int) -> int:
        headers = {"amz-sdk-invocation-id": "id", "amz-sdk-request": f"attempt={number}"}
        return sender.send_request("DELETE", f"/{objects.bucket}/key", headers=headers).status

    assert send_deletion(client, 2) == 204
    objects.put_object("key", KIB)
    status = send_deletion(proxy, 1)
    objects.verify_objects()
    assert status == 400
