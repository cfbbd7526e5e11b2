"""Network partitions, made with nftables inside a network namespace that belongs to one test."""

import os
import subprocess
import sys
from collections.abc import Iterable

PARENT_NAMESPACE_VARIABLE = "DODECA_TEST_PARENT_NAMESPACE"
UNSHARE_COMMAND = ("unshare", "--user", "--map-root-user", "--net")
# The source address of the operator's commands and of the S3 clients.
CLIENT_HOST = "127.0.0.1"
FLUSH_COMMAND = "flush chain ip dodeca input"


def get_network_namespace() -> str:
    return os.readlink("/proc/self/ns/net")


def is_in_private_namespace() -> bool:
    namespace = get_network_namespace()
    return os.environ.get(PARENT_NAMESPACE_VARIABLE, namespace) != namespace


def run_pytest_in_namespace(*arguments: str) -> "subprocess.CompletedProcess[str]":
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith("PYTEST_")
    }
    with subprocess.Popen(
        [*UNSHARE_COMMAND, sys.executable, "-m", "pytest", *arguments],
        env={**environment, PARENT_NAMESPACE_VARIABLE: get_network_namespace()},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,  # A second interrupt would abort its cleanup.
    ) as process:
        try:
            output = process.communicate()[0]
        except KeyboardInterrupt:
            process.terminate()
            process.communicate()
            raise
    return subprocess.CompletedProcess(process.args, process.returncode, output)


class Firewall:
    """Drops packets silently, as a failed switch does. The rules end with the namespace."""

    def __init__(self) -> None:
        assert is_in_private_namespace(), "nftables rules require a private network namespace"
        subprocess.run(["/usr/sbin/ip", "link", "set", "lo", "up"], check=True)
        self._apply_rules(
            "add table ip dodeca",
            "add chain ip dodeca input { type filter hook input priority 0; }",
        )

    def drop_packets(
        self, sources: Iterable[str], destinations: Iterable[str], match: str = ""
    ) -> None:
        """Drops one direction only. `match` is a further nftables expression."""
        self._apply_rules(self._format_rule(sources, destinations, match))

    def partition_hosts(self, first_side: set[str], second_side: set[str]) -> None:
        """Replaces all rules atomically."""
        self._apply_rules(
            FLUSH_COMMAND,
            self._format_rule(first_side, second_side),
            self._format_rule(second_side, first_side),
        )

    def heal_partitions(self) -> None:
        self._apply_rules(FLUSH_COMMAND)

    @staticmethod
    def _format_rule(sources: Iterable[str], destinations: Iterable[str], match: str = "") -> str:
        return (
            f"add rule ip dodeca input ip saddr {{ {', '.join(sources)} }}"
            f" ip daddr {{ {', '.join(destinations)} }} {match} drop"
        )

    @staticmethod
    def _apply_rules(*commands: str) -> None:
        script = "".join(f"{command}\n" for command in commands)
        subprocess.run(["/usr/sbin/nft", "--file", "-"], input=script, text=True, check=True)
