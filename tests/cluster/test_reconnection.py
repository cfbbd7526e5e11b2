"""A connection that an outage has left in TCP's backoff does not outlast the outage."""

import time

from support.firewall import Firewall
from support.observed_cluster import ClusterFactory


def test_gateway_uses_nodes_at_once_after_a_partition(
    firewall: Firewall, start_cluster: ClusterFactory
) -> None:
    # TCP retransmits 6.2 s and 12.6 s after the first loss.
    partition_duration_s = 7
    cluster = start_cluster("--groups=16", "--gateway-threads=1")
    objects = cluster.create_objects()
    objects.put_object("before", 1000)
    firewall.partition_hosts(cluster.get_hosts("gw1"), cluster.get_hosts("r07", "r08"))
    objects.put_object("during", 1000)
    time.sleep(partition_duration_s)
    firewall.heal_partitions()
    cluster.control_processes("kill", "r09n01", "r10n01")
    cluster.wait_until_down("r09n01", "r10n01")
    objects.put_object("after", 1000)
    objects.verify_objects()
