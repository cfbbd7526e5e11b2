"""Gateways with their caches on: a cached object is served only while it is the latest."""

import itertools
import json
from pathlib import Path

import pytest
from harness.cluster import wait_until
from harness.load import LoadOptions, count_failed_requests, start_load
from support.monitoring import MonitoringClient
from support.objects import KIB, MIB, ObjectSet, capture_error
from support.observed_cluster import ClusterFactory
from support.recorded_load import record_load
from support.s3_client import create_boto_client


def test_cached_object_follows_the_writes_of_another_gateway(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateways=2", uses_cache=True)
    writer = cluster.create_objects()
    reader = ObjectSet(create_boto_client(cluster.read_description(), gateway_index=1))
    for size in (KIB, 0, 3 * MIB, KIB):
        writer.put_object("key", size)
        for _ in range(5):
            assert reader.read_object("key") == writer.bodies["key"]
    reader.client.head_object(Bucket=reader.bucket, Key="key")
    tags = [{"Key": "name", "Value": "value"}]
    writer.client.put_object_tagging(Bucket=writer.bucket, Key="key", Tagging={"TagSet": tags})
    assert reader.client.get_object_tagging(Bucket=reader.bucket, Key="key")["TagSet"] == tags
    writer.delete_object("key")
    assert capture_error(lambda: reader.read_object("key"))[0] == 404


def test_cached_object_needs_six_owners(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(uses_cache=True)
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    cluster.verify_full_redundancy()
    objects.read_object("key")
    cluster.control_processes("kill", "r07", "r08", "r09", "r10", "r11", "r12")
    assert objects.read_object("key") == objects.bodies["key"]
    cluster.control_processes("kill", "r06")
    assert capture_error(lambda: objects.read_object("key"))[0] == 503


def test_caching_gateways_are_linearizable_during_faults_and_a_rebalance(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster("--gateways=3", "--gateway-threads=1", uses_cache=True)
    with record_load(cluster) as load:
        load.wait_for_writes(300)
        cluster.control_processes("kill", "r07")
        cluster.control_processes("pause", "r08")
        load.wait_for_writes(300)
        cluster.control_processes("start", "r07")
        cluster.control_processes("resume", "r08")
        cluster.run_local("add-rack")
        cluster.run_command("rebalance", "start")
        cluster.wait_until_rebalanced()
        load.wait_for_writes(300)
    cluster.verify_full_redundancy()


@pytest.mark.parametrize(
    "uses_cache, outcome", [(True, "validated_by_monitors"), (False, "copy_validated_by_monitors")]
)
def test_threads_of_two_gateways_validate_concurrent_reads_at_the_monitors(
    start_cluster: ClusterFactory, tmp_path: Path, uses_cache: bool, outcome: str
) -> None:
    cluster = start_cluster("--gateways=2", "--gateway-threads=3", uses_cache=uses_cache)
    workload_path = tmp_path / "hot-keys.json"
    workload = {
        "name": "hot-keys",
        "object_count": 200,
        "key_pattern": "{index}",
        "sizes": [{"min": KIB, "max": 4 * KIB, "weight": 1}],
        "zipf": 0.9,
        "mix": {"get": 90, "head": 5, "overwrite": 4, "delete": 1},
        "range_bytes": KIB,
        "connections": 64,
        "duration_s": 2,
    }
    workload_path.write_text(json.dumps(workload))
    monitoring = MonitoringClient(cluster)
    seeds = itertools.count(1)

    def has_validated_at_monitors() -> bool:
        seed = next(seeds)
        with start_load(cluster, LoadOptions(workload_path, f"load{seed}", seed)) as load:
            assert count_failed_requests(load.wait_for_report()) == 0
        series = f'dodeca_gateway_cache_reads_total{{outcome="{outcome}"}}'
        return all(monitoring.fetch_metrics(name)[series] >= 100 for name in ("gw1", "gw2"))

    wait_until(has_validated_at_monitors, "both gateways have validated reads at the monitors")
