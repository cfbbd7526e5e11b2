"""The options and the entry point that the benchmarks share."""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, LocalCluster, start_cluster
from harness.load import WORKLOAD_DIRECTORY, LoadOptions


def make_integer_parser(minimum: int) -> Callable[[str], int]:
    def parse_integer(text: str) -> int:
        if not text.isdecimal() or int(text) < minimum:
            raise argparse.ArgumentTypeError(f"{text!r} is not an integer of at least {minimum}")
        return int(text)

    return parse_integer


def parse_workload_path(text: str) -> Path:
    for path in (WORKLOAD_DIRECTORY / f"{text}.json", Path(text)):
        if path.is_file():
            return path
    names = ", ".join(sorted(path.stem for path in WORKLOAD_DIRECTORY.iterdir()))
    raise argparse.ArgumentTypeError(f"{text!r} is neither a file nor one of: {names}")


def create_argument_parser(name: str, description: str, example: str) -> argparse.ArgumentParser:
    """Returns a parser with the options of start_benchmark_cluster."""
    parser = argparse.ArgumentParser(
        prog=f"./dev bench {name}",
        description=description,
        epilog=f"Example: ./dev bench {name} {example}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--racks", type=make_integer_parser(12), default=12, help="initial number of racks")
    add("--nodes-per-rack", type=make_integer_parser(1), default=1, help="nodes in each rack")
    add("--node-capacity", default="1GiB", help="disk quota of each node")
    add("--gateways", type=make_integer_parser(1), default=1, help="gateway processes")
    add("--gateway-threads", type=make_integer_parser(1), help="instead of the gateway's default")
    add("--no-gateway-cache", action="store_true", help="turn the gateways' object cache off")
    add("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings",
        help="a cluster setting, as for `dodeca config set`; repeatable")
    add("--parent-directory", type=Path, default=REPOSITORY_ROOT / "build",
        help="where the cluster's temporary directory is created")
    add("--keep", action="store_true", help="keep the cluster's data and logs")
    return parser


def add_load_arguments(parser: argparse.ArgumentParser, default_rate: int) -> None:
    """Adds the options of make_load_options, and --output."""
    add = parser.add_argument
    add("--workload", type=parse_workload_path, default="documents", help="name or JSON file")
    add("--rate", type=make_integer_parser(0), default=default_rate,
        help="requests/s; 0 is a closed loop")
    add("--seed", type=make_integer_parser(0), default=1, help="seed of the load")
    add("--output", type=Path, help="also write all results to this JSON file")


def make_load_options(arguments: argparse.Namespace) -> LoadOptions:
    # A cluster that serves a higher rate needs more connections to be saturated by the preload.
    connection_count = max(LoadOptions.setup_connection_count, arguments.rate // 16)
    return LoadOptions(
        arguments.workload, seed=arguments.seed, setup_connection_count=connection_count
    )


def start_benchmark_cluster(
    arguments: argparse.Namespace, *further_up_arguments: str
) -> contextlib.AbstractContextManager[LocalCluster]:
    # The kernel would otherwise write the build's files to the disk during the measurement.
    os.sync()
    directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=arguments.parent_directory))
    print(
        f"Starting {arguments.racks * arguments.nodes_per_rack} storage nodes in {arguments.racks}"
        f" racks, with their monitors and S3 gateways, in {directory}.",
        flush=True,
    )
    up_arguments = [
        f"--racks={arguments.racks}",
        f"--nodes-per-rack={arguments.nodes_per_rack}",
        f"--node-capacity={arguments.node_capacity}",
        f"--gateways={arguments.gateways}",
        *(f"--set={setting}" for setting in arguments.settings),
        *further_up_arguments,
    ]
    if arguments.no_gateway_cache:
        up_arguments.append("--no-gateway-cache")
    if arguments.gateway_threads:
        up_arguments.append(f"--gateway-threads={arguments.gateway_threads}")
    return start_cluster(directory, up_arguments, arguments.keep)


def run_and_exit(run_benchmark: Callable[[], int]) -> None:
    """Exits with the status that `run_benchmark` returns, or with 1 if it raises an error."""
    # Unwinds the stack, so that the cluster is stopped and removed.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    try:
        sys.exit(run_benchmark())
    except (OSError, RuntimeError) as error:
        sys.exit(f"The run does not count: {error}")
