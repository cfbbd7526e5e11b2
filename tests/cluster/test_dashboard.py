"""The dashboard in headless Chromium."""

import base64
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

from harness.cluster import BUILD_DIRECTORY, wait_until
from support.background_command import start_command
from support.monitoring import MonitoringClient
from support.observed_cluster import ClusterFactory, ObservedCluster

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
    """Returns the empty string for an element that is absent or hidden."""
    element = f"document.querySelector('#{element_id}:not([hidden])')"
    return str(evaluate_script(browser, f"{element}?.innerText ?? ''"))


def wait_for_texts(browser: Browser, *expectations: tuple[str, str]) -> None:
    for element_id, expected_text in expectations:
        wait_until(lambda: expected_text in read_text(browser, element_id),
                   f"element={element_id} shows {expected_text!r}")


def open_follower(cluster: ObservedCluster, browser: Browser) -> str:
    """Returns the name of the monitor."""
    client = MonitoringClient(cluster)
    cluster.wait_until_healthy()
    follower = "mon2" if cluster.get_leader() == "mon1" else "mon1"
    browser.get(client.get_url(follower, "/").replace("//", f"//viewer:{client.token}@"))
    wait_for_texts(browser, ("safety", "with a spare piece"))
    return follower


def emulate_phone(browser: Browser) -> None:
    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def list_clipped_sections(browser: Browser) -> list[str]:
    sections = "[document.documentElement, ...document.querySelectorAll('section')]"
    clipped = f"{sections}.filter(section => section.scrollWidth > section.clientWidth)"
    return list(evaluate_script(browser, f"{clipped}.map(section => section.id)"))


def save_screenshot(browser: Browser, name: str) -> None:
    """Saves the whole page if DODECA_SCREENSHOT_DIRECTORY is set."""
    if directory := os.environ.get("DODECA_SCREENSHOT_DIRECTORY"):
        size = browser.execute_cdp_cmd("Page.getLayoutMetrics", {})["cssContentSize"]
        options = {"captureBeyondViewport": True, "clip": {**size, "scale": 1}}
        image = browser.execute_cdp_cmd("Page.captureScreenshot", options)["data"]
        Path(directory, f"{name}.png").write_bytes(base64.b64decode(image))


def test_follower_shows_what_the_commands_show(
    start_cluster: ClusterFactory, browser: Browser
) -> None:
    cluster = start_cluster("--groups=16", "--monitors=3")
    follower = open_follower(cluster, browser)
    request = ("maintenance", "request", "--duration=2h", "--timeout=5m")
    lease = cluster.query_json(*request, "--rack=r07", f"--reason={MARKUP}")["leases"][0]
    cluster.control_processes("kill", "r07n01", "r09n01")
    cluster.wait_until_down("r07n01", "r09n01")
    cluster.run_local("add-rack")
    check = cluster.run_command("maintenance", "check", "--rack=r01", "--json", check=False)
    with start_command(cluster, *request, "--node=r12n01", "--wait", "--reason=next"):
        wait_for_texts(
            browser,
            ("leases", f"\t{lease['holder']}\t{MARKUP}\tin 1h5"),
            ("leases", "rack r07\n1 of 1 down"),
            ("leases", f"r12n01\t{lease['holder']}\tnext"),
            ("checks", "r09n01: marked out and rebuilt at"),
            ("groups", "10, no write slack\t16"),
            ("safety", f"For r01: {json.loads(check.stdout)['refusal']['message']} r07n01 is in"),
            ("safety", "r12"),
            ("nodes", "r09n01\tdown\tmarked out and rebuilt in 2"),
            ("nodes", "r07n01\tmaintenance, down"),
            ("racks", "2 down"),
            ("rebalance", "Empty: r13n01"),
            ("events", "LEASE_GRANTED"),
            ("health", "WARNING"),
        )
        save_screenshot(browser, "desktop")
        emulate_phone(browser)
        browser.find_element("css selector", "#refusal-r01 summary").click()
        wait_for_texts(browser, ("refusal-r01", "release --rack r07"))
        save_screenshot(browser, "phone")
    assert list_clipped_sections(browser) == []
    assert evaluate_script(browser, "document.querySelectorAll('img, script, form').length") == 1
    resources = evaluate_script(
        browser, "performance.getEntriesByType('resource').map(entry => entry.name)"
    )
    client = MonitoringClient(cluster)
    assert set(resources) == {client.get_url(follower, "/")}
    page = client.fetch_text(follower, "/")
    assert cluster.read_description()["secret_key"] not in page and client.token not in page


