"""Checks the history of one key against a register that is initially absent.

Every PUT must have a distinct value. The checker sweeps the history in time order, and keeps each
state that a linearization of the prefix can reach. It linearizes a write only when an operation
returns, so the number of states follows the number of concurrent writes, not the history's length.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Optional

Value = Optional[str]  # None is the absence of the key: a DELETE, or a read that found nothing.


@dataclass(frozen=True)
class Operation:
    is_write: bool
    value: Value
    start_time: float
    end_time: float  # Infinite for a failed write, which may take effect at any time, or never.
    description: str = ""


# The register's value, and the indexes of the running operations that are not yet linearized.
_State = tuple[Value, frozenset[int]]
# Failed deletes are interchangeable, so each state has only the fewest that lead to it.
_States = dict[_State, int]


def find_violation(history: Sequence[Operation]) -> Optional[Operation]:
    """Returns the first operation whose return no linearization explains, or None."""
    operations = _resolve_failed_puts(history)
    events = sorted(
        (time, is_return, index)
        for index, operation in enumerate(operations)
        for is_return, time in enumerate((operation.start_time, operation.end_time))
        if time != math.inf
    )
    states: _States = {(None, frozenset()): 0}
    failed_delete_count = 0
    for _, is_return, index in events:
        operation = operations[index]
        if is_return:
            states = _complete_operation(operations, states, index, failed_delete_count)
            if not states:
                return operation
        elif operation.end_time == math.inf:
            failed_delete_count += 1
        else:
            states = {
                _apply_value(operations, value, pending | {index}): used_count
                for (value, pending), used_count in states.items()
            }
    return None


def _resolve_failed_puts(history: Sequence[Operation]) -> list[Operation]:
    """A failed PUT took effect before the first read of its value returned, or else is omitted."""
    read_times: dict[Value, float] = {}
    for read in history:
        if not read.is_write:
            read_times[read.value] = min(read.end_time, read_times.get(read.value, math.inf))
    operations = []
    for operation in history:
        if operation.end_time != math.inf or operation.value is None:
            operations.append(operation)
        elif operation.value in read_times:
            end_time = max(operation.start_time, read_times[operation.value])
            operations.append(replace(operation, end_time=end_time))
    return operations


def _apply_value(operations: list[Operation], value: Value, pending: frozenset[int]) -> _State:
    """Linearizes the pending reads of `value` at once, which excludes no linearization."""
    return value, frozenset(
        index for index in pending if operations[index].is_write or operations[index].value != value
    )


def _complete_operation(
    operations: list[Operation], states: _States, returned_index: int, failed_delete_count: int
) -> _States:
    """Linearizes pending writes in every order, until `returned_index` is linearized."""
    visited: _States = {}
    stack = list(states.items())
    while stack:
        state, used_count = stack.pop()
        if visited.get(state, math.inf) <= used_count:
            continue
        visited[state] = used_count
        pending = state[1]
        if returned_index not in pending:
            continue
        for index in pending:
            if operations[index].is_write:
                value = operations[index].value
                stack.append((_apply_value(operations, value, pending - {index}), used_count))
        if used_count < failed_delete_count:
            stack.append((_apply_value(operations, None, pending), used_count + 1))
    return {state: count for state, count in visited.items() if returned_index not in state[1]}
