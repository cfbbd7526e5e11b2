"""Rolls and disk swaps that find the state of an earlier run, or a machine with several nodes."""

import pytest

from support.background_command import (
    make_log_command,
    make_swap_flag,
    read_names,
    start_command,
)
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_USAGE,
    ClusterFactory,
    ObservedCluster,
    find_node,
)
from support.restarts import move_node

SWAP = ("node", "replace-disk", "r07n01")
ROLL = ("maintenance", "roll")


def test_restarted_swap_ignores_an_interrupted_one(cluster: ObservedCluster) -> None:
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "50KiB/s")
    with start_command(cluster, *SWAP, make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("refilling")
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "1GiB/s")
    cluster.wait_until_caught_up()
    identity_path = cluster.get_data_directory("r07n01") / "identity"
    identity = identity_path.read_bytes()
    cluster.run_command(*SWAP, make_swap_flag(cluster), "--restart")
    assert identity_path.read_bytes() != identity


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_swap_notices_a_disk_that_is_replaced_while_it_waits_for_its_lease(
    cluster: ObservedCluster, is_interrupted: bool
) -> None:
    cluster.request_lease("r07")
    cluster.control_processes("stop", "r07n01")
    log_path = cluster.directory / "executed"
    flags = (f"--exec={make_log_command(log_path)}; false", "--no-copy")
    with start_command(cluster, *SWAP, *flags) as swap:
        swap.wait_for_progress("waiting for the lease")
        cluster.control_processes("replace-disk", "r07n01")
        cluster.control_processes("start", "r07n01")
        cluster.wait_for_status(
            lambda status: find_node(status, "r07n01")["up"], "the new disk has registered"
        )
        if is_interrupted:
            swap.process.kill()
            swap.process.wait()
        cluster.release_lease("r07")
        if is_interrupted:
            cluster.wait_until_healthy()
            cluster.run_command(*SWAP, *flags)
        else:
            swap.wait_for_report()
    assert read_names(log_path) == []


def test_swap_copies_a_disk_that_has_returned_under_the_lease_of_an_earlier_run(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.create_objects().put_objects("object", [200_000] * 20)
    cluster.control_processes("stop", "r07n01")
    cluster.wait_until_down("r07n01")
    with start_command(cluster, *SWAP) as swap:
        swap.wait_for_progress("r07n01 may be stopped now")
    cluster.control_processes("start", "r07n01")
    cluster.wait_for_status(lambda status: find_node(status, "r07n01")["up"], "the node is back")
    with start_command(cluster, *SWAP, make_swap_flag(cluster), "--restart") as swap:
        swap.wait_for_progress("Copying the slots of r07n01")
        assert find_node(cluster.get_status(), "r07n01")["leased"]
        swap.wait_for_progress("maintenance release --force --node r07n01")
        cluster.run_command("maintenance", "release", "--force", "--node=r07n01")
        swap.wait_for_report()
    traffic = cluster.get_status()["traffic"]
    assert traffic["rebuilt_bytes"] == 0 and traffic["moved_bytes"] > 0


def test_rejected_swap_drains_nothing(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    for flag, expected_status in [
        ("--duration=8d", EXIT_USAGE),
        ("--state-directory=/dev/null/state", EXIT_FAILURE),
    ]:
        assert cluster.run_command(*SWAP, flag, check=False).returncode == expected_status
        assert find_node(cluster.get_status(), "r07n01")["state"] != "draining"


def test_out_node_is_swapped_beside_another_node_of_its_machine(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=16")
    move_node(cluster, "r07n02", "r07n01")
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "1KiB/s")
    cluster.control_processes("stop", "r07n01")
    cluster.run_command("node", "declare-lost", "r07n01")
    with start_command(cluster, *SWAP, "--timeout=60s") as swap:
        swap.wait_for_progress("r07n01 may be stopped now")


def test_swap_of_a_failed_disk_does_not_wait_for_another_one(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=2", "--groups=64")
    move_node(cluster, "r07n02", "r07n01")
    cluster.control_processes("stop", "r07n01", "r08n01", "r08n02")
    cluster.wait_until_down("r07n01", "r08n01", "r08n02")
    with start_command(cluster, *SWAP, "--timeout=60s") as swap:
        swap.wait_for_progress("r07n01 may be stopped now")
        swap.wait_for_progress("writes have no slack")


def test_finished_roll_begins_again_although_it_left_out_a_node(cluster: ObservedCluster) -> None:
    log_path = cluster.directory / "executed"
    command = f"--exec={make_log_command(log_path)}"
    arguments = (*ROLL, "--no-restart", "--min-pieces=10", command, "--host=r07n01")
    cluster.control_processes("stop", "r09n01")
    cluster.wait_until_down("r09n01")
    assert cluster.run_command(*arguments, "--host=r09n01", check=False).returncode == EXIT_FAILURE
    cluster.run_command(*arguments)
    assert read_names(log_path) == ["r07n01"]
    cluster.run_command(*arguments)
    assert read_names(log_path) == ["r07n01", "r07n01"]


def test_resumed_roll_leases_the_whole_machine_for_a_further_command(
    cluster: ObservedCluster,
) -> None:
    move_node(cluster, "r08n01", "r07n01")
    cluster.control_processes("stop", "r08n01")
    cluster.wait_until_down("r08n01")
    arguments = (*ROLL, "--host=r07n01", "--min-pieces=10", "--exec=echo begun")
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("has yet to restart")
    cluster.release_lease("r07n01")
    cluster.control_processes("start", "r08n01")
    cluster.wait_until_caught_up()
    with start_command(cluster, *arguments) as roll:
        roll.wait_for_progress("| begun")
        assert cluster.list_leased_nodes() == {"r07n01", "r08n01"}
