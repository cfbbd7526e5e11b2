"""A request that arrives or continues after its client has given up."""

import contextlib
import hashlib
import http.client
import os
import select
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional
from urllib.parse import urlsplit

import pytest

from harness.cluster import JsonObject, wait_until
from support.firewall import Firewall
from support.half_close import HalfClosingClient
from support.objects import KIB, ObjectSet, compute_etag
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import HttpClient, presign_url

RETRANSMISSION_COUNT_OFFSET = 2  # In struct tcp_info.
CLIENT_TIMEOUT_SECONDS = 0.5
SDK_TIMEOUT_SECONDS = 3  # That of the AWS SDK for C++, which is the shortest.
LONG_PAUSE_SECONDS = 6  # The gateway retries the nodes and the monitors for 5 s.
# By key. A write succeeds without an effect if both it and the later write are unconditional.
DELAYED_WRITE_STATUSES = {
    **dict.fromkeys(("put", "put-deleted", "batch", "copy", "part"), 200),
    "deletion": 204,
    **dict.fromkeys(("put-conditional", "creation", "tags", "completion"), 503),
}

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
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    headers = {"Origin": "https://example.com", "Connection": "keep-alive"}
    run_deletion_with_lost_close(firewall, cluster, headers).verify_objects()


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
    assert status == 204


def test_deletion_that_a_proxy_forwards_just_after_its_retry_does_not_undo_a_later_write(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    objects = cluster.create_objects()
    client, proxy = (HalfClosingClient(cluster.read_description(), index) for index in range(2))
    target = f"/{objects.bucket}/key"

    def sign_attempt(sender: HalfClosingClient, number: int) -> dict[str, str]:
        headers = {
            "amz-sdk-invocation-id": "id",
            "amz-sdk-request": f"attempt={number}",
            "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD",
        }
        return sender.sign_request("DELETE", target, headers)

    def send_deletion(sender: HalfClosingClient, signed_headers: dict[str, str]) -> int:
        sender.connection.request("DELETE", target, headers=signed_headers)
        return sender.connection.getresponse().status

    # An attempt with a later date than its retry would belong to another process.
    first_attempt = sign_attempt(proxy, 1)
    assert send_deletion(client, sign_attempt(client, 2)) == 204
    objects.put_object("key", KIB)
    status = send_deletion(proxy, first_attempt)
    objects.verify_objects()
    assert status == 503


def start_writes_of_each_kind(clients: dict[str, HttpClient], objects: ObjectSet) -> None:
    """Sends a write of each key of `clients`, and waits until they time out."""
    bucket = objects.bucket
    upload_ids = {
        key: objects.client.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]
        for key in ("completion", "part")
    }
    objects.client.upload_part(
        Bucket=bucket, Key="completion", UploadId=upload_ids["completion"], PartNumber=1, Body=b"a"
    )
    part = f"<Part><PartNumber>1</PartNumber><ETag>{compute_etag(b'a')}</ETag></Part>"
    requests: dict[str, tuple[str, str, str, Optional[dict[str, str]]]] = {
        "put": ("PUT", "/put", "older", None),
        "put-deleted": ("PUT", "/put-deleted", "older", None),
        "put-conditional": ("PUT", "/put-conditional", "older", None),
        "deletion": ("DELETE", "/deletion", "", None),
        "batch": ("POST", "?delete", "<Delete><Object><Key>batch</Key></Object></Delete>", None),
        "copy": ("PUT", "/copy", "", {"x-amz-copy-source": f"{bucket}/source"}),
        "creation": ("PUT", "/creation", "older", {"If-None-Match": "*"}),
        "tags": ("DELETE", "/tags?tagging", "", None),
        "part": ("PUT", f"/part?partNumber=1&uploadId={upload_ids['part']}", "older", None),
        "completion": (
            "POST",
            f"/completion?uploadId={upload_ids['completion']}",
            f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>",
            None,
        ),
    }
    for key, (method, target, body, headers) in requests.items():
        clients[key].start_request(method, f"/{bucket}{target}", body.encode(), headers)
    sockets = [client.connection.sock for client in clients.values()]
    assert not select.select(sockets, [], [], CLIENT_TIMEOUT_SECONDS)[0]


