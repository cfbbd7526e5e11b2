"""The parts of a run that do not depend on where the cluster is: load, sampling, read-back."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from audit.commands import AuditError, Operator, is_converged
from audit.record import Milestone, load_record
from audit.s3_client import S3Client
from audit.version_workload import VersionClient, read_all_versions
from audit.workload import PROCESS_CONTEXT, Workload, read_keys

SAMPLE_INTERVAL_SECONDS = 0.5


@contextlib.contextmanager
def run_sampler(take_sample: Callable[[], object]) -> Iterator[None]:
    stop_event = threading.Event()

    def take_samples() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            take_sample()

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class Session:
    """The last gateway of `workload` must have no cache: it serves the read-back."""

    def __init__(self, operator: Operator, workload: Workload) -> None:
        self.operator = operator
        self.workload = workload
        self._client = S3Client(workload.gateways[-1], operator.writer)
        self._written_keys: list[str] = []

    def add_milestone(self, name: str) -> None:
        self.operator.writer.append(Milestone(name, time.monotonic()))

    @contextlib.contextmanager
    def sample_status(self) -> Iterator[None]:
        self.operator.require_command("config", "get")
        self.operator.get_status()
        with run_sampler(lambda: self.operator.run_command("status", "--timeout", "2s")):
            yield

    @contextlib.contextmanager
    def run_load(self) -> Iterator[None]:
        creation = self._client.create_bucket()
        if not creation.is_successful() or self._client.list_objects("").entries:
            raise AuditError(f"the audit needs an empty bucket: {creation.describe()}")
        creation = VersionClient(self.workload.gateways[-1], self.operator.writer).create_bucket()
        if not creation.is_successful():
            raise AuditError(f"the audit needs a bucket with object lock: {creation.describe()}")
        processes = self.workload.start_processes()
        try:
            yield
        finally:
            self.workload.stop_event.set()
            for process in processes:
                process.join()
        exit_codes = [process.exitcode for process in processes]
        if any(exit_codes):
            raise AuditError(f"a client process failed: exit_codes={exit_codes}")

    def verify_stripes(self) -> None:
        """Waits, without any repair command, for 12 pieces per stripe; then lists the bucket."""
        self.operator.wait_for_status("12 available pieces in every group", is_converged)
        self.operator.require_command("audit", "--timeout", "2m")
        self.add_milestone("audited")
        page = self._client.list_objects("")
        while page.truncated and page.entries:
            page = self._client.list_objects("", page.entries[-1][0])
        record = load_record(self.operator.writer.directory)
        self._written_keys = sorted({request.key for request in record.requests
                                     if request.operation in ("put", "copy", "complete_upload")})
        read_all_versions(self.workload.gateways[-1], self.operator.writer.directory,
                          sorted({request.key for request in record.version_requests} - {""}))

    def read_written_keys(self) -> None:
        process_count = min(4, len(os.sched_getaffinity(0)))
        read_share = partial(read_keys, self.workload.gateways[-1], self.operator.writer.directory)
        with ProcessPoolExecutor(process_count, PROCESS_CONTEXT) as pool:
            list(pool.map(read_share, [self._written_keys[index::process_count]
                                       for index in range(process_count)]))
