"""Debian's aws and rclone copy a directory tree to and from a cluster with a stopped rack."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

from support.disk_faults import hash_tree
from support.objects import BOUNDARY_SIZES
from support.observed_cluster import ObservedCluster
from support.s3_client import BUCKET, REGION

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


def run_tool(cluster: ObservedCluster, tool: str, *arguments: str) -> str:
    """Runs `tool` without retries, and with no configuration but that of `cluster`."""
    description = cluster.read_description()
    endpoint = description["endpoints"][0]
    environment = {
        **os.environ,
        "HOME": str(cluster.directory.parent),
        "LC_ALL": "C.UTF-8",
        "AWS_ACCESS_KEY_ID": description["access_key"],
        "AWS_SECRET_ACCESS_KEY": description["secret_key"],
        "AWS_DEFAULT_REGION": REGION,
        "AWS_MAX_ATTEMPTS": "1",
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CONFIG_DODECA_TYPE": "s3",
        "RCLONE_CONFIG_DODECA_PROVIDER": "Other",
        "RCLONE_CONFIG_DODECA_ENDPOINT": endpoint,
        "RCLONE_CONFIG_DODECA_ACCESS_KEY_ID": description["access_key"],
        "RCLONE_CONFIG_DODECA_SECRET_ACCESS_KEY": description["secret_key"],
    }
    flags = {
        "aws": [f"--endpoint-url={endpoint}", "s3"],
        "rclone": ["--retries=1", "--low-level-retries=1"],
    }
    command = [f"/usr/bin/{tool}", *flags[tool], *arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stderr
    return result.stdout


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
