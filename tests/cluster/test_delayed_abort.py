"""An abort that its gateway delays, while the owners' clocks have no majority."""

import contextlib
import time

import pytest

from support.clock_offset import build_clock_library
from support.observed_cluster import ClusterFactory
from support.restarts import restart_processes
from support.s3_client import BUCKET, HttpClient, create_boto_client

SKEWED_NAMES = ["gw2", *(f"r{rack:02}n01" for rack in range(1, 7))]
TRIAL_COUNT = 15  # The median of a gateway depends on which owners answer first.


def test_delayed_abort_keeps_a_later_part_despite_clock_skew(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4", "--gateways=2", "--gateway-threads=1")
    cluster.create_objects()
    description = cluster.read_description()
    client = create_boto_client(description)
    targets = [
        f"/{BUCKET}/{key}?uploadId="
        + client.create_multipart_upload(Bucket=BUCKET, Key=str(key))["UploadId"]
        for key in range(TRIAL_COUNT)
    ]
    library = build_clock_library(cluster.directory, -5)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", library)
        restart_processes(cluster, *SKEWED_NAMES)
    cluster.wait_until_caught_up()
    first, second = HttpClient(description, 0), HttpClient(description, 1)
    with contextlib.closing(first.connection), contextlib.closing(second.connection):
        for target in targets:
            first.send_request("PUT", f"{target}&partNumber=1", b"earlier")
            cluster.control_processes("pause", "gw1")
            first.start_request("DELETE", target)
            time.sleep(1)
            part_status = second.send_request("PUT", f"{target}&partNumber=2", b"later").status
            cluster.control_processes("resume", "gw1")
            response = first.connection.getresponse()
            response.read()
            assert (part_status, response.status) != (200, 204), target
