"""The counts and the predictions of the status agree with its alerts."""

from support.firewall import Firewall
from support.monitoring import MonitoringClient
from support.objects import KIB
from support.observed_cluster import ClusterFactory, find_node, list_health_codes


def test_status_predicts_no_rebuild_of_unreachable_nodes(
    start_cluster: ClusterFactory, firewall: Firewall
) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4")
    cluster.create_objects().put_object("note", KIB)
    firewall.partition_hosts(cluster.get_hosts("gateway"), cluster.get_hosts("r08", "r09", "r10"))
    status = cluster.wait_for_status(
        lambda status: {"WRITES_AT_RISK", "NODE_UNREACHABLE"} <= set(list_health_codes(status)),
        "the status names the unreachable nodes",
    )
    check = next(check for check in status["health_checks"] if check["code"] == "WRITES_AT_RISK")
    assert "NODE_UNREACHABLE" in check["remedy"] and "NODE_UNREACHABLE" in check["next_action"]
    assert find_node(status, "r08n01")["unreachable"]
    assert not find_node(status, "r07n01")["unreachable"]
    page = MonitoringClient(cluster).fetch_text("mon1", "/")
    assert "<i class='down ' title='r08n01'>" in page and "up, unreachable" in page
    cluster.control_processes("kill")
