"""A node on a real file system survives the loss of the page cache and of the disk's cache."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.objects import KIB, MIB, ObjectSet
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.private_mounts import hold_namespace

NODE = "r07n01"
DISK_SIZE = 320 * MIB
SERVER_PATH = Path(__file__).parent / "support" / "volatile_disk.py"
MKFS_COMMANDS = {
    "ext4": ("mkfs.ext4", "-q"),
    "ext4-without-journal": ("mkfs.ext4", "-q", "-O", "^has_journal"),
    "xfs": ("mkfs.xfs", "-q"),
}
# The file system is in a nested namespace. Otherwise the FUSE server could be the last process in
# it, and would wait in its exit for the writes of the unmount.
VOLATILE_MOUNT_SCRIPT = """
mkdir "$1.fuse"
setpriv --pdeathsig KILL "$3" "$4" "$1.img" "$1.fuse" >&2 &
until [ -e "$1.fuse/disk" ]; do kill -0 $!; sleep 0.1; done
exec unshare --mount sh -ec 'mount -o "loop,$2" "$1.fuse/disk" "$1"; echo ready; read _' sh "$@"
:"""


def format_disk(mount_point: Path, file_system: str) -> None:
    mount_point.mkdir()
    with open(f"{mount_point}.img", "wb") as image:
        image.truncate(DISK_SIZE)
    program, *flags = MKFS_COMMANDS[file_system]
    subprocess.run([f"/usr/sbin/{program}", *flags, image.name], check=True)


@contextlib.contextmanager
def mount_image(mount_point: Path) -> Iterator[Path]:
    script = 'mount -o loop "$1.img" "$1"'
    with hold_namespace(script, str(mount_point), is_root_required=True) as root:
        yield root / mount_point.relative_to("/")


@contextlib.contextmanager
def mount_volatile_image(mount_point: Path, options: str) -> Iterator[Path]:
    arguments = (str(mount_point), options, sys.executable, str(SERVER_PATH))
    with hold_namespace(VOLATILE_MOUNT_SCRIPT, *arguments, is_root_required=True) as root:
        yield root / mount_point.relative_to("/")


def link_data_directory(cluster: ObservedCluster, target: Path) -> None:
    cluster.get_data_directory(NODE).unlink(missing_ok=True)
    cluster.get_data_directory(NODE).symlink_to(target)


def write_objects_and_cut_power(
    cluster: ObservedCluster, mount_point: Path, journal_fault: str | None
) -> ObjectSet:
    """Each write is acknowledged by exactly 10 nodes, one of which is NODE."""
    objects = cluster.create_objects()
    cluster.control_processes("stop", NODE)
    # Every entry of a new journal is an overwrite of synced blocks.
    (cluster.get_data_directory(NODE) / "log.journal").unlink()
    with mount_image(mount_point) as root:
        shutil.move(cluster.get_data_directory(NODE), root / "data")
    with mount_volatile_image(mount_point, "rw") as root:
        link_data_directory(cluster, root / "data")
        cluster.control_processes("start", NODE)
        cluster.verify_full_redundancy()
        cluster.control_processes("kill", "r08n01", "r09n01")
        objects.put_objects("large", [5 * MIB] * 2)
        journal = root / "data" / "log.journal"
        if journal_fault == "truncated":
            os.truncate(journal, 0)
        elif journal_fault == "renamed":
            journal.rename(root / "log.journal")
            subprocess.run(["sync", "--file-system", root], check=True)
        objects.put_objects("small", [3 * KIB] * 40)
        Path(f"{mount_point}.img.off").touch()
        cluster.control_processes("kill", NODE)
    return objects


@pytest.mark.parametrize(
    ("file_system", "journal_fault"),
    [*((name, None) for name in MKFS_COMMANDS), ("ext4", "truncated"), ("ext4", "renamed")],
)
def test_acknowledged_pieces_survive_the_loss_of_the_disk_cache(
    cluster: ObservedCluster, scratch_directory: Path, file_system: str, journal_fault: str | None
) -> None:
    mount_point = scratch_directory / "disk"
    format_disk(mount_point, file_system)
    objects = write_objects_and_cut_power(cluster, mount_point, journal_fault)
    if file_system.startswith("ext4"):
        result = subprocess.run(["/usr/sbin/e2fsck", "-fy", f"{mount_point}.img"])
        assert result.returncode in (0, 1)
    # The 7 remaining nodes cannot repair a piece of NODE.
    cluster.control_processes("kill", "r10n01", "r11n01")
    with mount_image(mount_point) as root:
        link_data_directory(cluster, root / "data")
        cluster.control_processes("start", NODE)
        objects.verify_objects()
        cluster.control_processes("stop", NODE)


@pytest.mark.parametrize("name", [NODE, f"{NODE}-fast"])
def test_pieces_survive_the_loss_of_the_cache_of_either_directory(
    start_cluster: ClusterFactory, scratch_directory: Path, name: str
) -> None:
    cluster = start_cluster("--fast-capacity=8MiB")
    objects = cluster.create_objects()
    path = cluster.directory / name
    mount_point = scratch_directory / "disk"
    format_disk(mount_point, "ext4")
    cluster.control_processes("stop", NODE)
    with mount_image(mount_point) as root:
        shutil.move(path, root / "data")
    with mount_volatile_image(mount_point, "rw") as root:
        path.symlink_to(root / "data")
        cluster.control_processes("start", NODE)
        cluster.verify_full_redundancy()
        cluster.control_processes("kill", "r08n01", "r09n01")
        objects.put_objects("large", [5 * MIB] * 6)
        wait_until(lambda: "removed file" in cluster.read_log(NODE), "a demotion frees a segment")
        objects.put_objects("small", [3 * KIB] * 40)
        cluster.control_processes("kill", NODE)
        Path(f"{mount_point}.img.off").touch()
    cluster.control_processes("kill", "r10n01", "r11n01")
    with mount_image(mount_point) as root:
        path.unlink()
        path.symlink_to(root / "data")
        cluster.control_processes("start", NODE)
        objects.verify_objects()
        cluster.control_processes("stop", NODE)
