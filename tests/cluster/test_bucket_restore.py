"""`dodeca bucket restore`."""

import datetime
import time

from support.observed_cluster import ObservedCluster
from support.s3_client import BotoClient, create_boto_client
from support.versions import (
    create_versioned_bucket,
    list_versions,
    put_version,
    read_body,
    set_versioning,
)


def read_objects(client: BotoClient, bucket: str) -> dict[str, bytes]:
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket).get("Contents", [])]
    return {key: read_body(client, bucket, key) for key in keys}


def finish_second() -> str:
    """Returns the present second, after it has ended."""
    now = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1.01 - now.microsecond / 1e6)
    return now.replace(microsecond=0).isoformat()


def test_restore_undoes_a_mistaken_sync(shared_cluster: ObservedCluster) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client)
    for key in ("a/deleted", "a/replaced", "a/revived", "a/unchanged", "b/replaced"):
        put_version(client, bucket, key, key.encode(), Metadata={"origin": key})
    client.delete_object(Bucket=bucket, Key="a/revived")
    expected = read_objects(client, bucket) | {"b/replaced": b"mistake"}
    restore = ("bucket", "restore", bucket, "--prefix=a/", f"--to={finish_second()}")
    client.delete_object(Bucket=bucket, Key="a/deleted")
    # More than a page of versions.
    for key in ["a/added", "a/revived", "b/replaced"] + ["a/replaced"] * 1010:
        put_version(client, bucket, key, b"mistake")
    damaged, versions = read_objects(client, bucket), list_versions(client, bucket)

    def count_outcomes(*arguments: str) -> list[int]:
        report = shared_cluster.query_json(*restore, *arguments)
        return [report[f"{name}_count"] for name in ("unchanged", "restored", "deleted")]

    assert count_outcomes("--dry-run") == [1, 2, 2]
    assert read_objects(client, bucket) == damaged
    assert count_outcomes("--reason=mistaken sync") == [1, 2, 2]
    events = shared_cluster.run_command("events").stdout.splitlines()
    (event,) = (line for line in events if "BUCKET_RESTORE_STARTED" in line and bucket in line)
    assert 'prefix "a/"' in event and "mistaken sync" in event
    assert read_objects(client, bucket) == expected
    assert count_outcomes() == [5, 0, 0]
    assert len(set(list_versions(client, bucket)) - set(versions)) == 2
    assert set(versions) < set(list_versions(client, bucket))

    # The new version keeps the bytes that it shares with the old one.
    client.delete_object(Bucket=bucket, Key="a/deleted", VersionId=dict(versions)["a/deleted"])
    restored = client.get_object(Bucket=bucket, Key="a/deleted")
    assert restored["Body"].read() == b"a/deleted"
    assert restored["Metadata"] == {"origin": "a/deleted"}
    set_versioning(client, bucket, "Suspended")
    assert "suspended" in shared_cluster.run_command(*restore, check=False).stderr


def test_restore_keeps_a_public_acl_only_if_the_key_still_has_it(
    shared_cluster: ObservedCluster,
) -> None:
    client = create_boto_client(shared_cluster.read_description())
    bucket = create_versioned_bucket(client)
    acls = ("private", "public-read")
    for acl in acls:
        put_version(client, bucket, acl, b"old", ACL="public-read")
    restore = ("bucket", "restore", bucket, f"--to={finish_second()}")
    for acl in acls:
        put_version(client, bucket, acl, b"new", ACL=acl)
    assert shared_cluster.query_json(*restore)["restored_count"] == 2
    grants = [client.get_object_acl(Bucket=bucket, Key=acl)["Grants"] for acl in acls]
    assert [key_grants[0]["Permission"] for key_grants in grants] == ["FULL_CONTROL", "READ"]
    assert shared_cluster.query_json(*restore)["unchanged_count"] == 2
