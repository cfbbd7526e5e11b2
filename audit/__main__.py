"""The command line of the audit; docs/guarantees.md describes it."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import typing
from pathlib import Path

from audit.checker import check_record
from audit.commands import AuditError, Operator
from audit.local_cluster import LocalCluster
from audit.record import FaultEvent, FaultPhase, RecordWriter, load_record
from audit.s3_client import Gateway
from audit.schedules import SCHEDULES, Scenario
from audit.session import Session, run_sampler
from audit.timeline import FAULT_KINDS
from audit.workload import Workload


def enter_network_namespace() -> None:
    """Executes this program again in a new namespace, which confines its firewall rules."""
    if os.environ.get("DODECA_AUDIT_PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["DODECA_AUDIT_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.environ["PATH"] += ":/usr/sbin"
        user_flags = ["--map-current-user", "--keep-caps"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", "--net", *user_flags, *sys.orig_argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def create_session(options: argparse.Namespace, operator: Operator,
                   gateways: list[Gateway]) -> Session:
    return Session(operator, Workload(gateways, operator.writer.directory, options.clients,
                                      options.rate, options.seed))


def run_schedule(options: argparse.Namespace, name: str, directory: Path) -> bool:
    schedule = SCHEDULES[name]
    operator = Operator(options.binary, directory / "cluster" / "admin.toml",
                        RecordWriter(directory / "record"))
    cluster = LocalCluster(operator, directory / "cluster", options.seed)
    errors = []
    with cluster.run_daemons(options.nodes // 12, schedule.settings):
        session = create_session(options, operator, cluster.get_gateways())
        scenario = Scenario(session, cluster)
        try:
            with session.sample_status():
                with run_sampler(cluster.create_cache_sampler()), session.run_load():
                    schedule.run(scenario)
                    scenario.finish_operations()
                session.verify_stripes()
                scenario.read_with_eight_pieces()
        except AuditError as error:
            errors.append(str(error))
    report = check_record(load_record(directory / "record"), schedule.required_checks)
    report.expect("schedule_completes", not errors, lambda: errors[0])
    print(report.format_text(), flush=True)
    return not report.violations


def run_schedules(options: argparse.Namespace) -> int:
    if options.directory and not options.directory.is_dir():
        raise AuditError(f"--directory {options.directory} is not a directory")
    names = options.schedule or [name for name in SCHEDULES if name != "quick"]
    if any(SCHEDULES[name].needs_network_namespace for name in names):
        enter_network_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the daemons, as Ctrl-C does.
    exit_status = 0
    for name in names:
        directory = Path(tempfile.mkdtemp(prefix=f"dodeca-audit-{name}-", dir=options.directory))
        print(f"schedule={name} nodes={options.nodes} seed={options.seed} directory={directory}",
              flush=True)
        if not run_schedule(options, name, directory):
            exit_status = 1
        elif not options.keep:
            shutil.rmtree(directory)
    return exit_status


def record_cluster(options: argparse.Namespace) -> int:
    key = json.loads(options.key_file.read_text())
    gateways = [Gateway(name, url, key["access_key"], key["secret_key"])
                for name, url in options.gateway]
    operator = Operator(options.binary, options.config, RecordWriter(options.record))
    session = create_session(options, operator, gateways)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    with session.sample_status():
        with session.run_load():
            stop_event.wait(options.seconds)
        session.verify_stripes()
        session.read_written_keys()
    return 0


def record_command(options: argparse.Namespace) -> int:
    operator = Operator(options.binary, options.config, RecordWriter(options.record))
    command = operator.run_command(*options.arguments)
    print(json.dumps(command.output))
    return command.exit_status


def record_fault(options: argparse.Namespace) -> int:
    if options.phase == "injecting" and not (options.kind and options.targets):
        raise AuditError("phase=injecting needs --kind and --targets")
    RecordWriter(options.record).append(
        FaultEvent(options.name, options.phase, time.monotonic(), options.kind, options.targets))
    return 0


def check_directory(options: argparse.Namespace) -> int:
    record = load_record(options.record)
    if not record.find_commands("status"):
        raise AuditError(f"--record {options.record} contains no recorded cluster status")
    report = check_record(record, options.require)
    print(report.format_text())
    return 1 if report.violations else 0


def create_parser() -> argparse.ArgumentParser:
    binary, load, record, config = (argparse.ArgumentParser(add_help=False) for _ in range(4))
    binary.add_argument("--binary", type=Path, default=Path("build/release/dodeca"))
    load.add_argument("--clients", type=int, default=36, help="concurrent S3 connections")
    load.add_argument("--rate", type=float, default=1000, help="most requests per second")
    load.add_argument("--seed", type=int, default=1)
    record.add_argument("--record", type=Path, required=True, help="the record's directory")
    config.add_argument("--config", type=Path, required=True, help="the cluster's admin.toml")
    parser = argparse.ArgumentParser(prog="./dev audit")
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", parents=[binary, load],
                                  help="run fault schedules on local clusters (the default)")
    command.add_argument("--nodes", type=int, default=24, choices=range(12, 481, 12), metavar="N",
                         help="a multiple of 12; a rebalance adds a 13th rack")
    command.add_argument("--schedule", action="append", choices=SCHEDULES,
                         help="repeatable; default: all but quick")
    command.add_argument("--directory", type=Path, help="where to put clusters and records")
    command.add_argument("--keep", action="store_true", help="also keep those of a passing run")
    command.set_defaults(function=run_schedules)

    command = commands.add_parser("record", parents=[binary, load, record, config],
                                  help="load an existing cluster, then read everything back")
    command.add_argument("--gateway", nargs=2, action="append", required=True,
                         metavar=("NAME", "URL"), help="repeatable; the last must have no cache")
    command.add_argument("--key-file", type=Path, required=True,
                         help="the output of `dodeca key create --json`")
    command.add_argument("--seconds", type=float, default=600, help="SIGTERM ends the load earlier")
    command.set_defaults(function=record_cluster)

    command = commands.add_parser("command", parents=[binary, record, config],
                                  help="run a dodeca command and add it to a record")
    command.add_argument("arguments", nargs="+", help="put -- before them")
    command.set_defaults(function=record_command)

    command = commands.add_parser("note", parents=[record],
                                  help="add a phase of an external fault to a record, timed now")
    command.add_argument("name", help="identifies the fault")
    command.add_argument("phase", choices=typing.get_args(FaultPhase))
    command.add_argument("--kind", choices=FAULT_KINDS, default="")
    command.add_argument("--targets", nargs="+", default=[],
                         help="processes and racks; for a partition, the minority side")
    command.set_defaults(function=record_fault)

    command = commands.add_parser("check", parents=[record], help="check a record")
    command.add_argument("--require", nargs="+", default=[], metavar="CHECK",
                         help="fail unless these checks examined something")
    command.set_defaults(function=check_directory)
    return parser


def main() -> int:
    arguments = sys.argv[1:]
    if not arguments or (arguments[0].startswith("--") and arguments[0] != "--help"):
        arguments.insert(0, "run")
    options = create_parser().parse_args(arguments)
    try:
        return int(options.function(options))
    except AuditError as error:
        print(f"audit: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
