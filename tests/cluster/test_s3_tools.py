"""Debian's S3 clients work with their default settings, on a cluster with a stopped rack."""

import json
import random
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.disk_faults import hash_tree
from support.objects import BOUNDARY_SIZES, MIB
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, presign_url, send_unsigned_request
from support.s3_tools import run_tool

# From linux-libc-dev and libstdc++, which the compiler needs. Over 1000 files, so LIST has pages.
SYSTEM_DIRECTORIES = (Path("/usr/include/linux"), Path("/usr/include/c++"))
MULTIPART_SIZE = 20 * MIB  # Above the threshold of aws and boto3.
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
    sizes = {f"sizes/{size}": size for size in (*BOUNDARY_SIZES, MULTIPART_SIZE)}
    for name, size in {**sizes, **dict.fromkeys(AWKWARD_NAMES, 100), "empty/file": 0}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(generator.randbytes(size))


@pytest.fixture(params=["http", "https"])
def degraded_cluster(
    request: pytest.FixtureRequest, start_cluster: ClusterFactory
) -> ObservedCluster:
    """The rack of the monitor leader is stopped."""
    cluster = start_cluster(*(["--https"] if request.param == "https" else []))
    cluster.control_processes("stop", cluster.get_process(cluster.get_leader())["rack"])
    return cluster


@pytest.mark.parametrize("tool", ["aws", "rclone"])
def test_tool_copies_a_tree_while_a_rack_is_stopped(
    degraded_cluster: ObservedCluster, scratch_directory: Path, tool: str
) -> None:
    cluster = degraded_cluster
    source, copy = scratch_directory / "source", scratch_directory / "copy"
    create_source_tree(source)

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

    run_tool(cluster, tool, *{"aws": ("rb", "--force"), "rclone": ("purge",)}[tool], bucket)
    assert cluster.create_objects("other").client.list_buckets()["Buckets"][0]["Name"] == "other"


def test_restic_restores_a_checked_backup(
    degraded_cluster: ObservedCluster, scratch_directory: Path
) -> None:
    source, copy = scratch_directory / "source", scratch_directory / "copy"
    create_source_tree(source)
    run_tool(degraded_cluster, "restic", "init")
    run_tool(degraded_cluster, "restic", "backup", str(source))
    run_tool(degraded_cluster, "restic", "check", "--read-data")
    run_tool(degraded_cluster, "restic", "restore", "latest", f"--target={copy}")
    assert hash_tree(copy / source.relative_to("/")) == hash_tree(source)


def test_ffmpeg_seeks_in_a_video_that_boto3_uploads_and_presigns(
    degraded_cluster: ObservedCluster, scratch_directory: Path
) -> None:
    cluster = degraded_cluster
    video_path, log_path = scratch_directory / "video.mov", scratch_directory / "frames"
    # 60 s of uncompressed frames, 17 MB, with the index at the end of the file.
    run_tool(cluster, "ffmpeg", "-f", "lavfi", "-i", "testsrc=duration=60:size=160x120:rate=5",
             "-c:v", "rawvideo", str(video_path))
    client = cluster.create_objects().client
    client.upload_file(str(video_path), BUCKET, "video.mov")
    assert "-" in client.head_object(Bucket=BUCKET, Key="video.mov")["ETag"]
    url = presign_url(cluster.read_description(), "get_object", Bucket=BUCKET, Key="video.mov")

    def hash_frames(source: str) -> str:
        run_tool(cluster, "ffmpeg", "-y", "-xerror", "-ss", "50", "-i", source, "-frames:v", "3",
                 "-f", "framemd5", str(log_path))
        return log_path.read_text()

    expected_hashes = hash_frames(str(video_path))
    assert len(re.findall("^0,", expected_hashes, re.MULTILINE)) == 3
    assert hash_frames(url) == expected_hashes


def test_ffmpeg_publishes_a_stream_on_one_connection(degraded_cluster: ObservedCluster) -> None:
    cluster, bucket, segment_count = degraded_cluster, "streams", 10
    client = cluster.create_objects(bucket).client
    statement = {"Action": "s3:PutObject", "Effect": "Allow", "Principal": "*",
                 "Resource": f"arn:aws:s3:::{bucket}/*",
                 "Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.0/8"}}}
    client.put_bucket_policy(
        Bucket=bucket, Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
    run_tool(cluster, "ffmpeg", "-f", "lavfi", "-i", f"color=duration={segment_count}:rate=1",
             "-c:v", "mpeg2video", "-g", "1", "-hls_time", "1", "-hls_list_size", "0",
             "-method", "PUT", "-http_persistent", "1",
             f"{cluster.read_description()['endpoints'][0]}/{bucket}/index.m3u8")

    def is_published() -> bool:
        if client.list_objects_v2(Bucket=bucket)["KeyCount"] < segment_count + 1:
            return False
        return b"ENDLIST" in client.get_object(Bucket=bucket, Key="index.m3u8")["Body"].read()

    wait_until(is_published, "all segments and the last playlist are stored")


def test_ffmpeg_plays_a_stream_that_a_bucket_policy_publishes(
    degraded_cluster: ObservedCluster, scratch_directory: Path
) -> None:
    cluster, bucket = degraded_cluster, "streams"
    stream_directory, log_path = scratch_directory / "hls", scratch_directory / "frames"
    stream_directory.mkdir()
    run_tool(cluster, "ffmpeg", "-f", "lavfi", "-i", "testsrc=duration=4:size=160x120:rate=5",
             "-c:v", "mpeg2video", "-g", "5", "-hls_time", "1", "-hls_list_size", "0",
             str(stream_directory / "index.m3u8"))
    client = cluster.create_objects(bucket).client
    for path in stream_directory.iterdir():
        client.upload_file(str(path), bucket, path.name)
    description = cluster.read_description()
    url = f"{description['endpoints'][0]}/{bucket}/index.m3u8"
    assert send_unsigned_request(description, "GET", url).status == 403

    # As `mc anonymous set download` writes it.
    statements = [
        {"Action": actions, "Effect": "Allow", "Principal": {"AWS": ["*"]},
         "Resource": [f"arn:aws:s3:::{bucket}{suffix}"], "Sid": ""}
        for actions, suffix in [(["s3:GetBucketLocation", "s3:ListBucket"], ""),
                                (["s3:GetObject"], "/*")]
    ]
    policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
    client.put_bucket_policy(Bucket=bucket, Policy=policy)
    assert client.get_bucket_policy(Bucket=bucket)["Policy"] == policy

    def hash_frames(source: str) -> str:
        run_tool(cluster, "ffmpeg", "-y", "-xerror", "-i", source, "-f", "framemd5", str(log_path))
        return log_path.read_text()

    expected_hashes = hash_frames(str(stream_directory / "index.m3u8"))
    assert len(re.findall("^0,", expected_hashes, re.MULTILINE)) == 20
    assert hash_frames(url) == expected_hashes
    assert send_unsigned_request(description, "DELETE", url).status == 403
    client.delete_bucket_policy(Bucket=bucket)
    assert send_unsigned_request(description, "GET", url).status == 403
