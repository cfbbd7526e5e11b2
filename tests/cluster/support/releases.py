"""The binary of the previous release, which `./dev previous-release` builds."""

import os
from pathlib import Path

import pytest

import harness.cluster
from harness.cluster import REPOSITORY_ROOT

PREVIOUS_PATH = REPOSITORY_ROOT / "build" / "previous-release" / "dodeca"

needs_previous_release = pytest.mark.skipif(
    bool(os.environ.get("DODECA_TEST_SKIP_UPGRADE")), reason="DODECA_TEST_SKIP_UPGRADE is set"
)


def select_binary(path: Path) -> None:
    """Later commands, and the daemons that they start, run the binary at `path`."""
    harness.cluster.DODECA_PATH = path
