"""What `node drain --wait` reports."""

from support.background_command import start_command
from support.observed_cluster import EXIT_FAILURE, ClusterFactory


def test_cancelled_drain_of_a_renamed_rack_fails(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.request_lease("r09")  # Its moves wait.
    with start_command(cluster, "node", "drain", "--rack=r09", "--wait") as drain:
        drain.wait_for_progress("moves left")
        cluster.run_command("rack", "rename", "r09", "old-r09")
        cluster.run_command("rebalance", "cancel")
        assert "r09n01 still holds slots" in str(drain.wait_for_report(EXIT_FAILURE))
