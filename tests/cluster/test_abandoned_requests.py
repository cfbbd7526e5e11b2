"""A request that arrives after its client has given up."""

import socket

from harness.cluster import wait_until
from support.firewall import Firewall
from support.objects import KIB
from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient

RETRANSMISSION_COUNT_OFFSET = 2  # In struct tcp_info.


def test_copy_that_a_partition_has_delayed_does_not_begin(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    objects = cluster.create_objects()
    objects.put_object("source", KIB)
    objects.put_object("destination", 2 * KIB)
    client = HttpClient(cluster.read_description())
    for _ in range(20):  # The gateway's kernel then delays its acknowledgements.
        assert client.send_request("HEAD", f"/{objects.bucket}/source").status == 200
    connection = client.connection.sock
    firewall.drop_packets({connection.getsockname()[0]}, cluster.get_hosts("gateway"))
    headers = {"x-amz-copy-source": f"{objects.bucket}/source"}
    client.start_request("PUT", f"/{objects.bucket}/destination", headers=headers)

    def count_retransmissions() -> int:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)
        return int(info[RETRANSMISSION_COUNT_OFFSET])

    wait_until(count_retransmissions, "the request has had a retransmission timeout")
    connection.shutdown(socket.SHUT_WR)
    firewall.heal_partitions()
    assert client.connection.getresponse().status == 400
    objects.verify_objects()
