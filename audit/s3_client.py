"""An S3 client that records each request and never retries."""

import contextlib
import hashlib
import hmac
import http.client
import select
import time
from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

from audit.record import IF_ABSENT, RecordWriter, Request

BUCKET = "audit"
REQUEST_TIMEOUT_SECONDS = 20
CONTENT_ID_HEADER = "x-amz-meta-content-id"
MIN_PART_SIZE = 5 << 20

ResponseParser = Callable[[http.client.HTTPResponse, bytes], None]


@dataclass(frozen=True)
class Gateway:
    name: str
    url: str
    access_key: str
    secret_key: str


def generate_content(content_id: str, size: int) -> bytes:
    """A shorter size yields a prefix of the same bytes."""
    return hashlib.shake_128(content_id.encode()).digest(size)


def compute_md5(data: bytes) -> str:
    return hashlib.md5(data).hexdigest()


def read_available_body(response: http.client.HTTPResponse) -> bytes:
    """After a FIN or a reset within the body, `response.length` counts the missing bytes."""
    chunks = []
    with response, contextlib.suppress(ConnectionResetError):
        while chunk := response.read1(1 << 20):
            chunks.append(chunk)
    return b"".join(chunks)


def find_text(document: bytes, tag: str) -> str:
    return (ElementTree.fromstring(document).findtext("{*}" + tag) or "").strip('"')


def format_condition(condition: str) -> dict[str, str]:
    if condition == IF_ABSENT:
        return {"if-none-match": "*"}
    return {"if-match": f'"{condition}"'} if condition else {}


