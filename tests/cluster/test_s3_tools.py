"""Debian's aws and rclone copy a directory tree to and from a cluster with a stopped rack."""

import random
import shutil
from pathlib import Path

import pytest

from support.disk_faults import hash_tree
from support.objects import BOUNDARY_SIZES
from support.observed_cluster import ObservedCluster
from support.s3_client import BUCKET
from support.s3_tools import run_tool

# From linux-libc-dev and libstdc++, which the compiler needs. Over 1000 files, so LIST has pages.
SYSTEM_DIRECTORIES = (Path("/usr/include/linux"), Path("/usr/include/c++"))
AWKWARD_NAMES = (
    "with space/ leading and trailing ",
    "plus+and%20percent%",
    "query?a=b&c#fragment",
    "<xml attribute=\"'&amp;\">",
    "back\\slash;colon:star*tilde~",
    "naïve/日本語/🙂.txt",
    "-dash/.hidden/...",
    "prefix/file",
    "prefix.sorts-before-the-directory",
    "long/" + "n" * 250,
)


def create_source_tree(directory: Path) -> None:
    for source in SYSTEM_DIRECTORIES:
        shutil.copytree(source, directory / source.name, ignore_dangling_symlinks=True)
    generator = random.Random(1)
    sizes = {f"sizes/{size}": size for size in BOUNDARY_SIZES}
    for name, size in {**sizes, **dict.fromkeys(AWKWARD_NAMES, 100), "empty/file": 0}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(generator.randbytes(size))


@pytest.mark.parametrize("tool", ["aws", "rclone"])
def test_tool_copies_a_tree_while_a_rack_is_stopped(
    cluster: ObservedCluster, scratch_directory: Path, tool: str
) -> None:
    source, copy = scratch_directory / "source", scratch_directory / "copy"
    create_source_tree(source)
    cluster.control_processes("stop", cluster.get_process(cluster.get_leader())["rack"])

    bucket = {"aws": f"s3://{BUCKET}", "rclone": f"dodeca:{BUCKET}"}[tool]
    run_tool(cluster, tool, {"aws": "mb", "rclone": "mkdir"}[tool], bucket)
    sync_command = {"aws": ("sync", "--delete"), "rclone": ("sync",)}[tool]
    run_tool(cluster, tool, *sync_command, str(source), f"{bucket}/tree")
    run_tool(cluster, tool, *sync_command, f"{bucket}/tree", str(copy))
    assert hash_tree(copy) == hash_tree(source)

    shutil.rmtree(source / "naïve")
    (source / "empty/file").write_text("no longer empty")
    run_tool(cluster, tool, *sync_command, str(source), f"{bucket}/tree")
    run_tool(cluster, tool, *sync_command, f"{bucket}/tree", str(copy))
    assert hash_tree(copy) == hash_tree(source)
