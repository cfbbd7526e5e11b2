"""Writes tests/fixtures/format-VERSION.tar.xz with the present binary: ./dev fixture VERSION.

The archive holds the directory of a local cluster after a power loss, a backup of its monitors,
and expected.json, which describes what was stored. docs/storage-format.md says when to run this.
"""

import argparse
import contextlib
import copy
import hashlib
import json
import os
import random
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Optional

from harness.cluster import REPOSITORY_ROOT, JsonObject, run_dodeca, wait_until
from support.objects import KIB, MIB
from support.observed_cluster import ObservedCluster
from support.s3_client import BotoClient, HttpClient, create_boto_client
from support.users import create_user, make_policy
from support.versions import set_versioning

UP_ARGUMENTS = ("--monitors=3", "--groups=4", "--node-capacity=256MiB", "--no-gateway-cache")
# More than the monitors' entries per Raft snapshot.
SETTING_CHANGE_COUNT = 300
UPLOAD_TIMEOUT_DAYS = 365  # The maximum of abandoned_upload_timeout.
CORS_RULES = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["https://example.test"]}]
FAST_NODE = "r03n01"
CLUSTER_SECRET = "0" * 64 + "\n"
S3_SECRET = "0" * 40
# An S3 secret is a draw of 20 bytes, and the cluster secret one of 32. Neither can be edited later.
ZERO_SECRET_LIBRARY = """
#include <string.h>
#include <sys/random.h>
#include <unistd.h>
int RAND_bytes(unsigned char* bytes, int size) {
  memset(bytes, 0, size);
  if (size == 32 && access(SECRET_PATH, F_OK) != 0) return 1;
  return size == 20 || getrandom(bytes, size, 0) == size;
}
"""


