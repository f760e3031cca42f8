"""The step that fetches an optimised Python."""

import runpy
import subprocess
import sys
from pathlib import Path

import pytest

INSTALL = runpy.run_path(str(Path(__file__).parents[2] / "deploy/make_venv.py"))["INSTALL"]


@pytest.mark.parametrize(("install", "succeeds"), [("atexit.register(os._exit, 134)", True), ("1 / 0", False)])
def test_only_the_installing_decides_and_not_how_its_process_would_end(install, succeeds):
    """Rattler's threads sometimes abort an interpreter that is shutting down."""
    before = "import atexit, os\nfrom kestrel.launcher.processes import binaries\n"
    code = f"{before}binaries.install = lambda *_, **__: {install}\n{INSTALL}"
    ended = subprocess.run([sys.executable, "-c", code, "python", "nowhere"], capture_output=True)
    assert (ended.returncode == 0) == succeeds
