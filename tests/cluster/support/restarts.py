"""Restarts of a local cluster's processes that must fail no request."""

from support.observed_cluster import ObservedCluster
from support.recorded_load import RecordedLoad

RACKS = [f"r{number:02}" for number in range(1, 13)]


def restart_processes(cluster: ObservedCluster, *names: str) -> None:
    cluster.control_processes("stop", *names)
    cluster.control_processes("start", *names)


def move_node(cluster: ObservedCluster, node: str, neighbor: str) -> None:
    """Restarts `node` on the IP address of the process `neighbor`."""
    cluster.control_processes("stop", node)
    cluster.wait_until_down(node)
    cluster.set_address(node, cluster.get_process(neighbor)["host"], 7777)
    cluster.control_processes("start", node)
    cluster.wait_until_caught_up()


def restart_racks(cluster: ObservedCluster, racks: list[str]) -> None:
    for rack in racks:
        cluster.request_lease(rack)
        restart_processes(cluster, rack)
        cluster.release_lease(rack)
        cluster.wait_until_caught_up()
        cluster.wait_until_healthy()


def restart_gateway(cluster: ObservedCluster, load: RecordedLoad, index: int) -> None:
    """Restarts one of two gateways, while the clients use the other."""
    load.select_gateways([1 - index])
    restart_processes(cluster, f"gw{index + 1}")
    load.select_gateways([0, 1])
