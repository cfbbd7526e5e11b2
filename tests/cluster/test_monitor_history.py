"""Only the cluster's own history decides, and a revoked key stays revoked."""

import contextlib
import json
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness.cluster import JsonObject, wait_until
from support.firewall import CLIENT_HOST, Firewall
from support.known_bugs import check_known_bug, expect_known_bug
from support.monitor_operator import FOUNDERS, MonitorOperator
from support.objects import KIB
from support.observed_cluster import EXIT_FAILURE, EXIT_REFUSED, ClusterFactory, ObservedCluster
from support.private_mounts import hold_namespace
from support.s3_client import BUCKET, create_boto_client


@pytest.fixture
def operator(cluster: ObservedCluster) -> Iterator[MonitorOperator]:
    with contextlib.ExitStack() as stack:
        yield MonitorOperator(cluster, stack)


def get_http_status(send_request: Callable[[], object]) -> int:
    """Returns 200 for any success."""
    try:
        send_request()
    except ClientError as error:
        return int(error.response["ResponseMetadata"]["HTTPStatusCode"])
    return 200


def read_with_key(cluster: ObservedCluster, key: JsonObject) -> int:
    client = create_boto_client({**cluster.read_description(), **key})
    return get_http_status(lambda: client.get_object(Bucket=BUCKET, Key="saved"))


def create_tested_key(cluster: ObservedCluster) -> JsonObject:
    key = cluster.query_json("key", "create")
    # The first write of a bucket makes the nodes store the map, with the key.
    cluster.create_objects().put_object("saved", KIB)
    assert read_with_key(cluster, key) == 200
    return key


def list_node_names(cluster: ObservedCluster) -> list[str]:
    return [process["name"] for process in cluster.list_processes("node")]


def recover_one_monitor(operator: MonitorOperator) -> None:
    result = operator.run_recovery(
        f"--node-address={operator.cluster.get_process('r01n01')['host']}:7100"
    )
    assert result.returncode == 0, result.stderr
    operator.list_in_cluster_file(6)
    operator.start_monitor(6, json.loads(result.stdout)["monitor_id"])


def wait_until_commands_fail_with(cluster: ObservedCluster, remedy: str) -> None:
    def is_refused() -> bool:
        result = cluster.run_command("status", "--timeout=1s", check=False)
        return result.returncode == EXIT_FAILURE and remedy in result.stderr

    wait_until(is_refused, f"the status fails with {remedy!r}")


def advance_epoch(cluster: ObservedCluster, min_epoch: int) -> None:
    while (epoch := cluster.get_status()["epoch"]) < min_epoch:
        cluster.run_command("config", "set", "lease_grace_period", f"{epoch}h")


def get_saved_directory(cluster: ObservedCluster, monitor: str) -> Path:
    return cluster.get_data_directory(monitor).with_suffix(".saved")


def hide_directories(cluster: ObservedCluster) -> None:
    """Leaves the monitors with empty directories, as if their disks were not mounted."""
    for name in FOUNDERS:
        cluster.get_data_directory(name).rename(get_saved_directory(cluster, name))
        cluster.get_data_directory(name).mkdir()


def restore_directory(cluster: ObservedCluster, monitor: str) -> None:
    shutil.rmtree(cluster.get_data_directory(monitor))
    get_saved_directory(cluster, monitor).rename(cluster.get_data_directory(monitor))


def copy_directories(cluster: ObservedCluster, names: list[str], source: str, target: str) -> None:
    """`source` and `target` are suffixes of the data directories."""
    for name in names:
        directory = cluster.get_data_directory(name)
        shutil.rmtree(directory.with_suffix(target), ignore_errors=True)
        shutil.copytree(directory.with_suffix(source), directory.with_suffix(target))


def remove_directory_markers(cluster: ObservedCluster) -> None:
    """The monitors then cannot detect copied files, as after a copy of their whole disks."""
    for name in FOUNDERS:
        (cluster.get_data_directory(name) / "directory-marker").unlink(missing_ok=True)


