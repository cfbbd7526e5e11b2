"""A barrier among the processes of a benchmark on separate machines."""

import socket
from typing import Optional

from harness.cluster import COMMAND_TIMEOUT_S, wait_until

BARRIER_PORT = 6900
CONNECT_TIMEOUT_S = 60


def connect_to_coordinator(host: str) -> Optional[socket.socket]:
    try:
        return socket.create_connection((host, BARRIER_PORT), CONNECT_TIMEOUT_S)
    except ConnectionRefusedError:
        return None


class Barrier:
    """If one process exits, the next wait of all others raises RuntimeError."""

    def __init__(self, coordinator_host: str, own_host: str, process_count: int) -> None:
        self._is_coordinator = own_host == coordinator_host
        if self._is_coordinator:
            with socket.create_server((own_host, BARRIER_PORT), backlog=process_count) as server:
                server.settimeout(CONNECT_TIMEOUT_S)
                self._peers = [server.accept()[0] for _ in range(process_count - 1)]
        else:
            coordinator = wait_until(
                lambda: connect_to_coordinator(coordinator_host),
                f"{coordinator_host} accepts a connection",
                CONNECT_TIMEOUT_S,
            )
            assert coordinator is not None
            self._peers = [coordinator]
        for peer in self._peers:
            peer.settimeout(COMMAND_TIMEOUT_S)

    def wait_for_all(self) -> None:
        if not self._is_coordinator:
            self._notify_peers()
        for peer in self._peers:
            if not peer.recv(1):
                raise RuntimeError(f"the benchmark on {peer.getpeername()[0]} has exited")
        if self._is_coordinator:
            self._notify_peers()

    def _notify_peers(self) -> None:
        for peer in self._peers:
            peer.sendall(b"\0")
