"""This load takes every core, so `./dev test` runs it after the other tests."""

import os
import subprocess
import time

import pytest

from harness.cluster import REPOSITORY_ROOT
from support.observed_cluster import EXIT_REFUSED, ClusterFactory, list_health_codes

WARM_UP_DURATION_S = 12


@pytest.mark.skipif("PYTEST_XDIST_WORKER" in os.environ, reason="it needs an idle machine")
def test_lease_is_granted_while_two_nodes_share_a_cpu(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--node-capacity=4GiB", uses_cache=True)
    cpu = str(min(os.sched_getaffinity(0)))
    for name in ("r07n01", "r08n01"):
        command = ["taskset", "-apc", cpu, str(cluster.get_process(name)["pid"])]
        subprocess.run(command, capture_output=True, check=True)
    description = cluster.read_description()
    command = [
        f"{REPOSITORY_ROOT}/build/release/s3load",
        f"--endpoints={description['endpoints'][0].removeprefix('http://')}",
        f"--workload={REPOSITORY_ROOT}/bench/s3load/workloads/small-put.json",
        *("--bucket=load", "--connections=1536", "--duration=40"),
    ]
    environment = {
        "AWS_ACCESS_KEY_ID": description["access_key"],
        "AWS_SECRET_ACCESS_KEY": description["secret_key"],
    }
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as load:
        try:
            assert any("timed phase started" in line for line in load.stderr or [])
            time.sleep(WARM_UP_DURATION_S)
            health_codes = list_health_codes(cluster.get_status())
            result = cluster.request_lease("r10", check=False)
        finally:
            load.kill()
    cluster.control_processes("kill")
    assert result.returncode in (0, EXIT_REFUSED), result
    assert result.returncode == 0 or "NODE_SLOW" in health_codes, result.stdout