def test_page_keeps_its_position_and_says_when_it_is_stale(
    start_cluster: ClusterFactory, browser: Browser
) -> None:
    cluster = start_cluster("--groups=16", "--monitors=3")
    emulate_phone(browser)
    follower = open_follower(cluster, browser)
    webdriver.ActionChains(browser).send_keys(Keys.TAB, Keys.TAB, Keys.ENTER).perform()
    wait_for_texts(browser, ("rack-r02", "r02n01\tup"))
    get_offset = "document.activeElement.getBoundingClientRect().top"
    offset = evaluate_script(browser, get_offset)
    assert evaluate_script(browser, "scrollY") > 0

    cluster.control_processes("pause", follower)
    wait_for_texts(browser, ("stale", f"monitor {follower} has sent no update"))
    assert browser.title == "Dodeca: stale"
    cluster.control_processes("stop", "r02n01")
    cluster.control_processes("resume", follower)
    wait_for_texts(browser, ("rack-r02", "r02n01\tdown"))
    assert read_text(browser, "stale") == ""
    assert evaluate_script(browser, "document.activeElement.parentNode.id") == "rack-r02"
    assert evaluate_script(browser, get_offset) == pytest.approx(offset, abs=40)


def test_refresh_keeps_a_reason_open_and_names_a_refused_token(
    start_cluster: ClusterFactory, browser: Browser
) -> None:
    cluster = start_cluster("--groups=16", "--monitors=3")
    open_follower(cluster, browser)
    cluster.request_lease("r07", "r08")
    wait_for_texts(browser, ("refusal-r09", "r09"))
    evaluate_script(browser, "document.querySelector('#refusal-r09 summary').click()")
    # A refresh that lists one more rack before r09 moves its element.
    evaluate_script(browser, "document.getElementById('refusal-r05').remove()")
    wait_for_texts(browser, ("refusal-r05", "r05"))
    assert evaluate_script(browser, "document.getElementById('refusal-r09').open")

    browser.execute_script("window.fetch = async () => new Response('', {status: 401})")
    wait_until(lambda: read_text(browser, "stale"), "the page is stale")
    assert "refuses the viewer token" in read_text(browser, "stale")
    assert "has sent no update" not in read_text(browser, "stale")


def test_idle_rebalance_shows_how_it_ended(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--groups=16", "--monitors=3")
    cluster.run_local("add-rack")
    cluster.request_lease("r13")  # Its moves wait.
    cluster.run_command("rebalance", "start")
    assert "was cancelled" in cluster.run_command("rebalance", "cancel").stdout
    assert "was cancelled" in MonitoringClient(cluster).fetch_text(cluster.get_leader(), "/")
    cluster.release_lease("r13")
    cluster.run_command("rebalance", "start", "--wait")
    assert "cancelled" not in cluster.run_command("rebalance", "status").stdout


def test_a_thousand_nodes_fit_on_two_screens(browser: Browser, scratch_directory: Path) -> None:
    page_path = scratch_directory / "page.html"
    subprocess.run(
        [BUILD_DIRECTORY / "cli_test", "--gtest_filter=DashboardTest.SummarizesAThousandNodes"],
        env={**os.environ, "DODECA_DASHBOARD_OUTPUT": str(page_path)},
        check=True, capture_output=True,
    )
    browser.get(page_path.as_uri())
    widths = evaluate_script(
        browser, "[...document.querySelectorAll('.rack i')].map(cell => cell.offsetWidth)"
    )
    assert len(widths) == 1000 and min(widths) >= 12
    assert evaluate_script(browser, "document.body.scrollHeight") <= 2 * 900
    save_screenshot(browser, "large")
    assert list_clipped_sections(browser) == []
    emulate_phone(browser)
    assert list_clipped_sections(browser) == []
