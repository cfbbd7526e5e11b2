"""Checks one key's history for linearizability, the order of arrival and its dates."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Optional

from support.histories.model import (
    EXPIRING_PREFIX,
    NULL_VERSION_ID,
    KeyModel,
    Operation,
    Outcome,
    State,
)

# The 250 ms of docs/abandoned-writes.md, and 50 ms for the error of an arrival time.
ARRIVAL_MARGIN_S = 0.3
DATE_TOLERANCE_S = 2
READ_KINDS = ("read", "resolve")
# The attributes that a write replaces. Any other write replaces all of them.
ATTRIBUTES_BY_KIND = {"tags": {"tags"}, "acl": {"acl"}, "self_copy": {"metadata", "acl"}}
ALL_ATTRIBUTES = {"content", "metadata", "tags", "acl"}


def _get_deadline(operation: Operation) -> float:
    return math.inf if operation.outcome is Outcome.UNKNOWN else operation.end_time


def _may_replace_during(write: Operation, operation: Operation) -> bool:
    if write.start_time > _get_deadline(operation):
        return False
    return write.values.get("tags", "").startswith(EXPIRING_PREFIX) or (
        write.kind in ("put", "self_copy", "delete", "restore")
        and _get_deadline(write) > operation.start_time
    )


def _overwrites_during(write: Operation, operation: Operation) -> bool:
    return write.is_plain_write() and operation.sent_time < write.start_time < operation.end_time


def _prepare_operations(history: Sequence[Operation], versioning: str) -> Iterator[Operation]:
    """Drops failed reads, and marks the writes that overlap others.

    With versioning, a tag or ACL change first finds the latest version, and then changes it.
    """
    for operation in history:
        is_revision = operation.kind in ("tags", "acl") and operation.version_id is None
        if operation.outcome is Outcome.UNKNOWN and operation.kind == "read":
            continue
        if operation.is_plain_write():
            is_overtaken = any(_overwrites_during(write, operation) for write in history)
            yield replace(operation, may_be_overwritten=is_overtaken)
        elif not is_revision or versioning == "Unversioned":
            yield operation
        elif operation.result_id:
            yield replace(operation, kind="resolve", values={})
            yield replace(operation, version_id=operation.result_id)
        else:
            overlaps = any(_may_replace_during(write, operation) for write in history)
            yield replace(operation, may_change_noncurrent=overlaps)


def _could_undo(earlier: Operation, later: Operation) -> bool:
    # A change that has found the latest version is ordered with the writes that would replace it.
    is_replacement = later.kind == "resolve" and earlier.kind in ("put", "delete")
    if {earlier.kind, later.kind} & {*READ_KINDS, "remove", "restore"} and not is_replacement:
        return False
    attributes = (ATTRIBUTES_BY_KIND.get(each.kind, ALL_ATTRIBUTES) for each in (earlier, later))
    return (
        later.outcome is Outcome.SUCCESS
        and later.start_time > earlier.sent_time + ARRIVAL_MARGIN_S
        and earlier.version_id in (None, later.version_id)
        and bool(set.intersection(*attributes))
    )


def _undoes_write(state: State, successor: State, later: Operation) -> bool:
    """A write to a numbered version concerns only that version, and any other the latest."""
    if later.version_id in (None, NULL_VERSION_ID):
        return successor[-1:] != state[-1:]
    return any(version.id == later.version_id and version not in successor for version in state)


def _collect_dates(history: Sequence[Operation]) -> dict[str, set[int]]:
    """Returns the dates that were read for each metadata value. A restore adds further ones."""
    restore_times = [each.start_time for each in history if each.kind == "restore"]
    dates: dict[str, set[int]] = {}
    for read in history:
        if read.date is not None and read.end_time < min(restore_times, default=math.inf):
            dates.setdefault(read.values["metadata"], set()).add(read.date)
    return dates


def find_wrong_date(history: Sequence[Operation]) -> Optional[Operation]:
    """Returns a write whose version has two dates, or one from outside its request."""
    dates = _collect_dates(history)
    last_time = max(operation.end_time for operation in history)
    for write in history:
        if write.kind in ("put", "self_copy") and (seen := dates.get(write.values["metadata"])):
            end_time = write.end_time if write.outcome is Outcome.SUCCESS else last_time
            start_time = write.start_time - DATE_TOLERANCE_S
            if len(seen) > 1 or not start_time <= min(seen) <= end_time + DATE_TOLERANCE_S:
                return write
    return None


def find_violation(history: Sequence[Operation], versioning: str) -> Optional[Operation]:
    """Returns the first operation that the longest valid order lacks, or None if it lacks none.

    The search is depth-first, and remembers each pair of ordered operations and state.
    """
    operations = list(_prepare_operations(history, versioning))
    operations.sort(key=lambda operation: operation.start_time)
    ids = {each.result_id for each in operations if each.kind in ("put", "self_copy", "delete")}
    model = KeyModel(
        versioning,
        frozenset(filter(None, {*ids, NULL_VERSION_ID})),
        {metadata: min(dates) for metadata, dates in _collect_dates(history).items()},
    )
    required = [i for i, each in enumerate(operations) if each.outcome is not Outcome.UNKNOWN]
    required.sort(key=lambda index: operations[index].end_time)
    later_indexes = [
        [index for index, later in enumerate(operations) if _could_undo(earlier, later)]
        for earlier in operations
    ]
    stack: list[tuple[int, State, int]] = [(0, (), 0)]
    visited: set[tuple[int, State]] = set()
    max_position = 0
    while stack:
        mask, state, position = stack.pop()
        if (mask, state) in visited:
            continue
        visited.add((mask, state))
        while position < len(required) and mask >> required[position] & 1:
            position += 1
        if position == len(required):
            return None
        max_position = max(max_position, position)
        deadline = operations[required[position]].end_time
        successors = [(mask, expired) for expired in model.expire_object(state)]
        for index, operation in enumerate(operations):
            if operation.start_time > deadline:
                break
            if mask >> index & 1:
                continue
            ordered_writes = [operations[i] for i in later_indexes[index] if mask >> i & 1]
            successors += [
                (mask | 1 << index, successor)
                for successor in model.list_successors(state, operation)
                if not any(_undoes_write(state, successor, later) for later in ordered_writes)
            ]
        # A failed write is tried last, because most have no effect.
        successors.sort(key=lambda successor: successor[0] >> required[position] & 1)
        stack += [(*successor, position) for successor in successors]
    return operations[required[max_position]]


def format_history(history: Sequence[Operation], marked: Operation) -> str:
    """Describes the operations up to `marked`, with times in ms after its start."""
    lines = []
    for each in sorted(history, key=lambda operation: operation.start_time):
        if each.start_time > marked.end_time:
            break
        times = (round(1000 * (t - marked.start_time)) for t in (each.start_time, each.end_time))
        fields = (each.expected_content, each.expected_date, each.version_id, each.result_id)
        lines.append(
            f"{'>' if each.start_time == marked.start_time else ' '} {'..'.join(map(str, times))} "
            f"{each.description} {each.outcome.name} {each.values} {fields}"
        )
    return "\n".join(lines[-40:])
