"""Access keys stay off the data disks, and keys and the cluster secret are replaced online."""

import contextlib
import json
import secrets
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import JsonObject, run_dodeca
from support.daemon import run_daemon
from support.objects import KIB, ObjectSet, capture_error
from support.observed_cluster import (
    EXIT_FAILURE, EXIT_REFUSED, EXIT_USAGE, ClusterFactory, ObservedCluster,
)
from support.recorded_load import record_load
from support.restarts import RACKS, restart_gateway, restart_racks
from support.s3_client import BUCKET, create_boto_client


def list_node_names(cluster: ObservedCluster) -> list[str]:
    return [node["name"] for node in cluster.list_processes("node")]


def make_recovery_arguments(cluster: ObservedCluster) -> list[str]:
    return [
        f"--cluster-file={cluster.directory / 'cluster.toml'}",
        f"--data-directory={cluster.directory / 'mon6'}",
        f"--listen={cluster.get_process('r06n01')['host']}:7000",
        "--name=mon6",
    ]


def make_recovery_command(cluster: ObservedCluster) -> list[str]:
    node_flag = f"--node-address={cluster.get_process('r01n01')['host']}:7100"
    return ["monitor", "recover", *make_recovery_arguments(cluster), "--rack=r06", node_flag]


@contextlib.contextmanager
def recover_monitors(cluster: ObservedCluster, *flags: str) -> Iterator[None]:
    """Runs a recovered monitor and gw1. Only the nodes are running before."""
    result = run_dodeca(*make_recovery_command(cluster), "--json", *flags)
    arguments = make_recovery_arguments(cluster)
    address = arguments[2].removeprefix("--listen=")
    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace("= []", f'= ["{address}"]'))
    id_flag = f"--id={json.loads(result.stdout)['monitor_id']}"
    with run_daemon(cluster.directory / "mon6.log", "monitor", "run", *arguments, id_flag):
        cluster.control_processes("start", "gw1")
        cluster.wait_until_caught_up()
        yield


def read_with_key(cluster: ObservedCluster, key: JsonObject) -> bytes:
    client = create_boto_client({**cluster.read_description(), **key})
    return bytes(client.get_object(Bucket=BUCKET, Key="key")["Body"].read())


def test_data_disks_hold_no_key_and_a_recovery_restores_every_key(cluster: ObservedCluster) -> None:
    cluster.create_objects().put_object("key", KIB)
    keys = [cluster.query_json("key", "create") for _ in range(3)]
    cluster.run_command("key", "revoke", keys[2]["access_key"])
    expected_body = read_with_key(cluster, keys[0])
    cluster.wait_until_caught_up()
    cluster.control_processes("stop")
    cluster_secret = (cluster.directory / "cluster.secret").read_text().strip()
    for key in [*keys, cluster.read_description(), {"secret_key": cluster_secret}]:
        assert cluster.find_node_files(key["secret_key"]) == []

    cluster.control_processes("start", *list_node_names(cluster))
    with recover_monitors(cluster):
        assert [read_with_key(cluster, key) for key in keys[:2]] == [expected_body] * 2
        assert capture_error(lambda: read_with_key(cluster, keys[2]))[0] == 403


def test_replaced_secret_loses_no_key_with_monitors_and_no_object_without(
    cluster: ObservedCluster,
) -> None:
    cluster.create_objects().put_object("key", KIB)
    expected_body = read_with_key(cluster, {})
    secret_path = cluster.directory / "cluster.secret"
    cluster.control_processes("stop")
    secret_path.write_text(secrets.token_hex(32))
    cluster.run_local("up")
    assert "need another cluster secret" in cluster.read_log("r01n01")
    cluster.control_processes("stop")
    cluster.control_processes("start", *list_node_names(cluster))
    with recover_monitors(cluster):
        assert read_with_key(cluster, {}) == expected_body

    cluster.control_processes("stop")
    (cluster.directory / "mon6").rename(cluster.directory / "mon6-lost")
    secret_path.write_text(secrets.token_hex(32))
    cluster.control_processes("start", *list_node_names(cluster))
    result = run_dodeca(*make_recovery_command(cluster), check=False)
    assert result.returncode == EXIT_REFUSED and "--discard-access-keys" in result.stderr
    with recover_monitors(cluster, "--discard-access-keys"):
        assert cluster.query_json("key", "list")["keys"] == []
        assert read_with_key(cluster, cluster.query_json("key", "create")) == expected_body


