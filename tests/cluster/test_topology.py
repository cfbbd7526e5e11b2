"""Listing nodes, and retiring, renaming and readdressing them."""

from pathlib import Path

from support.observed_cluster import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    EXIT_USAGE,
    ClusterFactory,
    ObservedCluster,
    find_node,
)
from support.recorded_load import record_load


def test_rack_is_drained_and_removed(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=13", "--nodes-per-rack=2", "--groups=32")
    objects = cluster.create_objects()
    objects.put_objects("object", [200_000] * 20)
    for flags, expected_status in [((), EXIT_USAGE), (("--rack=r99",), EXIT_FAILURE)]:
        result = cluster.run_command("node", "drain", *flags, check=False)
        assert result.returncode == expected_status
    refusal = cluster.run_command("node", "remove", "--rack=r09", check=False)
    assert refusal.returncode == EXIT_REFUSED
    cluster.run_command("node", "drain", "--rack=r09", "--wait")
    nodes = cluster.query_json("node", "list", "--rack=r09")["nodes"]
    assert [(node["name"], node["slot_count"]) for node in nodes] == [("r09n01", 0), ("r09n02", 0)]
    cluster.control_processes("stop", "r09")
    for _ in range(2):
        cluster.run_command("node", "remove", "--rack=r09")
    nodes = cluster.query_json("node", "list", "--fullest-first")["nodes"]
    live_bytes = [node["live_bytes"] for node in nodes]
    assert len(nodes) == 24 and live_bytes == sorted(live_bytes, reverse=True)
    assert cluster.get_process("r01n01")["host"] in cluster.run_command("node", "list").stdout
    objects.verify_objects()


def test_rack_is_renamed_without_moving_data(cluster: ObservedCluster) -> None:
    for names in (("r02", "r03"), ("r99", "new")):
        assert cluster.run_command("rack", "rename", *names, check=False).returncode == EXIT_FAILURE
    config_path = Path(cluster.get_process("r02n01")["config_file"])
    with record_load(cluster):
        for _ in range(2):
            cluster.run_command("rack", "rename", "r02", "hall2")
        cluster.run_command("monitor", "remove", "mon5")
        for rack in ("r02", "hall2"):
            config_path.write_text(config_path.read_text().replace('"r02"', f'"{rack}"'))
            cluster.control_processes("stop", "r02")
            cluster.control_processes("start", "r02")
            status = cluster.wait_until_caught_up()
            assert find_node(status, "r02n01")["rack"] == "hall2"
    assert [member["rack"] for member in status["monitors"]["members"]][:2] == ["r01", "hall2"]
    assert cluster.get_traffic("moved_bytes") == cluster.get_traffic("rebuilt_bytes") == 0


def test_stopped_nodes_exchange_their_addresses(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_mixed_objects("before")
    first, second = (cluster.get_process(name) for name in ("r06n01", "r07n01"))
    with record_load(cluster):
        cluster.control_processes("kill", "r06n01", "r07n01")
        cluster.set_address("r06n01", second["host"], second["port"])
        cluster.set_address("r07n01", first["host"], first["port"])
        cluster.control_processes("start", "r06n01", "r07n01")
        cluster.wait_for_status(
            lambda status: find_node(status, "r06n01")["address"].startswith(second["host"] + ":"),
            "r06n01 has its new address",
        )
    cluster.verify_full_redundancy()
    assert cluster.get_traffic("rebuilt_bytes") == 0
    objects.verify_objects()


def test_writes_survive_the_loss_of_a_host_in_four_racks(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--racks=4", "--nodes-per-rack=9", "--monitors=3", "--groups=128")
    objects = cluster.create_objects()
    names = [f"r04n0{number}" for number in range(1, 10)]
    cluster.control_processes("stop", "r04")
    for index, name in enumerate(names):
        cluster.set_address(name, cluster.get_process(names[index % 3])["host"], 7100 + index)
    cluster.control_processes("start", "r04")
    cluster.wait_until_caught_up()
    cluster.run_command("rebalance", "start", "--wait")
    for name in names[:3]:
        cluster.run_command(
            "maintenance", "check", f"--host={name}", "--duration=1h", "--min-pieces=11"
        )
    cluster.control_processes("kill", *names[::3])
    objects.put_objects("object", [1000] * 200)
    objects.verify_objects()