def get_part_upload_id(objects: ObjectSet) -> str:
    uploads = objects.client.list_multipart_uploads(Bucket=objects.bucket, Prefix="part")
    return str(uploads["Uploads"][0]["UploadId"])


def write_later_versions(description: JsonObject, objects: ObjectSet) -> None:
    client, bucket = objects.client, objects.bucket
    for key in ("put", "deletion", "batch", "copy", "creation", "completion"):
        objects.put_object(key, KIB)
    for key in ("put-deleted", "creation"):
        objects.delete_object(key)
    response = HttpClient(description).send_request(
        "PUT", f"/{bucket}/put-conditional", b"later", {"If-None-Match": "*"}
    )
    assert response.status == 200
    objects.bodies["put-conditional"] = b"later"
    client.put_object_tagging(
        Bucket=bucket, Key="tags", Tagging={"TagSet": [{"Key": "a", "Value": "later"}]}
    )
    upload_id = get_part_upload_id(objects)
    client.upload_part(Bucket=bucket, Key="part", UploadId=upload_id, PartNumber=1, Body=b"later")


def verify_later_versions(objects: ObjectSet) -> None:
    client, bucket = objects.client, objects.bucket
    objects.verify_objects()
    assert client.get_object_tagging(Bucket=bucket, Key="tags")["TagSet"]
    parts = client.list_parts(Bucket=bucket, Key="part", UploadId=get_part_upload_id(objects))
    assert [part["ETag"] for part in parts["Parts"]] == [compute_etag(b"later")]


@contextlib.contextmanager
def run_proxy(gateway_url: str, log_path: Path) -> Iterator[str]:
    """Yields the URL of an HAProxy that does not pass on the close of a client."""
    gateway = urlsplit(gateway_url)
    with socket.create_server(("127.0.0.1", 0)) as listener, log_path.open("w") as log:
        configuration = log_path.with_suffix(".cfg")
        configuration.write_text(
            "global\n maxconn 100\n nbthread 1\n"
            "listen s3\n mode http\n timeout connect 1m\n timeout client 1m\n timeout server 1m\n"
            " log stdout format raw local0\n log-format request=%rt,%ST,%ts\n"
            f" bind fd@{listener.fileno()}\n"
            f" server gw2 {gateway.netloc} {'ssl verify none' * (gateway.scheme == 'https')}\n"
        )
        command = ["/usr/sbin/haproxy", "-db", "-f", str(configuration)]
        with subprocess.Popen(command, stdout=log, pass_fds=[listener.fileno()]) as process:
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                process.terminate()


def connect_clients(description: JsonObject, url: str, bucket: str) -> dict[str, HttpClient]:
    clients = {
        key: HttpClient({**description, "endpoints": [url]}) for key in DELAYED_WRITE_STATUSES
    }
    for client in clients.values():
        assert client.send_request("HEAD", f"/{bucket}").status == 200
    return clients


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "cut-off"])
def test_no_received_write_undoes_a_later_one(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str], is_paused: bool
) -> None:
    """The client is unknown, numbers no attempts, and keeps its connections open."""
    cluster = start_cluster("--gateways=2", *flags)
    description, objects = cluster.read_description(), cluster.create_objects()
    for key in ("source", "tags"):
        objects.put_object(key, KIB)
    clients = connect_clients(description, description["endpoints"][1], objects.bucket)
    if not is_paused:
        firewall.partition_hosts(cluster.get_hosts("gw2"), cluster.get_hosts("node"))
    with pause_second_gateway(cluster) if is_paused else contextlib.nullcontext():
        start_writes_of_each_kind(clients, objects)
        write_later_versions(description, objects)
    firewall.heal_partitions()
    statuses = {key: client.connection.getresponse().status for key, client in clients.items()}
    verify_later_versions(objects)
    assert statuses == DELAYED_WRITE_STATUSES


