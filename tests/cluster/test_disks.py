"""The scrub, and disks that are replaced, cloned, damaged, full or stalled under real processes."""

import contextlib
import json
import os
import re
import resource
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import DODECA_PATH, JsonObject, run_dodeca, wait_until
from support.disk_faults import BLOCK_SIZE, corrupt_data_block, hash_tree, put_single_row_object
from support.objects import KIB, MIB, ObjectSet, capture_error
from support.observed_cluster import (
    EXIT_FAILURE,
    ClusterFactory,
    ObservedCluster,
    find_node,
    list_health_codes,
)
from support.private_mounts import fill_file_system, freeze_file_system, mount_ext4, mount_tmpfs
from support.s3_client import HttpClient

NODE = "r07n01"


@pytest.fixture
def mounts(scratch_directory: Path) -> Iterator[contextlib.ExitStack]:
    """Request it before the cluster, so that the file systems outlast the nodes."""
    with contextlib.ExitStack() as stack:
        yield stack


def wait_for_health_code(cluster: ObservedCluster, code: str) -> str:
    """Returns the message of the health check."""
    status = cluster.wait_for_status(lambda status: code in list_health_codes(status), code)
    return str(status["health_checks"][list_health_codes(status).index(code)]["message"])


def make_node_command(cluster: ObservedCluster, *flags: str, name: str = NODE) -> list[str]:
    return ["node", "run", f"--config={cluster.directory}/config/{name}.toml", *flags]


def wait_until_exited(cluster: ObservedCluster, pid: int) -> None:
    def has_exited() -> bool:
        try:
            return not Path(f"/proc/{pid}/cmdline").read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            return True

    wait_until(has_exited, f"pid={pid} has exited")
    cluster.stopped_names.add(NODE)


def move_data_directory(cluster: ObservedCluster, node: str, file_system: Path) -> None:
    directory = cluster.get_data_directory(node)
    shutil.move(directory, file_system / "data")
    directory.symlink_to(file_system / "data")


def put_two_generations(cluster: ObservedCluster) -> ObjectSet:
    """Leaves NODE stopped, with a flushed index."""
    objects = cluster.create_objects()
    objects.put_mixed_objects("old")
    objects.change_objects("new")
    cluster.verify_full_redundancy()
    cluster.control_processes("stop", NODE)
    return objects


def verify_without_other_nodes(cluster: ObservedCluster, objects: ObjectSet) -> None:
    """With 8 nodes left, every read needs the pieces of NODE."""
    cluster.verify_full_redundancy()
    cluster.control_processes("kill", "r08n01", "r09n01", "r10n01", "r11n01")
    objects.verify_objects()


