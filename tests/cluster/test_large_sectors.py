"""A node works on a disk whose logical sectors are larger than a page."""

import shutil
from pathlib import Path

from support.observed_cluster import ObservedCluster
from support.private_mounts import hold_namespace

# The test is skipped on a kernel that cannot mount this file system.
MOUNT_SCRIPT = """
truncate -s 320M "$1.img"
device=$(/usr/sbin/losetup --find --show --sector-size 8192 "$1.img")
/usr/sbin/mkfs.xfs -q -b size=8192 "$device" && mount "$device" "$1"
/usr/sbin/losetup --detach "$device"
mountpoint -q "$1" """


def test_audit_passes_on_a_disk_with_8_kib_sectors(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    node = "r07n01"
    objects = cluster.create_objects()
    mount_point = scratch_directory / "disk"
    mount_point.mkdir()
    with hold_namespace(MOUNT_SCRIPT, str(mount_point), is_root_required=True) as root:
        directory = root / mount_point.relative_to("/") / "data"
        cluster.control_processes("stop", node)
        shutil.move(cluster.get_data_directory(node), directory)
        cluster.get_data_directory(node).symlink_to(directory)
        cluster.control_processes("start", node)
        objects.put_mixed_objects("object", 30)
        cluster.verify_full_redundancy()
        assert "corrupt" not in cluster.read_log(node)
        cluster.control_processes("kill", "r08", "r09", "r10", "r11")
        objects.verify_objects()
        cluster.control_processes("stop", node)
