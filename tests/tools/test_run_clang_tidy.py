"""A cached result must never hide a finding."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
CLEAN_HEADER = "#ifdef BAD\ninline int* pointer = 0;\n#endif\n"


def write_database(directory: Path, flags: str = "") -> None:
    source = directory / "source.cc"
    command = f"/usr/bin/clang++-19 -std=c++20 {flags} -c {source}"
    entry = {"directory": str(directory), "file": str(source), "command": command}
    (directory / "compile_commands.json").write_text(json.dumps([entry]))


def write_configuration(directory: Path, check: str) -> None:
    (directory / ".clang-tidy").write_text(
        f"Checks: -*,{check}\nWarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n"
    )


def run_linter(directory: Path) -> subprocess.CompletedProcess[str]:
    script = REPOSITORY_ROOT / "tools/run_clang_tidy.py"
    command = [sys.executable, str(script), ".", "cache", "source.cc"]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


@pytest.fixture
def project(tmp_path: Path) -> Path:
    """A directory with one source whose result is cached."""
    (tmp_path / "header.h").write_text(CLEAN_HEADER)
    (tmp_path / "source.cc").write_text('#include "header.h"\ntypedef int Integer;\n')
    write_database(tmp_path)
    write_configuration(tmp_path, "modernize-use-nullptr")
    assert "cached_count=0 failure_count=0" in run_linter(tmp_path).stdout
    assert "cached_count=1 failure_count=0" in run_linter(tmp_path).stdout
    return tmp_path


def check_finding(directory: Path, check: str) -> None:
    for _ in range(2):  # A failure is not cached.
        result = run_linter(directory)
        assert result.returncode == 1 and check in result.stdout, result


def test_change_of_a_header_is_linted(project: Path) -> None:
    (project / "header.h").write_text("#define BAD\n" + CLEAN_HEADER)
    check_finding(project, "modernize-use-nullptr")


def test_change_of_the_flags_is_linted(project: Path) -> None:
    write_database(project, "-DBAD")
    check_finding(project, "modernize-use-nullptr")


def test_change_of_the_checks_is_linted(project: Path) -> None:
    write_configuration(project, "modernize-use-using")
    check_finding(project, "modernize-use-using")