def start_watched_processes(cluster: ObservedCluster, names: list[str]) -> Callable[[], bool]:
    """Returns a test of whether the nodes among `names` have since registered and caught up."""
    offsets = {name: len(cluster.read_log(name)) for name in list_node_names(cluster)}
    cluster.control_processes("start", *names)
    # After a cold start, the status first shows the nodes as they were before it.
    return lambda: (
        all(
            "registered as" in cluster.read_log(name)[offset:]
            for name, offset in offsets.items()
            if name in names
        )
        and cluster.has_all_pieces()
    )


def fork_history(cluster: ObservedCluster, forked_nodes: list[str]) -> None:
    """Stops the cluster with the object `saved`, which the monitors and `forked_nodes` lack."""
    nodes = list_node_names(cluster)
    names = [*FOUNDERS, *nodes]
    cluster.control_processes("stop")
    copy_directories(cluster, names, "", ".old")
    wait_until(start_watched_processes(cluster, [*names, "gw1"]), "every node has caught up")
    cluster.create_objects().put_object("saved", KIB)
    last_epoch = cluster.get_status()["epoch"]
    cluster.control_processes("kill")
    copy_directories(cluster, names, "", ".original")
    copy_directories(cluster, names, ".old", "")
    wait_until(start_watched_processes(cluster, names), "every node has caught up")
    advance_epoch(cluster, last_epoch + 10)  # Epochs then no longer tell the histories apart.
    cluster.control_processes("stop")
    copy_directories(cluster, sorted(set(nodes) - set(forked_nodes)), ".original", "")


def test_restarted_gateway_refuses_a_key_that_the_monitors_snapshot_has(
    cluster: ObservedCluster,
) -> None:
    key = create_tested_key(cluster)
    client = create_boto_client(cluster.read_description())
    for index in range(256):  # The entries per snapshot.
        client.create_bucket(Bucket=f"bucket{index}")
    cluster.run_command("key", "revoke", key["access_key"])
    cluster.control_processes("kill")
    # The confirmation of a map without a placement must not cover the next map.
    hide_directories(cluster)
    cluster.control_processes("start", *FOUNDERS, "gw1")
    wait_until(lambda: read_with_key(cluster, key) == 403, "the empty monitors have a leader")
    cluster.control_processes("kill", *FOUNDERS)
    # Without a leader, the monitor never gets beyond its snapshot.
    restore_directory(cluster, "mon1")
    cluster.control_processes("start", "mon1")

    def is_key_known(credentials: JsonObject) -> bool:
        """The nodes serve no read without a leader, but only a known key has a wrong signature."""
        return read_with_key(cluster, {**credentials, "secret_key": "incorrect"}) == 403

    assert not is_key_known(key)
    cluster.control_processes("start", *list_node_names(cluster))
    wait_until(lambda: is_key_known({}), "the nodes have confirmed the gateway's map")
    assert not is_key_known(key)