def sign_request(gateway: Gateway, method: str, path: str, query: str,
                 headers: dict[str, str]) -> dict[str, str]:
    """Signature Version 4. The payload is unsigned, so that only the audit verifies the bytes."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = headers | {"host": urlsplit(gateway.url).netloc, "x-amz-date": timestamp,
                         "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    names = sorted(headers)
    canonical_request = "\n".join([
        method, path, query, *(f"{name}:{headers[name]}" for name in names), "", ";".join(names),
        "UNSIGNED-PAYLOAD"])
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope,
                      hashlib.sha256(canonical_request.encode()).hexdigest()])
    digest = f"AWS4{gateway.secret_key}".encode()
    for message in [*scope.split("/"), text]:
        digest = hmac.digest(digest, message.encode(), "sha256")
    return headers | {"authorization": (
        f"AWS4-HMAC-SHA256 Credential={gateway.access_key}/{scope}, "
        f"SignedHeaders={';'.join(names)}, Signature={digest.hex()}")}


class S3Client:
    """One connection to one gateway, for one thread."""

    bucket = BUCKET

    def __init__(self, gateway: Gateway, writer: RecordWriter) -> None:
        self._gateway = gateway
        self._writer = writer
        self._connection = http.client.HTTPConnection(
            urlsplit(gateway.url).netloc, timeout=REQUEST_TIMEOUT_SECONDS)

    def create_bucket(self) -> Request:
        return self._send(self._make_request("create_bucket", ""), "PUT")

    def put_object(self, key: str, content_id: str, size: int, condition: str = "") -> Request:
        body = generate_content(content_id, size)
        request = self._make_write("put", key, content_id, body)
        request.condition = condition

        def verify_etag(response: http.client.HTTPResponse, _: bytes) -> None:
            if response.getheader("etag") != f'"{request.etag}"':
                request.error = "WrongETag"

        return self._send(request, "PUT", headers={CONTENT_ID_HEADER: content_id}, body=body,
                          parse=verify_etag)

    def delete_object(self, key: str, condition: str = "") -> Request:
        request = self._make_request("delete", key)
        request.condition = condition
        return self._send(request, "DELETE")

    def tag_object(self, key: str) -> Request:
        body = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
        return self._send(self._make_request("tag", key), "PUT", {"tagging": ""}, body=body)

    def copy_object(self, source_key: str, key: str) -> Request:
        request = self._make_request("copy", key)
        request.source_key = source_key

        def parse_result(_: http.client.HTTPResponse, body: bytes) -> None:
            request.etag = find_text(body, "ETag")

        return self._send(request, "PUT", headers={"x-amz-copy-source": f"/{BUCKET}/{source_key}"},
                          parse=parse_result)

    def read_object(self, method: str, key: str, byte_range: str = "") -> Request:
        request = self._make_request(method.lower(), key)
        request.requested_range = byte_range

        def parse_object(response: http.client.HTTPResponse, body: bytes) -> None:
            request.etag = response.getheader("etag", "").strip('"')
            request.content_id = response.getheader(CONTENT_ID_HEADER, "")
            request.content_range = response.getheader("content-range", "")
            request.size = int(request.content_range.partition("/")[2]
                               or response.getheader("content-length", "-1"))
            request.body_md5, request.body_length = compute_md5(body), len(body)

        headers = {"range": f"bytes={byte_range}"} if byte_range else {}
        return self._send(request, method, headers=headers, parse=parse_object)

    def list_objects(self, prefix: str, start_after: str = "", max_keys: int = 1000) -> Request:
        request = self._make_request("list", prefix)
        request.start_after = start_after

        def parse_page(_: http.client.HTTPResponse, body: bytes) -> None:
            if request.error:
                return
            page = ElementTree.fromstring(body)
            request.truncated = page.findtext("{*}IsTruncated") == "true"
            request.entries = [
                (entry.findtext("{*}Key", ""), entry.findtext("{*}ETag", "").strip('"'),
                 int(entry.findtext("{*}Size", "-1"))) for entry in page.iterfind("{*}Contents")]

        query = {"list-type": "2", "prefix": prefix, "max-keys": str(max_keys)}
        if start_after:
            query["start-after"] = start_after
        return self._send(request, "GET", query, parse=parse_page)

    def upload_multipart(self, key: str, content_id: str, size: int,
                         condition: str = "") -> Request:
        """Returns the completion, or the first step that failed."""
        body = generate_content(content_id, size)
        parts = [body[offset:offset + MIN_PART_SIZE] for offset in range(0, size, MIN_PART_SIZE)]
        query: dict[str, str] = {}
        step = self._send(
            self._make_request("create_upload", key), "POST", {"uploads": ""},
            {CONTENT_ID_HEADER: content_id},
            parse=lambda _, result: query.update(uploadId=find_text(result, "UploadId")))
        part_list = ""
        for number, part in enumerate(parts, 1):
            if step.is_successful():
                step = self._send(self._make_request("upload_part", key), "PUT",
                                  query | {"partNumber": str(number)}, body=part)
            part_list += (f"<Part><PartNumber>{number}</PartNumber>"
                          f"<ETag>{compute_md5(part)}</ETag></Part>")
        if not step.is_successful():
            return step
        request = self._make_write("complete_upload", key, content_id, body)
        request.condition = condition
        digests = b"".join(hashlib.md5(part).digest() for part in parts)
        request.etag = f"{compute_md5(digests)}-{len(parts)}"
        document = f"<CompleteMultipartUpload>{part_list}</CompleteMultipartUpload>"
        return self._send(request, "POST", query, body=document.encode())

    def _make_request(self, operation: str, key: str) -> Request:
        return Request(operation, self._gateway.name, key)

    def _make_write(self, operation: str, key: str, content_id: str, body: bytes) -> Request:
        md5 = compute_md5(body)
        return Request(operation, self._gateway.name, key, content_id=content_id, size=len(body),
                       etag=md5, body_md5=md5)

    def _open_connection(self) -> None:
        # An idle connection is readable only if the gateway has closed it.
        if self._connection.sock and select.select([self._connection.sock], [], [], 0)[0]:
            self._connection.close()
        if not self._connection.sock:
            self._connection.connect()

    def _send(self, request: Request, method: str, query: dict[str, str] | None = None,
              headers: dict[str, str] | None = None, body: bytes = b"",
              parse: ResponseParser | None = None) -> Request:
        is_object_request = request.key and request.operation != "list"
        path = f"/{self.bucket}/{request.key}" if is_object_request else f"/{self.bucket}"
        query_text = "&".join(f"{name}={quote(value, safe='')}"
                              for name, value in sorted((query or {}).items()))
        signed_headers = sign_request(self._gateway, method, path, query_text,
                                      (headers or {}) | format_condition(request.condition))
        request.sent = False
        request.start = time.monotonic()
        try:
            self._open_connection()
            request.sent = True
            self._connection.request(method, f"{path}?{query_text}".rstrip("?"), body,
                                     signed_headers)
            response = self._connection.getresponse()
            response_body = read_available_body(response)
            if response.length:
                request.error = "IncompleteRead"
                self._connection.close()
            request.end = time.monotonic()
            request.status = response.status
            request.version_id = request.version_id or response.getheader("x-amz-version-id", "")
            if request.status >= 300 and response_body and not request.error:
                request.error = find_text(response_body, "Code")
                request.message = find_text(response_body, "Message")
            elif request.status < 300 and parse:
                parse(response, response_body)
        except (OSError, http.client.HTTPException) as error:
            request.end = time.monotonic()
            request.error = type(error).__name__
            self._connection.close()
        self._writer.append(request)
        return request
