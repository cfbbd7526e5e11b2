"""S3 clients for a local cluster. Neither of them retries, uses a proxy or looks up credentials."""

import hashlib
import http.client
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Optional
from urllib.parse import urlsplit

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

from harness.cluster import JsonObject

BUCKET = "archive"
REGION = "us-east-1"
REQUEST_TIMEOUT_S = 60

BotoClient = Any


def create_boto_client(description: JsonObject, gateway_index: int = 0) -> BotoClient:
    """`description` is the content of cluster.json."""
    return boto3.session.Session().client(
        "s3",
        endpoint_url=description["endpoints"][gateway_index],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
        region_name=REGION,
        config=Config(
            retries={"total_max_attempts": 1},
            read_timeout=REQUEST_TIMEOUT_S,
            proxies={},
            signature_version="s3v4",
            s3={"addressing_style": "path"},
        ),
    )


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes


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
        self.connection = http.client.HTTPConnection(
            urlsplit(self._endpoint).netloc, timeout=REQUEST_TIMEOUT_S
        )

    def start_request(
        self,
        method: str,
        target: str,
        body: bytes = b"",
        headers: Optional[Mapping[str, str]] = None,
    ) -> None:
        """Sends a request. `headers` may declare a Content-Length that differs from `body`."""
        all_headers = {"X-Amz-Content-SHA256": hashlib.sha256(body).hexdigest(), **(headers or {})}
        request = AWSRequest(method, self._endpoint + target, all_headers)
        self._signer.add_auth(request)
        self.connection.request(method, target, body or None, dict(request.headers))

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
