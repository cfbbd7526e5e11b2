"""The clients of a second bucket, which has versioning and object lock.

Each gateway has one. They share a key that changes every few seconds, and revisit earlier ones.
"""

import http.client
import random
import time
from multiprocessing.synchronize import Event
from pathlib import Path
from xml.etree import ElementTree

from audit.record import RecordWriter, Request, VersionRequest
from audit.s3_client import Gateway, S3Client, compute_md5, generate_content

KEY_INTERVAL_SECONDS = 2
MEAN_INTERVAL_SECONDS = 0.1
RETENTION_DATE = "2200-01-01T00:00:00Z"


class VersionClient(S3Client):
    bucket = "audit-versions"

    def create_bucket(self) -> Request:
        return self._send(self._make_request("create_bucket", ""), "PUT",
                          headers={"x-amz-bucket-object-lock-enabled": "true"})

    def put_version(self, key: str, content_id: str, size: int, is_locking: bool) -> Request:
        body = generate_content(content_id, size)
        request = VersionRequest("put", self._gateway.name, key, body_md5=compute_md5(body),
                                 is_locking=is_locking)
        headers = {"x-amz-object-lock-mode": "COMPLIANCE",
                   "x-amz-object-lock-retain-until-date": RETENTION_DATE}
        return self._send(request, "PUT", headers=headers if is_locking else {}, body=body)

    def lock_version(self, key: str, version_id: str) -> Request:
        request = VersionRequest("lock", self._gateway.name, key, version_id=version_id,
                                 is_locking=True)
        body = (f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{RETENTION_DATE}"
                "</RetainUntilDate></Retention>")
        return self._send(request, "PUT", {"retention": "", "versionId": version_id},
                          body=body.encode())

    def remove_version(self, key: str, version_id: str) -> Request:
        request = VersionRequest("remove", self._gateway.name, key, version_id=version_id)
        return self._send(request, "DELETE", {"versionId": version_id},
                          {"x-amz-bypass-governance-retention": "true"})

    def read_version(self, key: str, version_id: str = "") -> Request:
        """Reads the latest version if `version_id` is empty."""
        request = VersionRequest("get_version" if version_id else "get", self._gateway.name, key,
                                 version_id=version_id)

        def parse_object(_: http.client.HTTPResponse, body: bytes) -> None:
            request.body_md5 = compute_md5(body)

        return self._send(request, "GET", {"versionId": version_id} if version_id else {},
                          parse=parse_object)

    def list_versions(self, key: str) -> Request:
        request = self._make_request("list", key)

        def parse_page(_: http.client.HTTPResponse, body: bytes) -> None:
            if request.error:
                return
            page = ElementTree.fromstring(body)
            request.truncated = page.findtext("{*}IsTruncated") == "true"
            request.entries = [(entry.findtext("{*}Key", ""), version_id, 0) for entry in page
                               if (version_id := entry.findtext("{*}VersionId"))]

        return self._send(request, "GET", {"versions": "", "prefix": key}, parse=parse_page)

    def _make_request(self, operation: str, key: str) -> Request:
        return VersionRequest(operation, self._gateway.name, key)


def send_version_requests(gateway: Gateway, record_directory: Path, seed: str,
                          stop_event: Event) -> None:
    client = VersionClient(gateway, RecordWriter(record_directory))
    generator = random.Random(seed)
    ids_by_key: dict[str, list[str]] = {}  # From the latest.
    while not stop_event.wait(generator.expovariate(1 / MEAN_INTERVAL_SECONDS)):
        key = f"key-{int(time.monotonic() / KEY_INTERVAL_SECONDS):010}"
        if ids_by_key and generator.random() < 0.2:
            key = generator.choice(list(ids_by_key))
        ids = ids_by_key.setdefault(key, [])
        action = generator.choices(["put", "delete", "get", "list", "remove", "lock", "read"],
                                   [30, 5, 20, 15, 18, 4, 8])[0]
        version_id = generator.choice(ids[:3] or [""])
        if action == "get":
            client.read_version(key)
        elif action == "list":
            ids[:] = [entry[1] for entry in client.list_versions(key).entries]
        elif action == "delete":
            client.delete_object(key)
        elif action == "put" or not version_id:
            write = client.put_version(key, f"{seed}/{generator.random()}",
                                       generator.randint(16, 3000), generator.random() < 0.1)
            ids[:0] = [write.version_id] if write.is_successful() else []
        elif action == "remove":
            client.remove_version(key, version_id)
        elif action == "lock":
            client.lock_version(key, version_id)
        else:
            client.read_version(key, version_id)


def read_all_versions(gateway: Gateway, record_directory: Path, keys: list[str]) -> None:
    client = VersionClient(gateway, RecordWriter(record_directory))
    for key in keys:
        for _, version_id, _ in client.list_versions(key).entries:
            client.read_version(key, version_id)
        client.read_version(key)