@pytest.mark.parametrize("replaces_secret", [False, True])
def test_backup_holds_no_secret_and_a_recovery_restores_every_key(
    cluster: ObservedCluster, scratch_directory: Path, replaces_secret: bool
) -> None:
    cluster.create_objects().put_object("key", KIB)
    key = cluster.query_json("key", "create")
    expected_body = read_with_key(cluster, key)
    backup_path = scratch_directory / "backup"
    cluster.run_command("monitor", "backup", str(backup_path))
    secret_path = cluster.directory / "cluster.secret"
    cluster_secret = secret_path.read_text().strip()
    for secret in (key["secret_key"], cluster.read_description()["secret_key"], cluster_secret):
        for path in (backup_path, *cluster.directory.glob("logs/*.log")):
            assert secret.encode() not in path.read_bytes(), path.name

    cluster.control_processes("stop")
    if replaces_secret:
        secret_path.write_text(secrets.token_hex(32))
        cluster.run_local("up")
        cluster.control_processes("stop")
    cluster.control_processes("start", *list_node_names(cluster))
    with recover_monitors(cluster, f"--backup={backup_path}"):
        assert read_with_key(cluster, key) == expected_body


def test_secret_is_rotated_under_load(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2", uses_cache=True)
    secret_path = cluster.directory / "cluster.secret"
    old_text = secret_path.read_text()
    second_gateway = cluster.read_description()["endpoints"][1].removeprefix("http://")
    result = cluster.run_command("cluster", "rotate-secret", "switch", check=False)
    assert result.returncode == EXIT_FAILURE and "is add, not switch" in result.stderr
    with record_load(cluster) as load:
        for step, next_step in (("add", "switch"), ("switch", "finish"), ("finish", "add")):
            cluster.run_command("cluster", "rotate-secret", step)
            restart_gateway(cluster, load, 0)
            restart_racks(cluster, RACKS[:-1])
            result = cluster.run_command("cluster", "rotate-secret", next_step, check=False)
            assert result.returncode == EXIT_REFUSED
            assert f": r12n01, {second_gateway};" in result.stdout
            restart_racks(cluster, RACKS[-1:])
            restart_gateway(cluster, load, 1)
            load.wait_for_writes()
    assert not any("another cluster secret" in cluster.read_log(f"{rack}n01") for rack in RACKS)

    new_text = secret_path.read_text()
    assert len(new_text) == len(old_text)
    secret_path.write_text(old_text)
    result = cluster.run_command("status", check=False)
    secret_path.write_text(new_text)
    assert result.returncode == EXIT_FAILURE and "different secret" in result.stderr


def test_imported_key_works_within_its_scope(
    shared_cluster: ObservedCluster, tmp_path: Path
) -> None:
    key = {"access_key": "AKIAIMPORTED", "secret_key": "wJalrXUtnFEMI/K7MDENG+bPxRfiCYEXAMPLEKEY"}
    secret_path = tmp_path / "secret"

    def import_key(access_key: str, text: str) -> int:
        secret_path.write_text(text)
        arguments = (access_key, f"--secret-file={secret_path}", "--bucket=imported")
        return shared_cluster.run_command("key", "import", *arguments, check=False).returncode

    assert import_key(key["access_key"], f"\ufeff{key['secret_key']}\r\n\r\n") == 0
    assert import_key(key["access_key"], key["secret_key"]) == 0
    assert import_key(key["access_key"], "another-secret") == EXIT_FAILURE
    for access_key, text in (("A/B/C", "long-enough"), ("EMPTY", ""), ("LINES", "two\nlong-lines")):
        assert import_key(access_key, text) == EXIT_USAGE

    client = create_boto_client({**shared_cluster.read_description(), **key})
    client.create_bucket(Bucket="imported")
    ObjectSet(client, "imported").put_object("key", KIB)
    assert capture_error(lambda: client.create_bucket(Bucket="not-imported"))[0] == 403