def test_scrub_repairs_a_piece_that_nobody_reads(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    corrupt_data_block(cluster, owners[3], objects.bodies["key"] or b"", slot=3)
    cluster.run_command("config", "set", "scrub_period", "2s")
    wait_until(lambda: cluster.get_traffic("scrub_repaired_bytes"), "the scrub repairs the piece")
    assert cluster.get_traffic("scrub_repaired_bytes") == BLOCK_SIZE
    cluster.run_command("audit")


def test_lost_object_is_named_until_it_is_replaced(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    for slot in range(5):
        corrupt_data_block(cluster, owners[slot], objects.bodies["key"] or b"", slot)
    result = cluster.run_command("audit", "--json", check=False)
    assert result.returncode == EXIT_FAILURE
    assert json.loads(result.stdout)["lost_objects"] == [{"bucket": objects.bucket, "key": "key"}]
    assert wait_for_health_code(cluster, "OBJECTS_LOST").endswith(f"{objects.bucket}/key")
    cluster.request_lease(owners[11])
    cluster.release_lease(owners[11])
    objects.put_object("key", KIB)
    cluster.wait_for_status(lambda status: status["health"] == "ok", "the report has ended")


def test_audit_verifies_the_reachable_owners(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    owners = put_single_row_object(cluster, objects, "key")
    corrupt_data_block(cluster, owners[3], objects.bodies["key"] or b"", slot=3)
    cluster.control_processes("kill", owners[11])
    result = cluster.run_command("audit", "--json", check=False)
    report: JsonObject = json.loads(result.stdout)
    assert result.returncode == EXIT_FAILURE
    assert (report["unreachable_nodes"], report["record_count"]) == ([owners[11]], 11)
    assert [piece["node"] for piece in report["damaged_pieces"]] == [owners[3]]


@pytest.mark.parametrize("method", ["renamed", "emptied"])
def test_node_writes_nothing_to_a_replaced_directory(
    cluster: ObservedCluster, scratch_directory: Path, method: str
) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("before")
    directory, disk = cluster.get_data_directory(NODE), scratch_directory / "disk"
    pid = cluster.get_process(NODE)["pid"]
    cluster.control_processes("pause", NODE)
    if method == "renamed":
        directory.rename(disk)
        directory.mkdir()
    else:
        disk.mkdir()
        for path in list(directory.iterdir()):
            path.rename(disk / path.name)
    cluster.control_processes("resume", NODE)
    objects.put_mixed_objects("after")
    wait_until_exited(cluster, pid)
    assert "the disk is missing" in wait_for_health_code(cluster, "DISK_FAILED")
    assert "12" not in cluster.wait_until_down(NODE)["placement_groups"]["by_available_pieces"]
    result = run_dodeca(*make_node_command(cluster), check=False)
    assert result.returncode == EXIT_FAILURE and "not formatted" in result.stderr
    assert not list(directory.iterdir())

    disk.rename(directory)
    cluster.control_processes("start", NODE)
    verify_without_other_nodes(cluster, objects)
    assert cluster.get_traffic("rebuilt_bytes") == cluster.get_traffic("scrub_repaired_bytes") == 0


@pytest.mark.parametrize(
    "pattern", ["index/CURRENT", "index/MANIFEST-*", "index/*.sst", "owner", "reserve"]
)
def test_empty_truncated_or_missing_file_costs_no_piece(
    cluster: ObservedCluster, pattern: str
) -> None:
    objects = put_two_generations(cluster)
    directory = cluster.get_data_directory(NODE)
    for name in ("identity.tmp", "scrub-progress", "segment-000000000000", "segment-000000000fff"):
        (directory / name).touch()
    for kept_fraction in (0.5, 0, None):
        path = max(directory.glob(pattern))
        if kept_fraction is None:
            path.unlink()
        else:
            os.truncate(path, int(path.stat().st_size * kept_fraction))
        cluster.control_processes("start", NODE)
        cluster.verify_full_redundancy()
        cluster.control_processes("stop", NODE)
    cluster.control_processes("start", NODE)
    verify_without_other_nodes(cluster, objects)
    assert cluster.get_traffic("rebuilt_bytes") == cluster.get_traffic("scrub_repaired_bytes") == 0


def test_running_node_rebuilds_a_corrupt_index(start_cluster: ClusterFactory) -> None:
    # A start reads the whole index unless that exceeds 1/32 of the capacity.
    cluster = start_cluster("--node-capacity=8MiB")
    objects = cluster.create_objects()
    objects.put_objects("key", [100] * 1500)
    cluster.control_processes("stop", NODE)
    # A start reads the ends of the table, and only requests read its middle.
    path = max((cluster.get_data_directory(NODE) / "index").glob("*.sst"), key=os.path.getsize)
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 4)
        file.write(b"\xff" * 64)
    cluster.control_processes("start", NODE)
    cluster.run_command("config", "set", "scrub_period", "1s")
    wait_until(lambda: "restarting to rebuild" in cluster.read_log(NODE), "the node restarts")
    verify_without_other_nodes(cluster, objects)
    assert cluster.get_traffic("rebuilt_bytes") == 0


def test_lack_of_file_descriptors_costs_no_piece(cluster: ObservedCluster) -> None:
    objects = put_two_generations(cluster)
    digests = hash_tree(cluster.get_data_directory(NODE))
    command = ["prlimit", "--nofile=32", str(DODECA_PATH), *make_node_command(cluster)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == EXIT_FAILURE and "RLIMIT_NOFILE=32" in result.stderr
    assert hash_tree(cluster.get_data_directory(NODE)) == digests

    cluster.control_processes("start", NODE)
    cluster.wait_until_caught_up()
    pid = cluster.get_process(NODE)["pid"]
    # The node cannot accept a connection afterwards, and without one it would receive no request.
    objects.verify_objects()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3))
    objects.verify_objects()
    objects.put_objects("small", [KIB] * 10)  # Uses the gateway's shared connection.
    objects.put_objects("later", [16 * MIB] * 9)  # More than a segment on each node.
    wait_until_exited(cluster, pid)
    cluster.control_processes("start", NODE)
    verify_without_other_nodes(cluster, objects)
    assert cluster.get_traffic("rebuilt_bytes") == cluster.get_traffic("scrub_repaired_bytes") == 0


def test_only_one_clone_of_a_disk_serves(cluster: ObservedCluster, scratch_directory: Path) -> None:
    objects = put_two_generations(cluster)
    clone = shutil.copytree(cluster.get_data_directory(NODE), scratch_directory / "clone")
    cluster.control_processes("start", NODE)
    objects.change_objects("after-copy")
    original = cluster.get_process(NODE)
    flags = (f"--data-directory={clone}", f"--listen={original['host']}:7999",
             f"--monitoring-listen={original['host']}:7998")
    result = run_dodeca(*make_node_command(cluster, *flags, name="r08n01"), check=False)
    assert result.returncode == EXIT_FAILURE and f"pieces of node={NODE}" in result.stderr

    log_path = scratch_directory / "clone.log"
    command = [str(DODECA_PATH), *make_node_command(cluster, *flags)]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: f"node={NODE} is up" in log_path.read_text(), "the clone is refused")
            # Once the original is down, the clone takes over like any old disk.
            cluster.control_processes("pause", NODE)
            wait_until(lambda: "registered" in log_path.read_text(), "the clone registers")
            objects.change_objects("after-takeover")
            cluster.control_processes("resume", NODE)
            objects.verify_objects()
            wait_until_exited(cluster, original["pid"])
            cluster.stopped_names.remove(NODE)
            verify_without_other_nodes(cluster, objects)
        finally:
            cluster.stopped_names.add(NODE)
            process.kill()


