"""A deployed daemon refuses a file system that can lose synced data."""

import subprocess
from pathlib import Path

import pytest

from harness.cluster import DODECA_PATH
from support.observed_cluster import EXIT_FAILURE, ObservedCluster

DEPLOYED_HOST = "192.0.2.1"
DEFECT_TEXT = "can lose synced data"
MAKE_EXT4 = "truncate -s 64M image; /usr/sbin/mkfs.ext4 -q image"
MOUNT_EXT4 = f"{MAKE_EXT4}; mount -o loop image disk"
MOUNT_OVERLAY = (
    f"{MOUNT_EXT4}; cd disk; mkdir lower upper work; "
    "mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work{} overlay ../disk; cd .."
)
MOUNT_IMAGE_IN_MEMORY = (
    "mkdir memory; mount -t tmpfs tmpfs memory; truncate -s 64M memory/image; "
    "/usr/sbin/mkfs.ext4 -q memory/image; mount -o loop memory/image disk"
)
# Replaces /sys/dev/block by a mock, in which the device of "disk" is {0}.
MOCK_DEVICE = (
    f"{MOUNT_EXT4}; mkdir -p block zram0 ram1p1 dm-0/slaves; ln -s ../../ram1p1 dm-0/slaves; "
    'ln -s "$PWD/{0}" "block/$(mountpoint -d disk)"; mount --bind block /sys/dev/block'
)
# Each has a script that mounts the directory "disk", and the expected text of the refusal.
MOUNTS = {
    "ext4": (MOUNT_EXT4, None),
    "xfs": ("truncate -s 320M image; /usr/sbin/mkfs.xfs -q image; mount -o loop image disk", None),
    "overlay": (MOUNT_OVERLAY.format(""), None),
    "tmpfs": ("mount -t tmpfs tmpfs disk", "is on tmpfs"),
    "ramfs": ("mount -t ramfs ramfs disk", "is on ramfs"),
    "zram": (MOCK_DEVICE.format("zram0"), "is on the RAM disk zram0"),
    "volume-on-ram-disk": (MOCK_DEVICE.format("dm-0"), "is on the RAM disk ram1p1"),
    "loop-on-tmpfs": (MOUNT_IMAGE_IN_MEMORY, " on tmpfs"),
    "nobarrier": (f"{MAKE_EXT4}; mount -o loop,nobarrier image disk", "option nobarrier"),
    "barrier=0": (f"{MAKE_EXT4}; mount -o loop,barrier=0 image disk", "option nobarrier"),
    "nobarrier-in-superblock": (
        f"{MAKE_EXT4}; /usr/sbin/tune2fs -o nobarrier image; mount -o loop image disk",
        "option nobarrier",
    ),
    "ext4-without-journal": (
        f"{MAKE_EXT4} -O ^has_journal; mount -o loop image disk",
        "tune2fs -O has_journal",
    ),
    "volatile-overlay": (MOUNT_OVERLAY.format(",volatile"), "volatile"),
}
NODE_ARGUMENTS = ("node", "run", "--name=node", "--rack=rack", "--capacity=64MiB")


def run_failing_daemon(
    cluster: ObservedCluster, directory: Path, mount_script: str, *arguments: str
) -> list[str]:
    """Returns the lines of its log. No directory is formatted, so the start of a node fails."""
    (directory / "disk").mkdir(parents=True)
    if subprocess.check_output(["stat", "-fc%T", directory], text=True).strip() == "tmpfs":
        pytest.skip(f"every image in directory={directory} is refused, because it is in memory")
    mount_script += "; /usr/sbin/ip link set lo up"
    mount_script += f"; /usr/sbin/ip address add {DEPLOYED_HOST} dev lo"
    command = [
        "unshare", "--mount", "--net", "sh", "-ec", f'{mount_script}; echo ready; exec "$@"', "sh",
        str(DODECA_PATH), *arguments, f"--cluster-file={cluster.directory / 'cluster.toml'}",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, cwd=directory)
    if "ready" not in result.stdout:
        pytest.skip(f"cannot mount the file system in a private namespace: {result.stderr}")
    assert result.returncode == EXIT_FAILURE, result.stderr
    return result.stderr.splitlines()


@pytest.mark.parametrize("mount", MOUNTS)
@pytest.mark.parametrize("host", [DEPLOYED_HOST, "127.0.0.1"])
def test_node_refuses_an_unsafe_file_system_unless_it_listens_on_loopback(
    shared_cluster: ObservedCluster, scratch_directory: Path, mount: str, host: str
) -> None:
    script, expected_text = MOUNTS[mount]
    arguments = (*NODE_ARGUMENTS, "--data-directory=disk", f"--listen={host}:1")
    lines = run_failing_daemon(shared_cluster, scratch_directory, script, *arguments)
    defect_lines = [line for line in lines if DEFECT_TEXT in line]
    if expected_text is None:
        assert defect_lines == []
        return
    assert len(defect_lines) == 1 and expected_text in defect_lines[0], lines
    assert (DEFECT_TEXT in lines[-1]) == (host == DEPLOYED_HOST), lines


@pytest.mark.parametrize("mount", ["tmpfs", "nobarrier"])
def test_deployed_node_refuses_an_unsafe_fast_directory(
    shared_cluster: ObservedCluster, scratch_directory: Path, mount: str
) -> None:
    script, expected_text = MOUNTS[mount]
    script = f"mkdir -p data/disk; (cd data; {MOUNT_EXT4}); {script}"
    arguments = (
        *NODE_ARGUMENTS, "--data-directory=data/disk", "--fast-directory=disk",
        "--fast-capacity=8MiB", f"--listen={DEPLOYED_HOST}:1",
    )
    lines = run_failing_daemon(shared_cluster, scratch_directory, script, *arguments)
    assert expected_text is not None and expected_text in lines[-1], lines


@pytest.mark.parametrize("mount", ["tmpfs", "nobarrier"])
def test_deployed_monitor_refuses_an_unsafe_file_system(
    shared_cluster: ObservedCluster, scratch_directory: Path, mount: str
) -> None:
    script, expected_text = MOUNTS[mount]
    arguments = (
        "monitor", "run", "--name=added", "--id=9", "--data-directory=disk",
        f"--listen={DEPLOYED_HOST}:1",
    )
    lines = run_failing_daemon(shared_cluster, scratch_directory, script, *arguments)
    assert expected_text is not None and expected_text in lines[-1], lines
