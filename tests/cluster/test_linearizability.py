"""The history checker accepts exactly the linearizable histories."""

import itertools
import math
import random

import pytest

from support.linearizability import Operation, Value, find_violation


def make_write(value: Value, start_time: float, end_time: float = math.inf) -> Operation:
    return Operation(True, value, start_time, end_time)


def make_read(value: Value, start_time: float, end_time: float) -> Operation:
    return Operation(False, value, start_time, end_time)


VIOLATIONS = {
    "stale read": [make_write("a", 0, 1), make_write("b", 2, 3), make_read("a", 4, 5)],
    "false 404": [make_write("a", 0, 1), make_read(None, 2, 3)],
    "undone delete": [make_write("a", 0, 1), make_write(None, 2, 3), make_read("a", 4, 5)],
    "new, then old": [make_write("a", 0, 9), make_read("a", 1, 2), make_read(None, 3, 4)],
    "read before the write": [make_read("a", 0, 1), make_write("a", 2)],
    "failed write is undone": [make_write("a", 0), make_read("a", 1, 2), make_read(None, 3, 4)],
    "failed delete applies twice": [
        make_write(None, 0),
        make_write("a", 1, 2),
        make_read(None, 3, 4),
        make_write("b", 5, 6),
        make_read(None, 7, 8),
    ],
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_violation_is_found(name: str) -> None:
    assert find_violation(VIOLATIONS[name]) is not None


def is_valid_order(order: tuple[Operation, ...]) -> bool:
    value = None
    for index, operation in enumerate(order):
        if operation.is_write:
            value = operation.value
        if operation.value != value:
            return False
        if any(later.end_time < operation.start_time for later in order[index + 1:]):
            return False
    return True


def test_checker_agrees_with_exhaustive_search() -> None:
    generator = random.Random(1)
    verdicts = []
    for _ in range(2000):
        history = []
        for index in range(6):
            start_time = generator.randrange(10)
            end_time = start_time + generator.randrange(5)
            if index < 3:
                value = generator.choice([str(index), str(index), None])
                has_failed = generator.random() < 0.5
                history.append(make_write(value, start_time, math.inf if has_failed else end_time))
            else:
                history.append(make_read(generator.choice(["0", "1", None]), start_time, end_time))
        # A failed write that never takes effect is equivalent to one that is ordered last.
        verdicts.append(any(map(is_valid_order, itertools.permutations(history))))
        assert (find_violation(history) is None) == verdicts[-1], history
    assert 100 < sum(verdicts) < 1900