@pytest.mark.parametrize("mount", [mount_tmpfs, mount_ext4])
def test_node_starts_repeatedly_after_another_program_has_taken_its_reserve(
    mounts: contextlib.ExitStack, start_cluster: ClusterFactory, scratch_directory: Path,
    mount: Callable[[Path, int], contextlib.AbstractContextManager[Path]],
) -> None:
    cluster = start_cluster("--monitors=1", "--node-capacity=64MiB", "--groups=4")
    file_system = mounts.enter_context(mount(scratch_directory / "disk", 32 * MIB))
    cluster.control_processes("stop", NODE)
    move_data_directory(cluster, NODE, file_system)
    cluster.control_processes("start", NODE)
    objects = cluster.create_objects()
    objects.put_objects("object", [3 * KIB] * 40 + [2 * MIB])
    cluster.verify_full_redundancy()
    for index in range(3):
        cluster.control_processes("kill", NODE)
        (file_system / "data/reserve").unlink(missing_ok=True)
        subprocess.run(["sync", "--file-system", file_system], check=True)
        fill_file_system(file_system).rename(file_system / f"filler-{index}")
        cluster.control_processes("start", NODE)
    cluster.control_processes("kill", "r01n01", "r02n01", "r03n01", "r04n01")
    objects.verify_objects()


