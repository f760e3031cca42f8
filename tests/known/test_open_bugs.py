"""The README's known issues, each shown by a script on real processes. `make known` runs them.

A script exits with 1 while its bug shows, 0 when it does not, and 2 if its set-up failed. `--control` leaves the
trigger out. Most take minutes. A fix removes its script and README line.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.released import RELEASES, released_source

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/*-*.py"))  # The others are their harnesses.


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """Today's `kestrel` is on the path, and RELEASED_KESTREL names that of the last release."""
    programs, folder = Path(sys.executable).parent, tmp_path_factory.mktemp("release")
    source = released_source(folder, RELEASES[-1])
    (released := folder / "kestrel").write_text(f'#!/bin/sh\nPYTHONPATH="{source}" exec "{programs}/kestrel" "$@"\n')
    released.chmod(0o755)
    return os.environ | {"PATH": f"{programs}{os.pathsep}{os.environ['PATH']}", "RELEASED_KESTREL": str(released)}


@pytest.mark.known
@pytest.mark.timeout(1800)
@pytest.mark.xfail(raises=AssertionError, reason="an open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_bug_does_not_show(script, environment):
    done = subprocess.run([sys.executable, script], cwd=HERE.parents[1], env=environment)
    if done.returncode != 1:
        done.check_returncode()
    assert done.returncode == 0


def test_the_readme_names_each():
    readme = (HERE.parents[1] / "README.md").read_text()
    assert SCRIPTS and [script.stem for script in SCRIPTS if f"`{script.stem}`" not in readme] == []
