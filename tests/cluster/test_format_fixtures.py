"""The present binary reads the files that generate_format_fixture.py wrote with earlier ones."""

import contextlib
import hashlib
import json
import re
import shutil
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import DODECA_PATH, REPOSITORY_ROOT, JsonObject, run_dodeca, wait_until
from support.daemon import run_daemon
from support.objects import capture_error
from support.observed_cluster import ObservedCluster
from support.releases import RELEASE_PATHS, needs_previous_release, select_binary
from support.restarts import restart_processes
from support.s3_client import BotoClient, create_boto_client, send_unsigned_request
from support.versions import list_versions

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests" / "fixtures"
# A daemon that cannot decode a file may log one of these, and recover the content elsewhere.
FALLBACK_PATTERN = r".*(corrupt|torn|truncated|ignoring|renamed file).*"

# The maps contain loopback addresses that another cluster may use, so each test needs the network
# namespace of `firewall`.
pytestmark = pytest.mark.usefixtures("firewall")
MIN_SERVED_VERSION = 3
VERSIONS = [1, 2, 3, 4]


@contextlib.contextmanager
def extract_fixture(
    version: int, directory: Path, suffix: str = ""
) -> Iterator[tuple[ObservedCluster, JsonObject]]:
    """Yields the stopped cluster and its expected content."""
    with tarfile.open(FIXTURE_DIRECTORY / f"format-{version}{suffix}.tar.xz") as archive:
        archive.extractall(directory)
    cluster = ObservedCluster(directory / "cluster")
    try:
        yield cluster, json.loads((directory / "expected.json").read_text())
        for path in cluster.directory.glob("logs/*.log"):
            assert re.search(FALLBACK_PATTERN, cluster.read_log(path.stem)) is None, path.name
    except BaseException:
        cluster.print_diagnostics()
        print("After an intended change of a format, see docs/storage-format.md#format-fixtures")
        raise
    finally:
        run_dodeca("local", "down", f"--dir={cluster.directory}", "--timeout=5s", check=False)


def verify_object(
    client: BotoClient, bucket: str, key: str, expected: JsonObject, **version: str
) -> None:
    location = {"Bucket": bucket, "Key": key, **version}
    response = client.get_object(**location)
    assert hashlib.sha256(response["Body"].read()).hexdigest() == expected["sha256"], key
    assert {name: response[name] for name in expected["headers"]} == expected["headers"], key
    assert client.get_object_tagging(**location)["TagSet"] == expected["tags"], key


def verify_versions(client: BotoClient, bucket: str, versions: list[JsonObject]) -> None:
    """`versions` are in the order of their creation."""
    entries = sorted(reversed(versions), key=lambda version: str(version["key"]))
    for element, is_marker in (("Versions", False), ("DeleteMarkers", True)):
        assert list_versions(client, bucket, element=element) == [
            (entry["key"], entry["id"])
            for entry in entries
            if (entry["object"] is None) == is_marker
        ]
    for entry in entries:
        if entry["object"] is not None:
            verify_object(client, bucket, entry["key"], entry["object"], VersionId=entry["id"])


def verify_access_rules(cluster: ObservedCluster, expected: JsonObject) -> None:
    description = cluster.read_description()
    client = create_boto_client(description)
    for operation, bucket, element, value in expected["bucket_settings"]:
        assert getattr(client, operation)(Bucket=bucket)[element] == value
    for version in expected["locked_versions"]:
        assert capture_error(lambda: client.delete_object(**version))[0] == 403
    for key, status in expected["anonymous_statuses"].items():
        assert send_unsigned_request(description, "GET", key).status == status
    user = create_boto_client({**description, **expected["user_key"]})
    verify_object(user, "archive", "size/9", expected["buckets"]["archive"]["size/9"])
    assert capture_error(lambda: user.get_object(Bucket="archive", Key="multipart"))[0] == 403


