"""A monitor of the previous release in a cluster of the latest feature version."""

import contextlib
import os
import shutil
import subprocess

import pytest

from harness.cluster import REPOSITORY_ROOT, wait_until
from support.known_bugs import check_known_bug, expect_known_bug
from support.monitor_operator import FOUNDERS
from support.observed_cluster import LATEST_FEATURE_VERSION, ObservedCluster


@pytest.mark.skipif(
    bool(os.environ.get("DODECA_TEST_SKIP_UPGRADE")), reason="DODECA_TEST_SKIP_UPGRADE is set"
)
@expect_known_bug("M6")
def test_outdated_monitor_on_an_empty_directory_exits(cluster: ObservedCluster) -> None:
    assert cluster.get_status()["feature_version"] == LATEST_FEATURE_VERSION
    cluster.control_processes("stop", "mon5")
    shutil.rmtree(cluster.get_data_directory("mon5"))
    cluster.get_data_directory("mon5").mkdir()
    binary = REPOSITORY_ROOT / "build" / "previous-release" / "dodeca"
    command = [str(binary), "monitor", "run", f"--config={cluster.directory}/config/mon5.toml"]
    host = cluster.get_process("mon5")["host"]
    message = f"cannot authenticate with the monitor at address={host}:"

    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as monitor:
        try:
            wait_until(
                lambda: monitor.poll() is not None
                or any(message in cluster.read_log(name) for name in FOUNDERS),
                "mon5 has exited, or the leader has logged its refusal",
            )
            with contextlib.suppress(subprocess.TimeoutExpired):
                monitor.wait(timeout=3)
            check_known_bug(monitor.poll() is not None, "mon5 keeps running outside the quorum")
        finally:
            monitor.kill()
