"""A cluster whose daemons share a network of a limited packet rate."""

import time

from support.firewall import Firewall
from support.link_rate import limit_packet_rate, read_queue_counters
from support.observed_cluster import ClusterFactory

PACKETS_PER_SECOND = 2400  # Four times the rate of the healthy cluster.


def test_traffic_shrinks_to_the_packet_rate_after_a_restart(
    start_cluster: ClusterFactory, firewall: Firewall
) -> None:
    cluster = start_cluster("--monitors=3", "--nodes-per-rack=2")
    limit_packet_rate(PACKETS_PER_SECOND, queue_duration_s=0.4)
    cluster.control_processes("kill")
    cluster.control_processes("start")
    time.sleep(20)
    initial_counters = read_queue_counters()
    time.sleep(5)
    counters = read_queue_counters()
    cluster.control_processes("kill")
    packet_count = counters["packets"] - initial_counters["packets"]
    drop_count = counters["drops"] - initial_counters["drops"]
    assert drop_count <= packet_count / 4, f"{drop_count=} {packet_count=} in 5 s"
