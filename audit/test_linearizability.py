"""Compares the linearizability checker with an exhaustive search."""

import math
import random
from dataclasses import replace

import pytest

from audit.linearizability import ABSENT, Access, find_violation


def is_applicable(access: Access, value: str) -> bool:
    if access.condition is None:
        return access.is_write or access.value == value
    return value == access.condition if access.is_write else value not in (ABSENT, access.condition)


def search_order(accesses: list[Access], value: str = ABSENT) -> bool:
    first_end = min((access.end for access in accesses), default=math.inf)
    return first_end == math.inf or any(
        search_order(accesses[:index] + accesses[index + 1:],
                     access.value if access.is_write else value)
        for index, access in enumerate(accesses)
        if access.start <= first_end and is_applicable(access, value))


def generate_history(generator: random.Random) -> list[Access]:
    """Returns a valid history in which up to two reads were then changed."""
    accesses = []
    value = ABSENT
    for time in range(generator.randint(2, 10)):
        start, end = time - generator.expovariate(0.6), time + generator.expovariate(0.6)
        if generator.random() < 0.5:
            accesses.append(Access(False, value, start, end))
            continue
        written_value = generator.choice([ABSENT, f"v{time}"])
        has_failed = generator.random() < 0.3
        accesses.append(Access(True, written_value, start, math.inf if has_failed else end))
        if not has_failed or generator.random() < 0.5:
            value = written_value
    for index in generator.sample(range(len(accesses)), 2):
        if not accesses[index].is_write:
            accesses[index] = Access(False, generator.choice(accesses).value,
                                     accesses[index].start, accesses[index].end)
    return accesses


def test_checker_agrees_with_an_exhaustive_search() -> None:
    verdicts = []
    for seed in range(20_000):
        history = generate_history(random.Random(seed))
        verdicts.append(search_order(history))
        assert (find_violation(history) is None) == verdicts[-1], f"seed={seed}"
    assert min(verdicts.count(True), verdicts.count(False)) > 1000


def test_checker_agrees_with_an_exhaustive_search_of_conditional_histories() -> None:
    verdicts = []
    for seed in range(20_000):
        generator = random.Random(seed)
        history = generate_history(generator)
        values = [ABSENT] + [access.value for access in history if access.is_write]
        for index in generator.sample(range(len(history)), 2):
            access = history[index]
            history[index] = replace(access, value=access.value if access.is_write else ABSENT,
                                     condition=generator.choice(values))
        verdicts.append(search_order(history))
        # The checker is lenient only with writes whose outcome is unknown.
        if verdicts[-1] or all(access.end < math.inf for access in history):
            assert (find_violation(history) is None) == verdicts[-1], f"seed={seed}"
    assert min(verdicts.count(True), verdicts.count(False)) > 1000


@pytest.mark.parametrize("accesses", [
    pytest.param([(True, "a", 0, 1), (True, "b", 2, 3), (False, "a", 4, 5)], id="stale_read"),
    pytest.param([(True, "a", 0, 1), (False, ABSENT, 2, 3)], id="lost_write"),
    pytest.param([(True, "a", 0, 1), (True, ABSENT, 2, 3), (False, "a", 4, 5)], id="undone_delete"),
    pytest.param([(True, "a", 0, 1), (True, "b", 2, math.inf), (False, "b", 3, 4),
                  (False, "a", 5, 6)], id="failed_write_disappears"),
    pytest.param([(True, ABSENT, 0, math.inf), (True, "a", 1, 2), (False, ABSENT, 3, 4),
                  (True, "b", 5, 6), (False, ABSENT, 7, 8)], id="failed_delete_acts_twice"),
    pytest.param([(True, "a", 0, 2, ABSENT), (True, "b", 1, 3, ABSENT)], id="two_creators"),
    pytest.param([(True, "a", 0, 1), (True, "c", 0, math.inf), (True, "b", 2, 4, "a"),
                  (True, ABSENT, 3, 5, "a")], id="two_successors"),
    pytest.param([(True, "a", 0, 1), (True, "b", 2, 5), (True, "c", 3, 4, "a"), (False, "c", 6, 7)],
                 id="conditional_write_undoes_a_put"),
    pytest.param([(True, "a", 0, 1), (False, ABSENT, 2, 3, "a")], id="false_412")])
def test_anomaly_is_found(accesses: list[tuple[bool, str, float, float]]) -> None:
    history = [Access(*access) for access in accesses]
    assert find_violation(history[:-1]) is None
    assert find_violation(history) is not None
