"""Decides whether the history of one key is linearizable.

A sweep over the starts and ends of the operations keeps every state that some order can reach.
Three exchange arguments keep that set small without losing an order:

- A pending read takes effect as soon as the key has its value.
- A pending put whose reads have all started takes effect, with them, just before any other write.
- Of the pending deletes, the one that ends first takes effect first.

The last two do not hold with conditions, so a history that has any gets a full search.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace

ABSENT = ""
UNREAD = "unread"  # The value of any put with an unknown outcome that no other access names.


@dataclass(frozen=True)
class Access:
    """A write of ABSENT is a delete. No other value is written twice.

    A write with an unknown outcome has an infinite `end`: it takes effect at any time, or never.
    A write with a `condition` takes effect only while the key has that value. A read with one is
    a write that got 412: the key has an object other than that value, and `value` is unused.
    """

    is_write: bool
    value: str
    start: float
    end: float
    condition: str | None = None

    def is_satisfied_by(self, value: str) -> bool:
        """Whether this is a read that can take effect while the key has `value`."""
        if self.is_write:
            return False
        if self.condition is None:
            return value == self.value
        return value not in (ABSENT, self.condition)


# The key's value, and the indexes of the started accesses that have not taken effect.
State = tuple[str, frozenset[int]]
# For each state, the fewest deletes with an unknown outcome that are needed to reach it.
Frontier = dict[State, int]


class Sweep:
    def __init__(self, accesses: list[Access]) -> None:
        self._accesses = accesses
        self._unstarted_read_counts = Counter(
            access.value for access in accesses if access.is_satisfied_by(access.value))
        self._unknown_delete_count = 0
        self.frontier: Frontier = {(ABSENT, frozenset()): 0}

    def start_access(self, index: int) -> None:
        access = self._accesses[index]
        if access.is_write and access.value == ABSENT and access.end == math.inf:
            self._unknown_delete_count += 1
            return
        if access.is_satisfied_by(access.value):
            self._unstarted_read_counts[access.value] -= 1
        self.frontier = {
            (value, pending if access.is_satisfied_by(value) else pending | {index}):
            delete_count for (value, pending), delete_count in self.frontier.items()}

    def end_access(self, index: int) -> None:
        reached = dict(self.frontier)
        stack = list(reached)
        while stack:
            state = stack.pop()
            if index in state[1]:
                if state[0] != ABSENT and self._unstarted_read_counts[state[0]]:
                    continue  # A later read needs the value, and nothing can write it again.
                for successor, delete_count in self._list_successors(state, reached[state]):
                    if delete_count < reached.get(successor, math.inf):
                        reached[successor] = delete_count
                        stack.append(successor)
        self.frontier = {state: count for state, count in reached.items() if index not in state[1]}

    def _list_successors(self, state: State, delete_count: int) -> Iterator[tuple[State, int]]:
        pending = state[1]
        accesses = self._accesses
        writes = [index for index in pending if accesses[index].is_write]
        put_values = {accesses[index].value for index in writes} - {ABSENT}
        closed_values = {put for put in put_values if not self._unstarted_read_counts[put]}
        remaining = frozenset(index for index in pending
                              if accesses[index].value not in closed_values)
        for put in put_values:
            yield (put, frozenset(index for index in remaining
                                  if accesses[index].value != put)), delete_count
        remaining = frozenset(index for index in remaining
                              if accesses[index].is_write or accesses[index].value != ABSENT)
        deletes = [index for index in writes if accesses[index].value == ABSENT]
        if deletes:
            first_delete = min(deletes, key=lambda index: accesses[index].end)
            yield (ABSENT, remaining - {first_delete}), delete_count
        elif delete_count < self._unknown_delete_count:
            yield (ABSENT, remaining), delete_count + 1


class ConditionalSweep(Sweep):
    """Tries every order of the pending writes.

    To bound the states, it is lenient with two kinds of writes with an unknown outcome: a delete
    ignores its condition, and a put of UNREAD also can take effect more than once.
    """

    _has_unread_put = False

    def start_access(self, index: int) -> None:
        if self._accesses[index].value == UNREAD:
            self._has_unread_put = True
        else:
            super().start_access(index)

    def _list_successors(self, state: State, delete_count: int) -> Iterator[tuple[State, int]]:
        value, pending = state
        for index in pending:
            access = self._accesses[index]
            if access.is_write and access.condition in (None, value):
                yield self._apply_write(access.value, pending - {index}), delete_count
        if delete_count < self._unknown_delete_count:
            yield self._apply_write(ABSENT, pending), delete_count + 1
        if self._has_unread_put:
            yield self._apply_write(UNREAD, pending), delete_count

    def _apply_write(self, value: str, pending: frozenset[int]) -> State:
        return value, frozenset(index for index in pending
                                if not self._accesses[index].is_satisfied_by(value))


def find_violation(accesses: list[Access]) -> Access | None:
    """Returns the access at whose end no order remains, or None if the history is linearizable."""
    read_values = {access.value for access in accesses if not access.is_write}
    conditions = {access.condition for access in accesses if access.condition is not None}
    if conditions:
        named_values = read_values | conditions | {ABSENT}
        accesses = [access if access.end < math.inf or access.value in named_values
                    else replace(access, value=UNREAD) for access in accesses]
    else:
        accesses = [access for access in accesses
                    if access.end < math.inf or access.value in read_values]
    events = [(access.start, False, index) for index, access in enumerate(accesses)]
    events += [(access.end, True, index) for index, access in enumerate(accesses)
               if access.end < math.inf]
    sweep = ConditionalSweep(accesses) if conditions else Sweep(accesses)
    for _, is_end, index in sorted(events):
        if not is_end:
            sweep.start_access(index)
            continue
        sweep.end_access(index)
        if not sweep.frontier:
            return accesses[index]
    return None
