"""Clients behind the packaged HAProxy."""

import contextlib
import http.client
import json
import os
import signal
import ssl
import time
from pathlib import Path

from harness.cluster import JsonObject, wait_until
from support.firewall import Firewall
from support.haproxy import BALANCER_ADDRESS, SOURCE_HOST, run_haproxy
from support.monitoring import MonitoringClient
from support.objects import KIB, MIB
from support.observed_cluster import ClusterFactory
from support.s3_client import BUCKET, REQUEST_TIMEOUT_S, HttpClient

FLAGS = ("--groups=16", "--gateways=2", "--gateway-threads=1")


def test_policy_and_access_log_have_the_address_of_the_client(
    firewall: Firewall, start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster(*FLAGS, "--https")
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    log_path = scratch_directory / "access.log"
    for gateway in cluster.list_processes("gateway"):
        with open(gateway["config_file"], "a") as config:
            config.write(f'access_log = "{log_path}"\n')
    condition = {
        "IpAddress": {"aws:SourceIp": "127.1.0.0/16"}, "Bool": {"aws:SecureTransport": "true"}
    }
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "*"}
    policy = json.dumps({"Statement": {**statement, "Condition": condition}})
    objects.client.put_bucket_policy(Bucket=BUCKET, Policy=policy)
    context = ssl.create_default_context(cafile=cluster.read_description()["certificate"])
    context.check_hostname = False

    def get_status(source_host: str) -> int:
        connection = http.client.HTTPSConnection(
            *BALANCER_ADDRESS, timeout=REQUEST_TIMEOUT_S, source_address=(source_host, 0),
            context=context,
        )
        connection.request("GET", f"/{BUCKET}/key", headers={"X-Forwarded-For": "127.1.0.9"})
        status = connection.getresponse().status
        connection.close()
        return status

    with run_haproxy(cluster):
        assert (get_status("127.1.0.7"), get_status("127.2.0.7")) == (200, 403)
    wait_until(lambda: log_path.read_text().count("GetObject") == 2, "both requests are logged")
    lines = [json.loads(line) for line in log_path.read_text().splitlines() if "GetObject" in line]
    assert {(line["client"], line["address"].split(":")[0]) for line in lines} == {
        ("127.1.0.7", SOURCE_HOST), ("127.2.0.7", SOURCE_HOST)
    }


def test_stop_of_a_gateway_fails_no_request(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    """Each client downloads across the whole drain delay, and then writes on that connection."""
    cluster = start_cluster(*FLAGS)
    objects = cluster.create_objects()
    objects.put_object("video", 48 * MIB)
    config_path = Path(cluster.get_process("gw1")["config_file"])
    config_path.write_text(config_path.read_text().replace('"0s"', '"4s"'))
    monitoring = MonitoringClient(cluster)
    with run_haproxy(cluster) as balancer:
        clients = [HttpClient(balancer) for _ in range(2)]
        for client in clients:
            client.start_request("GET", f"/{BUCKET}/video")
        downloads = [client.connection.getresponse() for client in clients]
        os.kill(cluster.get_process("gw1")["pid"], signal.SIGTERM)
        wait_until(lambda: monitoring.check_health("gw1") == 503, "gw1 drains")
        end_time = time.monotonic() + 5
        while time.monotonic() < end_time:
            writer = HttpClient(balancer)
            assert writer.send_request("PUT", f"/{BUCKET}/key", b"value").status == 200
            writer.connection.close()
        for client, download in zip(clients, downloads):
            assert download.read() == objects.bodies["video"]
            assert client.send_request("PUT", f"/{BUCKET}/key", b"value").status == 200
    wait_until(lambda: "stopped" in cluster.read_log("gw1").splitlines()[-1], "gw1 has stopped")
    cluster.stopped_names.add("gw1")


def test_request_gets_503_while_no_gateway_is_ready(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    cluster = start_cluster(*FLAGS)

    def is_refused(balancer: JsonObject) -> bool:
        # Until its health checks fail, HAProxy closes the connection.
        with contextlib.suppress(ConnectionError):
            response = HttpClient(balancer).send_request("PUT", f"/{BUCKET}/key", b"value")
            if response.status == 503 and b"<Code>ServiceUnavailable</Code>" in response.body:
                # Once a gateway is ready, a further request would get a close without a response.
                assert response.headers["Connection"] == "close"
                return True
        return False

    with run_haproxy(cluster) as balancer:
        cluster.control_processes("stop", "gw1", "gw2")
        wait_until(lambda: is_refused(balancer), "HAProxy responds with 503")
