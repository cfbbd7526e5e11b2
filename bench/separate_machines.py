"""Measures a cluster on separate machines, with one load generator beside each gateway.

Call `init` once, and copy its --cluster-directory to every machine. Then call `run STEP...` on all
machines at once, each with its own --host. The daemons keep running until the step `remove`.
Collect the --output files, and merge them with `report`. After a load with overwrites or deletes,
the next one needs a new cluster.

steps:
  start, remove   start the daemons; kill them and delete their data
  preload         write the workload's objects
  evict           restart the nodes and the gateways with cold caches
  load            measure the load alone
  lease           the same, while a rack is leased
  rebuilds        the same, while three lost nodes are rebuilt; needs 2 nodes per rack
  cycle           the same, through the maintenance cycle; needs --new-rack-hosts
  audit           finish the rebalance, and verify every piece
"""

import argparse
from pathlib import Path

from harness.barrier import Barrier
from harness.benchmark import add_load_arguments, make_integer_parser, run_and_exit
from harness.cluster import run_dodeca
from harness.cycle import FULL_CYCLE_S
from harness.load import LoadOptions
from harness.machine import RACK_COUNT, Machine, plan_daemons
from harness.machine_report import print_report
from harness.machine_steps import MachineSteps

STEPS = {
    "start": MachineSteps.start_cluster,
    "remove": MachineSteps.remove_cluster,
    "preload": MachineSteps.preload_objects,
    "evict": MachineSteps.evict_caches,
    "load": MachineSteps.run_load,
    "lease": MachineSteps.run_lease,
    "rebuilds": MachineSteps.run_rebuilds,
    "cycle": MachineSteps.run_cycle,
    "audit": MachineSteps.audit_cluster,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="./dev bench separate-machines",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("report").add_argument("paths", nargs="+", type=Path, metavar="RESULT_FILE")
    init, run = commands.add_parser("init"), commands.add_parser("run")
    for command in (init, run):
        command.add_argument("--cluster-directory", type=Path, required=True)
        command.add_argument("--storage-hosts", nargs="+", required=True, metavar="IP")
    add = run.add_argument
    add("steps", nargs="+", choices=STEPS)
    add("--host", required=True, metavar="IP", help="the address of this machine")
    add("--operator-host", required=True, metavar="IP", help="a machine without daemons")
    add("--gateway-hosts", nargs="+", required=True, metavar="IP")
    add("--new-rack-hosts", nargs="*", default=[], metavar="IP")
    add("--data-directory", type=Path, required=True)
    add("--log-directory", type=Path, default=Path("."))
    add("--nodes-per-host", type=make_integer_parser(1), default=1)
    add("--node-capacity", default="1GiB", help="disk quota of each node")
    add("--gateway-flag", action="append", default=[], help="such as =--cache-size=0; repeatable")
    add("--connections", type=make_integer_parser(1), default=256, help="of each generator")
    add("--duration", type=make_integer_parser(1), default=FULL_CYCLE_S, help="seconds of load")
    add_load_arguments(run, default_rate=0)
    run.set_defaults(output=Path("result.json"))
    arguments = parser.parse_args()
    if arguments.command != "report" and len(arguments.storage_hosts) % RACK_COUNT:
        parser.error(f"the number of --storage-hosts must be a multiple of {RACK_COUNT}")
    return arguments


def run_steps(arguments: argparse.Namespace) -> None:
    daemons = plan_daemons(
        arguments.storage_hosts,
        arguments.new_rack_hosts,
        arguments.gateway_hosts,
        arguments.nodes_per_host,
    )
    hosts = {arguments.operator_host, *(daemon.host for daemon in daemons)}
    if arguments.host not in hosts:
        raise RuntimeError(f"--host={arguments.host} is in none of the lists of hosts")
    machine = Machine(
        arguments.host,
        daemons,
        arguments.cluster_directory.resolve(),
        arguments.data_directory.resolve(),
        arguments.log_directory,
        {"node": [f"--capacity={arguments.node_capacity}"], "gateway": arguments.gateway_flag},
    )
    steps = MachineSteps(
        machine,
        Barrier(arguments.operator_host, arguments.host, len(hosts)),
        is_operator=arguments.host == arguments.operator_host,
        load=LoadOptions(
            arguments.workload, seed=arguments.seed, setup_connection_count=arguments.connections
        ),
        load_flags=[f"--connections={arguments.connections}"],
        rate=arguments.rate,
        duration_s=arguments.duration,
        result_path=arguments.output,
    )
    for name in arguments.steps:
        STEPS[name](steps)
        steps.barrier.wait_for_all()


def run_benchmark() -> int:
    arguments = parse_arguments()
    if arguments.command == "report":
        return 1 if print_report(arguments.paths) else 0
    if arguments.command == "run":
        run_steps(arguments)
        return 0
    monitor_flags = [
        f"--monitor={daemon.name},{daemon.rack},{daemon.get_address()}"
        for daemon in plan_daemons(arguments.storage_hosts, [], [], nodes_per_host=0)
    ]
    run_dodeca("cluster", "init", f"--dir={arguments.cluster_directory}", *monitor_flags)
    return 0


if __name__ == "__main__":
    run_and_exit(run_benchmark)
