"""The record of a run: a directory of JSON-lines files, one per writing process.

Every time is CLOCK_MONOTONIC of the recording machine, in seconds.
"""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

FaultPhase = Literal["injecting", "injected", "reverting", "reverted"]
IF_ABSENT = "absent"  # The condition `If-None-Match: *`.


@dataclass
class Request:
    """One S3 request and its response. Status 0 means that no response header arrived."""

    operation: str
    gateway: str
    key: str  # The prefix, for a listing.
    start: float = 0.0
    end: float = 0.0
    sent: bool = True  # False if no connection could be opened.
    status: int = 0
    error: str = ""  # The S3 error code, or the exception that ended the exchange.
    message: str = ""
    content_id: str = ""  # Seeds a written body. In a read, the object's user metadata.
    size: int = 0  # The size of the whole object.
    etag: str = ""  # The expected ETag of a write; the returned ETag of a read or a copy.
    body_md5: str = ""
    body_length: int = 0
    requested_range: str = ""
    content_range: str = ""
    source_key: str = ""
    condition: str = ""  # Of a write: the ETag in If-Match, or IF_ABSENT.
    start_after: str = ""
    truncated: bool = False
    entries: list[tuple[str, str, int]] = field(default_factory=list)  # Key, ETag and size.
    version_id: str = ""  # That the request selects, or else that its response names.

    def is_successful(self) -> bool:
        return 200 <= self.status < 300 and not self.error

    def is_not_found(self) -> bool:
        return self.status == 404 and (self.error == "NoSuchKey" or self.operation == "head")

    def is_condition_false(self) -> bool:
        return bool(self.condition) and (
            self.status == 412 or (self.is_not_found() and self.condition != IF_ABSENT))

    def describe(self) -> str:
        return (f"{self.operation} key={self.key} gateway={self.gateway} status={self.status} "
                f"error={self.error!r} time=[{self.start:.3f}, {self.end:.3f}]")


@dataclass
class VersionRequest(Request):
    """A request to the versioned bucket. The `entries` of a listing have ids in place of ETags."""

    is_locking: bool = False  # It asks for a retention in compliance mode.


@dataclass
class Command:
    """One run of the `dodeca` CLI with --json."""

    arguments: list[str]
    start: float
    end: float
    exit_status: int
    output: dict[str, Any]

    def matches(self, *prefix: str) -> bool:
        return tuple(self.arguments[:len(prefix)]) == prefix

    def get_values(self, flag: str) -> list[str]:
        return [value for name, value in zip(self.arguments, self.arguments[1:]) if name == flag]

    def describe(self) -> str:
        return (f"`{' '.join(self.arguments)}` exit_status={self.exit_status} "
                f"time=[{self.start:.3f}, {self.end:.3f}]")


@dataclass
class FaultEvent:
    """A phase of a fault. Only the phase "injecting" needs `kind` and `targets`.

    A target is a process, a rack (its nodes and its monitor) or "operator". The targets of a
    partition are the side without the monitor majority.
    """

    name: str
    phase: FaultPhase
    time: float
    kind: str = ""
    targets: list[str] = field(default_factory=list)


@dataclass
class Milestone:
    """A step of the run. The checker requires the final ones."""

    name: str
    time: float


@dataclass
class CacheSample:
    """The values of a gateway's `dodeca_gateway_cache_reads_total`, by outcome."""

    gateway: str
    time: float
    read_counts: dict[str, int]


@dataclass
class Record:
    requests: list[Request] = field(default_factory=list)
    version_requests: list[VersionRequest] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    fault_events: list[FaultEvent] = field(default_factory=list)
    milestones: list[Milestone] = field(default_factory=list)
    cache_samples: list[CacheSample] = field(default_factory=list)

    def find_commands(self, *prefix: str) -> list[Command]:
        """Returns the successful commands that begin with `prefix`, in order of their start."""
        return [command for command in self.commands
                if command.exit_status == 0 and command.matches(*prefix)]

    def find_milestone(self, name: str) -> float | None:
        return next((entry.time for entry in self.milestones if entry.name == name), None)


class RecordWriter:
    """Appends to this process's file. Thread-safe, because each entry is one O_APPEND write."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self._file = open(directory / f"{os.getpid()}.jsonl", "ab", buffering=0)

    def append(self, entry: Request | Command | FaultEvent | Milestone | CacheSample) -> None:
        self._file.write(json.dumps([type(entry).__name__, vars(entry)]).encode() + b"\n")


def load_record(directory: Path) -> Record:
    record = Record()
    destinations: dict[str, tuple[Any, list[Any]]] = {
        "Request": (Request, record.requests), "Command": (Command, record.commands),
        "VersionRequest": (VersionRequest, record.version_requests),
        "FaultEvent": (FaultEvent, record.fault_events),
        "Milestone": (Milestone, record.milestones),
        "CacheSample": (CacheSample, record.cache_samples)}
    for path in directory.glob("*.jsonl"):
        with path.open() as lines:
            for line in lines:
                if line.endswith("\n"):  # The last line of a running writer can be incomplete.
                    type_name, values = json.loads(line)
                    entry_type, entries = destinations[type_name]
                    entries.append(entry_type(**values))
    record.requests.sort(key=lambda request: request.start)
    record.version_requests.sort(key=lambda request: request.start)
    record.commands.sort(key=lambda command: command.start)
    record.fault_events.sort(key=lambda event: event.time)
    record.cache_samples.sort(key=lambda sample: sample.time)
    return record
