"""Streams video to many slow viewers through one gateway while a client uploads, and checks it."""

import argparse
import concurrent.futures
import random
import re
import resource
import socket
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.boto_client import create_boto_client

BUCKET = "video"
MIB = 1 << 20
READ_INTERVAL_SECONDS = 0.5
# A viewer's rate is insufficient if it falls this far behind its playback.
MAX_DELAY_SECONDS = 3
VIEWERS_PER_PROCESS = 1000


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("viewers", __doc__, "--viewers 2000")
    add = parser.add_argument
    add("--viewers", type=make_integer_parser(1), default=10000, help="concurrent downloads")
    add("--objects", type=make_integer_parser(1), default=100, help="distinct videos")
    add("--kilobits", type=make_integer_parser(8), default=2000, help="per viewer and second")
    add("--ramp", type=make_integer_parser(1), default=10, help="seconds in which viewers join")
    add("--duration", type=make_integer_parser(1), default=15, help="seconds with all viewers")
    return parser.parse_args()


def make_content(arguments: argparse.Namespace) -> bytes:
    """Returns the bytes of which video N is the part from offset N. It outlasts the run."""
    size = arguments.kilobits * 125 * (arguments.ramp + arguments.duration) + 4 * MIB
    return random.Random(1).randbytes(size + arguments.objects)


@dataclass
class Viewer:
    url: str
    content_offset: int
    start_time: float
    connection: "socket.socket | None" = None
    has_header: bool = False
    received_size: int = 0
    outcome: str = "ok"

    def receive_due_bytes(self, content: bytes, bytes_per_second: int) -> None:
        elapsed_time = time.monotonic() - self.start_time
        if elapsed_time < 0 or self.outcome != "ok":
            return
        if self.connection is None:
            self.connection = send_request(self.url)
            return
        try:
            data = self.connection.recv(int(elapsed_time * bytes_per_second) - self.received_size)
        except BlockingIOError:
            data = b""
        if data and not self.has_header:
            header, _, data = data.partition(b"\r\n\r\n")
            self.has_header = True
            if not header.startswith(b"HTTP/1.1 200"):
                self.outcome = f"status {header[9:12].decode()}"
                return
        if not content.startswith(data, self.content_offset + self.received_size):
            self.outcome = "wrong bytes"
        self.received_size += len(data)
        if elapsed_time - self.received_size / bytes_per_second > MAX_DELAY_SECONDS:
            self.outcome = "too slow"


def send_request(url: str) -> socket.socket:
    parts = urlsplit(url)
    connection = socket.socket()
    # On loopback, the kernel would otherwise buffer most of the video for the viewer.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
    connection.connect((parts.hostname, parts.port))
    request = f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n\r\n"
    connection.sendall(request.encode())
    connection.setblocking(False)
    return connection


def run_viewers(
    viewers: list[Viewer], end_time: float, arguments: argparse.Namespace
) -> "Counter[str]":
    content = make_content(arguments)
    while (round_time := time.monotonic()) < end_time:
        for viewer in viewers:
            viewer.receive_due_bytes(content, arguments.kilobits * 125)
        time.sleep(max(0.0, round_time + READ_INTERVAL_SECONDS - time.monotonic()))
    return Counter(viewer.outcome for viewer in viewers)


def read_peak_resident_mebibytes(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def run_benchmark() -> int:
    arguments = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    content = make_content(arguments)
    process_count = -(-arguments.viewers // VIEWERS_PER_PROCESS)
    with (start_benchmark_cluster(arguments) as cluster,
          concurrent.futures.ProcessPoolExecutor(process_count) as executor):
        client = create_boto_client(cluster.read_description())
        client.create_bucket(Bucket=BUCKET)
        urls = []
        for index in range(arguments.objects):
            parameters = {"Bucket": BUCKET, "Key": str(index)}
            client.put_object(**parameters, Body=content[index:])
            urls.append(client.generate_presigned_url("get_object", parameters))
        start_time = time.monotonic() + 1
        end_time = start_time + arguments.ramp + arguments.duration
        viewers = [
            Viewer(urls[index % len(urls)], index % len(urls),
                   start_time + arguments.ramp * index / arguments.viewers)
            for index in range(arguments.viewers)
        ]
        futures = [
            executor.submit(run_viewers, viewers[index::process_count], end_time, arguments)
            for index in range(process_count)
        ]
        upload_seconds = []
        while (upload_time := time.monotonic()) < end_time:
            client.put_object(Bucket=BUCKET, Key="upload", Body=content[:4 * MIB])
            upload_seconds.append(time.monotonic() - upload_time)
            time.sleep(0.2)
        outcomes = sum((future.result() for future in futures), Counter[str]())
        resident_size = read_peak_resident_mebibytes(cluster.list_processes("gateway")[0]["pid"])
    print(f"Viewers by outcome: {dict(outcomes)}")
    print(f"Uploads of 4 MiB: {len(upload_seconds)}, the slowest in {max(upload_seconds):.2f} s")
    print(f"Gateway's peak resident memory, with its cache: {resident_size} MiB")
    return 0 if outcomes["ok"] == arguments.viewers else 1


if __name__ == "__main__":
    run_and_exit(run_benchmark)
