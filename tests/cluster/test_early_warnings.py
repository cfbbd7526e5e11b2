"""Trouble is reported before it stops anything, and a process that must exit does so cleanly."""

import fcntl
import os
import resource
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.daemon import run_daemon
from support.monitoring import MonitoringClient
from support.objects import MIB
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    list_health_codes,
)
from support.private_mounts import fill_file_system, mount_ext4, mount_tmpfs

NODE = "r07n01"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def wait_for_health_message(cluster: ObservedCluster, code: str) -> str:
    status = cluster.wait_for_status(lambda status: code in list_health_codes(status), code)
    return str(status["health_checks"][list_health_codes(status).index(code)]["message"])


def copy_to_file_system(cluster: ObservedCluster, name: str, file_system: Path) -> list[str]:
    """Stops a process, and returns the arguments that run it on a copy of its data."""
    cluster.control_processes("stop", name)
    shutil.copytree(cluster.get_data_directory(name), file_system / "data")
    process = cluster.get_process(name)
    return [process["role"], "run", f"--config={process['config_file']}",
            f"--data-directory={file_system}/data"]


def shut_down_file_system(path: Path) -> None:
    """Makes every operation on the result of mount_ext4 fail, as after the loss of its device."""
    assert path.stat().st_dev != path.parent.stat().st_dev, f"path={path} is no private mount"
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def test_certificate_is_reported_until_it_is_renewed(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--https")
    path = cluster.directory / "gateway.crt"
    valid_certificate = path.read_bytes()
    command = ["openssl", "x509", "-signkey", str(cluster.directory / "gateway.key"), "-days", "0"]
    result = subprocess.run(command, input=valid_certificate, capture_output=True, check=True)
    cluster.control_processes("stop", "gw1")  # A running gateway would keep its valid certificate.
    path.write_bytes(result.stdout)
    cluster.control_processes("start", "gw1")
    assert "tls_certificate expired" in wait_for_health_message(cluster, "CERTIFICATE_INVALID")
    metrics = MonitoringClient(cluster).fetch_metrics(cluster.get_leader())
    assert metrics["dodeca_cluster_certificate_remaining_seconds"] <= 0
    path.write_bytes(valid_certificate)
    cluster.wait_until_healthy()


def test_monitor_warns_before_its_disk_is_full(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    log_path = scratch_directory / "monitor.log"
    with mount_tmpfs(scratch_directory / "disk", 64 * MIB) as file_system:
        with run_daemon(log_path, *copy_to_file_system(cluster, "mon5", file_system)) as monitor:
            assert "mon5" in wait_for_health_message(cluster, "MONITOR_DISK_LOW")
            fill_file_system(file_system)

            def has_exited() -> bool:
                cluster.run_command("key", "create", f"--description={'x' * 200}")
                return monitor.poll() is not None

            wait_until(has_exited, "the monitor has exited")
    assert monitor.returncode == EXIT_FAILURE and "No space left" in log_path.read_text()


@pytest.mark.parametrize("fault", ["device-lost", "file-size-limit", "immutable-directory"])
def test_lease_does_not_rely_on_a_disk_that_cannot_write(
    cluster: ObservedCluster, scratch_directory: Path, fault: str
) -> None:
    objects = cluster.create_objects()
    log_path = scratch_directory / "node.log"
    with mount_ext4(scratch_directory / "disk", 512 * MIB) as file_system:
        with run_daemon(log_path, *copy_to_file_system(cluster, NODE, file_system)) as node:
            wait_until(cluster.has_all_pieces, "the node has caught up")
            objects.put_mixed_objects("before")
            cluster.run_command("audit")
            if fault == "device-lost":
                shut_down_file_system(file_system)
            elif fault == "file-size-limit":
                resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1024, 1024))
            else:
                subprocess.run(["chattr", "+i", file_system / "data"], check=True)
            assert cluster.request_lease("r08", "r09", check=False).returncode == EXIT_REFUSED
            assert NODE in wait_for_health_message(cluster, "DISK_FAILED")
            objects.put_mixed_objects("after")
    assert node.returncode in (0, EXIT_FAILURE), log_path.read_text()
    objects.verify_objects()
