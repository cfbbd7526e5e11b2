"""Small file systems in a mount namespace that belongs to one test."""

import contextlib
import errno
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest


@contextlib.contextmanager
def hold_namespace(script: str, *arguments: str, is_root_required: bool = False) -> Iterator[Path]:
    """Runs `script` in a new mount namespace, and yields the path of that namespace's root."""
    user_flags = () if is_root_required else ("--user", "--map-root-user")
    script += "; echo ready; read _"
    command = ["unshare", *user_flags, "--mount", "sh", "-ec", script, "sh"]
    with subprocess.Popen(
        [*command, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as holder:
        assert holder.stdout is not None
        if holder.stdout.readline() != "ready\n":
            pytest.skip("cannot mount a file system in a private namespace")
        yield Path(f"/proc/{holder.pid}/root")


@contextlib.contextmanager
def mount_tmpfs(mount_point: Path, size: int) -> Iterator[Path]:
    """Yields a path that leads to the file system from outside of its namespace."""
    mount_point.mkdir()
    with hold_namespace(f'mount -t tmpfs -o size={size} tmpfs "$1"', str(mount_point)) as root:
        yield root / mount_point.relative_to("/")


@contextlib.contextmanager
def mount_ext4(mount_point: Path, size: int) -> Iterator[Path]:
    """Like mount_tmpfs, on a loop device. Skips the test unless it runs as root."""
    mount_point.mkdir()
    script = f'truncate -s {size} "$1.img"; /usr/sbin/mkfs.ext4 -q -m 0 "$1.img"; '
    script += 'mount -o loop "$1.img" "$1"'
    with hold_namespace(script, str(mount_point), is_root_required=True) as root:
        yield root / mount_point.relative_to("/")


@contextlib.contextmanager
def freeze_file_system(path: Path) -> Iterator[None]:
    """Blocks every write to the result of mount_ext4."""
    assert path.stat().st_dev != path.parent.stat().st_dev, f"path={path} is no private mount"
    subprocess.run(["/usr/sbin/fsfreeze", "--freeze", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["/usr/sbin/fsfreeze", "--unfreeze", path], check=True)


def fill_file_system(path: Path) -> Path:
    """Takes all free space of a private mount, as another program would. Returns the new file."""
    assert path.stat().st_dev != path.parent.stat().st_dev, f"path={path} is no private mount"
    filler = path / "filler"
    with filler.open("wb", buffering=0) as file:
        for size in (1 << 20, 4096):
            try:
                while True:
                    file.write(bytes(size))
            except OSError as error:
                assert error.errno == errno.ENOSPC
        os.fsync(file.fileno())
    return filler
