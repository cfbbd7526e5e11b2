"""The settings of a bucket, through boto3 and through failures of the monitors."""

import contextlib
from pathlib import Path

import pytest

from support.bucket_settings import (
    TAGS,
    allow_origin,
    verify_allowed_origin,
    wait_until_origin_is_allowed,
)
from support.monitor_operator import FOUNDERS, MonitorOperator
from support.objects import capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.restarts import restart_processes
from support.s3_client import BUCKET, create_boto_client, send_unsigned_request
from support.users import create_user, make_policy

NO_TAGS = (404, "NoSuchTagSet")


def test_bucket_tags_follow_s3_through_two_gateways(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2")
    writer = cluster.create_objects().client
    reader = create_boto_client(cluster.read_description(), 1)

    def put_tags(tags: list[dict[str, str]], bucket: str = BUCKET) -> object:
        response = writer.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": tags})
        return response["ResponseMetadata"]["HTTPStatusCode"]

    def get_tags() -> object:
        return reader.get_bucket_tagging(Bucket=BUCKET)["TagSet"]

    assert capture_error(get_tags) == NO_TAGS
    largest_tags = [{"Key": chr(0x10000 + index) * 128, "Value": "𐀀" * 256} for index in range(50)]
    for tags in (largest_tags, TAGS):
        assert put_tags(tags) == 204
        assert get_tags() == tags
    for tags in (
        largest_tags + TAGS[:1],
        TAGS + TAGS,
        [{"Key": "aws:name", "Value": ""}],
        [{"Key": "k" * 129, "Value": ""}],
        [{"Key": "k", "Value": "v" * 257}],
    ):
        assert capture_error(lambda: put_tags(tags)) == (400, "InvalidTag")
    assert capture_error(lambda: put_tags(TAGS, "absent")) == (404, "NoSuchBucket")
    assert get_tags() == TAGS
    assert "BUCKET_TAGGING_CHANGED" in cluster.run_command("events").stdout

    for _ in range(2):
        writer.delete_bucket_tagging(Bucket=BUCKET)
        assert capture_error(get_tags) == NO_TAGS
    put_tags(TAGS)
    assert put_tags([]) == 204
    assert capture_error(get_tags) == NO_TAGS
    put_tags(TAGS)
    writer.delete_bucket(Bucket=BUCKET)
    writer.create_bucket(Bucket=BUCKET)
    assert capture_error(get_tags) == NO_TAGS


@pytest.mark.parametrize("has_backup", [False, True])
def test_settings_survive_the_loss_of_all_monitors_and_a_restart_of_all_nodes(
    cluster: ObservedCluster, scratch_directory: Path, has_backup: bool
) -> None:
    objects = cluster.create_objects()
    description = cluster.read_description()
    allow_origin(description, "https://old.example")
    objects.put_object("key", 1)
    public_policy = make_policy("s3:GetObject", "*", Principal="*")
    objects.client.put_bucket_policy(Bucket=BUCKET, Policy=public_policy)
    backup_path = scratch_directory / "backup"
    cluster.run_command("monitor", "backup", str(backup_path))
    allow_origin(description, "https://new.example")
    objects.client.put_bucket_tagging(Bucket=BUCKET, Tagging={"TagSet": TAGS})
    user_key = create_user(cluster, "reader", make_policy("s3:GetObject", "*"))
    # Like a revocation, it waits until the nodes have stored a later map.
    objects.client.delete_bucket_policy(Bucket=BUCKET)
    nodes = cluster.get_status()["nodes"]

    with contextlib.ExitStack() as stack:
        operator = MonitorOperator(cluster, stack)
        operator.destroy_monitors(*FOUNDERS)
        wait_until_origin_is_allowed(description, "https://new.example")
        node_names = [node["name"] for node in nodes]
        cluster.control_processes("kill", *node_names)
        cluster.control_processes("start", *node_names)
        operator.recover_monitors(
            f"--backup={backup_path}" if has_backup else f"--node-address={nodes[0]['address']}"
        )
        restart_processes(cluster, "gw1")
        verify_allowed_origin(description, "https://new.example")
        assert objects.client.get_bucket_tagging(Bucket=BUCKET)["TagSet"] == TAGS
        assert send_unsigned_request(description, "GET", f"/{BUCKET}/key").status == 403
        create_boto_client({**description, **user_key}).head_object(Bucket=BUCKET, Key="key")
