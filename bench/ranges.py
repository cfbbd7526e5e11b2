"""Counts the seeks of ranges of video on modelled hard disks, and calculates the viewers."""

import argparse
import concurrent.futures
import io
import random
import statistics
import time
from dataclasses import dataclass
from typing import Any

from boto3.s3.transfer import TransferConfig

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.boto_client import create_boto_client
from harness.cluster import JsonObject, LocalCluster, wait_until
from harness.disk_model import (
    DiskCounters,
    read_disk_counters,
    use_disk_model,
    wait_for_idle_disks,
)

BUCKET = "video"
MIB = 1 << 20
CUSTOMER_DISK_COUNT = 240
VIEWER_BYTES_PER_SECOND = 1e6  # 8 Mbit/s.
RETENTION_SECONDS = 35  # Of freed blobs, after which their segments are compacted.


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("ranges", __doc__, "--part-size 8")
    parser.set_defaults(node_capacity="16GiB", no_gateway_cache=True)
    add = parser.add_argument
    add("--objects", type=make_integer_parser(1), default=12, help="distinct videos")
    add("--object-size", type=make_integer_parser(16), default=192, help="in MiB")
    add("--part-size", type=make_integer_parser(0), default=0, help="in MiB; 0 uploads with a PUT")
    add("--fast-capacity", default="512MiB", help="quota of each node's fast directory")
    add("--ranges", type=make_integer_parser(1), default=360, help="of each size")
    add("--readers", type=make_integer_parser(1), default=4, help="concurrent ranges")
    add("--reencode", action="store_true", help="first wait for the re-encoding of small parts")
    return parser.parse_args()


def wait_for_reencoding(cluster: LocalCluster, object_count: int) -> None:
    cluster.run_command("config", "set", "reencode_delay", "1s")
    paths = list(cluster.directory.glob("logs/r*.log"))
    wait_until(lambda: sum(path.read_text().count("re-encoded") for path in paths) >= object_count,
               "every object is re-encoded", 3600)
    time.sleep(RETENTION_SECONDS)


@dataclass
class Videos:
    client: Any
    count: int
    size: int
    content: bytes  # Video N is the part from offset N.

    def read_range(self, index: int, offset: int, size: int) -> float:
        """Verifies the bytes, and returns the duration."""
        start_time = time.monotonic()
        body = self.client.get_object(
            Bucket=BUCKET, Key=str(index), Range=f"bytes={offset}-{offset + size - 1}")["Body"]
        for chunk in body.iter_chunks(MIB):
            if not self.content.startswith(chunk, index + offset):
                raise RuntimeError(f"key={index} has wrong bytes at offset={offset}")
            offset += len(chunk)
        return time.monotonic() - start_time


def read_ranges(
    videos: Videos, nodes: list[JsonObject], size: int, count: int, reader_count: int
) -> tuple[DiskCounters, list[float]]:
    """Reads at random offsets, and returns the work of the disks and the latencies."""
    offsets = [random.randrange(videos.size - size) for _ in range(count)]
    initial_counters = read_disk_counters(nodes)
    with concurrent.futures.ThreadPoolExecutor(reader_count) as executor:
        latencies = list(executor.map(
            lambda number: videos.read_range(number % videos.count, offsets[number], size),
            range(count)))
    return read_disk_counters(nodes) - initial_counters, latencies


def print_row(name: str, size: int, results: list[tuple[DiskCounters, list[float]]]) -> float:
    """Returns the disk seconds per byte."""
    latencies = [latency for _, part in results for latency in part]
    seek_count = sum(counters.seek_count for counters, _ in results) / len(latencies)
    byte_count = sum(counters.byte_count for counters, _ in results) / len(latencies)
    seconds = sum(counters.busy_seconds for counters, _ in results) / len(latencies)
    print(f"{name:12} {size >> 10:9} {seek_count:6.1f} {byte_count / size:11.2f}"
          f" {seconds * 1e3:8.1f} {statistics.median(latencies) * 1e3:10.0f}", flush=True)
    return seconds / size


def run_benchmark() -> int:
    arguments = parse_arguments()
    random.seed(1)
    object_size = arguments.object_size * MIB
    content = random.randbytes(MIB + 1) * (arguments.object_size + 1)
    piece_bytes = arguments.objects * object_size * 1.5 / arguments.racks / arguments.nodes_per_rack
    with use_disk_model(int(piece_bytes / 10)), start_benchmark_cluster(
        arguments, f"--fast-capacity={arguments.fast_capacity}"
    ) as cluster:
        client = create_boto_client(cluster.read_description())
        client.create_bucket(Bucket=BUCKET)
        videos = Videos(client, arguments.objects, object_size, content)
        part_size = arguments.part_size * MIB or object_size + 1
        transfer = TransferConfig(multipart_threshold=part_size, multipart_chunksize=part_size)
        for index in range(videos.count):
            body = io.BytesIO(content[index:index + object_size])
            client.upload_fileobj(body, BUCKET, str(index), Config=transfer)
        if arguments.reencode:
            wait_for_reencoding(cluster, videos.count)
        wait_for_idle_disks(cluster)
        download_rate = object_size / statistics.median(
            videos.read_range(index, 0, object_size) for index in range(videos.count))
        print("CLUSTER      RANGE KiB  SEEKS  READ/RANGE  DISK ms  MEDIAN ms")
        nodes = cluster.list_processes("node")
        for size in (64 << 10, MIB, 8 * MIB):
            result = read_ranges(videos, nodes, size, arguments.ranges, arguments.readers)
            cost = print_row("healthy", size, [result])
        # Each rack is stopped in turn, because the cost depends on the slots that it holds.
        results = []
        for rack in sorted({node["rack"] for node in nodes}):
            cluster.run_local("stop", f"--rack={rack}")
            nodes = [node for node in cluster.list_processes("node") if node["rack"] != rack]
            count = max(arguments.ranges // arguments.racks, videos.count)
            results.append(read_ranges(videos, nodes, 8 * MIB, count, arguments.readers))
            cluster.run_local("start", f"--rack={rack}")
            wait_until(cluster.has_all_pieces, f"rack={rack} has caught up")
        degraded_cost = print_row("rack stopped", 8 * MIB, results) / (1 - 1 / arguments.racks)
    viewer_count = CUSTOMER_DISK_COUNT / VIEWER_BYTES_PER_SECOND
    print(f"Modelled: one download has {download_rate / 1e6:.0f} MB/s. Calculated for"
          f" {CUSTOMER_DISK_COUNT} disks and ranges of 8 MiB: {viewer_count / cost:.0f} viewers of"
          f" 8 Mbit/s, and {viewer_count / degraded_cost:.0f} with a rack stopped.")
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
