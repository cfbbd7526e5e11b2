"""The Debian package of `./dev package`, and the manual that it contains."""

import configparser
import re
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, run_dodeca

DOCS_DIRECTORY = REPOSITORY_ROOT / "docs"
UNIT_NAMES = {"node": "dodeca-node@", "monitor": "dodeca-monitor", "gateway": "dodeca-gateway"}


def run_program(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 0 and not result.stderr, result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def package_root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The extracted package, with its control files in DEBIAN."""
    packages = list(BUILD_DIRECTORY.glob("dodeca_*.deb"))
    assert len(packages) == 1, "run ./dev package first"
    root = tmp_path_factory.mktemp("package")
    run_program("dpkg-deb", "--raw-extract", packages[0], root)
    return root


def test_package_has_its_files_and_dependencies(package_root: Path) -> None:
    for name in ("dodeca/prometheus/alerts.yml", "dodeca/grafana/dashboard.json",
                 "doc/dodeca/manual/README.md"):
        assert (package_root / "usr/share" / name).stat().st_size > 0
    assert re.search(r"^Depends: .*librocksdb", (package_root / "DEBIAN/control").read_text(), re.M)
    # A purge deletes these directories unless they have other files.
    assert not (package_root / "var").exists() and not (package_root / "srv").exists()
    assert not [path for path in (package_root / "etc/dodeca").rglob("*") if path.is_file()]


@pytest.mark.parametrize("role", UNIT_NAMES)
def test_unit_command_accepts_the_example_config(package_root: Path, role: str) -> None:
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(package_root / f"lib/systemd/system/{UNIT_NAMES[role]}.service")
    assert unit["Service"]["User"] == "dodeca"
    program, *arguments = shlex.split(unit["Service"]["ExecStart"].replace("%i", "r03n07"))
    example = (package_root / f"usr/share/dodeca/examples/{role}.toml").read_text()
    config_path = package_root / f"{role}.toml"
    arguments[arguments.index("--config") + 1] = str(config_path)
    for text in (example, re.sub(r"^#(?=\w)", "", example, flags=re.M)):
        config_path.write_text(text)
        output = run_program(f"{package_root}{program}", *arguments, "--check-config")
        for key in re.findall(r"^\w+", text, re.M):
            assert f"{key}: " in output


def test_man_page_renders_every_command(package_root: Path) -> None:
    path = package_root / "usr/share/man/man1/dodeca.1.gz"
    page = run_program("sh", "-c", 'zcat "$0" | groff -man -ww -Tascii -P-cbou', path)
    commands = re.findall(r"^\| \[`(.+?)`", run_dodeca("generate", "reference").stdout, re.M)
    assert "maintenance roll" in commands and "down_out_timeout" in page
    for command in commands:
        assert f"   dodeca {command}\n" in page


@pytest.mark.parametrize(
    "line, expected_words",
    [
        ("main", {"maintenance"}),
        ("maintenance re", {"request", "release"}),
        ("--config admin.toml maintenance request --node r01n01 --dur", {"--duration"}),
        ("maintenance request --duration ''", set()),
        ("config set down", {"down_out_timeout"}),
    ],
)
def test_bash_completion(package_root: Path, line: str, expected_words: set[str]) -> None:
    script = f"""source "$0"; COMP_WORDS=(dodeca {line}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _dodeca dodeca "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}" """
    path = package_root / "usr/share/bash-completion/completions/dodeca"
    assert set(run_program("bash", "-c", script, path).split()) == expected_words


def test_reference_is_current() -> None:
    expected_text = run_dodeca("generate", "reference").stdout
    assert (DOCS_DIRECTORY / "reference.md").read_text() == expected_text, "run ./dev format"


def list_documented_commands() -> Iterator[list[str]]:
    for path in DOCS_DIRECTORY.rglob("*.md"):
        for block in re.findall(r"^```sh\n(.*?)```", path.read_text(), re.M | re.S):
            lines = block.replace("\\\n", "")
            for line in re.findall(r"(?:^|-- )dodeca (.*)", lines, re.M):
                yield shlex.split(line, comments=True)


def test_manual_uses_only_existing_commands_and_flags() -> None:
    reference = run_dodeca("generate", "reference").stdout
    sections = dict(re.findall(r"^## (.+)\n((?:(?!## ).*\n)*)", reference, re.M))
    commands = list(list_documented_commands())
    assert len(commands) > len(sections)
    for words in commands:
        section = sections.get(" ".join(words[:2])) or sections[words[0]]
        flags = {word for word in words if word.startswith("--")}
        assert flags <= {"--json", *re.findall(r"^\| `(--[a-z-]+)", section, re.M)}, words


def test_links_of_the_manual_resolve() -> None:
    for path in DOCS_DIRECTORY.rglob("*.md"):
        for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", path.read_text()):
            target = path.parent / name if name else path
            assert target.exists(), f"{path.name}: {name}"
            if anchor:
                headings = re.findall(r"^#+ (.+)", target.read_text().lower(), re.M)
                anchors = {re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings}
                assert anchor in anchors, f"{path.name}: {name}#{anchor}"
