"""Fixtures that start local clusters, and remove their processes and data in any case."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import zlib
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any, Optional

import pytest

pytest.register_assert_rewrite("support")

from harness.cluster import run_dodeca  # noqa: E402
from support import firewall as firewall_module  # noqa: E402
from support.known_bugs import KnownBugError  # noqa: E402
from support.observed_cluster import ClusterFactory, ObservedCluster  # noqa: E402

KEEPS_DATA = bool(os.environ.get("DODECA_TEST_KEEP_DATA"))
HAS_FAILED = pytest.StashKey[bool]()


def interrupt_once(signal_number: int, _frame: object) -> None:
    """`timeout` sends its signal twice, and the second one would abort the cleanup."""
    signal.signal(signal_number, lambda _number, _frame: None)
    raise KeyboardInterrupt


def pytest_configure() -> None:
    # The daemons are not children of pytest, so only the fixtures can end them.
    if threading.current_thread() is threading.main_thread():  # Not always so in an xdist worker.
        for signal_number in (signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, interrupt_once)
    for name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_"))]:
        del os.environ[name]
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true",
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
        NO_PROXY="*",
        no_proxy="*",
    )


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    # xdist hands out runs of consecutive tests, so the slow ones must not be adjacent.
    items.sort(key=lambda item: zlib.crc32(item.nodeid.encode()))


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    if (yield).get_result().failed:
        item.stash[HAS_FAILED] = True


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Optional[bool]:
    """Runs a test that uses `firewall` in a pytest process with its own network namespace."""
    if "firewall" not in pyfuncitem.fixturenames or firewall_module.is_in_private_namespace():
        return None
    probe = subprocess.run([*firewall_module.UNSHARE_COMMAND, "true"], capture_output=True)
    if probe.returncode != 0:
        pytest.skip(f"cannot create a network namespace: {probe.stderr.decode().strip()}")
    result = firewall_module.run_pytest_in_namespace(
        "-qrP",
        "--tb=short",
        f"--basetemp={pyfuncitem.funcargs['tmp_path']}/namespace",
        f"{pyfuncitem.path}::{pyfuncitem.name}",
    )
    if result.returncode != 0:
        pytest.fail(result.stdout, pytrace=False)
    print(result.stdout)
    if " xfailed" in result.stdout.splitlines()[-1]:
        raise KnownBugError("the test has failed as expected in its namespace")
    return True


@pytest.fixture
def firewall(tmp_path: Path) -> Optional[firewall_module.Firewall]:
    """None in the outer pytest process, which does not run the body of the test."""
    return firewall_module.Firewall() if firewall_module.is_in_private_namespace() else None


@pytest.fixture
def scratch_directory(tmp_path: Path) -> Iterator[Path]:
    """Unlike tmp_path, it is removed after the test."""
    yield tmp_path
    if not KEEPS_DATA:
        shutil.rmtree(tmp_path)


@contextlib.contextmanager
def run_cluster(directory: Path, item: pytest.Item, *arguments: str) -> Iterator[ObservedCluster]:
    cluster = ObservedCluster(directory)
    has_stopped_cleanly = False
    try:
        cluster.run_local("up", *arguments)
        yield cluster
        if not item.stash.get(HAS_FAILED, False):
            cluster.run_local("down")
            has_stopped_cleanly = True
    finally:
        try:
            if not has_stopped_cleanly:
                cluster.print_diagnostics()
        finally:
            run_dodeca("local", "down", f"--dir={directory}", "--timeout=5s", check=False)
            if not KEEPS_DATA:
                shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def start_cluster(
    request: pytest.FixtureRequest, scratch_directory: Path
) -> Iterator[ClusterFactory]:
    """A function of the flags of `dodeca local up`. A crash of a daemon fails the test.

    Unless `uses_cache` or --no-gateway-cache decides for all gateways, gw1 has no cache, so that
    each of its reads observes the nodes, and any further gateway has the default one.
    """
    with contextlib.ExitStack() as stack:

        def start_next_cluster(*arguments: str, uses_cache: bool = False) -> ObservedCluster:
            has_both_kinds = not uses_cache and "--no-gateway-cache" not in arguments
            if has_both_kinds:
                arguments += ("--no-gateway-cache",)
            directory = scratch_directory / f"cluster{len(list(scratch_directory.iterdir()))}"
            cluster = stack.enter_context(run_cluster(directory, request.node, *arguments))
            if has_both_kinds:
                for gateway in cluster.list_processes("gateway")[1:]:
                    cluster.restart_with_default_cache(gateway["name"])
            return cluster

        yield start_next_cluster


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> ObservedCluster:
    """12 racks of one node, 5 monitors and a gateway without a cache, with the default settings."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[ObservedCluster]:
    """Like `cluster` with a cache, for tests that inject no fault and use their own buckets."""
    with run_cluster(tmp_path_factory.mktemp("shared") / "cluster", request.node) as cluster:
        yield cluster
