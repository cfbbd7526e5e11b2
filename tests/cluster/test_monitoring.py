"""Metrics, health endpoints, the gateway's drain, events, logs and the alert rules."""

import json
import re
import socket
import ssl
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, run_dodeca, wait_until
from support.daemon import run_daemon
from support.firewall import Firewall
from support.monitoring import MonitoringClient, fetch_url
from support.objects import KIB, MIB, capture_error
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, HttpClient

PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "packaging" / "prometheus"
GRAFANA_PATH = REPOSITORY_ROOT / "packaging" / "grafana" / "dashboard.json"
SMALL_CLUSTER_FLAGS = ("--groups=16", "--monitors=3")


def run_promtool(*arguments: str, standard_input: str = "") -> None:
    result = subprocess.run(
        [BUILD_DIRECTORY / "promtool", *arguments],
        cwd=PROMETHEUS_DIRECTORY, input=standard_input, capture_output=True, text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def find_metric_names(text: str) -> set[str]:
    return set(re.findall(r"\b(?:dodeca|process)_[a-z_]+", text))


def test_alert_rules_and_grafana_queries_are_valid(scratch_directory: Path) -> None:
    run_promtool("check", "config", "--syntax-only", "prometheus.yml")
    run_promtool("check", "rules", "alerts.yml")
    run_promtool("test", "rules", "alerts_test.yml")
    rules = [
        {"record": f"query{panel['id']}{target['refId']}",
         "expr": target["expr"].replace("$__rate_interval", "1m")}
        for panel in json.loads(GRAFANA_PATH.read_text())["panels"]
        for target in panel["targets"]
    ]
    rules_path = scratch_directory / "queries.json"
    rules_path.write_text(json.dumps({"groups": [{"name": "grafana", "rules": rules}]}))
    run_promtool("check", "rules", str(rules_path))


def test_metrics_match_the_cluster_the_rules_and_the_manual(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*SMALL_CLUSTER_FLAGS, "--gateway-threads=3")
    client = MonitoringClient(cluster)
    objects = cluster.create_objects()
    objects.put_objects("private-name", [KIB] * 20 + [2 * MIB])
    objects.read_object("private-name/0000")
    assert capture_error(lambda: objects.read_object("absent"))[0] == 404
    cluster.wait_for_status(
        lambda status: status["clients"]["writes"]["p99_seconds"], "the leader shows the writes"
    )
    cluster.request_lease("r05n01")

    gateway = client.fetch_metrics("gw1")
    for name, expected_count in {"write": 20, "large_write": 1, "read": 2, "other": 1}.items():
        series = f'dodeca_gateway_request_duration_seconds_count{{class="{name}"}}'
        assert gateway[series] == expected_count
    assert gateway['dodeca_gateway_body_bytes_total{class="write"}'] == 20 * KIB
    assert gateway['dodeca_gateway_errors_total{class="read",side="client"}'] == 1
    wait_until(lambda: client.fetch_metrics("r01n01")["dodeca_node_records"] == 21, "21 records")
    leader = client.fetch_metrics(cluster.get_leader())
    assert leader['dodeca_cluster_nodes{rack="r05",state="maintenance"}'] == 1
    assert 3000 < leader['dodeca_cluster_lease_remaining_seconds{node="r05n01",rack="r05"}'] <= 3600

    texts = [client.fetch_text(name) for name in ("gw1", "r01n01", "mon1", "mon2", "mon3")]
    assert sum("dodeca_cluster_health" in text for text in texts) == 1
    for text in texts:
        run_promtool("check", "metrics", standard_input=text)
    all_text = "".join(texts)
    for private_text in ("private-name", BUCKET, client.token):
        assert private_text not in all_text
    alerts = (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()
    manual = (REPOSITORY_ROOT / "docs" / "monitoring.md").read_text()
    used_names = find_metric_names(alerts + GRAFANA_PATH.read_text() + manual)
    assert used_names <= find_metric_names(all_text)
    assert set(re.findall(r"# TYPE (\w+)", all_text)) <= find_metric_names(manual)
    runbooks = (REPOSITORY_ROOT / "docs" / "alerts.md").read_text()
    alert_names = set(re.findall(r"alert: (\w+)", alerts))
    assert alert_names | set(re.findall(r'code="(\w+)"', all_text)) == set(
        re.findall(r"^### (\w+)$", runbooks, re.MULTILINE)
    )
    alert_tests = (PROMETHEUS_DIRECTORY / "alerts_test.yml").read_text()
    assert alert_names == set(re.findall(r"- alertname: (\w+)", alert_tests))


def test_only_health_checks_need_no_token(shared_cluster: ObservedCluster) -> None:
    client = MonitoringClient(shared_cluster)
    secret = (shared_cluster.directory / "cluster.secret").read_text().strip()
    for name, path in (("mon1", "/"), ("mon1", "/metrics"), ("r01n01", "/metrics"),
                       ("gw1", "/metrics")):
        url = client.get_url(name, path)
        for token in (None, "", client.token[:-1], secret):
            assert fetch_url(url, token).status == 401
        assert fetch_url(url, client.token).status == 200
        assert fetch_url(url, client.token, "POST").status == 405
        assert client.check_health(name, "live") == 200
    assert fetch_url(client.get_url("r01n01", "/"), client.token).status == 404


def test_metrics_beyond_loopback_need_tls(firewall: Firewall, scratch_directory: Path) -> None:
    """The `firewall` fixture gives this test a network namespace, in which 0.0.0.0 is private."""
    run_dodeca("cluster", "init", f"--dir={scratch_directory}", "--monitor=m,r,127.0.0.2:7000")
    cluster_path = scratch_directory / "cluster.toml"
    token_command = ("viewer-token", f"--config={scratch_directory}/admin.toml")
    old_token = run_dodeca(*token_command).stdout.strip()
    cluster_path.write_text(cluster_path.read_text() + "viewer_token_version = 2\n")
    token = run_dodeca(*token_command).stdout.strip()
    log_path = scratch_directory / "gateway.log"
    arguments = ("gateway", "run", f"--cluster-file={cluster_path}", "--listen=127.0.0.1:9000",
                 "--monitoring-listen=0.0.0.0:7200", "--drain-delay=0s", "--log-format=json")
    with run_daemon(log_path, *arguments):
        assert fetch_url("http://127.0.0.1:7200/health/live").status == 200
        assert fetch_url("http://127.0.0.1:7200/health/ready").status == 503
        assert fetch_url("http://127.0.0.1:7200/metrics", token).status == 403
    lines = [json.loads(line) for line in log_path.read_text().splitlines()]
    assert ("WARNING", {"monitoring_listen": "0.0.0.0:7200"}) in [
        (line["level"], line["fields"]) for line in lines
    ]

    certificate_path, key_path = scratch_directory / "tls.crt", scratch_directory / "tls.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=dodeca",
         "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_path, "-keyout", key_path],
        check=True, capture_output=True,
    )
    tls_flags = (f"--monitoring-certificate={certificate_path}", f"--monitoring-key={key_path}")
    with run_daemon(log_path, *arguments, *tls_flags):
        context = ssl.create_default_context(cafile=certificate_path)
        url = "https://127.0.0.1:7200/metrics"
        assert fetch_url(url, token, context=context).status == 200
        assert fetch_url(url, old_token, context=context).status == 401
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(OSError):
            fetch_url(url, token, context=context)


def test_gateway_without_majority_is_ready_but_not_writable(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*SMALL_CLUSTER_FLAGS)
    client = MonitoringClient(cluster)
    for name, check in (("gw1", "writable"), ("mon1", "ready"), ("r01n01", "ready")):
        wait_until(lambda: client.check_health(name, check) == 200, f"{name} is {check}")
    cluster.control_processes("kill", "mon2", "mon3")
    assert client.check_health("gw1", "writable") == 503
    assert client.check_health("gw1") == 200
    wait_until(lambda: client.check_health("mon1") == 503, "mon1 is not ready")
    assert "reaches no leader" in client.fetch_text("mon1", "/")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_dashboard_shows_no_lost_majority_during_an_election(
    start_cluster: ClusterFactory, fault: str
) -> None:
    cluster = start_cluster(*SMALL_CLUSTER_FLAGS)
    cluster.wait_until_healthy()
    client = MonitoringClient(cluster)
    leader = cluster.get_leader()
    url = client.get_url("mon2" if leader == "mon1" else "mon1", "/")
    cluster.control_processes(fault, leader)
    start_time = time.monotonic()
    page = fetch_url(url, client.token).body.decode()
    # On a starved machine, an election can outlast the monitor's wait.
    assert "reaches no leader" not in page or time.monotonic() - start_time >= 4
    cluster.control_processes("kill")


def is_listening(url: str) -> bool:
    address = urlsplit(url)
    with socket.socket() as probe:
        return probe.connect_ex((address.hostname, address.port)) == 0


def test_gateway_drains_on_sigterm(start_cluster: ClusterFactory, scratch_directory: Path) -> None:
    cluster = start_cluster(*SMALL_CLUSTER_FLAGS)
    monitoring = MonitoringClient(cluster)
    objects = cluster.create_objects()
    description = cluster.read_description()
    cluster.control_processes("stop", "gw1")
    arguments = ("gateway", "run", f"--config={cluster.get_process('gw1')['config_file']}",
                 "--drain-delay=5s", "--drain-timeout=5s")
    with run_daemon(scratch_directory / "gateway.log", *arguments) as gateway:
        wait_until(lambda: monitoring.check_health("gw1") == 200, "the gateway is ready")
        idle_client, slow_client, stalled_client = (HttpClient(description) for _ in range(3))
        assert idle_client.send_request("HEAD", f"/{BUCKET}").status == 200
        headers = {"Content-Length": "8", "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
        slow_client.start_request("PUT", f"/{BUCKET}/slow", b"half", headers)
        stalled_client.start_request("PUT", f"/{BUCKET}/stalled", b"half", headers)

        gateway.terminate()
        wait_until(lambda: monitoring.check_health("gw1") == 503, "the gateway is not ready")
        response = idle_client.send_request("HEAD", f"/{BUCKET}")
        assert (response.status, response.headers["Connection"]) == (200, "close")
        assert HttpClient(description).send_request("HEAD", f"/{BUCKET}").status == 200
        wait_until(lambda: not is_listening(description["endpoints"][0]), "the listener is closed")
        assert monitoring.check_health("gw1", "live") == 200
        slow_client.connection.send(b"done")
        assert slow_client.connection.getresponse().status == 200
        assert gateway.wait(timeout=50) == 0  # Below the timeout of the stalled body.
    cluster.control_processes("start", "gw1")
    objects.bodies = {"slow": b"halfdone", "stalled": None}
    objects.verify_objects()


def test_events_and_status_explain_a_stopped_node(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(*SMALL_CLUSTER_FLAGS)
    cluster.control_processes("stop", "r05n01")
    status = cluster.wait_until_down("r05n01")
    check = next(check for check in status["health_checks"] if check["code"] == "NODE_DOWN")
    assert check["next_action_time"] > status["time"] and "r05n01" in check["next_action"]
    cluster.run_command("node", "declare-lost", "r05n01", "--reason=ticket 7\x1b[2J")
    _, down, out = cluster.query_json("events", "--name=r05n01")["events"]
    assert (down["code"], down["actor"]) == ("NODE_DOWN", "monitors")
    assert (out["code"], out["reason"]) == ("NODE_OUT", "ticket 7\x1b[2J")
    assert out["actor"].endswith(f"@{socket.gethostname()}")
    assert r"ticket 7\x1b[2J" in cluster.run_command("events", "--code=node_out").stdout
