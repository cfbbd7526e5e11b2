"""The renewal of a gateway's certificate chain."""

import contextlib
import ssl
import subprocess
import time

from harness.cluster import wait_until
from support.known_bugs import check_known_bug, expect_known_bug
from support.observed_cluster import ClusterFactory
from support.restarts import restart_processes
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


@expect_known_bug("O104", is_deterministic=False)
def test_chain_with_an_expired_cross_signature_is_loaded(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4", "--https")
    directory = cluster.directory
    command = ["openssl", "x509", "-in", "gateway.crt", "-noout", "-ext", "subjectAltName"]
    names = subprocess.check_output(command, cwd=directory, text=True).splitlines()[1]
    (directory / "leaf.conf").write_text(f"subjectAltName={names.replace(' Address', '')}\n")
    subprocess.run(["sh", "-ec", CHAIN_SCRIPT], cwd=directory, check=True)
    time.sleep(1.1)
    description = {**cluster.read_description(), "certificate": directory / "root.crt"}

    def is_chain_accepted() -> bool:
        try:
            with contextlib.closing(create_connection(description)) as connection:
                connection.connect()
        except ssl.SSLCertVerificationError:
            return False
        return True

    (directory / "chain.crt").replace(directory / "gateway.crt")
    wait_until(
        lambda: is_chain_accepted() or "certificate stays in use" in cluster.read_log("gw1"),
        "the gateway has loaded or refused the chain",
    )
    is_loaded = is_chain_accepted()
    restart_processes(cluster, "gw1")
    assert is_chain_accepted(), "the client refuses the chain"
    check_known_bug(is_loaded, "the running gateway has refused a chain that clients accept")
