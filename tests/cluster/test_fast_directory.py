"""Nodes with a fast directory beside their data directory."""

import shutil

import pytest

from harness.cluster import run_dodeca, wait_until
from support.objects import MIB, ObjectSet
from support.observed_cluster import EXIT_FAILURE, EXIT_USAGE, ClusterFactory, ObservedCluster

NODE = "r07n01"
LARGE_OBJECT_SIZES = [5 * MIB] * 8


def get_config_flag(cluster: ObservedCluster) -> str:
    return f"--config={cluster.get_process(NODE)['config_file']}"


def count_cold_bytes(cluster: ObservedCluster) -> int:
    paths = cluster.get_data_directory(NODE).glob("segment-cold-" + "?" * 12)
    return sum(path.stat().st_size for path in paths)


def put_large_objects(cluster: ObservedCluster, objects: ObjectSet) -> None:
    objects.put_objects("large", LARGE_OBJECT_SIZES)
    wait_until(lambda: count_cold_bytes(cluster) > 4 * MIB, "large pieces leave the fast directory")


def verify_without_other_nodes(cluster: ObservedCluster, objects: ObjectSet) -> None:
    cluster.verify_full_redundancy()
    cluster.control_processes("stop", "r08n01", "r09n01", "r10n01", "r11n01")
    objects.verify_objects()


def test_existing_node_gains_a_fast_directory(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    cluster.verify_full_redundancy()
    catch_up_bytes = cluster.get_traffic("catch_up_bytes")
    with open(cluster.get_process(NODE)["config_file"], "a") as config:
        config.write(f'fast_directory = "../{NODE}-fast"\nfast_capacity = "8MiB"\n')
    run_dodeca("node", "format", get_config_flag(cluster))  # While the node runs.
    cluster.control_processes("stop", NODE)
    cluster.control_processes("start", NODE)
    cluster.verify_full_redundancy()
    assert not (cluster.get_data_directory(NODE) / "index").exists()
    assert cluster.get_traffic("rebuilt_bytes") == 0
    assert cluster.get_traffic("catch_up_bytes") <= catch_up_bytes
    put_large_objects(cluster, objects)
    verify_without_other_nodes(cluster, objects)


@pytest.mark.parametrize("name", [NODE, f"{NODE}-fast"])
def test_replaced_directory_is_refilled_with_only_its_own_pieces(
    start_cluster: ClusterFactory, name: str
) -> None:
    cluster = start_cluster("--fast-capacity=8MiB")
    objects = cluster.create_objects()
    put_large_objects(cluster, objects)
    objects.put_objects("small", [400_000] * 20)
    cluster.verify_full_redundancy()
    cluster.control_processes("stop", NODE)
    piece_bytes = sum(len(body or b"") for body in objects.bodies.values()) // 8
    cold_bytes = count_cold_bytes(cluster)
    shutil.rmtree(cluster.directory / name)
    (cluster.directory / name).mkdir()
    result = run_dodeca("node", "run", get_config_flag(cluster), check=False, timeout_s=60)
    assert result.returncode == EXIT_FAILURE and "is not formatted" in result.stderr
    run_dodeca("node", "format", get_config_flag(cluster))
    cluster.control_processes("start", NODE)
    cluster.verify_full_redundancy()
    expected_bytes = cold_bytes if name == NODE else piece_bytes - cold_bytes
    cluster.wait_for_status(
        lambda status: status["traffic"]["rebuilt_bytes"] == pytest.approx(expected_bytes, rel=0.1),
        f"rebuilt_bytes is {expected_bytes}",
    )
    verify_without_other_nodes(cluster, objects)


def test_node_refuses_a_wrong_fast_directory(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--fast-capacity=8MiB")
    cluster.control_processes("stop", NODE, "r08n01")
    for name, message in (("r08n01-fast", "belongs to node=r08n01"), (f"{NODE}/fast", "separate")):
        flags = (get_config_flag(cluster), f"--fast-directory={cluster.directory / name}")
        result = run_dodeca("node", "run", *flags, check=False, timeout_s=60)
        assert result.returncode in (EXIT_FAILURE, EXIT_USAGE) and message in result.stderr
    cluster.control_processes("start", NODE, "r08n01")
    cluster.verify_full_redundancy()
