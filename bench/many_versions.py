"""Compares the latency of a key with many versions to that of keys with one.

The requests to both are interleaved, so other load on the machine affects them equally.
"""

import http.client
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.boto_client import BotoClient, create_boto_client, create_versioned_bucket

BUCKET = "versions"
BODY = b"x" * 100
CONNECTION_COUNT = 50
SAMPLE_COUNT = 200
ROUND_COUNT = 3


def presign_url(client: BotoClient, method: str, key: str) -> str:
    parameters = {"Bucket": BUCKET, "Key": key}
    return str(client.generate_presigned_url(f"{method.lower()}_object", parameters))


def send_requests(method: str, url: str, count: int) -> float:
    """Returns the duration in milliseconds, without that of the connection's setup."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.connect()
    start_time = time.monotonic()
    for _ in range(count):
        connection.request(method, f"{parts.path}?{parts.query}", BODY if method == "PUT" else None)
        response = connection.getresponse()
        if (response.status, response.read()) != (200, BODY if method == "GET" else b""):
            raise RuntimeError(f"a {method} has a wrong response with status={response.status}")
    duration_ms = 1000 * (time.monotonic() - start_time)
    connection.close()
    return duration_ms


def print_round(client: BotoClient, single_keys: list[str]) -> None:
    keys = single_keys + ["many"] * len(single_keys)
    random.shuffle(keys)
    for method in ("GET", "PUT"):
        samples: tuple[list[float], list[float]] = ([], [])
        for key in keys:
            url = presign_url(client, method, key)
            samples[key == "many"].append(send_requests(method, url, 1))
        single_ms, many_ms = (statistics.median(durations) for durations in samples)
        print(f"Median {method}: {single_ms:.2f} ms with one version, {many_ms:.2f} ms with many")


def run_benchmark() -> int:
    parser = create_argument_parser("many-versions", __doc__, "--versions 100000")
    parser.add_argument("--versions", type=make_integer_parser(CONNECTION_COUNT), default=100_000,
                        help="versions of the one key")
    # Only the key with many versions is read repeatedly, so a cache would favor it.
    parser.set_defaults(no_gateway_cache=True)
    arguments = parser.parse_args()
    with start_benchmark_cluster(arguments) as cluster:
        client = create_boto_client(cluster.read_description())
        create_versioned_bucket(client, BUCKET)
        single_keys = [f"single/{index}" for index in range(ROUND_COUNT * SAMPLE_COUNT)]
        for key in single_keys:
            send_requests("PUT", presign_url(client, "PUT", key), 1)
        url = presign_url(client, "PUT", "many")
        counts = [arguments.versions // CONNECTION_COUNT] * CONNECTION_COUNT
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(lambda count: send_requests("PUT", url, count), counts))
        print(f"Wrote {sum(counts):,} versions.")
        for round_index in range(ROUND_COUNT):
            print_round(client, single_keys[round_index::ROUND_COUNT])
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
