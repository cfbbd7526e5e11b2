"""One tail-drop queue of a limited rate, which ends with the network namespace of `Firewall`."""

import json
import subprocess

import pytest

from harness.cluster import JsonObject
from support.firewall import CLIENT_HOST, is_in_private_namespace

FRAME_SIZE = 1514
FILTER_COMMAND = "filter add dev lo parent 1: protocol ip u32 match ip"


def _add_queue(class_options: str, queue_options: str, *filters: str) -> None:
    assert is_in_private_namespace(), "a queue on lo requires a private network namespace"
    subprocess.run("/usr/sbin/ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb {class_options} quantum {FRAME_SIZE}",
        f"qdisc add dev lo parent 1:1 {queue_options}",
        *(f"{FILTER_COMMAND} {match}" for match in filters),
    ]
    script = "".join(f"{command}\n" for command in commands)
    result = subprocess.run(
        ["/usr/sbin/tc", "-batch", "-"], input=script, text=True, capture_output=True
    )
    if result.returncode != 0:
        pytest.skip(f"cannot limit the rate of lo: {result.stderr.strip()}")


def limit_incoming_rate(host: str, bytes_per_second: int, queue_duration_s: float) -> None:
    _add_queue(
        f"rate {8 * bytes_per_second}bit",
        f"bfifo limit {int(bytes_per_second * queue_duration_s)}",
        f"dst {host} flowid 1:1",
    )


def limit_packet_rate(packets_per_second: int, queue_duration_s: float) -> None:
    """Limits all packets between daemons together, by charging each as a full frame."""
    _add_queue(
        f"rate {8 * FRAME_SIZE * packets_per_second}bit mpu {FRAME_SIZE} burst 15k cburst 15k",
        f"pfifo limit {int(packets_per_second * queue_duration_s)}",
        f"src {CLIENT_HOST} flowid 1:0",
        f"dst {CLIENT_HOST} flowid 1:0",
        "dst 127.0.0.0/8 flowid 1:1",
    )


def read_queue_counters() -> JsonObject:
    """Has the delivered `bytes` and `packets`, and the `drops`."""
    output = subprocess.check_output("/usr/sbin/tc -s -j qdisc show dev lo".split())
    return next(queue for queue in json.loads(output) if queue["kind"].endswith("fifo"))
