"""Links between gateways and nodes fail, while the nodes reach their peers and the monitors."""

import contextlib
import json
import time
from pathlib import Path

import pytest

from harness.cluster import JsonObject, wait_until
from support.background_command import make_log_command, read_names, start_command
from support.firewall import Firewall
from support.haproxy import get_address, run_haproxy
from support.monitoring import MonitoringClient
from support.observed_cluster import (
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    get_min_available_pieces,
    list_health_codes,
)
from support.recorded_load import record_load
from support.s3_client import BUCKET, HttpClient

MAX_DETECTION_TIME_S = 5


def put_object(client: HttpClient) -> int:
    return client.send_request("PUT", f"/{BUCKET}/key", b"value").status


def wait_for_health_message(cluster: ObservedCluster, code: str) -> str:
    status = cluster.wait_for_status(lambda status: code in list_health_codes(status), code, 60)
    return str(next(check["message"] for check in status["health_checks"] if check["code"] == code))


def send_on_new_connections(description: JsonObject, method: str, count: int = 10) -> set[int]:
    """Returns the statuses. The load balancer alternates between the gateways in its pool."""
    statuses = set()
    for _ in range(count):
        client = HttpClient(description)
        with contextlib.closing(client.connection):
            body = b"value" if method == "PUT" else b""
            statuses.add(client.send_request(method, f"/{BUCKET}/key", body).status)
    return statuses


def test_lease_that_needs_an_unreachable_node_is_refused(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    cluster = start_cluster("--groups=16", "--gateways=2", "--gateway-threads=1")
    with record_load(cluster) as load:
        load.wait_for_writes()
        firewall.drop_packets(cluster.get_hosts("gateway"), cluster.get_hosts("r12"))
        result = cluster.request_lease("r07", "r08", check=False)
        assert result.returncode == EXIT_REFUSED, result.stdout
        refusal = json.loads(result.stdout)["refusal"]
        assert "Gateways cannot reach r12n01" in refusal["message"]
        assert [(blocker["name"], blocker["state"]) for blocker in refusal["blockers"]] == [
            ("r12n01", "unreachable")
        ]
        assert ": r12n01 (from " in wait_for_health_message(cluster, "NODE_UNREACHABLE")
        assert get_min_available_pieces(cluster.get_status()) < 12
        cluster.request_lease("r07")
        load.wait_for_writes()
        firewall.heal_partitions()
        cluster.run_command("maintenance", "request", "--rack=r08", "--duration=1h", "--wait")
        load.wait_for_writes()
    assert cluster.get_traffic("rebuilt_bytes") == 0


@pytest.mark.parametrize(
    "is_reply_lost, min_packet_size", [(True, 0), (False, 1500), (True, 1500), (False, 8950)]
)
def test_check_and_roll_wait_for_the_link_of_one_idle_gateway(
    firewall: Firewall,
    start_cluster: ClusterFactory,
    tmp_path: Path,
    is_reply_lost: bool,
    min_packet_size: int,
) -> None:
    cluster = start_cluster("--groups=16", "--gateways=2", "--gateway-threads=1")
    client = MonitoringClient(cluster)
    wait_until(lambda: client.check_health("gw2") == 200, "gw2 is ready")
    gateway, node = cluster.get_hosts("gw2"), cluster.get_hosts("r12")
    sources, destinations = (node, gateway) if is_reply_lost else (gateway, node)
    firewall.drop_packets(sources, destinations, f"meta length > {min_packet_size}")
    arguments = ("maintenance", "check", "--rack=r07", "--rack=r08", "--duration=1h")
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == EXIT_REFUSED
    address = get_address(cluster, "gw2")
    assert f"between it and the gateways {address}," in result.stdout
    message = wait_for_health_message(cluster, "NODE_UNREACHABLE")
    assert message.endswith(f": r12n01 (from {address})")
    log_path = tmp_path / "rolled"
    arguments = ("maintenance", "roll", "--rack=r07", "--no-restart", "--exec")
    with start_command(cluster, *arguments, make_log_command(log_path)) as roll:
        roll.wait_for_progress("r12n01")
        assert read_names(log_path) == []
        firewall.heal_partitions()
        roll.wait_for_report()
    assert read_names(log_path) == ["r07n01"]


def test_haproxy_avoids_a_gateway_that_reaches_no_node(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    cluster = start_cluster("--groups=16", "--gateways=2", "--gateway-threads=1")
    cluster.create_objects()
    client = MonitoringClient(cluster)
    wait_until(lambda: client.check_health("gw2") == 200, "gw2 is ready")
    with run_haproxy(cluster) as balancer:
        assert send_on_new_connections(balancer, "PUT") == {200}
        open_clients = [HttpClient(balancer) for _ in range(2)]
        assert {put_object(open_client) for open_client in open_clients} == {200}
        firewall.drop_packets(cluster.get_hosts("gw2"), cluster.get_hosts("node"))
        start_time = time.monotonic()
        wait_until(lambda: client.check_health("gw2") == 503, "gw2 is not ready", 30)
        assert time.monotonic() - start_time < MAX_DETECTION_TIME_S
        message = wait_for_health_message(cluster, "GATEWAY_ISOLATED")
        assert message.endswith(": " + get_address(cluster, "gw2"))
        # A connection that gw2 had accepted before ends with its next response.
        for open_client in open_clients:
            wait_until(lambda: put_object(open_client) == 200, "the client has left gw2", 30)
        wait_until(lambda: send_on_new_connections(balancer, "PUT", 2) == {200}, "gw2 is avoided")
        cluster.request_lease("r07", "r08")
        assert send_on_new_connections(balancer, "PUT") == {200}
        firewall.heal_partitions()
        wait_until(lambda: client.check_health("gw2") == 200, "gw2 is ready again")
    direct_client = HttpClient(cluster.read_description(), gateway_index=1)
    wait_until(
        lambda: put_object(direct_client) == 200 and direct_client.connection.sock is not None,
        "gw2 keeps its connections open again",
    )


def test_gateway_that_receives_no_large_packet_stays_unready(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    client = MonitoringClient(cluster)
    wait_until(lambda: client.check_health("gw1") == 200, "gw1 is ready")
    firewall.drop_packets(cluster.get_hosts("node"), cluster.get_hosts("gw1"), "meta length > 1500")
    wait_until(lambda: client.check_health("gw1") == 503, "gw1 is not ready", 30)
    # Each new connection completes its handshake.
    with pytest.raises(TimeoutError):
        wait_until(lambda: client.check_health("gw1") == 200, "gw1 is ready", 12)


def test_haproxy_keeps_gateways_that_can_read_during_a_fault_of_the_cluster(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    cluster = start_cluster("--groups=16", "--gateways=2", "--gateway-threads=1")
    cluster.create_objects().put_object("key", 1000)
    cluster.verify_full_redundancy()
    client = MonitoringClient(cluster)
    with run_haproxy(cluster) as balancer:
        # Three of the five monitors run in these racks.
        racks = cluster.get_hosts("r01", "r02", "r03", "r12")
        firewall.partition_hosts(racks, cluster.get_hosts() - racks)
        end_time = time.monotonic() + 3 * MAX_DETECTION_TIME_S
        while time.monotonic() < end_time:
            assert [client.check_health(name) for name in ("gw1", "gw2")] == [200, 200]
            assert send_on_new_connections(balancer, "GET", 2) == {200}
        assert client.check_health("gw1", "writable") == 503
        firewall.heal_partitions()
