"""The counts and the predictions of the status agree with its alerts."""

import contextlib
from collections.abc import Callable

from harness.cluster import JsonObject
from support.firewall import Firewall
from support.known_bugs import check_known_bug, expect_known_bug
from support.objects import KIB
from support.observed_cluster import ClusterFactory, ObservedCluster


def check_status_consistency(
    cluster: ObservedCluster, is_wrong: Callable[[JsonObject], bool]
) -> None:
    """Polls the status for 20 s, and then ends the cluster."""
    status = {}
    with contextlib.suppress(TimeoutError):
        status = cluster.wait_for_status(is_wrong, "the status contradicts itself", 20)
    cluster.control_processes("kill")
    check_known_bug(not status, f"{is_wrong.__name__}: {status.get('health_checks')}")


@expect_known_bug("O105", is_deterministic=False)
def test_status_predicts_no_rebuild_of_unreachable_nodes(
    start_cluster: ClusterFactory, firewall: Firewall
) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4")
    cluster.create_objects().put_object("note", KIB)
    firewall.partition_hosts(cluster.get_hosts("gateway"), cluster.get_hosts("r08", "r09", "r10"))

    def predicts_rebuild(status: JsonObject) -> bool:
        next_actions = {check["code"]: check["next_action"] for check in status["health_checks"]}
        is_predicted = "rebuild without delay" in next_actions.get("WRITES_AT_RISK", "")
        return is_predicted and "not rebuilt" in next_actions.get("NODE_UNREACHABLE", "")

    check_status_consistency(cluster, predicts_rebuild)
