"""Restarts every storage node of a fresh local cluster with `maintenance roll`, under S3 load."""

import argparse
import json
import math
import shlex
import subprocess

from harness.benchmark import (
    add_load_arguments,
    create_argument_parser,
    make_integer_parser,
    make_load_options,
    run_and_exit,
    start_benchmark_cluster,
)
from harness.cluster import DODECA_PATH, JsonObject, LocalCluster
from harness.load import count_failed_requests, preload_objects, start_load

ROLL_LIMIT_S = 180
ROLL_STEPS = ("lease", "command", "catch_up")


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(
        "rolling-restart", __doc__, "--nodes-per-rack 3 --rate 2000 --duration 40"
    )
    parser.set_defaults(nodes_per_rack=20)
    add_load_arguments(parser, default_rate=17500)
    add = parser.add_argument
    add("--duration", type=make_integer_parser(10), default=ROLL_LIMIT_S,
        help="seconds of load, within which the roll must finish")
    return parser.parse_args()


def roll_nodes(cluster: LocalCluster, timeout_s: int) -> JsonObject:
    """Returns the report of the roll, whose progress goes to standard error."""
    dodeca, directory = shlex.quote(str(DODECA_PATH)), shlex.quote(str(cluster.directory))
    restart_command = " && ".join(
        f"{dodeca} local {action} --dir {directory} --node {{node}} > /dev/null"
        for action in ("stop", "start")
    )
    result = subprocess.run(
        [str(DODECA_PATH), "maintenance", "roll", "--all", "--json"]
        + [f"--exec={restart_command}", f"--timeout={timeout_s}s"]
        + [f"--config={cluster.read_description()['config']}"],
        stdout=subprocess.PIPE,
        text=True,
    )
    if result.returncode != 0:
        raise RuntimeError(f"the roll exited with status {result.returncode}:\n{result.stdout}")
    report: JsonObject = json.loads(result.stdout)
    return report


def measure_roll(cluster: LocalCluster, arguments: argparse.Namespace) -> JsonObject:
    options = make_load_options(arguments)
    print("Writing the initial objects through the S3 API.", flush=True)
    preload_objects(cluster, options)
    old_pids = {node["pid"] for node in cluster.list_processes("node")}
    load_arguments = ["--skip-preload", "--verify-after", "--phase-timeout=1h"]
    load_arguments += [f"--rate={arguments.rate}", f"--duration={arguments.duration}"]
    with start_load(cluster, options, *load_arguments) as load:
        load.wait_for_timed_phase()
        roll_report = roll_nodes(cluster, arguments.duration)
        print("Waiting for the load to end, then verifying every object and piece.", flush=True)
        load_report = load.wait_for_report()
    new_pids = {node["pid"] for node in cluster.list_processes("node")} - {None}
    audit = cluster.run_command("audit", "--timeout=10m", check=False)
    return {
        "roll": roll_report,
        "load": load_report,
        "node_count": len(old_pids),
        "restarted_count": len(new_pids - old_pids),
        "has_audit_passed": audit.returncode == 0,
        "traffic": cluster.get_status()["traffic"],
    }


def print_figures(result: JsonObject) -> None:
    roll, load = result["roll"], result["load"]
    total = load["total"]
    step_durations = [[wave[f"{step}_seconds"] for step in ROLL_STEPS] for wave in roll["waves"]]
    lease_s, restart_s, catch_up_s = max(step_durations, key=math.fsum)
    windows = [window for window in load["windows"] if window["start_s"] < roll["seconds"]]
    p99_ms = max(window[kind]["p99_ms"] for window in windows for kind in ("reads", "writes"))
    rows = {
        "Requests": f"{total['count']:,} at {total['ops_per_s']:,.0f}/s",
        "Worst window p99": f"{p99_ms:.1f} ms during the roll",
        "Longest wait": f"{total['max_ms']:.1f} ms",
        "Slowest wave": f"lease {lease_s:.1f} s, restart {restart_s:.1f} s,"
        f" catch-up {catch_up_s:.1f} s",
        "Bytes caught up": f"{result['traffic']['catch_up_bytes']:,}",
        "Audit": "passed" if result["has_audit_passed"] else "FAILED",
        "Nodes restarted": f"{result['restarted_count']} of {result['node_count']}",
        "Waves": len(roll["waves"]),
        "Seconds": f"{roll['seconds']:.1f}",
        "Failed requests": f"{count_failed_requests(load)} {total['errors'] or ''}",
        "Bytes rebuilt": f"{result['traffic']['rebuilt_bytes']:,}",
    }
    print()
    for label, value in rows.items():
        print(f"{label:18}{value}".rstrip())


def list_violated_conditions(result: JsonObject, arguments: argparse.Namespace) -> list[str]:
    roll = result["roll"]
    violations = {
        "a node was not restarted": result["restarted_count"] < result["node_count"],
        "there were more waves than racks": len(roll["waves"]) > arguments.racks,
        "the roll did not finish under the load": roll["seconds"] > arguments.duration,
        "a request failed or returned wrong data": count_failed_requests(result["load"]) > 0,
        "pieces were rebuilt": result["traffic"]["rebuilt_bytes"] > 0,
        "the audit failed": not result["has_audit_passed"],
    }
    return [description for description, is_violated in violations.items() if is_violated]


def run_benchmark() -> int:
    arguments = parse_arguments()
    with start_benchmark_cluster(arguments) as cluster:
        result = measure_roll(cluster, arguments)
    if arguments.output:
        arguments.output.write_text(json.dumps(result))
    print_figures(result)
    if violations := list_violated_conditions(result, arguments):
        print(f"\nThe run does not count: {'; '.join(violations)}.")
        return 1
    relation = "under" if result["roll"]["seconds"] < ROLL_LIMIT_S else "NOT under"
    print(f"\nThe run counts, and the roll took {relation} {ROLL_LIMIT_S} s.")
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
