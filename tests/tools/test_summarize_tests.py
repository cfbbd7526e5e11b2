"""The last lines of `./dev test` name each failure, from the reports of the real test runners."""

import subprocess
import sys
from pathlib import Path

from summarize_tests import summarize_stages


def run_pytest(directory: Path, source: str) -> None:
    (directory / "processes.log").touch()
    (directory / "test_sample.py").write_text(source)
    command = [sys.executable, "-m", "pytest", "--junitxml=processes.1.xml", "test_sample.py"]
    subprocess.run(command, cwd=directory, capture_output=True)


def test_failures_of_pytest_ctest_and_a_build_are_named(tmp_path: Path) -> None:
    run_pytest(tmp_path, "def test_passes(): pass\ndef test_fails(): assert 1 == 2\n")
    (tmp_path / "asan.log").touch()
    (tmp_path / "CTestTestfile.cmake").write_text(
        'add_test(Store.Fails sh -c "echo a.cc:7: Failure; echo Expected: 3; exit 1")\n'
    )
    subprocess.run(["ctest", "--output-junit", "asan.1.xml"], cwd=tmp_path, capture_output=True)
    (tmp_path / "tsan.log").write_text("[1/2] Building\nb.cc:9:1: error: unknown type\nstopped\n")

    lines = summarize_stages(tmp_path, ["asan", "processes", "tsan"])
    assert lines[0].startswith("FAILED asan: Store.Fails (")
    assert lines[0].endswith(": a.cc:7: Failure Expected: 3")
    assert lines[1].startswith("FAILED processes: test_fails (")
    assert lines[1].endswith(": assert 1 == 2")
    assert lines[2] == "FAILED tsan: b.cc:9:1: error: unknown type"
    assert lines[-1] == "1 passed, 3 failed, 0 skipped"


def test_many_failures_take_twelve_lines(tmp_path: Path) -> None:
    run_pytest(tmp_path, "".join(f"def test_{index}(): assert 0\n" for index in range(30)))
    lines = summarize_stages(tmp_path, ["processes"])
    assert (len(lines), lines[-1]) == (12, "0 passed, 30 failed, 0 skipped")
