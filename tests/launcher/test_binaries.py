"""`kestrel binaries`, with a Rattler that aborts any interpreter that shuts down after it, as the real one may."""

import os
import subprocess
import sys

import pytest

RATTLER = """
import atexit, os, types
VirtualPackage = types.SimpleNamespace(detect=list)
async def solve(*_, **__):
    atexit.register(os.abort)
async def install(_, prefix, **__):
    os.makedirs(prefix)
    {}
"""


@pytest.mark.parametrize(("last", "status"), [("pass", 0), ("raise ValueError('no such package')", 1)])
def test_its_exit_status_tells_how_the_installing_went(tmp_path, last, status):
    (tmp_path / "rattler.py").write_text(RATTLER.format(last))
    path = os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", "")])
    argv = [sys.executable, "-m", "kestrel", "binaries", tmp_path / "programs"]
    said = subprocess.run(argv, env=os.environ | {"PYTHONPATH": path}, capture_output=True, text=True)
    assert (said.returncode, "no such package" in said.stderr) == (status, bool(status))
    assert (tmp_path / "programs/.complete").exists() != status
