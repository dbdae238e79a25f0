"""The known issues and the tests that are expected to fail must agree."""

import re

from test_bugs import HERE, names, variants

ROOT = HERE.parents[1]


def quoted(text: str) -> set[str]:
    return set(re.findall(r"`([^`]+)`", text))


def rows() -> list[set[str]]:
    """The tests of each known issue that has any. A command to run by hand counts as one."""
    lines = (ROOT / "docs/known-issues.md").read_text().splitlines()
    return [tests for line in lines if line.startswith("|") and (tests := quoted(line.split("|")[-2]))]


def open_tests() -> set[str]:
    scenarios = [
        path.stem for folder in ("open", "late") for path in ROOT.glob(f"crates/sim/tests/{folder}/*")
    ]
    paths = [*ROOT.glob("crates/*/**/*.rs"), *ROOT.glob("src/**/*.rs")]
    sources = "".join(path.read_text() for path in paths)
    functions = re.findall(r"^ *#\[should_panic.*\n *fn (\w+)", sources, re.MULTILINE)
    return {*names("open"), *names("heavy"), *variants("fixed", "Open variants"), *scenarios, *functions}


def test_each_open_test_has_a_row() -> None:
    assert open_tests().difference(*rows()) == set()


def test_rows_name_only_open_tests() -> None:
    unknown = set().union(*rows()) - open_tests() - set(variants("open"))
    assert {name for name in unknown if not name.startswith("rille ")} == set()
