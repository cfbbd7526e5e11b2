"""The daemons under the system call filter of the packaged units."""

import sys
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, run_dodeca
from support.observed_cluster import ClusterFactory

FILTER_COMMAND = (
    sys.executable,
    str(Path(__file__).parent / "support" / "system_call_filter.py"),
    str(REPOSITORY_ROOT / "packaging" / "systemd" / "common.conf"),
)


def test_daemons_make_no_call_that_the_packaged_filter_refuses(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--node-capacity=64MiB")
    cluster.control_processes("stop")
    run_dodeca("local", "start", f"--dir={cluster.directory}", prefix=FILTER_COMMAND)
    cluster.stopped_names.clear()
    for process in cluster.read_description()["processes"]:
        assert "Seccomp:\t2" in Path(f"/proc/{process['pid']}/status").read_text()
    cluster.wait_until_caught_up()
    objects = cluster.create_objects()
    objects.put_mixed_objects("first")
    objects.change_objects("second")
    objects.verify_objects()
    cluster.verify_full_redundancy()
    cluster.control_processes("stop")  # Fails if a process has exited.
