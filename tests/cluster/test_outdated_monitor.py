"""A monitor of the previous release in a cluster of the latest feature version."""

import shutil
import subprocess

from support.observed_cluster import EXIT_FAILURE, LATEST_FEATURE_VERSION, ObservedCluster
from support.releases import PREVIOUS_PATH, needs_previous_release


@needs_previous_release
def test_outdated_monitor_on_an_empty_directory_exits(cluster: ObservedCluster) -> None:
    assert cluster.get_status()["feature_version"] == LATEST_FEATURE_VERSION
    cluster.control_processes("stop", "mon5")
    shutil.rmtree(cluster.get_data_directory("mon5"))
    cluster.get_data_directory("mon5").mkdir()
    config_flag = f"--config={cluster.directory}/config/mon5.toml"
    command = [str(PREVIOUS_PATH), "monitor", "run", config_flag]

    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30, check=False
    )
    assert result.returncode == EXIT_FAILURE and "upgrade this monitor" in result.stderr
    cluster.control_processes("start", "mon5")
    assert cluster.wait_until_healthy()["monitors"]["in_quorum"] == 5
