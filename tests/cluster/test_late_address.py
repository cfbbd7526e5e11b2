"""A node that starts before its machine has an address."""

import subprocess

from harness.cluster import DODECA_PATH, wait_until
from support.firewall import UNSHARE_COMMAND
from support.observed_cluster import ObservedCluster


def test_node_waits_for_its_address(cluster: ObservedCluster) -> None:
    """Each exit counts toward the limit of starts in the node's systemd unit."""
    cluster.control_processes("stop", "r01n01")
    config_flag = f"--config={cluster.get_process('r01n01')['config_file']}"
    script = (
        '/usr/sbin/ip link set lo up; /usr/sbin/ip address flush dev lo; '
        'exec 3<&0; (read line <&3; /usr/sbin/ip address add 127.0.0.1/8 dev lo) & exec "$0" "$@"'
    )
    command = [*UNSHARE_COMMAND, "sh", "-ec", script, str(DODECA_PATH), "node", "run", config_flag]
    log_path = cluster.directory / "late-address.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log) as node,
    ):
        try:
            wait_until(lambda: "Cannot assign" in log_path.read_text(), "the bind has failed")
            assert node.stdin is not None
            node.stdin.write(b"\n")
            node.stdin.flush()
            wait_until(lambda: "listens on" in log_path.read_text(), "the node listens")
        finally:
            node.kill()
