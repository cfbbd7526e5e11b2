"""An unreadable index is rebuilt, but only while other owners can verify the result."""

import subprocess
from pathlib import Path

from harness.cluster import DODECA_PATH
from support.observed_cluster import EXIT_FAILURE, ObservedCluster, list_health_codes

REBUILD_MESSAGE = "rebuilding the index from the log"


def make_index_unreadable(cluster: ObservedCluster, node: str) -> Path:
    """The first page of a process is not mapped, so a read of it fails with EIO."""
    path = cluster.get_data_directory(node) / "index" / "CURRENT"
    path.rename(cluster.directory / f"{node}-CURRENT")
    path.symlink_to("/proc/self/mem")
    return path


def test_one_unreadable_index_is_rebuilt(cluster: ObservedCluster) -> None:
    node = "r07n01"
    objects = cluster.create_objects()
    objects.put_mixed_objects("object", 20)
    cluster.control_processes("stop", node)
    cluster.wait_until_down(node)
    make_index_unreadable(cluster, node)
    cluster.control_processes("start", node)
    cluster.verify_full_redundancy()
    assert REBUILD_MESSAGE in cluster.read_log(node)
    cluster.wait_for_status(lambda status: "DISK_ERRORS" in list_health_codes(status), "a warning")


def test_transient_error_on_all_nodes_discards_no_index(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("object", 20)
    nodes = [node["name"] for node in cluster.get_status()["nodes"]]
    cluster.control_processes("stop", *nodes)
    cluster.wait_until_down(*nodes)
    for node in nodes:
        path = make_index_unreadable(cluster, node)
        config_path = cluster.directory / "config" / f"{node}.toml"
        command = [str(DODECA_PATH), "node", "run", f"--config={config_path}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert result.returncode == EXIT_FAILURE and "not rebuilt yet" in result.stderr
        (cluster.directory / f"{node}-CURRENT").rename(path)
    cluster.control_processes("start", *nodes)
    cluster.verify_full_redundancy()
    assert not any(REBUILD_MESSAGE in cluster.read_log(node) for node in nodes)
    objects.verify_objects()
