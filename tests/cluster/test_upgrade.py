"""A cluster of an earlier release is upgraded online. `./dev previous-release` builds those."""

import contextlib
import hashlib
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import DODECA_PATH, run_dodeca, wait_until
from support.background_command import (
    make_gate_command,
    make_log_command,
    read_names,
    start_command,
)
from support.bucket_settings import TAGS, allow_origin, verify_allowed_origin
from support.monitor_operator import FOUNDERS, MonitorOperator
from support.objects import KIB, capture_error
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    LATEST_FEATURE_VERSION,
    ClusterFactory,
    ObservedCluster,
)
from support.recorded_load import record_load
from support.releases import RELEASE_PATHS, needs_previous_release, select_binary
from support.restarts import RACKS, restart_gateway, restart_processes, restart_racks
from support.s3_client import BUCKET, create_boto_client

pytestmark = needs_previous_release
for_each_release = pytest.mark.parametrize("old_version", RELEASE_PATHS)


@pytest.fixture
def old_cluster(start_cluster: ClusterFactory, old_version: int) -> Iterator[ObservedCluster]:
    """12 racks of one node, 5 monitors and 2 gateways with a cache, of an earlier release."""
    assert RELEASE_PATHS[old_version].exists(), "run ./dev previous-release"
    select_binary(RELEASE_PATHS[old_version])
    try:
        yield start_cluster("--gateways=2", uses_cache=True)
    finally:
        select_binary(DODECA_PATH)


def expect_refused_upgrade(cluster: ObservedCluster, old_version: int, expected_text: str) -> None:
    result = cluster.run_command("cluster", "upgrade", check=False)
    assert result.returncode == EXIT_REFUSED and expected_text in result.stdout, result
    assert cluster.get_status()["feature_version"] == old_version


def hash_files(directory: Path) -> dict[Path, bytes]:
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def expect_refused_start(cluster: ObservedCluster, old_version: int, role: str, name: str) -> None:
    cluster.control_processes("stop", name)
    expected_hashes = hash_files(cluster.get_data_directory(name))
    config_flag = f"--config={cluster.directory}/config/{name}.toml"
    command = [str(RELEASE_PATHS[old_version]), role, "run", config_flag]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == EXIT_FAILURE
    message = f"format_version={LATEST_FEATURE_VERSION} is not the supported {old_version}"
    assert message in result.stderr
    assert hash_files(cluster.get_data_directory(name)) == expected_hashes
    cluster.control_processes("start", name)


@for_each_release
def test_upgrade_under_load_with_one_downgrade(
    old_cluster: ObservedCluster, old_version: int
) -> None:
    cluster = old_cluster
    with record_load(cluster) as load:
        select_binary(DODECA_PATH)
        expect_refused_upgrade(cluster, old_version, "the leader runs an older release")
        for path in (DODECA_PATH, RELEASE_PATHS[old_version], DODECA_PATH):
            select_binary(path)
            for gateway_index in (1, 0):
                restart_racks(cluster, RACKS[6 - 6 * gateway_index:][:6])
                if path == DODECA_PATH:
                    gateway = f"gw{gateway_index + 1}"
                    blocker = "r07n01" if gateway_index else cluster.get_process(gateway)["host"]
                    expect_refused_upgrade(cluster, old_version, blocker)
                restart_gateway(cluster, load, gateway_index)
                cluster.run_command("config", "set", "scrub_period", f"{20 + gateway_index}d")
                load.wait_for_writes()

        assert "run: dodeca cluster upgrade" in cluster.run_command("status").stdout
        cluster.upgrade_feature_version()
        load.wait_for_writes()

        cluster.request_lease("r01")
        expect_refused_start(cluster, old_version, "node", "r01n01")
        expect_refused_start(cluster, old_version, "monitor", "mon1")
        cluster.release_lease("r01")
        select_binary(RELEASE_PATHS[old_version])
        result = run_dodeca("status", f"--config={cluster.directory}/admin.toml", check=False)
        select_binary(DODECA_PATH)
        assert result.returncode == EXIT_FAILURE and "upgrade this process" in result.stderr
        load.wait_for_writes()
    cluster.verify_full_redundancy()


@pytest.mark.parametrize("old_version", [3])
def test_cors_rules_work_beside_the_previous_release_and_migrate(
    old_cluster: ObservedCluster,
) -> None:
    cluster = old_cluster
    cluster.create_objects()
    description = cluster.read_description()
    client = create_boto_client(description, 1)

    def put_tags() -> None:
        client.put_bucket_tagging(Bucket=BUCKET, Tagging={"TagSet": TAGS})

    select_binary(DODECA_PATH)
    restart_processes(cluster, "gw2")
    for stage, racks in enumerate((RACKS[:0], RACKS[:3], RACKS[3:])):
        restart_racks(cluster, racks)
        for gateway_index in (0, 1):
            origin = f"https://{stage}.{gateway_index}.example"
            allow_origin(description, origin, gateway_index)
            verify_allowed_origin(description, origin)
        assert capture_error(put_tags) == (501, "NotImplemented")
        public_object = {"Bucket": BUCKET, "Key": "public", "ACL": "public-read"}
        assert capture_error(lambda: client.put_object(**public_object))[0] == 501
        # A leader of the previous release would create a key that never expires.
        result = cluster.run_command("key", "create", "--expires=1h", check=False)
        assert "dodeca cluster upgrade" in result.stderr

    restart_processes(cluster, "gw1")
    cluster.upgrade_feature_version()
    put_tags()
    verify_allowed_origin(description, origin)
    assert client.get_bucket_tagging(Bucket=BUCKET)["TagSet"] == TAGS


@for_each_release
def test_previous_release_recovers_the_keys_from_a_backup_of_this_one(
    old_cluster: ObservedCluster, old_version: int, scratch_directory: Path
) -> None:
    objects = old_cluster.create_objects()
    objects.put_object("saved", KIB)
    backup_path = scratch_directory / "backup"
    select_binary(DODECA_PATH)
    old_cluster.run_command("monitor", "backup", str(backup_path))
    assert old_cluster.read_description()["secret_key"].encode() not in backup_path.read_bytes()
    select_binary(RELEASE_PATHS[old_version])
    with contextlib.ExitStack() as stack:
        operator = MonitorOperator(old_cluster, stack)
        operator.destroy_monitors(*FOUNDERS)
        operator.recover_monitors(f"--backup={backup_path}")
        objects.verify_objects()


@pytest.mark.parametrize("old_version", [3])
def test_previous_release_does_not_resume_the_roll_of_this_one(
    old_cluster: ObservedCluster, old_version: int
) -> None:
    log_path, gate_path = old_cluster.directory / "executed", old_cluster.directory / "gate"
    command = f"--exec={make_log_command(log_path)}; {make_gate_command(gate_path)}"
    arguments = ("maintenance", "roll", "--rack=r06", "--rack=r07", "--no-restart", command)
    select_binary(DODECA_PATH)
    with start_command(old_cluster, *arguments) as roll:
        wait_until(log_path.exists, "the first command runs")
        roll.process.send_signal(signal.SIGINT)
        gate_path.touch()
        assert roll.wait_for_report(EXIT_FAILURE)["finished_nodes"] == ["r06n01"]
    select_binary(RELEASE_PATHS[old_version])
    old_cluster.run_command(*arguments)
    assert read_names(log_path) == ["r06n01", "r06n01", "r07n01"]
