"""A roll or disk swap that is interrupted or repeated keeps the promises of a first one."""

import signal

import pytest

from harness.cluster import run_dodeca, wait_until
from support.background_command import (
    make_gate_command,
    make_local_command,
    make_log_command,
    make_swap_flag,
    read_names,
    start_command,
)
from support.daemon import run_daemon
from support.observed_cluster import EXIT_FAILURE, EXIT_REFUSED, ObservedCluster
from support.restarts import move_node

NODE = "r07n01"
ROLL = ("maintenance", "roll", f"--node={NODE}", "--no-restart")
SWAP = ("node", "replace-disk", NODE, "--no-copy")


def read_disk_identity(cluster: ObservedCluster) -> bytes:
    return (cluster.get_data_directory(NODE) / "identity").read_bytes()


@pytest.mark.parametrize("command", [SWAP, (*ROLL, "--resume", "--settle-time=5s")])
def test_repeated_swap_does_not_erase_a_needed_disk(
    cluster: ObservedCluster, command: tuple[str, ...]
) -> None:
    objects = cluster.create_objects()
    objects.put_objects("object", [50_000] * 16)
    failing_flag = f"--exec={make_local_command(cluster, 'stop')} && false"
    assert cluster.run_command(*command, failing_flag, check=False).returncode == EXIT_FAILURE
    assert cluster.list_leased_nodes() == {NODE}
    cluster.stopped_names.add(NODE)
    failed_nodes = ("r08n01", "r09n01", "r10n01", "r11n01")
    cluster.control_processes("kill", *failed_nodes)
    cluster.wait_until_down(NODE, *failed_nodes)
    identity = read_disk_identity(cluster)

    result = cluster.run_command(*command, make_swap_flag(cluster), "--timeout=5s", check=False)
    assert result.returncode == EXIT_REFUSED and "pieces that a group needs" in str(result)
    assert read_disk_identity(cluster) == identity
    cluster.control_processes("start", *failed_nodes)
    cluster.run_command(*command, make_swap_flag(cluster))
    cluster.stopped_names.remove(NODE)
    assert read_disk_identity(cluster) != identity
    objects.verify_objects()


@pytest.mark.parametrize("copies_disk", [False, True])
def test_restarted_swap_replaces_a_disk_that_still_refills(
    cluster: ObservedCluster, copies_disk: bool
) -> None:
    if copies_disk:
        cluster.run_local("add-rack")
    cluster.create_objects().put_objects("object", [200_000] * 40)
    cluster.run_command("config", "set", "rebuild_bytes_per_second", "10KiB/s")
    with start_command(cluster, *SWAP, make_swap_flag(cluster)) as swap:
        swap.wait_for_progress("refilling")
    identity = read_disk_identity(cluster)
    arguments = SWAP[:-1] if copies_disk else SWAP
    with start_command(cluster, *arguments, make_swap_flag(cluster), "--restart") as swap:
        swap.wait_for_progress("refilling")
        cluster.run_command("config", "set", "rebuild_bytes_per_second", "1GiB/s")
        if copies_disk:
            swap.wait_for_progress("Copying the slots")
        swap.wait_for_report()
    assert read_disk_identity(cluster) != identity


def test_failed_command_keeps_the_lease_of_an_earlier_run(cluster: ObservedCluster) -> None:
    lock_path, gate_path = cluster.directory / "lock", cluster.directory / "gate"
    command = f"--exec=mkdir {lock_path} && {make_gate_command(gate_path)}"
    arguments = (*ROLL, "--settle-time=1s", command)
    try:
        with start_command(cluster, *arguments):
            wait_until(lock_path.exists, "the first command runs")
        assert cluster.run_command(*arguments, check=False).returncode == EXIT_FAILURE
        assert cluster.list_leased_nodes() == {NODE}
    finally:
        gate_path.touch()


def test_roll_extends_the_lease_of_its_command_after_a_failed_call(
    cluster: ObservedCluster,
) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    command = f"--exec={make_log_command(log_path)}; {make_gate_command(gate_path)}"
    monitors = ("mon1", "mon2", "mon3")
    with start_command(cluster, *ROLL, "--duration=45s", command) as roll:
        wait_until(log_path.exists, "the command runs")
        roll.process.send_signal(signal.SIGHUP)
        roll.wait_for_progress("stopping after this step")
        cluster.control_processes("pause", *monitors)
        roll.wait_for_progress("waiting for the running commands")
        cluster.control_processes("resume", *monitors)

        def count_extensions() -> int:
            result = cluster.run_command("events", "--code=LEASE_EXTENDED", check=False)
            return result.stdout.count("LEASE_EXTENDED")

        initial_count = count_extensions()
        wait_until(lambda: count_extensions() > initial_count, "the lease is extended")
        gate_path.touch()
        assert roll.process.wait(60) != 0


def test_roll_releases_a_node_that_joins_its_rack(cluster: ObservedCluster) -> None:
    log_path, gate_path = cluster.directory / "executed", cluster.directory / "gate"
    command = f"--exec={make_log_command(log_path)}; {make_gate_command(gate_path)}"
    directory = cluster.directory / "r07n02"
    directory.mkdir()
    flags = (f"--cluster-file={cluster.directory}/cluster.toml", f"--data-directory={directory}")
    run_dodeca("node", "format", *flags)
    address = f"{cluster.get_process(NODE)['host']}1:7100"
    flags_of_run = (*flags, "--name=r07n02", "--rack=r07", f"--listen={address}", "--capacity=1GiB")
    arguments = ("maintenance", "roll", "--rack=r07", "--no-restart", command)
    with start_command(cluster, *arguments) as roll:
        wait_until(log_path.exists, "the command runs")
        with run_daemon(cluster.directory / "r07n02.log", "node", "run", *flags_of_run):
            wait_until(lambda: "r07n02" in cluster.list_leased_nodes(), "it shares the lease")
            gate_path.touch()
            roll.wait_for_report()
            assert not cluster.list_leased_nodes()


def test_shell_variable_is_no_placeholder(cluster: ObservedCluster) -> None:
    cluster.run_local("add-rack", "--nodes=2")
    move_node(cluster, "r13n02", "r13n01")
    log_path = cluster.directory / "executed"
    command = f"--exec=node=once; echo ${{node}} >> {log_path}"
    cluster.run_command("maintenance", "roll", "--host=r13n01", "--no-restart", command)
    assert read_names(log_path) == ["once"]
