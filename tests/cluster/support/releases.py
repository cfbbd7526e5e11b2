"""The binaries of earlier releases, which `./dev previous-release` builds."""

import os
from pathlib import Path

import pytest

import harness.cluster
from harness.cluster import REPOSITORY_ROOT

# By the latest feature version of the release.
RELEASE_PATHS = {
    version: REPOSITORY_ROOT / "build" / "previous-release" / f"dodeca-0.{version}"
    for version in (3, 4)
}
PREVIOUS_VERSION = max(RELEASE_PATHS)
PREVIOUS_PATH = RELEASE_PATHS[PREVIOUS_VERSION]

needs_previous_release = pytest.mark.skipif(
    bool(os.environ.get("DODECA_TEST_SKIP_UPGRADE")), reason="DODECA_TEST_SKIP_UPGRADE is set"
)


def select_binary(path: Path) -> None:
    """Later commands, and the daemons that they start, run the binary at `path`."""
    harness.cluster.DODECA_PATH = path
