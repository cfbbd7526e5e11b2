"""The boto3 client of a local cluster."""

from typing import Any

import boto3
import urllib3.util.ssl_
from botocore.config import Config

from harness.cluster import JsonObject

BotoClient = Any
REGION = "us-east-1"
REQUEST_TIMEOUT_S = 60

# For each connection, urllib3 replaces this list in the SSLContext that a client's threads share.
# Another thread can copy the freed list into its ClientHello. An empty list allocates nothing.
urllib3.util.ssl_.ALPN_PROTOCOLS = []


def create_boto_client(
    description: JsonObject, gateway_index: int = 0, attempt_count: int = 1
) -> BotoClient:
    """`description` is the content of cluster.json."""
    return boto3.session.Session().client(
        "s3",
        endpoint_url=description["endpoints"][gateway_index],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
        region_name=REGION,
        verify=description.get("certificate"),
        config=Config(
            retries={"total_max_attempts": attempt_count},
            read_timeout=REQUEST_TIMEOUT_S,
            proxies={},
            signature_version="s3v4",
            s3={"addressing_style": "path"},
        ),
    )
