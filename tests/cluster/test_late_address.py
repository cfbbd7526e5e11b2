"""A node that starts before its machine has an address."""

import subprocess

from harness.cluster import DODECA_PATH, wait_until
from support.firewall import UNSHARE_COMMAND
from support.known_bugs import check_known_bug, expect_known_bug
from support.observed_cluster import ObservedCluster


@expect_known_bug("O112")
def test_node_waits_for_its_address(cluster: ObservedCluster) -> None:
    """Each exit counts toward the limit of starts in the node's systemd unit."""
    cluster.control_processes("stop", "r01n01")
    config_flag = f"--config={cluster.get_process('r01n01')['config_file']}"
    script = '/usr/sbin/ip link set lo up && /usr/sbin/ip address flush dev lo && exec "$0" "$@"'
    command = [*UNSHARE_COMMAND, "sh", "-c", script, str(DODECA_PATH), "node", "run", config_flag]
    log_path = cluster.directory / "late-address.log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as node:
        try:
            wait_until(lambda: "Cannot assign" in log_path.read_text(), "the bind has failed")
            exit_status = node.wait(5)
        except subprocess.TimeoutExpired:
            exit_status = None
        finally:
            node.kill()
    check_known_bug(exit_status is None, f"the node exited with status={exit_status}")
