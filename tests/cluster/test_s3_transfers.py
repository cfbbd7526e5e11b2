"""The upload encodings and checksums of current SDKs, ranges and tags, over HTTP and HTTPS."""

import base64
import contextlib
import hashlib
import random
import re
import socket
import time
import zlib
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional

import pytest
from botocore.awsrequest import AWSPreparedRequest
from botocore.exceptions import ClientError

from conftest import run_cluster
from harness.cluster import wait_until
from support.objects import KIB, MIB, ObjectSet, capture_error
from support.observed_cluster import ObservedCluster
from support.s3_client import REGION, HttpClient

CHUNK_SIZE = 128 * KIB  # That of the Java SDK.
BODY = random.Random(2).randbytes(MIB + 3)


@pytest.fixture(scope="module", params=["http", "https"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[ObservedCluster]:
    flags = ["--https"] if request.param == "https" else []
    with run_cluster(tmp_path_factory.mktemp("s3") / "cluster", request.node, *flags) as cluster:
        yield cluster


@pytest.fixture
def objects(cluster: ObservedCluster, request: pytest.FixtureRequest) -> ObjectSet:
    return cluster.create_objects(hashlib.md5(request.node.name.encode()).hexdigest())


@pytest.fixture
def client(cluster: ObservedCluster) -> Iterator[HttpClient]:
    client = HttpClient(cluster.read_description())
    with contextlib.closing(client.connection):
        yield client


def compute_crc32(body: bytes) -> str:
    return base64.b64encode(zlib.crc32(body).to_bytes(4, "big")).decode()


def encode_chunked_request(
    client: HttpClient,
    target: str,
    is_signed: bool,
    extra_headers: Mapping[str, str],
    checksum: str = compute_crc32(BODY),
    chunk_count: Optional[int] = None,
) -> tuple[dict[str, str], bytes]:
    """Returns the headers and the body of a PUT of `chunk_count` chunks of BODY and a trailer."""
    mode = "AWS4-HMAC-SHA256" if is_signed else "UNSIGNED"
    headers = client.sign_request("PUT", target, {
        "X-Amz-Content-SHA256": f"STREAMING-{mode}-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(len(BODY)),
        "x-amz-trailer": "x-amz-checksum-crc32",
        **extra_headers,
    })
    timestamp, signature = headers["X-Amz-Date"], headers["Authorization"][-64:]

    def sign_next(kind: str, *parts: bytes) -> str:
        nonlocal signature
        lines = [f"AWS4-HMAC-SHA256-{kind}", timestamp, f"{timestamp[:8]}/{REGION}/s3/aws4_request",
                 signature, *(hashlib.sha256(part).hexdigest() for part in parts)]
        signature = client.sign_text("\n".join(lines), timestamp)
        return signature

    chunks = [BODY[offset:offset + CHUNK_SIZE] for offset in range(0, len(BODY), CHUNK_SIZE)]
    body = b""
    for chunk in [*chunks[:chunk_count], b""]:
        extension = f";chunk-signature={sign_next('PAYLOAD', b'', chunk)}" if is_signed else ""
        body += f"{len(chunk):x}{extension}\r\n".encode() + (chunk + b"\r\n" if chunk else b"")
    trailer = f"x-amz-checksum-crc32:{checksum}".encode()
    body += trailer + b"\r\n"
    if is_signed:
        body += b"x-amz-trailer-signature:%s\r\n" % sign_next("TRAILER", trailer + b"\n").encode()
    return headers, body + b"\r\n"


def put_chunked_body(
    client: HttpClient,
    target: str,
    is_signed: bool,
    checksum: str = compute_crc32(BODY),
    encoding: str = "aws-chunked",
    chunk_count: Optional[int] = None,
) -> int:
    """Returns the HTTP status."""
    headers, body = encode_chunked_request(
        client, target, is_signed, {"Content-Encoding": encoding}, checksum, chunk_count
    )
    client.connection.request("PUT", target, body, headers)
    response = client.connection.getresponse()
    response.read()
    return response.status


@pytest.mark.parametrize("is_signed", [False, True])
def test_only_a_complete_body_with_a_correct_trailer_is_stored(
    objects: ObjectSet, client: HttpClient, is_signed: bool
) -> None:
    objects.put_object("key", KIB)
    target = f"/{objects.bucket}/key"
    assert put_chunked_body(client, target, is_signed, checksum=compute_crc32(b"other")) == 400
    short_checksum = compute_crc32(BODY[:5 * CHUNK_SIZE])
    assert put_chunked_body(client, target, is_signed, short_checksum, chunk_count=5) == 400
    objects.verify_objects()
    assert put_chunked_body(client, target, is_signed) == 200
    assert objects.read_object("key", ChecksumMode="ENABLED") == BODY


@pytest.mark.parametrize("is_signed", [False, True])
def test_default_requests_of_the_java_sdk(
    objects: ObjectSet, client: HttpClient, is_signed: bool
) -> None:
    """As of 2.30, it signs the chunks and the trailer only in its synchronous client over HTTP."""
    target = f"/{objects.bucket}/key"
    common_headers = {
        "amz-sdk-invocation-id": "00000000-0000-4000-8000-000000000000",
        "amz-sdk-request": "attempt=1; max=4",
    }
    upload_headers = {
        **common_headers,
        "Content-Encoding": "aws-chunked",
        "Content-Type": "application/octet-stream",
        "Expect": "100-continue",
        "x-amz-sdk-checksum-algorithm": "CRC32",
    }
    # The signature covers the encoded length, which does not depend on the signature.
    _, body = encode_chunked_request(client, target, is_signed, upload_headers)
    upload_headers["Content-Length"] = str(len(body))
    headers, body = encode_chunked_request(client, target, is_signed, upload_headers)
    client.connection.request("PUT", target, None, headers)
    assert client.connection.sock.recv(KIB) == b"HTTP/1.1 100 Continue\r\n\r\n"
    client.connection.send(body)
    response = client.connection.getresponse()
    assert (response.status, response.read()) == (200, b"")
    assert response.headers["ETag"] == f'"{hashlib.md5(BODY).hexdigest()}"'
    download = client.send_request("GET", target, headers={
        **common_headers, "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD", "x-amz-te": "append-md5"
    })
    # With this header, the SDK would take the last 16 bytes for an MD5.
    assert (download.body, download.headers["x-amz-transfer-encoding"]) == (BODY, None)


def test_body_that_ends_with_its_connection_is_not_stored(
    objects: ObjectSet, client: HttpClient
) -> None:
    objects.put_object("key", KIB)
    headers = {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD", "Content-Length": str(len(BODY) + 1)}
    client.start_request("PUT", f"/{objects.bucket}/key", BODY, headers)
    socket.socket.shutdown(client.connection.sock, socket.SHUT_WR)  # Keeps the TLS state.
    response = client.connection.getresponse()
    assert response.status == 400 and b"IncompleteBody" in response.read()
    objects.verify_objects()


@pytest.mark.parametrize(
    "encoding, expected", [("aws-chunked", None), ("aws-chunked,gzip", "gzip")]
)
def test_transfer_encoding_is_not_stored(
    objects: ObjectSet, client: HttpClient, encoding: str, expected: Optional[str]
) -> None:
    target = f"/{objects.bucket}/key"
    assert put_chunked_body(client, target, is_signed=False, encoding=encoding) == 200
    assert client.send_request("HEAD", target).headers["Content-Encoding"] == expected
    whole = client.send_request("GET", target, headers={"x-amz-checksum-mode": "ENABLED"})
    assert (whole.body, whole.headers["x-amz-checksum-crc32"]) == (BODY, compute_crc32(BODY))
    part = client.send_request(
        "GET", target, headers={"x-amz-checksum-mode": "ENABLED", "Range": "bytes=1-"}
    )
    assert (part.body, part.headers["x-amz-checksum-crc32"]) == (BODY[1:], None)


@pytest.mark.parametrize("algorithm", ["CRC32", "SHA256"])
def test_boto3_validates_multipart_transfers(
    objects: ObjectSet, scratch_directory: Path, algorithm: str
) -> None:
    body, path = BODY * 17, scratch_directory / "file"
    path.write_bytes(body)
    objects.client.upload_file(str(path), objects.bucket, "key", {"ChecksumAlgorithm": algorithm})
    path.unlink()
    objects.client.download_file(objects.bucket, "key", str(path), {"ChecksumMode": "ENABLED"})
    assert path.read_bytes() == body
    assert objects.read_object("key", ChecksumMode="ENABLED") == body
    part = objects.client.get_object(
        Bucket=objects.bucket, Key="key", PartNumber=2, ChecksumMode="ENABLED"
    )
    assert part["Body"].read() == body[8 * MIB:16 * MIB]


def test_empty_and_other_uploads_alternate_on_one_connection(objects: ObjectSet) -> None:
    for index in range(100):
        objects.put_object(f"key{index}", index % 2 * KIB)
    objects.verify_objects()


@pytest.mark.parametrize(
    "size, is_signature_valid, status", [(0, True, 100), (KIB, True, 100), (100 * MIB, False, 403)]
)
def test_expectation_is_answered_before_the_body(
    objects: ObjectSet, client: HttpClient, size: int, is_signature_valid: bool, status: int
) -> None:
    target = f"/{objects.bucket}/key"
    headers = client.sign_request("PUT", target if is_signature_valid else "/other", {
        "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD", "Content-Length": str(size)
    })
    client.connection.request("PUT", target, None, {**headers, "Expect": "100-continue"})
    assert client.connection.sock.recv(KIB).startswith(b"HTTP/1.1 %d " % status)


def test_rejected_upload_does_not_disturb_the_next_request(objects: ObjectSet) -> None:
    def corrupt_signature(request: AWSPreparedRequest, **_arguments: object) -> None:
        request.headers["Content-Type"] = "not/signed"

    objects.put_object("key", KIB)
    objects.client.meta.events.register("before-send.s3.PutObject", corrupt_signature)
    assert capture_error(lambda: objects.client.put_object(
        Bucket=objects.bucket, Key="key", Body=BODY * 20, ContentType="is/signed"
    )) == (403, "SignatureDoesNotMatch")
    objects.client.meta.events.unregister("before-send.s3.PutObject", corrupt_signature)
    objects.put_object("next", KIB)
    objects.verify_objects()


def measure_settled_read_bytes(cluster: ObservedCluster) -> int:
    """Returns the bytes that the nodes have read from files, once they have stopped reading."""
    paths = [Path(f"/proc/{node['pid']}/io") for node in cluster.list_processes("node")]

    def sum_read_bytes() -> int:
        return sum(int(re.findall(r"rchar: (\d+)", path.read_text())[0]) for path in paths)

    def is_settled() -> bool:
        previous_bytes = sum_read_bytes()
        time.sleep(0.5)
        return sum_read_bytes() - previous_bytes < 64 * KIB

    wait_until(is_settled, "the nodes have stopped reading")
    return sum_read_bytes()


@pytest.mark.parametrize("consumed_size, max_read_bytes", [(64 * KIB, 2 * MIB), (MIB, 5 * MIB)])
def test_abandoned_range_reads_little_beyond_what_was_consumed(
    cluster: ObservedCluster,
    objects: ObjectSet,
    client: HttpClient,
    consumed_size: int,
    max_read_bytes: int,
) -> None:
    """1 and 3 MiB are expected. If a node is slow, parity blocks add up to half of that."""
    objects.put_object("video", 32 * MIB)
    initial_bytes = measure_settled_read_bytes(cluster)
    client.connection.connect()
    # Otherwise the client's kernel may enlarge the buffer, and request megabytes by itself.
    client.connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
    client.start_request("GET", f"/{objects.bucket}/video", headers={"Range": f"bytes={MIB}-"})
    response = client.connection.getresponse()
    expected_body = (objects.bodies["video"] or b"")[MIB:MIB + consumed_size]
    assert response.read(consumed_size) == expected_body
    measure_settled_read_bytes(cluster)  # A paused player lets the read-ahead fill.
    response.close()
    client.connection.close()
    read_bytes = measure_settled_read_bytes(cluster) - initial_bytes
    print(f"read_bytes={read_bytes}")
    assert consumed_size <= read_bytes < max_read_bytes


def test_tags_and_metadata_never_undo_a_concurrent_write(objects: ObjectSet) -> None:
    client, location = objects.client, {"Bucket": objects.bucket, "Key": "key"}
    tagging = {"TagSet": [{"Key": "name", "Value": "value"}]}

    def change_attributes(changes_tags: bool) -> None:
        try:
            if changes_tags:
                client.put_object_tagging(**location, Tagging=tagging)
            else:
                client.copy_object(**location, CopySource=location, MetadataDirective="REPLACE")
        except ClientError as error:
            assert error.response["Error"]["Code"] == "NoSuchKey"

    with ThreadPoolExecutor(4) as executor:
        for index in range(40):
            objects.put_object("key", index % 4 * KIB)
            changes = [executor.submit(change_attributes, number < 2) for number in range(4)]
            if index % 3 == 0:
                objects.delete_object("key")
            else:
                objects.put_object("key", KIB)
            for change in changes:
                change.result()
            objects.verify_objects()
    objects.put_object("key", MIB)
    change_attributes(changes_tags=True)
    change_attributes(changes_tags=False)
    assert client.get_object_tagging(**location)["TagSet"] == tagging["TagSet"]
    objects.verify_objects()