@pytest.mark.parametrize("cause", ["own-data", "other-program"])
def test_cluster_with_full_file_systems_recovers(
    mounts: contextlib.ExitStack, start_cluster: ClusterFactory, scratch_directory: Path, cause: str
) -> None:
    cluster = start_cluster("--node-capacity=64MiB", "--groups=32")
    nodes = [process["name"] for process in cluster.list_processes("node")]
    file_systems = [
        mounts.enter_context(mount_tmpfs(scratch_directory / node, 24 * MIB)) for node in nodes
    ]
    cluster.control_processes("stop", *nodes)
    for node, file_system in zip(nodes, file_systems):
        move_data_directory(cluster, node, file_system)
    cluster.control_processes("start", *nodes)
    objects = cluster.create_objects()
    while objects.try_put_object(f"fill/{len(objects.bodies):04}", 2 * MIB):
        assert len(objects.bodies) < 96
    if cause == "other-program":
        # A node that lacks a piece of the last writes cannot catch up once its repair reserve is
        # taken. The audit makes every node pull what it lacks.
        cluster.verify_full_redundancy()
        cluster.wait_until_caught_up()
        # A running node could release its reserve file so early that the filler takes that too.
        cluster.control_processes("pause", *nodes)
        for file_system in file_systems:
            fill_file_system(file_system)
        cluster.control_processes("resume", *nodes)
        wait_until(
            lambda: not any((path / "data/reserve").exists() for path in file_systems),
            "the nodes release their reserve files",
        )
        wait_for_health_code(cluster, "DISK_FULL")
    assert not objects.try_put_object("refused", 2 * MIB)

    cluster.control_processes("kill", NODE)
    cluster.control_processes("start", NODE)
    cluster.wait_until_caught_up()
    objects.verify_objects()
    keys = sorted(objects.bodies)
    for key in keys[:len(keys) * 3 // 4]:
        objects.delete_object(key)
    cluster.run_local("add-rack")
    cluster.run_command("rebalance", "start")
    for index in range(8):
        wait_until(lambda: objects.try_put_object(f"refill/{index}", 2 * MIB), "space is free")
    cluster.wait_until_rebalanced()
    cluster.verify_full_redundancy()
    objects.verify_objects()


def test_node_resumes_when_another_program_frees_its_file_system(
    mounts: contextlib.ExitStack, cluster: ObservedCluster, scratch_directory: Path
) -> None:
    file_system = mounts.enter_context(mount_tmpfs(scratch_directory / "disk", 256 * MIB))
    objects = put_two_generations(cluster)
    move_data_directory(cluster, NODE, file_system)
    filler = fill_file_system(file_system)
    cluster.control_processes("start", NODE)
    cluster.wait_until_caught_up()
    # This takes what the reserve file has released, so the next index flush fails.
    os.link(filler, file_system / "first-filler")
    filler.unlink()
    fill_file_system(file_system)
    objects.change_objects("full")
    assert NODE in wait_for_health_code(cluster, "DISK_FULL")
    for path in file_system.glob("*filler"):
        path.unlink()
    wait_until((file_system / "data/reserve").exists, "the node restores its reserve file")
    verify_without_other_nodes(cluster, objects)


def read_resident_bytes(cluster: ObservedCluster, name: str) -> int:
    status = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text()
    return int(re.findall(r"VmRSS:\s*(\d+) kB", status)[0]) * KIB


def test_stalled_disk_is_marked_down_and_bounds_the_memory(
    mounts: contextlib.ExitStack, cluster: ObservedCluster, scratch_directory: Path
) -> None:
    file_system = mounts.enter_context(mount_ext4(scratch_directory / "disk", 512 * MIB))
    objects = put_two_generations(cluster)
    move_data_directory(cluster, NODE, file_system)
    cluster.control_processes("start", NODE)
    cluster.wait_until_caught_up()
    with freeze_file_system(file_system):
        for _ in range(12):
            objects.put_objects("stalled", [16 * MIB] * 4)
        assert NODE in wait_for_health_code(cluster, "DISK_STALLED")
        assert not find_node(cluster.wait_until_down(NODE), NODE)["up"]
        objects.verify_objects()
        assert read_resident_bytes(cluster, NODE) < 256 * MIB
    verify_without_other_nodes(cluster, objects)


def test_gateway_without_free_buffers_returns_slow_down(cluster: ObservedCluster) -> None:
    cluster.control_processes("stop", "gw1")
    path = cluster.directory / "config/gw1.toml"
    settings = re.sub(r"(?m)^threads = .*$", "", path.read_text())
    path.write_text(f'{settings}\nthreads = 1\nbuffer_memory = "4MiB"\n')
    cluster.control_processes("start", "gw1")
    objects = cluster.create_objects()
    stalled_client = HttpClient(cluster.read_description())
    headers = {"Content-Length": str(64 * MIB), "Expect": "100-continue"}
    stalled_client.start_request("PUT", f"/{objects.bucket}/stalled", headers=headers)
    assert b" 100 " in stalled_client.connection.sock.recv(100)
    assert capture_error(lambda: objects.put_object("large", 16 * MIB)) == (503, "SlowDown")
    objects.put_object("small", KIB)
    stalled_client.connection.close()
    objects.put_object("large", 16 * MIB)
    objects.verify_objects()


def test_request_of_a_killed_command_is_never_granted(cluster: ObservedCluster) -> None:
    cluster.request_lease("r07", "r08")
    command = [str(DODECA_PATH), "maintenance", "request", "--rack=r09", "--duration=1h", "--wait"]
    command.append(f"--config={cluster.read_description()['config']}")
    with subprocess.Popen(command) as process:
        time.sleep(2)
        assert process.poll() is None
        process.kill()
    cluster.release_lease("r07")
    # It queues behind the abandoned request, and is safe only if that one gets no lease.
    cluster.run_command("maintenance", "request", "--rack=r10", "--duration=1h", "--wait")
    assert cluster.list_leased_nodes() == {"r08n01", "r10n01"}
