"""Checks each Promela model exhaustively with Spin.

A model must pass as it is, and must violate an assertion with each of its `WITHOUT_*` macros, which
remove one rule.
"""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATHS = sorted(Path(__file__).parent.glob("*.pml"))


def list_removals(path: Path) -> list[str]:
    return sorted(set(re.findall(r"\bWITHOUT_\w+", path.read_text())))


def run_verifier(path: Path, directory: Path, *spin_options: str) -> str:
    """Returns the verifier's report."""
    subprocess.run(["spin", *spin_options, "-a", str(path)], cwd=directory, check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-opan", "pan.c"], cwd=directory, check=True)
    # -E permits processes that never end, and -b makes a truncated search an error.
    command = ["./pan", "-E", "-b", "-n", "-m100000"]
    return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize("path", MODEL_PATHS, ids=[path.stem for path in MODEL_PATHS])
def test_rules_keep_the_invariants(path: Path, tmp_path: Path) -> None:
    assert list_removals(path), f"model={path.name} has no WITHOUT_ macro"
    report = run_verifier(path, tmp_path)
    assert "errors: 0" in report and "Search not completed" not in report, report


@pytest.mark.parametrize(
    ("path", "macro"),
    [
        pytest.param(path, macro, id=f"{path.stem}-{macro}")
        for path in MODEL_PATHS
        for macro in list_removals(path)
    ],
)
def test_removed_rule_violates_an_invariant(path: Path, macro: str, tmp_path: Path) -> None:
    report = run_verifier(path, tmp_path, f"-D{macro}")
    assert "assertion violated" in report, report
