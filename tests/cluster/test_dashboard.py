"""The dashboard in headless Chromium."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.cluster import BUILD_DIRECTORY, wait_until
from support.monitoring import MonitoringClient
from support.observed_cluster import ClusterFactory

Browser = Any
MARKUP = '<img src="/x"><script>document.title = 1</script>'


@pytest.fixture
def browser(scratch_directory: Path) -> Iterator[Browser]:
    options = webdriver.ChromeOptions()
    flags = [
        "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
        "--disable-background-networking", "--disable-component-update", "--disable-sync",
        "--disable-dev-shm-usage", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        "--window-size=1440,900", f"--user-data-dir={scratch_directory}/browser",
    ]
    for flag in flags + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not on PATH"
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        yield driver


def evaluate_script(browser: Browser, expression: str) -> Any:
    return browser.execute_script(f"return {expression}")


def read_text(browser: Browser, element_id: str) -> str:
    """Returns the empty string while the page reloads."""
    expression = f"document.getElementById('{element_id}')?.innerText ?? ''"
    return str(evaluate_script(browser, expression))


def test_follower_shows_the_cluster_and_refreshes(
    start_cluster: ClusterFactory, browser: Browser
) -> None:
    cluster = start_cluster("--groups=16", "--monitors=3")
    client = MonitoringClient(cluster)
    cluster.wait_until_healthy()
    follower = "mon2" if cluster.get_leader() == "mon1" else "mon1"
    browser.get(client.get_url(follower, "/").replace("//", f"//viewer:{client.token}@"))
    wait_until(lambda: "with a spare piece" in read_text(browser, "safety"), "racks are safe")

    cluster.run_command("maintenance", "request", "--rack=r07", "--duration=2h",
                        f"--reason={MARKUP}", "--timeout=90s")
    cluster.control_processes("kill", "r09n01")
    for element_id, expected_text in {
        "leases": f"\t{MARKUP}\tin 1h5",
        "checks": "r09n01: marked out and rebuilt at",
        "groups": "10, no write slack\t16",
        "safety": "No node of\nr01, r02",
        "nodes": "r09n01\tdown\tmarked out and rebuilt in 2",
        "events": "LEASE_GRANTED",
        "health": "WARNING",
    }.items():
        wait_until(lambda: expected_text in read_text(browser, element_id),
                   f"element={element_id} shows {expected_text!r}")
    assert evaluate_script(browser, "document.querySelectorAll('img, script, form').length") == 0
    assert evaluate_script(browser, "performance.getEntriesByType('resource')") == []
    page = client.fetch_text(follower, "/")
    assert cluster.read_description()["secret_key"] not in page and client.token not in page


def test_a_thousand_nodes_fit_on_two_screens(browser: Browser, scratch_directory: Path) -> None:
    page_path = scratch_directory / "page.html"
    subprocess.run(
        [BUILD_DIRECTORY / "cli_test", "--gtest_filter=DashboardTest.SummarizesAThousandNodes"],
        env={**os.environ, "DODECA_DASHBOARD_OUTPUT": str(page_path)},
        check=True, capture_output=True,
    )
    page_path.write_text(page_path.read_text().replace("http-equiv=refresh", ""))
    browser.get(page_path.as_uri())
    widths = evaluate_script(
        browser, "[...document.querySelectorAll('.rack i')].map(cell => cell.offsetWidth)"
    )
    assert len(widths) == 1000 and min(widths) >= 12
    assert evaluate_script(browser, "document.body.scrollHeight") <= 2 * 900
    for width in (1440, 500):
        browser.set_window_size(width, 900)
        assert evaluate_script(browser, "document.documentElement.scrollWidth <= innerWidth")