def verify_buckets(cluster: ObservedCluster, expected: JsonObject) -> None:
    client = create_boto_client(cluster.read_description())
    assert [entry["Name"] for entry in client.list_buckets()["Buckets"]] == sorted(
        expected["buckets"]
    )
    for bucket, objects in expected["buckets"].items():
        listed_keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]
        assert listed_keys == sorted(key for key in objects if objects[key] is not None)
        for key, expected_object in objects.items():
            if expected_object is None:
                assert capture_error(lambda: client.get_object(Bucket=bucket, Key=key))[0] == 404
            else:
                verify_object(client, bucket, key, expected_object)
    for bucket, versions in expected.get("versions", {}).items():
        verify_versions(client, bucket, versions)
    for bucket, rules in expected["cors_rules"].items():
        assert client.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules


def complete_and_verify_upload(cluster: ObservedCluster, expected: JsonObject) -> None:
    client = create_boto_client(cluster.read_description())
    upload = expected["upload"]["parameters"]
    [part] = client.list_parts(**upload)["Parts"]
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]}]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    expected_object = {"sha256": expected["upload"]["sha256"], "headers": {}, "tags": []}
    expected["buckets"][upload["Bucket"]][upload["Key"]] = expected_object
    verify_buckets(cluster, expected)


def verify_cluster(cluster: ObservedCluster, expected: JsonObject) -> None:
    verify_buckets(cluster, expected)
    if "access" in expected:
        verify_access_rules(cluster, {**expected, **expected["access"]})
    for name, value in expected["settings"].items():
        assert cluster.query_json("config", "get", name)["value"] == value
    for key, expected_key in zip(
        cluster.query_json("key", "list")["keys"], expected["keys"], strict=True
    ):
        assert expected_key.items() <= key.items()
    cluster.verify_full_redundancy()
    # Afterwards the cluster aborts the upload as abandoned.
    if time.time() < expected["upload"]["min_expiry_time"]:
        complete_and_verify_upload(cluster, expected)
        expected["upload"]["min_expiry_time"] = 0


def list_rebuilt_nodes(cluster: ObservedCluster) -> list[str]:
    names = [process["name"] for process in cluster.list_processes("node")]
    return [name for name in names if "rebuilding the index" in cluster.read_log(name)]


@pytest.mark.parametrize("version", VERSIONS)
def test_cluster_starts_and_decodes_every_object(version: int, scratch_directory: Path) -> None:
    with extract_fixture(version, scratch_directory) as (cluster, expected):
        cluster.run_local("up")
        verify_cluster(cluster, expected)
        assert list_rebuilt_nodes(cluster) == []
        cluster.verify_full_redundancy()
        for racks in (("r04", "r05", "r06", "r07"), ("r09", "r10", "r11", "r12")):
            cluster.control_processes("kill", *racks)
            verify_buckets(cluster, expected)
            cluster.control_processes("start", *racks)
            cluster.wait_until_caught_up()


@pytest.mark.parametrize("version", VERSIONS)
def test_index_is_rebuilt_from_the_segments(version: int, scratch_directory: Path) -> None:
    with extract_fixture(version, scratch_directory) as (cluster, expected):
        for path in cluster.directory.glob("*/index"):
            shutil.rmtree(path)
        cluster.run_local("up", "--set=accept_unverified_indexes=true")
        verify_cluster(cluster, expected)
        assert len(list_rebuilt_nodes(cluster)) == 12


@pytest.mark.parametrize("version", VERSIONS)
def test_monitors_are_recovered_from_the_backup_and_the_map_journals(
    version: int, scratch_directory: Path
) -> None:
    with extract_fixture(version, scratch_directory) as (cluster, expected):
        names = [node["name"] for node in cluster.list_processes("node")]
        cluster.stopped_names.update([*names, "gw1"])
        cluster.control_processes("start", *names)
        address = f"{cluster.get_process('r06n01')['host']}:7000"
        cluster_file = cluster.directory / "cluster.toml"
        (cluster.directory / "mon6").mkdir()
        arguments = (
            f"--cluster-file={cluster_file}",
            f"--data-directory={cluster.directory / 'mon6'}",
            f"--listen={address}",
            "--name=mon6",
        )
        backup_flag = f"--backup={scratch_directory / 'backup'}"
        result = run_dodeca("monitor", "recover", *arguments, backup_flag, "--rack=r06", "--json")
        cluster_file.write_text(cluster_file.read_text().replace("= []", f'= ["{address}"]'))
        id_flag = f"--id={json.loads(result.stdout)['monitor_id']}"
        with run_daemon(scratch_directory / "mon6.log", "monitor", "run", *arguments, id_flag):
            cluster.control_processes("start", "gw1")
            cluster.verify_full_redundancy()
            verify_cluster(cluster, expected)


