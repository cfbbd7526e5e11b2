"""The boto3 client of a local cluster."""

from typing import Any

import boto3
from botocore.config import Config

from harness.cluster import JsonObject

BotoClient = Any
REGION = "us-east-1"
REQUEST_TIMEOUT_S = 60


def create_boto_client(description: JsonObject, gateway_index: int = 0) -> BotoClient:
    """`description` is the content of cluster.json."""
    return boto3.session.Session().client(
        "s3",
        endpoint_url=description["endpoints"][gateway_index],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
        region_name=REGION,
        verify=description.get("certificate"),
        config=Config(
            retries={"total_max_attempts": 1},
            read_timeout=REQUEST_TIMEOUT_S,
            proxies={},
            signature_version="s3v4",
            s3={"addressing_style": "path"},
        ),
    )


def create_versioned_bucket(client: BotoClient, bucket: str) -> None:
    client.create_bucket(Bucket=bucket)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
