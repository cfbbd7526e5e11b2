"""A lasting delay on the links of one host, inside the network namespace of `Firewall`."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections.abc import Iterator

from support.firewall import is_in_private_namespace

DEVICE = "delayed"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFORMATION = 0x1001


def _run_ip(*commands: str) -> None:
    script = "\n".join(commands)
    subprocess.run(["/usr/sbin/ip", "-batch", "-"], input=script, text=True, check=True)


def _return_packets(descriptor: int, delay_s: float) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packets.append((time.monotonic() + delay_s, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


@contextlib.contextmanager
def delay_links(host: str, peer_network: str, delay_s: float) -> Iterator[None]:
    """Delays each direction by `delay_s`. The packets in transit at the end are lost."""
    assert is_in_private_namespace(), "routing rules require a private network namespace"
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        request = struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_WITHOUT_PACKET_INFORMATION)
        fcntl.ioctl(device, TUNSETIFF, request)
        for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
            for interface in ("all", DEVICE):
                with open(f"/proc/sys/net/ipv4/conf/{interface}/{name}", "w") as setting:
                    setting.write(str(value))
        process = multiprocessing.Process(target=_return_packets, args=(device.fileno(), delay_s))
        process.start()
        rules = [
            f"pref 10 iif lo from {source} to {destination} lookup 7"
            for source, destination in ((host, peer_network), (peer_network, host))
        ]
        try:
            _run_ip(
                f"link set {DEVICE} mtu 65000 txqueuelen 20000 up",
                f"route add default dev {DEVICE} table 7",
                "rule add pref 100 lookup local",
                "rule del pref 0",
                *(f"rule add {rule}" for rule in rules),
            )
            yield
        finally:
            process.kill()
            process.join()
            _run_ip(
                "rule add pref 0 lookup local",
                "rule del pref 100",
                *(f"rule del {rule}" for rule in rules),
            )
