"""Fills a bucket with tiny objects in stages, and times checked listings after each stage."""

import argparse
import bisect
import json
import random
import statistics
from collections.abc import Callable

from harness.benchmark import (
    create_argument_parser,
    make_integer_parser,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import LocalCluster
from harness.listing import ListingClient
from harness.load import LoadOptions, count_failed_requests, preload_objects

BUCKET = "listing"
PAGE_SIZE = 1000
DIRECTORY_COUNT = 100
DIRECTORIES = [f"d{index:02}/" for index in range(DIRECTORY_COUNT)]
STAGE_PERCENTAGES = (5, 25, 100)


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("listing", __doc__, "--nodes-per-rack 3 --keys 100000")
    parser.set_defaults(nodes_per_rack=20)
    add = parser.add_argument
    add("--keys", type=make_integer_parser(20_000), default=2_000_000, help="final key count")
    add("--object-size", type=make_integer_parser(0), default=16, help="bytes of each object")
    add("--connections", type=make_integer_parser(1), default=256, help="concurrent writes")
    add("--samples", type=make_integer_parser(2), default=100, help="requests of each kind")
    return parser.parse_args()


def write_keys(
    cluster: LocalCluster, arguments: argparse.Namespace, prefix: str, key_count: int
) -> list[str]:
    """Writes and returns the keys `prefix` + index."""
    workload_path = cluster.directory / "workload.json"
    workload_path.write_text(json.dumps({
        "object_count": key_count,
        "key_pattern": prefix + "{index}",
        "sizes": [{"min": arguments.object_size, "max": arguments.object_size, "weight": 1}],
        "mix": {"get": 1},
        "connections": arguments.connections,
        "duration_s": 1,
    }))
    report = preload_objects(cluster, LoadOptions(workload_path, BUCKET))
    if count_failed_requests(report):
        raise RuntimeError(f"writes under prefix={prefix} failed: {report['preload']['errors']}")
    return [f"{prefix}{index}" for index in range(key_count)]


def time_listing(client: ListingClient, query: dict[str, str], expected_names: list[str]) -> float:
    """Returns the milliseconds from the request to the last byte of a correct response."""
    page = client.list_page(query)
    if page.names != expected_names:
        raise RuntimeError(f"query={query} returned a wrong listing: {page.names[:10]}")
    return page.duration_ms


def summarize_latency(time_request: Callable[[], float], sample_count: int) -> str:
    durations_ms = sorted(time_request() for _ in range(sample_count))
    p99_ms = statistics.quantiles(durations_ms, n=100, method="inclusive")[98]
    return f"p50 {statistics.median(durations_ms):6.1f} ms, p99 {p99_ms:6.1f} ms"


def measure_listings(cluster: LocalCluster, sorted_keys: list[str], sample_count: int) -> str:
    client = ListingClient(cluster, BUCKET)
    generator = random.Random(len(sorted_keys))

    def time_page() -> float:
        start_after = sorted_keys[generator.randrange(max(len(sorted_keys) - PAGE_SIZE, 1))][:-1]
        first_index = bisect.bisect_right(sorted_keys, start_after)
        expected_keys = sorted_keys[first_index:first_index + PAGE_SIZE]
        return time_listing(client, {"start-after": start_after}, expected_keys)

    def time_directories() -> float:
        return time_listing(client, {"delimiter": "/"}, DIRECTORIES)

    return (
        f"{len(sorted_keys):9} keys: page of {PAGE_SIZE} keys"
        f" {summarize_latency(time_page, sample_count)}; {DIRECTORY_COUNT} directories"
        f" {summarize_latency(time_directories, sample_count)}"
    )


def run_benchmark() -> int:
    arguments = parse_arguments()
    keys: list[str] = []
    results = []
    with start_benchmark_cluster(arguments) as cluster:
        for stage, percentage in enumerate(STAGE_PERCENTAGES):
            key_count = (arguments.keys * percentage // 100 - len(keys)) // DIRECTORY_COUNT
            print(f"Writing {key_count * DIRECTORY_COUNT} keys.", flush=True)
            for directory in DIRECTORIES:
                keys += write_keys(cluster, arguments, f"{directory}stage{stage}-", key_count)
            keys.sort()
            results.append(measure_listings(cluster, keys, arguments.samples))
            print(results[-1], flush=True)
    node_count = arguments.racks * arguments.nodes_per_rack
    print(f"ListObjectsV2 on {node_count} nodes:", *results, sep="\n")
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
