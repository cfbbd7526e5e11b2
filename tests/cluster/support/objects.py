"""A bucket together with the content that it must have."""

import hashlib
import random
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Optional

import pytest
from botocore.exceptions import ClientError

from support.s3_client import BUCKET, BotoClient

KIB = 1 << 10
MIB = 1 << 20
# On both sides of the size of a row (512 KiB), and large enough to be streamed.
BOUNDARY_SIZES = (0, 1, 7, 8, 9, 512 * KIB - 1, 512 * KIB, 512 * KIB + 1, 5 * MIB + 3)
THREAD_COUNT = 4


def compute_etag(body: bytes) -> str:
    return f'"{hashlib.md5(body).hexdigest()}"'


def capture_error(request: Callable[[], object]) -> tuple[int, str]:
    """Returns the HTTP status and the S3 error code of `request`, which must fail."""
    with pytest.raises(ClientError) as error:
        request()
    response = error.value.response
    return response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]


class ObjectSet:
    """Tracks the acknowledged writes to `bucket`. A deleted key has the body None."""

    def __init__(self, client: BotoClient, bucket: str = BUCKET) -> None:
        self.client = client
        self.bucket = bucket
        self.bodies: dict[str, Optional[bytes]] = {}
        self._random = random.Random(1)

    def put_object(self, key: str, size: int) -> None:
        body = self._random.randbytes(size)
        self.client.put_object(Bucket=self.bucket, Key=key, Body=body)
        self.bodies[key] = body

    def try_put_object(self, key: str, size: int) -> bool:
        """Returns False if the cluster is full."""
        try:
            self.put_object(key, size)
        except ClientError as error:
            assert error.response["Error"]["Code"] == "InsufficientStorage"
            return False
        return True

    def delete_object(self, key: str) -> None:
        self.client.delete_object(Bucket=self.bucket, Key=key)
        self.bodies[key] = None

    def read_object(self, key: str, **options: str) -> bytes:
        return bytes(self.client.get_object(Bucket=self.bucket, Key=key, **options)["Body"].read())

    def put_objects(self, prefix: str, sizes: Iterable[int]) -> None:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(
                lambda entry: self.put_object(f"{prefix}/{entry[0]:04}", entry[1]), enumerate(sizes)
            ))

    def put_mixed_objects(self, prefix: str, count: int = 100) -> None:
        """Writes the boundary sizes, and `count` objects of up to 32 KiB."""
        sizes = [self._random.randint(1, 32 * KIB) for _ in range(count)]
        self.put_objects(prefix, [*BOUNDARY_SIZES, *sizes])

    def change_objects(self, new_prefix: str) -> None:
        """Overwrites a third of the keys, deletes a third, and adds keys under `new_prefix`."""
        keys = sorted(self.bodies)
        for key in keys[0::3]:
            self.put_object(key, self._random.randint(1, 32 * KIB))
        for key in keys[1::3]:
            self.delete_object(key)
        self.put_mixed_objects(new_prefix, count=30)

    def list_etags(self) -> list[tuple[str, str]]:
        pages = self.client.get_paginator("list_objects_v2").paginate(
            Bucket=self.bucket, PaginationConfig={"PageSize": 100}
        )
        return [(item["Key"], item["ETag"]) for page in pages for item in page.get("Contents", [])]

    def verify_objects(self) -> None:
        """Checks GET, a ranged GET and HEAD of every key, and LIST."""
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(self._verify_object, self.bodies))
        assert self.list_etags() == sorted(
            (key, compute_etag(body)) for key, body in self.bodies.items() if body is not None
        )

    def _verify_object(self, key: str) -> None:
        body = self.bodies[key]
        if body is None:
            assert capture_error(lambda: self.read_object(key)) == (404, "NoSuchKey"), key
            return
        assert compute_etag(self.read_object(key)) == compute_etag(body), key
        assert self.client.head_object(Bucket=self.bucket, Key=key)["ETag"] == compute_etag(body)
        if body:
            first, last = len(body) // 3, len(body) // 2
            part = self.read_object(key, Range=f"bytes={first}-{last}")
            assert compute_etag(part) == compute_etag(body[first:last + 1]), key
