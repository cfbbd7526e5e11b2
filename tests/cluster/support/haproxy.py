"""The packaged HAProxy in front of a local cluster."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from urllib.parse import urlsplit

from harness.cluster import REPOSITORY_ROOT, JsonObject, wait_until
from support.monitoring import MonitoringClient
from support.observed_cluster import ObservedCluster

BALANCER_ADDRESS = ("127.0.0.1", 8443)
SOURCE_HOST = "127.0.0.2"


def get_address(cluster: ObservedCluster, gateway: str) -> str:
    """The status names a gateway by its address."""
    return "{host}:{port}".format(**cluster.get_process(gateway))


@contextlib.contextmanager
def run_haproxy(cluster: ObservedCluster) -> Iterator[JsonObject]:
    """Runs the packaged configuration with the addresses of the cluster's two gateways.

    It first restarts them with the PROXY protocol for its source address.
    Yields a description of the cluster whose only endpoint is the load balancer.
    """
    gateways = cluster.list_processes("gateway")
    (monitoring_port,) = {urlsplit(gateway["monitoring_url"]).port for gateway in gateways}
    for gateway in gateways:
        with open(gateway["config_file"], "a") as file:
            file.write(f'proxy_protocol_from = ["{SOURCE_HOST}"]\n')
    names = [gateway["name"] for gateway in gateways]
    cluster.control_processes("stop", *names)
    cluster.control_processes("start", *names)
    monitoring = MonitoringClient(cluster)
    wait_until(lambda: {monitoring.check_health(name) for name in names} == {200}, "both are ready")
    bind_address = "{}:{}".format(*BALANCER_ADDRESS)
    config = (REPOSITORY_ROOT / "packaging/examples/haproxy.cfg").read_text()
    for old_text, new_text in (
        ("10.0.0.2:443", bind_address),
        ("  balance", f"  source {SOURCE_HOST}\n  balance"),
        ("port 7200", f"port {monitoring_port}"),
        ("10.0.0.5:9000", get_address(cluster, "gw1")),
        ("10.0.0.6:9000", get_address(cluster, "gw2")),
    ):
        assert old_text in config
        config = config.replace(old_text, new_text)
    path = cluster.directory / "haproxy.cfg"
    path.write_text(config)

    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(BALANCER_ADDRESS) == 0

    with subprocess.Popen(["/usr/sbin/haproxy", "-db", "-n", "100", "-f", path]) as haproxy:
        try:
            wait_until(is_listening, "HAProxy listens")
            description = cluster.read_description()
            scheme = urlsplit(description["endpoints"][0]).scheme
            yield {**description, "endpoints": [f"{scheme}://{bind_address}"]}
        finally:
            haproxy.kill()
