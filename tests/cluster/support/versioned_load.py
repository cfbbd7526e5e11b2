"""Clients that add, lock and remove versions, and check each response against a model.

Each client owns one key, and alternates between the gateways. A failed request may take effect
later, so the model also tracks what is uncertain.
"""

import contextlib
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Optional

from botocore.exceptions import BotoCoreError, ClientError

from harness.cluster import JsonObject, LocalCluster
from support.objects import compute_etag
from support.s3_client import BotoClient, create_boto_client

BUCKET = "versioned-load"
CLIENT_COUNT = 2
REQUEST_INTERVAL_S = 0.05


@dataclass
class Version:
    body: bytes
    has_retention: bool
    has_legal_hold: Optional[bool] = False  # None after a failed change.
    exists: Optional[bool] = True  # None after a failed removal.


class VersionedClient:
    def __init__(self, description: JsonObject, index: int) -> None:
        self._gateways = [
            create_boto_client(description, gateway_index)
            for gateway_index in range(len(description["endpoints"]))
        ]
        self._target = {"Bucket": BUCKET, "Key": f"key{index}"}
        self._generator = random.Random(index)
        self._versions: dict[str, Version] = {}  # The acknowledged ones by id, oldest first.
        self._failed_etags: set[str] = set()

    def run_requests(self, should_stop: threading.Event) -> None:
        operations = [self._add_version, self._remove_version, self._change_hold, self._read_latest]
        while not should_stop.wait(REQUEST_INTERVAL_S):
            operation = self._generator.choice(operations) if self._versions else self._add_version
            try:
                operation(self._generator.choice(self._gateways))
            except ClientError as error:
                assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503, error
            except BotoCoreError:
                pass  # The gateway is down.

    def verify_versions(self) -> None:
        assert self._versions
        client = self._gateways[0]
        pages = client.get_paginator("list_object_versions").paginate(
            Bucket=BUCKET, Prefix=self._target["Key"])
        listed_ids = [
            entry["VersionId"] for page in pages for entry in page.get("Versions", [])
            if entry["ETag"] not in self._failed_etags]
        assert listed_ids == [
            version_id for version_id, version in reversed(self._versions.items())
            if version.exists or (version.exists is None and version_id in listed_ids)]
        for version_id in listed_ids:
            response = client.get_object(**self._target, VersionId=version_id)
            assert response["Body"].read() == self._versions[version_id].body

    def _add_version(self, client: BotoClient) -> None:
        version = Version(self._generator.randbytes(5000), self._generator.random() < 0.2)
        retention = {
            "ObjectLockMode": "COMPLIANCE",
            "ObjectLockRetainUntilDate": datetime.now(timezone.utc) + timedelta(days=1),
        } if version.has_retention else {}
        self._failed_etags.add(compute_etag(version.body))
        response = client.put_object(**self._target, Body=version.body, **retention)
        self._failed_etags.remove(response["ETag"])
        self._versions[response["VersionId"]] = version

    def _remove_version(self, client: BotoClient) -> None:
        version_id, version = self._select_version()
        is_locked = version.has_retention or version.has_legal_hold
        existed = version.exists
        if existed and not is_locked:
            version.exists = None
        try:
            client.delete_object(
                **self._target, VersionId=version_id, BypassGovernanceRetention=True)
        except ClientError as error:
            if error.response["Error"]["Code"] != "AccessDenied":
                raise
            assert is_locked is not False and existed is not False
            version.exists = existed
            return
        assert not (is_locked and existed), f"locked version_id={version_id} was removed"
        version.exists = False

    def _change_hold(self, client: BotoClient) -> None:
        version_id, version = self._select_version()
        # The failed change could still follow this one.
        if version.has_legal_hold is None or not version.exists:
            return
        has_legal_hold = not version.has_legal_hold
        version.has_legal_hold = None
        client.put_object_legal_hold(
            **self._target, VersionId=version_id,
            LegalHold={"Status": "ON" if has_legal_hold else "OFF"})
        version.has_legal_hold = has_legal_hold

    def _read_latest(self, client: BotoClient) -> None:
        etag = None
        with contextlib.suppress(client.exceptions.NoSuchKey):
            etag = compute_etag(client.get_object(**self._target)["Body"].read())
        if etag in self._failed_etags:
            return
        for version_id, version in reversed(self._versions.items()):
            if version.exists is not False and compute_etag(version.body) == etag:
                return
            assert not version.exists, f"a read has missed version_id={version_id}"
        assert etag is None

    def _select_version(self) -> tuple[str, Version]:
        return self._generator.choice(list(self._versions.items())[-3:])


@contextlib.contextmanager
def run_versioned_load(cluster: LocalCluster) -> Iterator[None]:
    """Runs the clients during the context, and verifies every version at its end."""
    description = cluster.read_description()
    create_boto_client(description).create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    clients = [VersionedClient(description, index) for index in range(CLIENT_COUNT)]
    should_stop = threading.Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(client.run_requests, should_stop) for client in clients]
        try:
            yield
        finally:
            should_stop.set()
    for client, future in zip(clients, futures):
        future.result()
        client.verify_versions()