def test_recovery_keeps_a_revocation_and_reaches_a_gateway_without_a_map(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    key = create_tested_key(cluster)
    cluster.run_command("key", "revoke", key["access_key"])
    cluster.control_processes("kill", *FOUNDERS, *list_node_names(cluster), "gw1")
    cluster.control_processes("start", *list_node_names(cluster), "gw1")
    recover_one_monitor(operator)
    assert key["access_key"] not in cluster.run_command("key", "list").stdout
    wait_until(lambda: read_with_key(cluster, {}) == 200, "the gateway has found the new monitor")
    assert read_with_key(cluster, key) == 403


def test_gateway_that_is_cut_off_from_the_monitors_learns_of_a_revocation(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    key = create_tested_key(cluster)
    firewall.partition_hosts(cluster.get_hosts("gw1"), cluster.get_hosts(*FOUNDERS))
    cluster.run_command("key", "revoke", key["access_key"])
    wait_until(lambda: read_with_key(cluster, key) == 503, "the gateway refuses the key")
    assert read_with_key(cluster, {}) == 200


def test_gateway_that_reaches_only_a_deposed_leader_learns_of_a_revocation(
    firewall: Firewall, cluster: ObservedCluster
) -> None:
    key = create_tested_key(cluster)
    leader = cluster.get_leader()
    minority = {leader, min(set(FOUNDERS) - {leader})}
    firewall.partition_hosts(
        cluster.get_hosts("gw1", *minority), cluster.get_hosts(*set(FOUNDERS) - minority)
    )
    cluster.run_command("key", "revoke", key["access_key"])
    wait_until(lambda: read_with_key(cluster, key) in (403, 503), "the gateway refuses the key")
    assert read_with_key(cluster, {}) == 200


def test_monitors_that_a_recovery_has_replaced_decide_nothing(
    firewall: Firewall, cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    client = create_boto_client(cluster.read_description())
    client.list_buckets()
    old_side = cluster.get_hosts(*FOUNDERS, "gw1")
    firewall.partition_hosts(old_side, cluster.get_hosts() - old_side)
    firewall.drop_packets({CLIENT_HOST}, cluster.get_hosts(*FOUNDERS))
    original_text = operator.cluster_file.read_text()
    recover_one_monitor(operator)
    assert get_http_status(lambda: client.create_bucket(Bucket="refused")) == 503

    firewall.heal_partitions()
    assert {cluster.get_leader() for _ in range(8)} == {"mon6"}
    key = cluster.query_json("key", "create")
    wait_until(lambda: read_with_key(cluster, key) == 404, "the gateway accepts the new key")
    operator.cluster_file.write_text(original_text)
    wait_until(
        lambda: any("recovery has replaced" in cluster.read_log(name) for name in FOUNDERS),
        "the old leader has asked the nodes",
    )
    assert cluster.get_leader() == "mon6"


def test_monitors_on_empty_directories_decide_and_overwrite_nothing(
    cluster: ObservedCluster,
) -> None:
    objects = cluster.create_objects()
    objects.put_object("saved", KIB)
    cluster.control_processes("stop", *FOUNDERS)
    hide_directories(cluster)
    for _ in range(2):  # The second start gives the new group the higher term.
        cluster.control_processes("stop", *FOUNDERS)
        cluster.control_processes("start", *FOUNDERS)
        wait_until_commands_fail_with(cluster, "dodeca monitor recover")
    assert get_http_status(lambda: objects.client.create_bucket(Bucket="refused")) == 503

    for name in FOUNDERS:
        cluster.control_processes("stop", name)
        restore_directory(cluster, name)
        cluster.control_processes("start", name)
        if name == "mon1":
            wait_until(
                lambda: "founded a second group" in cluster.read_log("mon1"),
                "mon1 has refused the new group",
            )
    assert len(cluster.wait_until_healthy()["nodes"]) == 12
    objects.put_object("later", KIB)
    objects.verify_objects()


def test_founder_on_an_empty_directory_joins_the_group_that_it_founded(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--monitors=1")
    with contextlib.ExitStack() as stack:
        operator = MonitorOperator(cluster, stack)
        for number in (2, 3):
            operator.add_monitor(number, number)
        operator.list_in_cluster_file(2)
        cluster.wait_until_healthy()
        stack.close()
        operator.destroy_monitors("mon1")
        cluster.control_processes("start", "mon1")
        assert cluster.run_command("key", "create", "--timeout=3s", check=False).returncode != 0
        for number in (2, 3):
            operator.start_monitor(number, number)
        assert cluster.wait_until_healthy()["monitors"]["in_quorum"] == 3


def test_monitors_from_old_copies_deny_no_saved_object(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    fork_history(cluster, [])
    cluster.control_processes("start", *FOUNDERS, *list_node_names(cluster), "gw1")
    assert read_with_key(cluster, {}) == 503
    wait_until_commands_fail_with(cluster, "dodeca monitor recover")
    recover_one_monitor(operator)
    wait_until(lambda: read_with_key(cluster, {}) == 200, "the object is readable")


@pytest.mark.parametrize("remedy", ["recovery", "original_disks"])
def test_node_and_gateway_that_followed_restored_monitors_rejoin(
    cluster: ObservedCluster, operator: MonitorOperator, remedy: str
) -> None:
    fork_history(cluster, ["r01n01"])
    cluster.control_processes("start", *FOUNDERS, "gw1")
    cluster.wait_for_status(lambda status: status["gateways"], "the gateway has reported")
    cluster.control_processes("stop", *FOUNDERS)

    have_nodes_joined = start_watched_processes(cluster, list_node_names(cluster))
    if remedy == "recovery":
        recover_one_monitor(operator)
    else:
        copy_directories(cluster, list(FOUNDERS), ".original", "")
        cluster.control_processes("start", *FOUNDERS)
    wait_until(lambda: read_with_key(cluster, {}) == 200, "the object is readable")
    if remedy == "original_disks":
        wait_until(
            lambda: "delete its map.journal" in cluster.read_log("r01n01"), "it names the remedy"
        )
        cluster.control_processes("kill", "r01n01")
        (cluster.get_data_directory("r01n01") / "map.journal").unlink()
        cluster.control_processes("start", "r01n01")
    wait_until(have_nodes_joined, "every node has caught up")


def wait_for_directory_markers(cluster: ObservedCluster) -> None:
    def is_current(path: Path) -> bool:
        return path.exists() and path.read_text().startswith(f"inode={path.stat().st_ino} ")

    paths = [cluster.get_data_directory(name) / "directory-marker" for name in FOUNDERS]
    wait_until(lambda: all(map(is_current, paths)), "the monitors have marked their directories")


def wait_for_refusal_of_copies(cluster: ObservedCluster, waiting_nodes: list[str]) -> None:
    wait_until(
        lambda: cluster.run_command("status", check=False).stdout.count(
            "down, waiting for other nodes"
        ) == len(waiting_nodes),
        "the nodes wait for their admission",
    )
    result = cluster.run_command("key", "list", check=False)
    assert result.returncode == EXIT_FAILURE and "delete its file directory-marker" in result.stderr


def test_restored_monitor_files_do_not_continue_with_equally_old_nodes(
    cluster: ObservedCluster,
) -> None:
    monitors, nodes = list(FOUNDERS), list_node_names(cluster)
    restored_names = [*monitors, *nodes[:8]]
    wait_for_directory_markers(cluster)
    cluster.control_processes("stop")
    copy_directories(cluster, restored_names, "", ".old")
    wait_until(start_watched_processes(cluster, [*monitors, *nodes]), "every node has caught up")
    access_key = cluster.query_json("key", "create")["access_key"]
    cluster.control_processes("stop")
    copy_directories(cluster, monitors, "", ".original")
    copy_directories(cluster, restored_names, ".old", "")
    cluster.control_processes("start", *monitors)
    wait_for_refusal_of_copies(cluster, [])
    cluster.control_processes("start", *nodes[:8])
    wait_for_refusal_of_copies(cluster, nodes[:8])

    cluster.control_processes("stop")
    copy_directories(cluster, monitors, ".original", "")
    wait_until(start_watched_processes(cluster, [*monitors, *nodes]), "every node has caught up")
    assert access_key in cluster.run_command("key", "list").stdout


def test_copy_of_running_monitors_is_detected_after_a_restoration_in_place(
    cluster: ObservedCluster,
) -> None:
    wait_for_directory_markers(cluster)
    paths = [cluster.get_data_directory(name) / "directory-marker" for name in FOUNDERS]
    old_contents = {path: path.read_text() for path in paths}
    cluster.run_command("key", "create")
    wait_until(
        lambda: all(path.read_text() != content for path, content in old_contents.items()),
        "the monitors have replaced their markers",
    )
    cluster.control_processes("stop")
    for path, content in old_contents.items():
        path.write_text(content)
    nodes = list_node_names(cluster)[:8]
    cluster.control_processes("start", *FOUNDERS, *nodes)
    wait_for_refusal_of_copies(cluster, nodes)


def test_moved_monitors_need_ten_owners_only_once(cluster: ObservedCluster) -> None:
    monitors, nodes = list(FOUNDERS), list_node_names(cluster)
    wait_for_directory_markers(cluster)
    cluster.control_processes("stop")
    copy_directories(cluster, monitors, "", ".moved")
    copy_directories(cluster, monitors, ".moved", "")
    cluster.control_processes("start", *monitors, *nodes[:9])
    wait_for_refusal_of_copies(cluster, nodes[:9])
    cluster.control_processes("start", nodes[9])

    def can_list_keys() -> bool:
        return cluster.run_command("key", "list", check=False).returncode == 0

    wait_until(can_list_keys, "10 owners have confirmed the monitors")
    wait_for_directory_markers(cluster)
    cluster.control_processes("stop")
    cluster.control_processes("start", *monitors, *nodes[:8])
    wait_until(can_list_keys, "8 owners have confirmed the monitors")


@expect_known_bug("L8")
def test_equally_old_monitors_and_nodes_continue_the_old_history_until_the_remedy(
    cluster: ObservedCluster,
) -> None:
    monitors, nodes = list(FOUNDERS), list_node_names(cluster)
    outdated_nodes = nodes[:8]
    cluster.control_processes("stop")
    copy_directories(cluster, [*monitors, *outdated_nodes], "", ".old")
    wait_until(start_watched_processes(cluster, [*monitors, *nodes]), "every node has caught up")
    access_key = cluster.query_json("key", "create")["access_key"]
    cluster.control_processes("stop")
    copy_directories(cluster, monitors, "", ".original")
    copy_directories(cluster, [*monitors, *outdated_nodes], ".old", "")
    remove_directory_markers(cluster)

    offsets = {name: len(cluster.read_log(name)) for name in outdated_nodes}
    cluster.control_processes("start", *monitors, *outdated_nodes)
    wait_until(
        lambda: all("registered as" in cluster.read_log(name)[offsets[name]:] for name in offsets),
        "the nodes follow the restored monitors",
    )
    has_kept_key = access_key in cluster.run_command("key", "list").stdout

    cluster.control_processes("stop")
    copy_directories(cluster, monitors, ".original", "")
    have_nodes_joined = start_watched_processes(cluster, [*monitors, *nodes])
    wait_until_commands_fail_with(cluster, f"{outdated_nodes[-1]}: stop each such node")
    cluster.control_processes("kill", *outdated_nodes)
    for name in outdated_nodes:
        (cluster.get_data_directory(name) / "map.journal").unlink()
    cluster.control_processes("start", *outdated_nodes)
    wait_until(have_nodes_joined, "every node has caught up")
    assert access_key in cluster.run_command("key", "list").stdout
    check_known_bug(has_kept_key, "the restored monitors have listed the keys without a later one")


def test_five_owners_with_another_history_are_named_with_a_remedy_that_works(
    cluster: ObservedCluster,
) -> None:
    forked_nodes = list_node_names(cluster)[:5]
    fork_history(cluster, forked_nodes)
    copy_directories(cluster, list(FOUNDERS), ".original", "")
    have_nodes_joined = start_watched_processes(
        cluster, [*FOUNDERS, *list_node_names(cluster), "gw1"]
    )
    wait_until_commands_fail_with(cluster, f"{forked_nodes[-1]}: stop each such node")
    cluster.control_processes("kill", *forked_nodes)
    for name in forked_nodes:
        (cluster.get_data_directory(name) / "map.journal").unlink()
    cluster.control_processes("start", *forked_nodes)
    wait_until(have_nodes_joined, "every node has caught up")
    # Only the true history has the object. The 5 old disks lack its pieces.
    assert cluster.create_objects().client.head_object(Bucket=BUCKET, Key="saved")["ETag"]


def test_nodes_with_old_maps_do_not_follow_restored_monitors(cluster: ObservedCluster) -> None:
    monitors, nodes = list(FOUNDERS), list_node_names(cluster)
    outdated_nodes = nodes[:5]
    cluster.control_processes("kill", *outdated_nodes)
    cluster.control_processes("pause", *monitors)
    copy_directories(cluster, monitors, "", ".old")
    cluster.control_processes("resume", *monitors)
    key = cluster.query_json("key", "create")
    cluster.control_processes("stop")
    copy_directories(cluster, monitors, "", ".original")
    copy_directories(cluster, monitors, ".old", "")
    remove_directory_markers(cluster)
    offsets = {name: len(cluster.read_log(name)) for name in outdated_nodes}
    have_outdated_nodes_joined = start_watched_processes(cluster, [*monitors, *outdated_nodes])
    wait_until(
        lambda: all("register" in cluster.read_log(name)[offsets[name]:] for name in offsets),
        "the nodes have tried to register",
    )
    result = cluster.run_command("config", "set", "scrub_period", "20d", check=False)
    assert result.returncode == EXIT_FAILURE and "start the nodes" in result.stderr
    assert not any("registered as" in cluster.read_log(name)[offsets[name]:] for name in offsets)
    status_text = cluster.run_command("status").stdout
    assert "CRITICAL (MONITORS_UNCONFIRMED" in status_text
    assert status_text.count("down, waiting for other nodes") == len(outdated_nodes)
    for query in (("node", "list"), ("events",)):
        assert cluster.query_json(*query)["confirmed"] is False
    result = cluster.run_command("node", "declare-lost", nodes[-1], check=False)
    assert result.returncode == EXIT_FAILURE and "--trust-monitors" in result.stderr

    cluster.control_processes("stop", *monitors)
    copy_directories(cluster, monitors, ".original", "")
    cluster.control_processes("start", *monitors, *nodes[5:], "gw1")
    wait_until(have_outdated_nodes_joined, "every node has caught up")
    assert key["access_key"] in cluster.run_command("key", "list").stdout


def test_node_keeps_its_history_if_all_others_start_from_old_copies(
    cluster: ObservedCluster,
) -> None:
    *other_nodes, node = list_node_names(cluster)
    restored_names = [*FOUNDERS, *other_nodes]
    cluster.control_processes("stop")
    for name in restored_names:
        shutil.copytree(cluster.get_data_directory(name), get_saved_directory(cluster, name))
    cluster.control_processes("start")
    wait_until(cluster.has_all_pieces, "every node has caught up")
    cluster.create_objects().put_object("saved", KIB)
    cluster.verify_full_redundancy()
    cluster.control_processes("stop")
    for name in restored_names:
        restore_directory(cluster, name)
    cluster.control_processes("start", *restored_names)
    cluster.wait_until_down(node)
    cluster.wait_until_caught_up()

    log_offset = len(cluster.read_log(node))
    cluster.control_processes("start", node)
    wait_until(lambda: "register" in cluster.read_log(node)[log_offset:], "the node has tried")
    with contextlib.suppress(TimeoutError):
        wait_until(cluster.has_all_pieces, "the node has joined", timeout_s=8)
    assert "registered as" not in cluster.read_log(node)[log_offset:]
    assert BUCKET.encode() in (cluster.get_data_directory(node) / "map.journal").read_bytes()


def test_recovery_reads_a_survivor_on_a_read_only_file_system(
    cluster: ObservedCluster, operator: MonitorOperator
) -> None:
    cluster.control_processes("stop", *FOUNDERS)
    survivor = cluster.get_data_directory("mon1")
    script = 'mount --bind "$1" "$1"; mount -o remount,bind,ro "$1"'
    with hold_namespace(script, str(survivor)) as root:
        result = operator.run_recovery(f"--survivor={root / survivor.relative_to('/')}")
    assert result.returncode == 0, result.stderr


def test_rotation_of_the_secret_waits_for_the_gateways(cluster: ObservedCluster) -> None:
    cluster.run_command("cluster", "rotate-secret", "add")
    cluster.control_processes("kill", *FOUNDERS, *list_node_names(cluster))
    cluster.control_processes("start", *FOUNDERS, *list_node_names(cluster))
    status = cluster.wait_for_status(lambda status: status["gateways"], "the gateway has reported")
    result = cluster.run_command("cluster", "rotate-secret", "switch", check=False)
    assert result.returncode == EXIT_REFUSED
    assert f": {status['gateways'][0]['name']};" in result.stdout
