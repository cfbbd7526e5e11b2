"""The boto3 client of a local cluster."""

import contextlib
from typing import Any
from xml.etree import ElementTree

import boto3
import urllib3.util.ssl_
from botocore.awsrequest import AWSResponse
from botocore.config import Config

from harness.cluster import JsonObject

BotoClient = Any
REGION = "us-east-1"
REQUEST_TIMEOUT_S = 60

# For each connection, urllib3 replaces this list in the SSLContext that a client's threads share.
# Another thread can copy the freed list into its ClientHello. An empty list allocates nothing.
urllib3.util.ssl_.ALPN_PROTOCOLS = []


def parse_embedded_error(http_response: AWSResponse, parsed: JsonObject, **_: object) -> None:
    """Adds the `Error` document of a slow copy or completion, which follows status 200.

    botocore 1.29 changes that status to 500, but omits the code and the message.
    """
    if http_response.status_code == 500 and "Error" not in parsed:
        with contextlib.suppress(ElementTree.ParseError):  # The body can be truncated.
            document = ElementTree.fromstring(http_response.content)
            parsed["Error"] = {element.tag: element.text for element in document}


def create_boto_client(
    description: JsonObject, gateway_index: int = 0, attempt_count: int = 1
) -> BotoClient:
    """`description` is the content of cluster.json."""
    client = boto3.session.Session().client(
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
    client.meta.events.register("after-call.s3", parse_embedded_error)
    return client
