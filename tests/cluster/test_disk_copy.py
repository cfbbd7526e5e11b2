"""`node replace-disk` of a disk that still reads."""

import time
from pathlib import Path

import pytest

from support.background_command import make_swap_flag, start_command
from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    ClusterFactory,
    ObservedCluster,
    find_node,
    get_min_available_pieces,
)

CLUSTER_FLAGS = ("--nodes-per-rack=2", "--groups=16")


def test_readable_disks_of_three_racks_are_copied_at_once(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 40)
    swap_flag = make_swap_flag(cluster)
    with (
        start_command(cluster, "node", "replace-disk", "r06n01", swap_flag) as first,
        start_command(cluster, "node", "replace-disk", "r07n01", swap_flag) as second,
        start_command(cluster, "node", "replace-disk", "r08n01", swap_flag) as third,
    ):
        for swap in (first, second, third):
            swap.wait_for_report()
    status = cluster.get_status()
    assert status["traffic"]["rebuilt_bytes"] == 0
    assert status["traffic"]["moved_bytes"] > 0
    for name in ("r06n01", "r07n01", "r08n01"):
        assert find_node(status, name)["slot_count"] == 8
    cluster.run_command("audit")
    objects.verify_objects()


def test_repeated_swap_follows_the_copy_and_keeps_the_new_disk(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 40)
    arguments = ("node", "replace-disk", "r06n01")
    with start_command(cluster, *arguments) as swap:
        swap.wait_for_progress("r06n01 may be stopped now")
        assert find_node(cluster.get_status(), "r06n01")["slot_count"] == 0
        cluster.run_command("rebalance", "throttle", "1KiB/s")
        for command in ("stop", "replace-disk", "start"):
            cluster.control_processes(command, "r06n01")
        swap.wait_for_progress("to copy to r06n01")
    with start_command(cluster, *arguments, "--exec=false") as swap:
        swap.wait_for_progress("Copying slots to the new disk")
        cluster.run_command("rebalance", "throttle", "unlimited")
        swap.wait_for_report()
    assert find_node(cluster.get_status(), "r06n01")["slot_count"] == 8

    cluster.run_command("node", "replace-disk", "r07n01", "--no-copy", make_swap_flag(cluster))
    assert cluster.get_status()["traffic"]["rebuilt_bytes"] > 0
    objects.verify_objects()


@pytest.mark.parametrize("flags", [(), ("--no-copy",)])
def test_finished_swap_is_repeated_only_with_restart(
    start_cluster: ClusterFactory, scratch_directory: Path, flags: tuple[str, ...]
) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 10)
    arguments = ("node", "replace-disk", "r06n01", make_swap_flag(cluster), *flags)
    cluster.run_command(*arguments)
    identity_path = cluster.get_data_directory("r06n01") / "identity"
    identity = identity_path.read_bytes()
    for other_flags in ((), (f"--state-directory={scratch_directory}",)):
        result = cluster.run_command(*arguments, *other_flags)
        assert identity_path.read_bytes() == identity
        assert "already replaced" in result.stdout

    cluster.control_processes("stop", "r06n01")
    cluster.wait_until_down("r06n01")
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == EXIT_FAILURE and "pass --restart" in result.stderr
    assert identity_path.read_bytes() == identity
    cluster.run_command(*arguments, "--restart")
    cluster.stopped_names.remove("r06n01")
    assert identity_path.read_bytes() != identity
    objects.verify_objects()


