"""S3 clients for a local cluster. Neither of them retries, uses a proxy or looks up credentials."""

import contextlib
import hashlib
import http.client
import ssl
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Optional
from urllib.parse import urlsplit

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.boto_client import BotoClient as BotoClient  # noqa: F401
from harness.boto_client import REGION as REGION
from harness.boto_client import REQUEST_TIMEOUT_S as REQUEST_TIMEOUT_S
from harness.boto_client import create_boto_client as create_boto_client  # noqa: F401
from harness.cluster import JsonObject

BUCKET = "archive"


def presign_url(description: JsonObject, operation: str, **parameters: str) -> str:
    """Signs as a boto3 client without any configuration does, that is, with version 2."""
    client = boto3.session.Session().client(
        "s3",
        endpoint_url=description["endpoints"][0],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
    )
    return str(client.generate_presigned_url(operation, parameters))


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes


def create_connection(
    description: JsonObject, gateway_index: int = 0
) -> http.client.HTTPConnection:
    url = urlsplit(description["endpoints"][gateway_index])
    if url.scheme == "http":
        return http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_S)
    context = ssl.create_default_context(cafile=description["certificate"])
    return http.client.HTTPSConnection(url.netloc, timeout=REQUEST_TIMEOUT_S, context=context)


def send_unsigned_request(
    description: JsonObject,
    method: str,
    url: str,
    body: Optional[bytes] = None,
    headers: Optional[Mapping[str, str]] = None,
) -> Response:
    """Sends the path and the query of `url` to the first gateway."""
    with contextlib.closing(create_connection(description)) as connection:
        target = urlsplit(url)._replace(scheme="", netloc="").geturl()
        connection.request(method, target, body, dict(headers or {}))
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


class _PathPreservingSigner(SigV4Auth):  # type: ignore[misc]
    """Signs the path as it is sent, and the caller's x-amz-content-sha256."""

    def _normalize_url_path(self, path: str) -> str:
        return path


class HttpClient:
    """Sends signed requests on one connection, also requests that boto3 would reject."""

    def __init__(self, description: JsonObject, gateway_index: int = 0) -> None:
        self._endpoint = description["endpoints"][gateway_index]
        credentials = Credentials(description["access_key"], description["secret_key"])
        self._signer = _PathPreservingSigner(credentials, "s3", REGION)
        self.connection = create_connection(description, gateway_index)

    def sign_request(self, method: str, target: str, headers: Mapping[str, str]) -> dict[str, str]:
        """Returns `headers` with the date and the Authorization header."""
        request = AWSRequest(method, self._endpoint + target, headers)
        self._signer.add_auth(request)
        return dict(request.headers)

    def sign_text(self, text: str, timestamp: str) -> str:
        request = AWSRequest()
        request.context["timestamp"] = timestamp
        return str(self._signer.signature(text, request))

    def start_request(
        self,
        method: str,
        target: str,
        body: bytes = b"",
        headers: Optional[Mapping[str, str]] = None,
    ) -> None:
        """Sends a request. `headers` may declare a Content-Length that differs from `body`."""
        all_headers = {"X-Amz-Content-SHA256": hashlib.sha256(body).hexdigest(), **(headers or {})}
        signed_headers = self.sign_request(method, target, all_headers)
        self.connection.request(method, target, body or None, signed_headers)

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes = b"",
        headers: Optional[Mapping[str, str]] = None,
    ) -> Response:
        try:
            self.start_request(method, target, body, headers)
            response = self.connection.getresponse()
            return Response(response.status, response.headers, response.read())
        except (OSError, http.client.HTTPException):
            self.connection.close()
            raise
