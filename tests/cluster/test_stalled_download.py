"""A download across a stall of its gateway."""

import contextlib
import time

from support.objects import MIB
from support.observed_cluster import ClusterFactory
from support.s3_client import BUCKET, HttpClient

OBJECT_SIZE = 64 * MIB
STALL_DURATION_S = 32  # Exceeds kBlobRetention.


def test_download_keeps_its_overwritten_version(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4")
    objects = cluster.create_objects()
    objects.put_object("video", OBJECT_SIZE)
    expected_body = objects.bodies["video"] or b""
    client = HttpClient(cluster.read_description())
    with contextlib.closing(client.connection) as connection:
        client.start_request("GET", f"/{BUCKET}/video")
        response = connection.getresponse()
        assert response.status == 200
        objects.put_object("video", 1)
        cluster.control_processes("pause", "gw1")
        time.sleep(STALL_DURATION_S)
        cluster.control_processes("resume", "gw1")
        assert response.read() == expected_body
