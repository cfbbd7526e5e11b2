"""Random requests of every kind on contended keys, under faults and with two wrong clocks.

DODECA_TEST_SEED selects the requests, and DODECA_TEST_ROUND_COUNT the length of a run.
"""

import os

import pytest

from support.firewall import Firewall
from support.histories.checker import find_violation, find_wrong_date, format_history
from support.histories.model import Outcome
from support.histories.run import FAULTS, HistoryRun
from support.observed_cluster import ClusterFactory


def list_violations(run: HistoryRun, versioning: str) -> list[str]:
    return [
        f"{path}: no valid order explains this response:\n{format_history(history, operation)}"
        for path, history in run.histories.items()
        if (operation := find_violation(history, versioning))
    ]


@pytest.mark.parametrize("versioning", ["Unversioned", "Enabled", "Suspended"])
def test_histories_are_linearizable_in_the_order_of_arrival(
    start_cluster: ClusterFactory, firewall: Firewall, versioning: str
) -> None:
    cluster = start_cluster("--gateways=3", "--gateway-threads=2", "--groups=16")
    run = HistoryRun(cluster, firewall, versioning, int(os.environ.get("DODECA_TEST_SEED", 1)))
    run.record_histories(int(os.environ.get("DODECA_TEST_ROUND_COUNT", len(FAULTS))))
    operations = [operation for history in run.histories.values() for operation in history]
    success_count = sum(operation.outcome is Outcome.SUCCESS for operation in operations)
    print(f"operation_count={len(operations)} success_count={success_count}")
    assert success_count > 5 * len(run.histories)

    violations = list_violations(run, versioning)
    violations += [
        f"{path}: this write has a wrong date:\n{format_history(history, write)}"
        for path, history in run.histories.items()
        if (write := find_wrong_date(history))
    ]
    assert not violations, "\n".join(violations[:3])
