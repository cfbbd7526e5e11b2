"""Runs clang-tidy on the sources of a build directory, except those that have already passed.

The key of a result is a hash of the linter, its configuration, the compiler's command and every
file that the source includes. Paths are relative to the repository, so clones share the results.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
CLANG_TIDY = "clang-tidy-19"


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_dependencies(database: Path) -> dict[str, list[str]]:
    """Returns the files that each source reads, itself included."""
    command = ["clang-scan-deps-19", "--format=experimental-full", "--compilation-database"]
    scan = json.loads(subprocess.check_output([*command, database]))
    return {
        invocation["input-file"]: invocation["file-deps"]
        for unit in scan["translation-units"]
        for invocation in unit["commands"]
    }


def compute_keys(database: Path) -> dict[str, str]:
    """Returns the key of each source."""
    linter = [
        subprocess.check_output([CLANG_TIDY, option], text=True)
        for option in ("--version", "--dump-config")
    ]
    dependencies = list_dependencies(database)
    keys = {}
    for entry in json.loads(database.read_text()):
        contents = sorted((path, hash_file(path)) for path in dependencies[entry["file"]])
        inputs = json.dumps([linter, entry["command"], contents])
        relative_inputs = inputs.replace(str(REPOSITORY_ROOT), "")
        keys[entry["file"]] = hashlib.sha256(relative_inputs.encode()).hexdigest()
    return keys


def lint_source(build_directory: Path, source: str, result_path: Path) -> bool:
    """Prints the findings, or else creates `result_path` and returns True."""
    command = [CLANG_TIDY, "--quiet", f"-p={build_directory}", source]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        result_path.touch()
    else:
        print(result.stdout + result.stderr, flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("cache_directory", type=Path)
    parser.add_argument("sources", nargs="+", type=Path)
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    keys = compute_keys(arguments.build_directory / "compile_commands.json")
    sources = [str(source.resolve()) for source in arguments.sources]
    if unbuilt_sources := [source for source in sources if source not in keys]:
        parser.error(f"no target compiles sources={unbuilt_sources}")
    result_paths = {source: arguments.cache_directory / keys[source] for source in sources}
    pending = {source: path for source, path in result_paths.items() if not path.exists()}
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        lint_pending_source = functools.partial(lint_source, arguments.build_directory)
        failure_count = list(executor.map(lint_pending_source, pending, pending.values())).count(
            False
        )
    print(
        f"clang-tidy: source_count={len(sources)} cached_count={len(sources) - len(pending)} "
        f"failure_count={failure_count}"
    )
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