def test_swap_continues_after_a_copy_that_outlasts_the_default_timeout(
    start_cluster: ClusterFactory,
) -> None:
    default_timeout_s = 30
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("rebalance", "throttle", "1KiB/s")
    with start_command(cluster, "node", "replace-disk", "r06n01", make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("Copying the slots")
        time.sleep(default_timeout_s)
        assert find_node(cluster.get_status(), "r06n01")["slot_count"] > 0
        cluster.run_command("rebalance", "throttle", "unlimited")
        assert swap.wait_for_report()["finished_nodes"] == ["r06n01"]


def test_swap_plans_again_if_a_destination_goes_out(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=3", "--groups=16")
    cluster.control_processes("stop", "r07n02")
    with start_command(cluster, "node", "replace-disk", "r07n01", make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("Copying the slots")
        cluster.run_command("node", "declare-lost", "r07n02")
        assert swap.wait_for_report()["finished_nodes"] == ["r07n01"]


def test_swap_plans_again_if_a_destination_returns_from_out(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--nodes-per-rack=3", "--groups=16")
    cluster.control_processes("stop", "r07n02")
    cluster.control_processes("stop", "r07n03")  # Its moves keep the copy running.
    with start_command(cluster, "node", "replace-disk", "r07n01", make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("Copying the slots")
        cluster.run_command("node", "declare-lost", "r07n02")
        cluster.control_processes("start", "r07n02")
        cluster.control_processes("start", "r07n03")
        assert swap.wait_for_report()["finished_nodes"] == ["r07n01"]


def test_swap_of_a_leased_node_still_copies_its_disk(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.create_objects().put_objects("object", [200_000] * 10)
    cluster.request_lease("r06n01")
    with start_command(cluster, "node", "replace-disk", "r06n01", make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("another lease")
        cluster.release_lease("r06n01")
        swap.wait_for_progress("Copying the slots")
        swap.wait_for_report()
    assert cluster.get_traffic("rebuilt_bytes") == 0


def test_new_disk_that_fails_during_the_copy_back_is_replaced_again(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(*CLUSTER_FLAGS)
    cluster.create_objects().put_objects("object", [200_000] * 40)
    arguments = ("node", "replace-disk", "r06n01")
    with start_command(cluster, *arguments) as swap:
        swap.wait_for_progress("r06n01 may be stopped now")
        cluster.run_command("rebalance", "throttle", "1KiB/s")
        for command in ("stop", "replace-disk", "start"):
            cluster.control_processes(command, "r06n01")
        swap.wait_for_progress("to copy to r06n01")
        cluster.control_processes("stop", "r06n01")
        cluster.run_command("node", "declare-lost", "r06n01")
        cluster.run_command("rebalance", "throttle", "unlimited")
        swap.wait_for_report(EXIT_FAILURE)
    with start_command(cluster, *arguments) as swap:
        swap.wait_for_progress("r06n01 may be stopped now")
        for command in ("replace-disk", "start"):
            cluster.control_processes(command, "r06n01")
        assert swap.wait_for_report()["finished_nodes"] == ["r06n01"]


def check_leases_need_the_flag(cluster: ObservedCluster, holder: str) -> None:
    lease = (f"--node={holder}", "--duration=1h")
    result = cluster.run_command("maintenance", "request", *lease, check=False)
    assert result.returncode == EXIT_REFUSED and "OBJECTS_LOST" in result.stdout
    cluster.run_command("maintenance", "request", *lease, "--ignore-lost-objects", "--wait")
    cluster.run_command("maintenance", "extend", *lease)
    cluster.run_command("maintenance", "release", f"--node={holder}")
    roll = ("maintenance", "roll", f"--node={holder}", "--exec=true", "--no-restart")
    assert "--ignore-lost-objects" in cluster.run_command(*roll, "--dry-run").stdout
    cluster.run_command(*roll, "--ignore-lost-objects")


@pytest.mark.parametrize("is_down", [False, True])
def test_swap_without_a_spare_node_keeps_the_pieces_of_lost_objects(
    start_cluster: ClusterFactory, is_down: bool
) -> None:
    cluster = start_cluster("--racks=17", "--groups=1")
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 3)
    cluster.verify_full_redundancy()
    owners = [node["name"] for node in cluster.get_status()["nodes"] if node["slot_count"] > 0]
    cluster.control_processes("kill", *owners[:5])
    cluster.wait_until_down(*owners[:5])
    for name in owners[:5]:
        cluster.run_command("node", "declare-lost", name)
    cluster.wait_for_status(
        lambda status: status["lost_object_count"] == 3 and get_min_available_pieces(status) == 12,
        "the spare nodes have proven the loss",
    )
    if is_down:
        cluster.control_processes("kill", owners[5])
        cluster.wait_until_down(owners[5])
    else:
        check_leases_need_the_flag(cluster, owners[5])
    swap = ("node", "replace-disk", owners[5], make_swap_flag(cluster))
    result = cluster.run_command(*swap, check=False)
    assert result.returncode == EXIT_FAILURE and "pieces of lost objects" in result.stderr
    cluster.control_processes("start", owners[0], *([owners[5]] if is_down else []))
    cluster.wait_for_status(lambda status: status["lost_object_count"] == 0, "no object is lost")
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_undrain_ends_a_swap_before_its_command(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("rebalance", "throttle", "1KiB/s")
    with start_command(cluster, "node", "replace-disk", "r06n01", make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("Copying the slots")
        cluster.run_command("node", "undrain", "r06n01")
        assert "still holds slots" in swap.wait_for_report(EXIT_FAILURE)["error"]["message"]


def test_repeated_swap_continues_the_copy_of_a_stalled_node(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--groups=16")
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("rebalance", "throttle", "1KiB/s")
    arguments = ("node", "replace-disk", "r06n01")
    with start_command(cluster, *arguments) as swap:
        swap.wait_for_progress("Copying the slots")
    cluster.control_processes("stop", "r06n01")
    cluster.wait_until_down("r06n01")
    with start_command(cluster, *arguments, "--exec=false") as swap:
        swap.wait_for_progress("to copy from r06n01")
