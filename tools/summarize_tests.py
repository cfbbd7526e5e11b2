"""Prints the result of `./dev test` in at most 12 lines, which name the failed tests and errors.

A stage NAME leaves NAME.log and any JUnit reports NAME.*.xml in the log directory.
"""

import argparse
import re
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

MAX_FAILURE_LINE_COUNT = 10
MAX_ERROR_LENGTH = 300
# In the order of preference: pytest, the sanitizers, GoogleTest, and compilers or linters.
ERROR_PATTERNS = (
    r"^E  +(.+(?:\nE .*){0,2})",
    r"^(SUMMARY: .*|.*runtime error: .*)",
    r"^(.*: Failure(?:\n.*){0,4})",
    r"^(.*(?:error:|: [EFW]\d{3} |--- FAIL).*)",
)


def extract_error(output: str) -> str:
    """Returns the first error of `output` on one line, or else its last lines."""
    matches = (re.search(pattern, output, re.MULTILINE) for pattern in ERROR_PATTERNS)
    last_lines = " ".join(output.strip().splitlines()[-2:])
    text = next((match[1] for match in matches if match), last_lines)
    return " ".join(text.split())[:MAX_ERROR_LENGTH]


def read_report(path: Path, counts: Counter[str]) -> list[str]:
    """Adds the outcomes of a JUnit report to `counts`, and returns a line per failed test."""
    lines = []
    for case in ElementTree.parse(path).iter("testcase"):
        failures = [*case.findall("failure"), *case.findall("error")]
        if failures:
            output = "\n".join(failure.text or "" for failure in failures).strip()
            error = extract_error(output or case.findtext("system-out", ""))
            duration_s = float(case.get("time", 0))
            lines.append(f"{case.get('name', '').split('  #')[0]} ({duration_s:.0f} s): {error}")
        is_skipped = case.find("skipped") is not None or case.get("status") == "disabled"
        counts["failed" if failures else "skipped" if is_skipped else "passed"] += 1
    return lines


def summarize_stages(log_directory: Path, failed_stages: list[str]) -> list[str]:
    counts: Counter[str] = Counter()
    failure_lines = []
    for log_path in sorted(log_directory.glob("*.log")):
        stage = log_path.stem
        reports = sorted(log_directory.glob(f"{stage}.*.xml"))
        lines = [line for path in reports for line in read_report(path, counts)]
        if stage in failed_stages and not lines:
            lines = [extract_error(log_path.read_text(errors="replace"))]
            counts["failed"] += 1
        failure_lines += [f"FAILED {stage}: {line}" for line in lines]
    summary = failure_lines[:MAX_FAILURE_LINE_COUNT]
    if failed_stages:
        summary.append(f"Failed stages: {' '.join(failed_stages)}; see {log_directory}")
    outcomes = ("passed", "failed", "skipped")
    return [*summary, ", ".join(f"{counts[outcome]} {outcome}" for outcome in outcomes)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("failed_stages", nargs="*")
    arguments = parser.parse_args()
    print(*summarize_stages(arguments.log_directory, arguments.failed_stages), sep="\n")
