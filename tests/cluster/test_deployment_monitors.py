"""The Ansible role after the founding monitors have been replaced."""

import os
import signal
from pathlib import Path

import pytest

from harness.cluster import JsonObject, run_dodeca
from test_deployment import describe_machine, run_playbook
from test_deployment import trial_directory as trial_directory  # noqa: F401


@pytest.mark.usefixtures("firewall")  # The addresses are fixed.
def test_role_keeps_an_added_monitor_and_starts_no_retired_one(
    trial_directory: Path,  # noqa: F811
) -> None:
    racks = ["r1", "r2", "r3"]
    hosts: JsonObject = {
        f"127.1.0.{rack[1]}": {**describe_machine(rack), "dodeca_monitor": f"mon{rack[1]}"}
        for rack in racks
    }
    output = run_playbook(trial_directory, hosts, racks)
    assert output.count("failed=0") == 3, output
    admin_path = trial_directory / "admin" / "admin.toml"
    for index in (2, 3):
        run_dodeca("monitor", "remove", f"mon{index}", config_path=admin_path)
        pid_path = trial_directory / f"127.1.0.{index}" / "monitor.pid"
        os.kill(int(pid_path.read_text()), signal.SIGKILL)
        pid_path.unlink()
    config_path = trial_directory / "127.1.0.3" / "etc" / "dodeca" / "monitor.toml"
    identity = '"mon6"\nid = 6\nlisten = "127.1.0.3:7000"'
    expected_config = config_path.read_text().replace('"mon3"', identity)
    config_path.write_text(expected_config)

    output = run_playbook(trial_directory, hosts, racks)
    assert output.count("failed=0") == 3, output
    assert config_path.read_text() == expected_config
    assert not (trial_directory / "127.1.0.2" / "monitor.pid").exists()