@pytest.mark.parametrize("version", VERSIONS)
def test_upgraded_cluster_decodes_every_object(version: int, scratch_directory: Path) -> None:
    with extract_fixture(version, scratch_directory) as (cluster, expected):
        cluster.run_local("up")
        assert cluster.get_status()["feature_version"] == max(version, MIN_SERVED_VERSION)
        cluster.upgrade_feature_version()
        expected_counts = {
            name: sum(entry is not None for entry in objects.values())
            for name, objects in expected["buckets"].items()
        }
        for name, versions in expected.get("versions", {}).items():
            expected_counts[name] = sum(entry["object"] is not None for entry in versions)

        def has_counted_objects() -> bool:
            buckets = cluster.query_json("bucket", "list")["buckets"]
            return {entry["name"]: entry["object_count"] for entry in buckets} == expected_counts

        wait_until(has_counted_objects, "the usage includes the objects of the old format")
        cluster.run_local("down")
        cluster.run_local("up")
        verify_cluster(cluster, expected)


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("keeps_indexes", [True, False])
def test_unfinished_work_has_no_effect(
    version: int, keeps_indexes: bool, scratch_directory: Path
) -> None:
    with extract_fixture(version, scratch_directory, "-interrupted") as (cluster, expected):
        if not keeps_indexes:
            for path in cluster.directory.glob("*/index"):
                shutil.rmtree(path)
        cluster.run_local("up", "--set=accept_unverified_indexes=true")
        verify_cluster(cluster, expected)
        assert len(list_rebuilt_nodes(cluster)) == (0 if keeps_indexes else 13)
        cluster.upgrade_feature_version()
        cluster.run_local("down")
        cluster.run_local("up")
        verify_cluster(cluster, expected)


@needs_previous_release
def test_processes_wait_until_a_running_cluster_leaves_version_2(
    scratch_directory: Path,
) -> None:
    remedy = "start the monitors and nodes with this release"
    with extract_fixture(2, scratch_directory) as (cluster, expected):
        select_binary(RELEASE_PATHS[3])
        try:
            cluster.run_local("up")
        finally:
            select_binary(DODECA_PATH)
        cluster.control_processes("stop", "r12n01", "gw1")
        cluster.control_processes("start", "r12n01", "gw1")
        for name in ("r12n01", "gw1"):
            wait_until(lambda: remedy in cluster.read_log(name), f"{name} names the remedy")
        assert "registered as" not in cluster.read_log("r12n01").split(remedy, 1)[1]
        roll = ("maintenance", "roll", "--all", "--dry-run", "--timeout=2s")
        assert remedy in cluster.run_command(*roll, check=False).stderr

        restart_processes(cluster, "mon1", "mon2", "mon3")
        cluster.wait_for_status(
            lambda status: status["feature_version"] == MIN_SERVED_VERSION, "the version is raised"
        )
        cluster.verify_full_redundancy()
        verify_cluster(cluster, expected)


def test_start_of_format_1_erases_the_clear_text_keys(scratch_directory: Path) -> None:
    with extract_fixture(1, scratch_directory) as (cluster, _):
        secret_key = cluster.read_description()["secret_key"]
        archive_path = cluster.directory / "r02n01" / "map.journal"
        assert secret_key.encode() in archive_path.read_bytes()
        shutil.copy(archive_path, archive_path.with_name("doubtful-1-map.journal"))
        linked_path = cluster.directory / "replaced-archive"
        linked_path.hardlink_to(archive_path)
        cluster.run_local("up")
        wait_until(lambda: not cluster.find_node_files(secret_key), "no disk has the key")
        assert secret_key.encode() not in linked_path.read_bytes()
