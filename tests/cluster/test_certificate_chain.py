"""The renewal of a gateway's certificate chain."""

import contextlib
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.monitoring import MonitoringClient
from support.observed_cluster import ClusterFactory
from support.s3_client import create_connection

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout"
# cross.crt has the name and key of root.crt, is signed by former.crt, and expires at once.
CHAIN_SCRIPT = f"""
    openssl req -x509 {NEW_KEY} former.key -subj /CN=former -out former.crt
    openssl req -x509 {NEW_KEY} root.key -subj /CN=root -days 365 -out root.crt
    openssl x509 -in root.crt -CA former.crt -CAkey former.key -days 0 -out cross.crt
    openssl x509 -in gateway.crt -CA root.crt -CAkey root.key -days 90 -out leaf.crt \\
        -clrext -extfile leaf.conf
    cat leaf.crt cross.crt > chain.crt
"""


@pytest.mark.parametrize("is_root_trusted", [True, False])
def test_chain_with_an_expired_cross_signature_is_loaded_or_reported(
    start_cluster: ClusterFactory,
    scratch_directory: Path,
    monkeypatch: pytest.MonkeyPatch,
    is_root_trusted: bool,
) -> None:
    """Without the root, a machine cannot tell its cross-signature from an expired intermediate."""
    trust_store_path = scratch_directory / "roots.crt"
    monkeypatch.setenv("SSL_CERT_FILE", str(trust_store_path))
    cluster = start_cluster("--monitors=1", "--groups=4", "--https")
    directory = cluster.directory
    command = ["openssl", "x509", "-in", "gateway.crt", "-noout", "-ext", "subjectAltName"]
    names = subprocess.check_output(command, cwd=directory, text=True).splitlines()[1]
    (directory / "leaf.conf").write_text(f"subjectAltName={names.replace(' Address', '')}\n")
    subprocess.run(["sh", "-ec", CHAIN_SCRIPT], cwd=directory, check=True)
    time.sleep(1.1)
    if is_root_trusted:
        trust_store_path.write_bytes((directory / "root.crt").read_bytes())
    description = {**cluster.read_description(), "certificate": directory / "root.crt"}

    def is_chain_accepted() -> bool:
        try:
            with contextlib.closing(create_connection(description)) as connection:
                connection.connect()
        except ssl.SSLCertVerificationError:
            return False
        return True

    (directory / "chain.crt").replace(directory / "gateway.crt")
    if is_root_trusted:
        wait_until(is_chain_accepted, "the gateway has loaded the chain")
        metrics_client = MonitoringClient(cluster)
        name = "dodeca_cluster_certificate_remaining_seconds"
        wait_until(
            lambda: 89 < metrics_client.fetch_metrics("mon1")[name] / 86400 < 90,
            "the status has the expiry time of the gateway's own certificate",
        )
    else:
        cluster.wait_for_status(
            lambda status: "not reloaded: tls_certificate=" in str(status["health_checks"]),
            "the status names the refusal",
        )
        assert not is_chain_accepted()
