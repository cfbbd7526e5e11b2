"""Versioned buckets, as boto3 shows them."""

import uuid
from typing import Any, Optional

from support.s3_client import BotoClient


def create_versioned_bucket(client: BotoClient, has_object_lock: bool = False) -> str:
    bucket = f"versions-{uuid.uuid4().hex}"
    client.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=has_object_lock)
    if not has_object_lock:
        set_versioning(client, bucket, "Enabled")
    return bucket


def set_versioning(client: BotoClient, bucket: str, status: str) -> None:
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def put_version(client: BotoClient, bucket: str, key: str, body: bytes, **options: Any) -> str:
    response = client.put_object(Bucket=bucket, Key=key, Body=body, **options)
    return str(response.get("VersionId", "null"))


def read_body(client: BotoClient, bucket: str, key: str, version_id: Optional[str] = None) -> bytes:
    options = {"VersionId": version_id} if version_id else {}
    return bytes(client.get_object(Bucket=bucket, Key=key, **options)["Body"].read())


def list_versions(
    client: BotoClient, bucket: str, page_size: int = 1000, element: str = "Versions"
) -> list[tuple[str, str]]:
    """Returns the key and the id of each version, or of each of the `DeleteMarkers`."""
    pages = client.get_paginator("list_object_versions").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": page_size}
    )
    return [(entry["Key"], entry["VersionId"]) for page in pages for entry in page.get(element, [])]
