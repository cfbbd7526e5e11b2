"""Tests of the audit's handling of its arguments."""

import sys
from pathlib import Path

import pytest

from audit.__main__ import main


def test_missing_directory_is_reported(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                       capsys: pytest.CaptureFixture[str]) -> None:
    missing_directory = tmp_path / "missing"
    monkeypatch.setattr(
        sys, "argv", ["audit", "--schedule", "disks", "--directory", str(missing_directory)])
    assert main() == 1
    assert capsys.readouterr().err == f"audit: --directory {missing_directory} is not a directory\n"


def test_missing_record_is_reported(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                    capsys: pytest.CaptureFixture[str]) -> None:
    missing_directory = tmp_path / "missing"
    monkeypatch.setattr(sys, "argv", ["audit", "check", "--record", str(missing_directory)])
    assert main() == 1
    assert capsys.readouterr().err == (
        f"audit: --record {missing_directory} contains no recorded cluster status\n")
