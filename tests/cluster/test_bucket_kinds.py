"""Copies, uploads, batches, usage, the audit and full disks on each kind of bucket."""

import json
import random
from pathlib import Path
from typing import Optional

import pytest

from harness.cluster import JsonObject, wait_until
from support.disk_faults import ROW_SIZE, corrupt_data_block
from support.objects import KIB, MIB, ObjectSet, capture_error
from support.observed_cluster import EXIT_FAILURE, ClusterFactory, ObservedCluster
from support.s3_client import BUCKET
from support.versions import list_versions, read_body, set_versioning

pytestmark = pytest.mark.parametrize("versioning", ["Unversioned", "Enabled", "Suspended"])


class VersionSet:
    """The versions that the acknowledged writes must have left. A marker has the body None."""

    def __init__(self, cluster: ObservedCluster, versioning: str) -> None:
        self.client = cluster.create_objects().client
        self.bodies: dict[tuple[str, str], Optional[bytes]] = {}
        self._versioning = versioning
        self._random = random.Random(1)
        if versioning != "Unversioned":
            set_versioning(self.client, BUCKET, "Enabled")
        self.put_object("first", KIB)
        if versioning == "Suspended":
            set_versioning(self.client, BUCKET, versioning)

    def record_version(self, key: str, version_id: Optional[str], body: Optional[bytes]) -> None:
        if body is None and self._versioning == "Unversioned":
            del self.bodies[key, "null"]
        else:
            self.bodies[key, version_id or "null"] = body

    def put_object(self, key: str, size: int) -> bytes:
        body = self._random.randbytes(size)
        response = self.client.put_object(Bucket=BUCKET, Key=key, Body=body)
        self.record_version(key, response.get("VersionId"), body)
        return body

    def copy_object(self, key: str, source_key: str, body: bytes) -> None:
        response = self.client.copy_object(
            Bucket=BUCKET, Key=key, CopySource=f"{BUCKET}/{source_key}", MetadataDirective="REPLACE"
        )
        self.record_version(key, response.get("VersionId"), body)

    def upload_in_parts(self, key: str, source_key: str, source_body: bytes) -> None:
        upload = {"Bucket": BUCKET, "Key": key}
        upload["UploadId"] = self.client.create_multipart_upload(**upload)["UploadId"]
        source = f"{BUCKET}/{source_key}"
        copied = self.client.upload_part_copy(**upload, PartNumber=1, CopySource=source)
        uploaded = self.client.upload_part(**upload, PartNumber=2, Body=b"end")
        etags = (copied["CopyPartResult"]["ETag"], uploaded["ETag"])
        parts = [{"PartNumber": index + 1, "ETag": etag} for index, etag in enumerate(etags)]
        response = self.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.record_version(key, response.get("VersionId"), source_body + b"end")

    def delete_entries(self, entries: list[JsonObject]) -> None:
        response = self.client.delete_objects(Bucket=BUCKET, Delete={"Objects": entries})
        assert len(response["Deleted"]) == len(entries), response
        for entry in response["Deleted"]:
            if "VersionId" in entry:
                del self.bodies[entry["Key"], entry["VersionId"]]
            else:
                self.record_version(entry["Key"], entry.get("DeleteMarkerVersionId"), None)

    def remove_versions(self) -> None:
        """Each batch removes one version of each key."""
        while ids_by_key := dict(self.bodies.keys()):
            self.delete_entries([{"Key": k, "VersionId": v} for k, v in ids_by_key.items()])

    def list_objects(self) -> dict[tuple[str, str], bytes]:
        return {name: body for name, body in self.bodies.items() if body is not None}

    def verify_versions(self) -> None:
        objects = self.list_objects()
        assert sorted(list_versions(self.client, BUCKET)) == sorted(objects)
        markers = list_versions(self.client, BUCKET, element="DeleteMarkers")
        assert sorted(markers) == sorted(self.bodies.keys() - objects.keys())
        for (key, version_id), body in objects.items():
            assert read_body(self.client, BUCKET, key, version_id) == body


def wait_for_bucket_usage(cluster: ObservedCluster, versions: VersionSet) -> None:
    sizes = [len(body) for body in versions.list_objects().values()]

    def has_usage() -> bool:
        [entry] = cluster.query_json("bucket", "list")["buckets"]
        return (entry["object_count"], entry["size_bytes"]) == (len(sizes), sum(sizes))

    wait_until(has_usage, f"the bucket has the sizes {sizes}")


def test_copies_uploads_and_batches_leave_the_acknowledged_versions(
    start_cluster: ClusterFactory, scratch_directory: Path, versioning: str
) -> None:
    cluster = start_cluster("--groups=16")
    versions = VersionSet(cluster, versioning)
    for key, size in (("small", 5 * MIB), ("linked", 32 * MIB)):
        body = versions.put_object(key, size)
        versions.put_object(f"{key}-copy", KIB)
        versions.copy_object(f"{key}-copy", key, body)
        versions.copy_object(key, key, body)
        if key == "small":
            versions.upload_in_parts("first", key, body)
    versions.delete_entries([{"Key": "small"}, {"Key": "linked"}])
    versions.verify_versions()
    wait_for_bucket_usage(cluster, versions)

    cluster.verify_full_redundancy()
    path = scratch_directory / "manifest.jsonl"
    cluster.run_command("audit", f"--manifest={path}")
    assert sorted(
        (line["key"], line.get("version_id") or "null", line["size_bytes"])
        for line in map(json.loads, path.read_text().splitlines())
        if line["verified_piece_count"] == 12
    ) == sorted((*name, len(body)) for name, body in versions.list_objects().items())

    versions.remove_versions()
    wait_for_bucket_usage(cluster, versions)
    versions.client.delete_bucket(Bucket=BUCKET)


def test_audit_names_the_key_of_a_corrupt_piece(cluster: ObservedCluster, versioning: str) -> None:
    versions = VersionSet(cluster, versioning)
    body = versions.put_object("key", ROW_SIZE)
    cluster.verify_full_redundancy()
    owner = cluster.query_json("object", "locate", BUCKET, "key")["pieces"][0]["node"]
    if versioning == "Enabled":
        versions.put_object("key", KIB)
        cluster.verify_full_redundancy()
    corrupt_data_block(cluster, owner, body, 0)
    result = cluster.run_command("audit", "--json", check=False)
    assert result.returncode == EXIT_FAILURE
    assert [piece["key"] for piece in json.loads(result.stdout)["damaged_pieces"]] == ["key"]
    wait_until(lambda: cluster.run_command("audit", check=False).returncode == 0, "it is repaired")
    versions.verify_versions()


def test_full_cluster_is_listed_and_emptied(start_cluster: ClusterFactory, versioning: str) -> None:
    cluster = start_cluster("--node-capacity=32MiB", "--groups=16")
    versions = VersionSet(cluster, versioning)

    def fill_cluster() -> None:
        for index in range(32 * 8):
            versions.put_object(f"fill/{index:03}", MIB)

    assert capture_error(fill_cluster) == (507, "InsufficientStorage")
    versions.delete_entries([{"Key": f"fill/{index:03}"} for index in range(20)])
    versions.verify_versions()
    versions.remove_versions()
    objects = ObjectSet(versions.client)
    for index in range(8):
        wait_until(lambda: objects.try_put_object(f"refill/{index}", 8 * MIB), "space is free")
    objects.verify_objects()
