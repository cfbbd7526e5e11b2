"""Runs the verifying load generator, bench/s3load."""

import contextlib
import json
import math
import os
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from harness.cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, JsonObject, LocalCluster

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench" / "s3load" / "workloads"
S3LOAD_PATH = BUILD_DIRECTORY / "s3load"
TIMED_PHASE_MARKER = "timed phase started"


@dataclass(frozen=True)
class LoadOptions:
    workload_path: Path
    bucket: str = "load"
    seed: int = 1
    setup_connection_count: int = 64  # Of the preload and of the final read of every object.


class LoadRun:
    """One running s3load process."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self._process = process
        self._has_started = threading.Event()
        self._log_thread = threading.Thread(target=self._forward_log, args=(process.stderr,))
        self._log_thread.start()

    def wait_for_timed_phase(self) -> None:
        """Returns when the timed phase has started, or the process has ended."""
        self._has_started.wait()

    def wait_for_report(self) -> JsonObject:
        """Returns the report, also if it counts errors or wrong responses."""
        assert self._process.stdout is not None
        output = self._process.stdout.read()
        exit_status = self._process.wait()
        self._log_thread.join()
        if not output:
            raise RuntimeError(f"s3load exited with status {exit_status} and without a report")
        report: JsonObject = json.loads(output)
        return report

    def _forward_log(self, stream: IO[str]) -> None:
        for line in stream:
            if TIMED_PHASE_MARKER in line:
                self._has_started.set()
            elif "timed phase ended" not in line:
                sys.stderr.write(line)
        self._has_started.set()


def start_load(
    cluster: LocalCluster, options: LoadOptions, *arguments: str
) -> contextlib.AbstractContextManager[LoadRun]:
    description, prefix = cluster.read_description(), cluster.make_client_prefix()
    return start_generator(description, options, arguments, prefix)


@contextlib.contextmanager
def start_generator(
    description: JsonObject,
    options: LoadOptions,
    arguments: Sequence[str],
    prefix: Sequence[str] = (),
) -> Iterator[LoadRun]:
    """Starts s3load with the further `arguments`, and kills it if it outlives the context.

    `description` has the "endpoints", the "access_key" and the "secret_key".
    """
    command = [
        *prefix,
        str(S3LOAD_PATH),
        f"--endpoints={','.join(description['endpoints'])}",
        f"--workload={options.workload_path}",
        f"--bucket={options.bucket}",
        f"--seed={options.seed}",
        f"--setup-connections={options.setup_connection_count}",
        *arguments,
    ]
    credentials = {
        "AWS_ACCESS_KEY_ID": description["access_key"],
        "AWS_SECRET_ACCESS_KEY": description["secret_key"],
    }
    process = subprocess.Popen(
        command,
        env={**os.environ, **credentials},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        yield LoadRun(process)
    finally:
        process.kill()
        process.wait()


def find_hottest_key(workload_path: Path) -> str:
    command = [str(S3LOAD_PATH), f"--workload={workload_path}", "--print-hottest-key"]
    return subprocess.check_output(command, text=True).strip()


def get_mean_object_size(workload: JsonObject) -> float:
    """Sizes are log-uniform within a band."""
    total = 0.0
    for band in workload["sizes"]:
        low, high = band["min"], band["max"]
        total += band["weight"] * ((high - low) / math.log(high / low) if high > low else low)
    return float(total / sum(band["weight"] for band in workload["sizes"]))


def preload_objects(cluster: LocalCluster, options: LoadOptions) -> JsonObject:
    """Writes the workload's objects, for a later run with --skip-preload."""
    arguments = ("--preload-only", "--phase-timeout=1h")
    with start_load(cluster, options, *arguments) as run:
        return run.wait_for_report()


def count_failed_requests(report: JsonObject) -> int:
    """Returns the number of errors and of wrong or stale responses, over all phases."""
    phases = [report.get(name) for name in ("preload", "total", "verify_after")]
    error_count = sum(phase["error_count"] for phase in phases if phase)
    return int(error_count + report["wrong"] + report["stale"])
