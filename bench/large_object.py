"""Times one stream's upload and download against MD5, and the copy of a multipart object."""

import argparse
import hashlib
import http.client
import io
import random
import statistics
import time
from collections.abc import Callable
from typing import Optional
from urllib.parse import urlsplit

from boto3.s3.transfer import TransferConfig

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.boto_client import create_boto_client

BUCKET = "video"
MIB = 1 << 20


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("large-object", __doc__, "--copy-size 10240")
    parser.set_defaults(node_capacity="16GiB", no_gateway_cache=True)
    add = parser.add_argument
    add("--size", type=make_integer_parser(1), default=256, help="of the stream, in MiB")
    add("--copy-size", type=make_integer_parser(0), default=1024, help="in MiB; 0 skips the copy")
    add("--part-size", type=make_integer_parser(5), default=8, help="of the copy's source, in MiB")
    add("--repeats", type=make_integer_parser(1), default=5, help="of each measurement")
    return parser.parse_args()


def send_request(method: str, url: str, body: Optional[bytes], output: bytearray) -> None:
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.request(method, f"{parts.path}?{parts.query}", body)
    response = connection.getresponse()
    if response.status != 200 or response.readinto(output) != len(output):
        raise RuntimeError(f"method={method} has status={response.status} or a short body")
    connection.close()


def print_durations(name: str, repeat_count: int, operation: Callable[[], object]) -> None:
    durations = []
    for _ in range(repeat_count):
        start_time = time.monotonic()
        operation()
        durations.append(time.monotonic() - start_time)
    print(f"{name:9} median {statistics.median(durations):.3f} s, from {min(durations):.3f}"
          f" to {max(durations):.3f}", flush=True)


def run_benchmark() -> int:
    arguments = parse_arguments()
    pattern = random.Random(1).randbytes(MIB)
    content = pattern * arguments.size
    with start_benchmark_cluster(arguments) as cluster:
        client = create_boto_client(cluster.read_description())
        client.create_bucket(Bucket=BUCKET)
        put_url, get_url = (
            client.generate_presigned_url(operation, {"Bucket": BUCKET, "Key": "stream"})
            for operation in ("put_object", "get_object"))
        output = bytearray(len(content))
        for name, operation in (
            ("MD5", lambda: hashlib.md5(content)),
            ("Upload", lambda: send_request("PUT", put_url, content, bytearray())),
            ("Download", lambda: send_request("GET", get_url, None, output)),
        ):
            print_durations(name, arguments.repeats, operation)
        if output != content:
            raise RuntimeError("the download has wrong bytes")
        if arguments.copy_size > 0:
            transfer = TransferConfig(multipart_chunksize=arguments.part_size * MIB)
            source = io.BytesIO(pattern * arguments.copy_size)
            client.upload_fileobj(source, BUCKET, "source", Config=transfer)
            print_durations("Copy", arguments.repeats, lambda: client.copy_object(
                Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/source"))
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