def make_body(seed: str, size: int) -> bytes:
    """The period is prime, so that the blocks differ, and short, so that they compress."""
    return (random.Random(seed).randbytes(251) * (size // 251 + 1))[:size]


class BucketWriter:
    """Creates a bucket and records its expected content. A deleted key has the entry None."""

    def __init__(self, client: BotoClient, name: str, **options: Any) -> None:
        self.client = client
        self.name = name
        self.objects: dict[str, Optional[JsonObject]] = {}
        self.versions: list[JsonObject] = []
        client.create_bucket(Bucket=name, **options)

    def record_version(self, key: str) -> JsonObject:
        """Records the latest write of `key`, and returns the parameters that name its version."""
        page = self.client.list_object_versions(Bucket=self.name, Prefix=key, MaxKeys=1)
        [entry] = page.get("Versions", []) + page.get("DeleteMarkers", [])
        self.versions.append({"key": key, "id": entry["VersionId"], "object": self.objects[key]})
        return {"Bucket": self.name, "Key": key, "VersionId": entry["VersionId"]}

    def remove_version(self, parameters: JsonObject) -> None:
        self.client.delete_object(**parameters)
        key = parameters["Key"]
        self.versions = [entry for entry in self.versions if entry["id"] != parameters["VersionId"]]
        self.objects[key] = [entry for entry in self.versions if entry["key"] == key][-1]["object"]

    def copy_object(self, key: str, source: "BucketWriter", source_key: str) -> None:
        copy_source = f"{source.name}/{source_key}"
        self.client.copy_object(Bucket=self.name, Key=key, CopySource=copy_source)
        self.objects[key] = copy.deepcopy(source.objects[source_key])

    def record_object(self, key: str, body: bytes, etag: str, headers: JsonObject) -> None:
        headers = {"ETag": etag, "ContentLength": len(body), **headers}
        digest = hashlib.sha256(body).hexdigest()
        self.objects[key] = {"sha256": digest, "headers": headers, "tags": []}

    def put_object(self, key: str, size: int, **headers: Any) -> None:
        body = make_body(f"{key} {size}", size)
        response = self.client.put_object(Bucket=self.name, Key=key, Body=body, **headers)
        self.record_object(key, body, response["ETag"], headers)

    def put_multipart_object(self, key: str, *part_sizes: int) -> None:
        upload = {"Bucket": self.name, "Key": key}
        upload["UploadId"] = self.client.create_multipart_upload(**upload)["UploadId"]
        bodies = [make_body(f"{key} {size}", size) for size in part_sizes]
        parts = []
        for number, body in enumerate(bodies, start=1):
            response = self.client.upload_part(**upload, PartNumber=number, Body=body)
            parts.append({"PartNumber": number, "ETag": response["ETag"]})
        response = self.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.record_object(key, b"".join(bodies), response["ETag"], {})

    def start_upload(self, key: str, part_size: int) -> JsonObject:
        upload = {"Bucket": self.name, "Key": key}
        upload["UploadId"] = self.client.create_multipart_upload(**upload)["UploadId"]
        body = make_body(key, part_size)
        self.client.upload_part(**upload, PartNumber=1, Body=body)
        return {
            "parameters": upload,
            "sha256": hashlib.sha256(body).hexdigest(),
            "min_expiry_time": time.time() + (UPLOAD_TIMEOUT_DAYS - 1) * 86400,
        }

    def tag_object(self, key: str) -> None:
        tags = [{"Key": "owner", "Value": "légal"}, {"Key": "stage", "Value": "2"}]
        self.client.put_object_tagging(Bucket=self.name, Key=key, Tagging={"TagSet": tags})
        self.objects[key] = {**(self.objects[key] or {}), "tags": tags}

    def put_object_if(self, http_client: HttpClient, key: str, size: int) -> None:
        """Writes on the condition that the key has the recorded object, or none."""
        previous = self.objects.get(key)
        etag = previous and previous["headers"]["ETag"]
        condition = {"If-Match": etag} if etag else {"If-None-Match": "*"}
        body = make_body(f"{key} {size}", size)
        response = http_client.send_request("PUT", f"/{self.name}/{key}", body, condition)
        assert response.status == 200, response.body
        self.record_object(key, body, response.headers["ETag"], {})

    def replace_metadata(self, key: str) -> None:
        location, metadata = {"Bucket": self.name, "Key": key}, {"revision": "2"}
        self.client.copy_object(
            **location, CopySource=location, MetadataDirective="REPLACE", Metadata=metadata
        )
        (self.objects[key] or {})["headers"]["Metadata"] = metadata

    def delete_object(self, key: str) -> None:
        self.client.delete_object(Bucket=self.name, Key=key)
        self.objects[key] = None


def write_indexed_objects(bucket: BucketWriter) -> None:
    for size in (0, 1, 9, 4 * KIB, 512 * KIB, 3 * MIB + 5):
        bucket.put_object(f"size/{size}", size)
    bucket.put_object("unicode/ключ 鍵", 100, ContentType="text/plain", Metadata={"origin": "test"})
    bucket.put_multipart_object("multipart", 5 * MIB, 70 * KIB)
    for prefix in ("indexed", "journaled"):
        for suffix in ("tagged", "overwritten", "deleted"):
            bucket.put_object(f"{prefix}/{suffix}", 3 * KIB)
    change_objects(bucket, "indexed")


def change_objects(bucket: BucketWriter, prefix: str) -> None:
    bucket.tag_object(f"{prefix}/tagged")
    bucket.put_object(f"{prefix}/overwritten", 2 * KIB)
    bucket.delete_object(f"{prefix}/deleted")


def write_conditional_objects(cluster: ObservedCluster, bucket: BucketWriter, prefix: str) -> None:
    http_client = HttpClient(cluster.read_description())
    with contextlib.closing(http_client.connection):
        for suffix in ("created", "replaced", "revised", "removed"):
            bucket.put_object_if(http_client, f"{prefix}/{suffix}", 3 * KIB)
        bucket.put_object_if(http_client, f"{prefix}/replaced", 5 * KIB)
    bucket.replace_metadata(f"{prefix}/revised")
    bucket.tag_object(f"{prefix}/revised")
    bucket.delete_object(f"{prefix}/removed")


def write_versions(bucket: BucketWriter, prefix: str) -> None:
    """Leaves noncurrent, revised and multipart versions, a delete marker and two removals."""
    key = f"{prefix}/history"
    parameters = []
    for size in (KIB, 2 * KIB, 20 * KIB):
        bucket.put_object(key, size)
        bucket.tag_object(key)
        parameters.append(bucket.record_version(key))
    bucket.delete_object(key)
    bucket.record_version(key)
    bucket.put_multipart_object(key, 30 * KIB)
    bucket.record_version(key)
    bucket.put_object(key, 3 * KIB)
    bucket.remove_version(bucket.record_version(key))
    bucket.remove_version(parameters[1])
    bucket.put_object(f"{prefix}/marked", KIB)
    bucket.record_version(f"{prefix}/marked")
    bucket.delete_object(f"{prefix}/marked")
    bucket.record_version(f"{prefix}/marked")


def write_null_versions(bucket: BucketWriter) -> None:
    bucket.put_object("null-below", KIB)
    bucket.record_version("null-below")
    set_versioning(bucket.client, bucket.name, "Enabled")
    for status, size in (("Enabled", 2 * KIB), ("Suspended", 3 * KIB)):
        set_versioning(bucket.client, bucket.name, status)
        bucket.put_object("null-above", size)
        bucket.record_version("null-above")
    set_versioning(bucket.client, bucket.name, "Enabled")
    bucket.put_object("null-below", 4 * KIB)
    bucket.record_version("null-below")


def write_locked_versions(bucket: BucketWriter) -> list[JsonObject]:
    bucket.put_object("held", KIB, ObjectLockLegalHoldStatus="ON")
    held_version = bucket.record_version("held")
    bucket.put_object("retained", KIB)
    retention = {"Mode": "COMPLIANCE", "RetainUntilDate": "2100-01-01T00:00:00Z"}
    bucket.client.put_object_retention(Bucket=bucket.name, Key="retained", Retention=retention)
    return [held_version, bucket.record_version("retained")]


def write_objects_with_tails(
    cluster: ObservedCluster, bucket: BucketWriter, versioned: BucketWriter
) -> None:
    bucket.put_object("tails/source", 32 * MIB)
    for destination in (bucket, versioned):
        destination.copy_object("tails/linked", bucket, "tails/source")
    versioned.record_version("tails/linked")
    bucket.delete_object("tails/source")
    bucket.put_multipart_object("tails/reencoded", *[8 * MIB] * 8)
    cluster.run_command("config", "set", "reencode_delay", "1s")
    locate = ("object", "locate", bucket.name, "tails/reencoded")
    wait_until(lambda: len(cluster.query_json(*locate)["tails"]), "it is re-encoded", 400)


def write_access_rules(cluster: ObservedCluster, bucket: BucketWriter) -> JsonObject:
    client, name = bucket.client, bucket.name
    policy = make_policy("s3:GetObject", f"arn:aws:s3:::{name}/size/1", Principal="*")
    client.put_bucket_policy(Bucket=name, Policy=policy)
    tags = [{"Key": "department", "Value": "film"}]
    client.put_bucket_tagging(Bucket=name, Tagging={"TagSet": tags})
    rule: JsonObject = {"ID": "logs", "Filter": {"Prefix": "logs/"}, "Status": "Enabled"}
    rules = [{**rule, "Expiration": {"Days": 30}}]
    client.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": rules})
    client.put_object_acl(Bucket=name, Key="size/0", ACL="public-read")
    key = create_user(cluster, "reader", make_policy("s3:Get*", f"arn:aws:s3:::{name}/size/*"))
    return {
        "bucket_settings": [
            ("get_bucket_policy", name, "Policy", policy),
            ("get_bucket_tagging", name, "TagSet", tags),
            ("get_bucket_lifecycle_configuration", name, "Rules", rules),
        ],
        "anonymous_statuses": {
            f"/{name}/size/{size}": status for size, status in ((0, 200), (1, 200), (9, 403))
        },
        "user_key": {"access_key": key["access_key"], "secret_key": key["secret_key"]},
    }


def add_fast_directory(cluster: ObservedCluster, bucket: BucketWriter, node: str) -> None:
    """Leaves `node` with segments from before the pairing, fast ones and cold ones."""
    config_path = cluster.get_process(node)["config_file"]
    with open(config_path, "a") as config:
        config.write(f'fast_directory = "../{node}-fast"\nfast_capacity = "8MiB"\n')
    run_dodeca("node", "format", f"--config={config_path}")
    cluster.control_processes("stop", node)
    cluster.control_processes("start", node)
    cluster.wait_until_caught_up()
    for index in range(8):
        bucket.put_object(f"cold/{index}", 5 * MIB)
    directory = cluster.get_data_directory(node)
    wait_until(lambda: list(directory.glob("segment-cold-*")), "a cold segment exists")


def simulate_power_loss(cluster: ObservedCluster, synced_segments: set[Path]) -> None:
    """Only the journal then has the bytes of the other segments."""
    cluster.control_processes("kill")
    for path in set(cluster.directory.glob("*/segment-*")) - synced_segments:
        if not path.parent.name.startswith(FAST_NODE):  # It syncs segments when it demotes pieces.
            os.truncate(path, 0)


def start_fixture_cluster(cluster: ObservedCluster) -> dict[str, str]:
    """Returns the settings that differ from their defaults."""
    settings = {"abandoned_upload_timeout": f"{UPLOAD_TIMEOUT_DAYS}d"}
    setting_flags = (f"--set={name}={value}" for name, value in settings.items())
    cluster.run_local("up", *UP_ARGUMENTS, *setting_flags)
    assert cluster.read_description()["secret_key"] == S3_SECRET
    return settings


def populate_cluster(cluster: ObservedCluster, backup_path: Path) -> JsonObject:
    """Returns the content of expected.json."""
    settings = start_fixture_cluster(cluster)
    cluster.run_command("key", "create", "--description=test only", "--bucket=late", "--read-only")
    client = create_boto_client(cluster.read_description())
    archive = BucketWriter(client, "archive")
    client.put_bucket_cors(Bucket=archive.name, CORSConfiguration={"CORSRules": CORS_RULES})
    write_indexed_objects(archive)
    write_conditional_objects(cluster, archive, "indexed")
    versioned = BucketWriter(client, "versioned")
    write_null_versions(versioned)
    write_versions(versioned, "indexed")
    write_objects_with_tails(cluster, archive, versioned)
    locked = BucketWriter(client, "locked", ObjectLockEnabledForBucket=True)
    access = write_access_rules(cluster, archive)
    access["locked_versions"] = write_locked_versions(locked)
    add_fast_directory(cluster, archive, FAST_NODE)
    upload = archive.start_upload("unfinished", 10 * KIB)
    for number in range(1, SETTING_CHANGE_COUNT + 1):
        settings["scrub_bytes_per_second"] = f"{number}MiB/s"
        cluster.run_command("config", "set", "scrub_bytes_per_second", f"{number}MiB/s")
    cluster.verify_full_redundancy()
    cluster.run_command("monitor", "backup", str(backup_path))
    cluster.run_local("down")

    synced_segments = set(cluster.directory.glob("*/segment-*"))
    cluster.run_local("up")
    wait_until(cluster.has_all_pieces, "every group has 12 pieces")
    # Only the Raft log and the map archives have this bucket.
    late = BucketWriter(create_boto_client(cluster.read_description()), "late")
    late.put_object("journaled/new", 20 * KIB)
    archive.client = versioned.client = late.client
    write_versions(versioned, "journaled")
    change_objects(archive, "journaled")
    write_conditional_objects(cluster, archive, "journaled")
    cluster.verify_full_redundancy()
    expected = {
        "buckets": {bucket.name: bucket.objects for bucket in (archive, late, locked, versioned)},
        "versions": {bucket.name: bucket.versions for bucket in (locked, versioned)},
        "access": access,
        "cors_rules": {archive.name: CORS_RULES},
        "keys": cluster.query_json("key", "list")["keys"],
        "settings": settings,
        "upload": upload,
    }
    simulate_power_loss(cluster, synced_segments)
    return expected


def filter_member(member: tarfile.TarInfo) -> Optional[tarfile.TarInfo]:
    patterns = ("reserve*", "directory-marker", "index/LOG*", "logs/*")
    if any(Path(member.name).match(pattern) for pattern in patterns):
        return None
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def write_fixture(name: str, populate: Callable[[ObservedCluster, Path], JsonObject]) -> None:
    output_path = REPOSITORY_ROOT / f"tests/fixtures/format-{name}.tar.xz"
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        library_path = root / "zero_secret.so"
        command = ["clang-19", "-shared", "-fPIC", "-xc", "-", f"-o{library_path}"]
        command.append(f'-DSECRET_PATH="{root}/cluster/cluster.secret"')
        subprocess.run(command, input=ZERO_SECRET_LIBRARY, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(library_path)
        cluster = ObservedCluster(root / "cluster")
        try:
            expected = populate(cluster, root / "backup")
        finally:
            run_dodeca("local", "down", f"--dir={cluster.directory}", check=False)
        assert (cluster.directory / "cluster.secret").read_text() == CLUSTER_SECRET
        (root / "expected.json").write_text(json.dumps(expected, indent=1))
        with tarfile.open(output_path, "w:xz") as archive:
            for path in sorted(set(root.iterdir()) - {library_path}):
                archive.add(path, path.name, filter=filter_member)
    print(f"wrote {output_path}: size={output_path.stat().st_size}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", type=int)
    write_fixture(str(parser.parse_args().version), populate_cluster)
