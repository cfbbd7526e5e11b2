"""A gateway with several event loops. `./dev test` also runs this under ThreadSanitizer."""

from support.monitoring import MonitoringClient
from support.observed_cluster import ClusterFactory
from support.recorded_load import record_load


def test_gateway_threads_serve_concurrent_clients(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateway-threads=4", "--groups=16", "--monitors=3", uses_cache=True)
    with record_load(cluster) as load:
        load.wait_for_writes()
        monitoring = MonitoringClient(cluster)
        assert monitoring.fetch_metrics("gw1")["dodeca_gateway_connections"] > 0
        assert monitoring.check_health("gw1") == 200
    cluster.run_local("down")
    for process in cluster.read_description()["processes"]:
        assert "ThreadSanitizer" not in cluster.read_log(process["name"])