def test_no_write_undoes_a_later_one_if_a_proxy_hides_its_close(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str], tmp_path: Path
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    description, objects = cluster.read_description(), cluster.create_objects()
    for key in ("source", "tags"):
        objects.put_object(key, KIB)
    log_path = tmp_path / "haproxy.log"
    with run_proxy(description["endpoints"][1], log_path) as url:
        clients = connect_clients(description, url, objects.bucket)
        firewall.partition_hosts(cluster.get_hosts("gw2"), cluster.get_hosts("node"))
        start_writes_of_each_kind(clients, objects)
        for client in clients.values():
            client.connection.close()
        write_later_versions(description, objects)
        firewall.heal_partitions()
        wait_until(
            lambda: len(set(log_path.read_text().split())) == 2 * len(clients),
            "the gateway has answered each request of the proxy",
        )
    verify_later_versions(objects)


def upload_and_close(cluster: ObservedCluster, head: str, body: bytes) -> int:
    """The second gateway finds the request together with its close. Returns the status."""
    client = HalfClosingClient(cluster.read_description(), 1)
    assert client.send_request("GET", "/").status == 200
    with pause_second_gateway(cluster):
        client.connection.send(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        client.close_output()
    response = http.client.HTTPResponse(client.connection.sock)
    response.begin()
    return response.status


def format_head(method: str, url: str) -> str:
    parts = urlsplit(url)
    return f"{method} {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n"


@pytest.mark.parametrize("kind", ["version-2", "version-4", "form"])
def test_presigned_upload_is_stored_although_its_client_closes(
    start_cluster: ClusterFactory, flags: list[str], kind: str
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    objects = cluster.create_objects()
    if kind != "version-2":  # That states no signing time.
        objects.put_object("key", KIB)
    parameters = {"Bucket": objects.bucket, "Key": "key"}
    prefix = suffix = ""
    if kind == "form":
        form = objects.client.generate_presigned_post(**parameters)
        head = format_head("POST", form["url"])
        head += "Content-Type: multipart/form-data; boundary=b\r\n"
        field = '--b\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'.format
        prefix = "".join(f"{field(name)}{value}\r\n" for name, value in form["fields"].items())
        prefix, suffix = prefix + field("file"), "\r\n--b--\r\n"
    elif kind == "version-4":
        head = format_head("PUT", objects.client.generate_presigned_url("put_object", parameters))
    else:
        url = presign_url(cluster.read_description(), "put_object", **parameters)
        head = format_head("PUT", url)
    signing_time = time.time()

    def upload_content(content: str) -> int:
        return upload_and_close(cluster, head, f"{prefix}{content}{suffix}".encode())

    wait_until(lambda: time.time() > signing_time + 1, "the signature is one second old")
    for content in ("first", "second"):
        assert upload_content(content) in (200, 204)
        assert objects.read_object("key") == content.encode()
    objects.delete_object("key")
    assert upload_content("abandoned") == 400
    objects.verify_objects()


def test_requests_succeed_after_a_pause_that_exceeds_their_timeouts(
    firewall: Firewall, start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", "--no-gateway-cache", *flags)
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    path = f"/{objects.bucket}"
    requests = [
        ("GET", f"{path}/key"),
        ("GET", path),
        ("PUT", f"{path}/other"),
        ("DELETE", f"{path}/key?tagging"),
        ("PUT", "/new-bucket"),
        ("HEAD", "/absent-bucket"),
    ]
    clients = [HttpClient(cluster.read_description(), 1) for _ in requests]
    for client in clients:
        assert client.send_request("HEAD", path).status == 200
    firewall.partition_hosts(cluster.get_hosts("gw2"), cluster.get_hosts("node", "monitor"))
    for client, request in zip(clients, requests):
        client.start_request(*request)
    sockets = [client.connection.sock for client in clients]
    assert not select.select(sockets, [], [], CLIENT_TIMEOUT_SECONDS)[0]
    with pause_second_gateway(cluster):
        assert not select.select(sockets, [], [], LONG_PAUSE_SECONDS)[0]
    select.select(sockets, [], [], CLIENT_TIMEOUT_SECONDS)
    firewall.heal_partitions()
    statuses = [client.connection.getresponse().status for client in clients]
    # The creation of the bucket could undo a later deletion, so only its repetition succeeds.
    assert statuses == [200, 200, 200, 204, 503, 404]
    client = HttpClient(cluster.read_description(), 1)
    assert client.send_request("HEAD", "/new-bucket").status == 404
    assert client.send_request("PUT", "/new-bucket").status == 200


def test_pipelined_request_does_not_make_a_paused_write_look_new(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    objects = cluster.create_objects()
    client = HttpClient(cluster.read_description(), 1)
    assert client.send_request("HEAD", f"/{objects.bucket}").status == 200
    with pause_second_gateway(cluster):
        client.start_request("PUT", f"/{objects.bucket}/key", b"older")
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        objects.put_object("key", KIB)
        client.connection.sock.sendall(b"HEAD / HTTP/1.1\r\nHost: gateway\r\n\r\n")
    client.connection.getresponse()
    assert objects.read_object("key") != b"older"


def test_pipelined_writes_of_one_key_do_not_refuse_each_other(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    path = f"/{cluster.create_objects().bucket}/key"
    client = HttpClient(cluster.read_description(), 1)
    assert client.send_request("HEAD", path).status == 404
    payload_hash = {"X-Amz-Content-SHA256": hashlib.sha256(b"").hexdigest()}
    headers = {
        **client.sign_request("PUT", path, payload_hash),
        "Host": f"{client.connection.host}:{client.connection.port}",
        "Content-Length": "0",
    }
    header_lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    request = f"PUT {path} HTTP/1.1\r\n{header_lines}\r\n".encode()
    with pause_second_gateway(cluster):
        time.sleep(2 * CLIENT_TIMEOUT_SECONDS)
        client.connection.sock.sendall(3 * request)
    statuses = []
    with client.connection.sock.makefile("rb") as responses:
        for _ in range(3):
            statuses.append(int(responses.readline().split()[1]))
            responses.read(int(http.client.parse_headers(responses)["Content-Length"]))
    assert statuses == [200, 200, 200]


@pytest.mark.parametrize("has_later_write", [True, False])
def test_body_beyond_the_socket_does_not_make_a_paused_write_look_new(
    start_cluster: ClusterFactory, flags: list[str], has_later_write: bool
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    client = HttpClient(cluster.read_description(), 1)
    assert client.send_request("HEAD", f"/{objects.bucket}").status == 200
    body = bytes(16 * KIB * KIB)
    with ThreadPoolExecutor(1) as executor:
        with pause_second_gateway(cluster):
            future = executor.submit(client.send_request, "PUT", f"/{objects.bucket}/key", body)
            time.sleep(SDK_TIMEOUT_SECONDS)
            if has_later_write:
                objects.put_object("key", 2 * KIB)
            time.sleep(SDK_TIMEOUT_SECONDS)
        assert future.result().status == (503 if has_later_write else 200)
    assert len(objects.read_object("key")) == (2 * KIB if has_later_write else len(body))


def test_paused_bucket_deletion_does_not_undo_a_later_creation(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    path = f"/{cluster.create_objects().bucket}"
    clients = [HttpClient(cluster.read_description(), index) for index in range(2)]
    assert clients[1].send_request("HEAD", path).status == 200
    with pause_second_gateway(cluster):
        clients[1].start_request("DELETE", path)
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        assert clients[0].send_request("PUT", path).status == 200
    assert clients[1].connection.getresponse().status == 503
    assert clients[0].send_request("HEAD", path).status == 200


FFMPEG_HEADERS = {"User-Agent": "Lavf/59.27.100"}


def test_uploads_of_ffmpeg_in_a_paused_gateway_do_not_refuse_the_last(
    start_cluster: ClusterFactory, flags: list[str]
) -> None:
    cluster = start_cluster("--gateways=2", *flags)
    objects = cluster.create_objects()
    clients = [HttpClient(cluster.read_description(), 1) for _ in range(2)]
    for client in clients:
        assert client.send_request("HEAD", f"/{objects.bucket}").status == 200
    bodies = [bytes(8 * KIB * KIB), bytes(32 * KIB * KIB)]
    with ThreadPoolExecutor(2) as executor:
        futures = []
        with pause_second_gateway(cluster):
            for client, body in zip(clients, bodies):
                arguments = ("PUT", f"/{objects.bucket}/key", body, FFMPEG_HEADERS)
                futures.append(executor.submit(client.send_request, *arguments))
                time.sleep(SDK_TIMEOUT_SECONDS)
        assert futures[1].result().status == 200
    assert len(objects.read_object("key")) == len(bodies[1])
