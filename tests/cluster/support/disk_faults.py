"""Damages and inspects the files of a test's own cluster."""

import contextlib
import hashlib
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from support.objects import KIB, ObjectSet
from support.observed_cluster import ObservedCluster

ROW_SIZE = 512 * KIB
BLOCK_SIZE = ROW_SIZE // 8


def put_single_row_object(cluster: ObservedCluster, objects: ObjectSet, key: str) -> list[str]:
    """Writes an object whose pieces are one block each, and returns its owners by slot."""
    objects.put_object(key, ROW_SIZE)
    cluster.verify_full_redundancy()
    location = cluster.query_json("object", "locate", objects.bucket, key)
    return [piece["node"] for piece in location["pieces"]]


def corrupt_data_block(cluster: ObservedCluster, node: str, body: bytes, slot: int) -> None:
    """Inverts one byte of the block that `node` stores for the single-row object `body`."""
    block = body[slot * BLOCK_SIZE:(slot + 1) * BLOCK_SIZE]
    [path] = [path for path in cluster.list_segment_files(node) if block in path.read_bytes()]
    offset = path.read_bytes().rindex(block)
    with path.open("r+b") as file:
        file.seek(offset + 100)
        file.write(bytes([block[100] ^ 0xFF]))


def measure_segment_bytes(cluster: ObservedCluster, node: str) -> int:
    total_bytes = 0
    for path in cluster.list_segment_files(node):
        try:
            total_bytes += path.stat().st_size
        except FileNotFoundError:
            continue
    return total_bytes


def hash_tree(directory: Path) -> dict[str, str]:
    """Returns the digest of each file, by relative path."""
    return {
        str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest()
        for path in directory.rglob("*")
        if path.is_file()
    }


@contextlib.contextmanager
def roll_back_disks(
    cluster: ObservedCluster, names: Sequence[str], copy_directory: Path
) -> Iterator[None]:
    """Kills the processes at the end of the context, and restores their files from its start."""
    cluster.control_processes("stop", *names)
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), copy_directory / name)
    cluster.control_processes("start", *names)
    cluster.wait_until_caught_up()
    yield
    cluster.control_processes("kill", *names)
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
        (copy_directory / name).rename(cluster.get_data_directory(name))
