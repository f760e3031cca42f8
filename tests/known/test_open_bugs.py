"""Holds the known issues to their expected failures, and runs those that are scripts (`make known`).

A script exits with 1 while its bug shows, 0 when it does not, and 2 if its set-up failed. `--control` leaves the
trigger out. Most take minutes. A fix removes its script, and the line "Known issue" of its page.
"""

import ast
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.released import RELEASES, released_source

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
SCRIPTS = sorted(HERE.glob("*/*-*.py"))  # The others are their harnesses.


@pytest.fixture(scope="module")
def releases(tmp_path_factory):
    """KESTREL_01 and so on name each release's command, for the scripts about upgrades."""
    commands = {}
    for number, commit in enumerate(RELEASES, 1):
        source = released_source(folder := tmp_path_factory.mktemp("release"), commit)
        argv = shlex.join(["env", f"PYTHONPATH={source}", sys.executable, "-m", "kestrel"])
        (command := folder / "kestrel").write_text(f'#!/bin/sh\nexec {argv} "$@"\n')
        command.chmod(0o755)
        commands[f"KESTREL_0{number}"] = str(command)
    return commands


@pytest.mark.known
@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(one, id=one.stem, marks=pytest.mark.xfail(raises=AssertionError, reason=one.stem))
        for one in SCRIPTS
    ],
)
def test_the_bug_does_not_show(script, releases):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    done = subprocess.run([sys.executable, script], cwd=ROOT, env=environment | releases)
    if done.returncode != 1:
        done.check_returncode()
    assert done.returncode == 0


def known_issues():
    """The slugs in the first column of its tables, and the limits that have a proof."""
    pages = (ROOT / "README.md").read_text() + (ROOT / "docs/promises.md").read_text()
    return set(re.findall(r"^\| \[`(.*?)`\]\((?:\.\./)?journal/bugs/", pages, re.MULTILINE))


def expected_failures():
    """The reason of each `xfail` in the tests, and the name of each script."""
    reasons = {script.stem for script in SCRIPTS}
    for path in set(HERE.parent.rglob("*.py")) - {Path(__file__)}:
        if "xfail" not in (source := path.read_text()):
            continue
        nodes = list(ast.walk(ast.parse(source)))
        keywords = {node.func: node.keywords for node in nodes if isinstance(node, ast.Call)}
        for node in nodes:
            if isinstance(node, ast.Attribute) and node.attr == "xfail":
                given = [ast.unparse(one.value).strip("'") for one in keywords.get(node, ()) if one.arg == "reason"]
                reasons.update(given or [f"no reason in {path.name}:{node.lineno}"])
    return reasons


def test_each_known_issue_has_an_expected_failure_and_each_of_those_is_a_known_issue():
    assert known_issues() == expected_failures()


def test_each_known_issue_has_its_page_in_the_journal():
    assert known_issues() <= {page.stem for page in (ROOT / "journal/bugs").glob("*.md")}
