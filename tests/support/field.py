"""The programs that experiments run, each installed once into the user's cache."""

import hashlib
import shutil
import subprocess

from kestrel.launcher.processes import binaries
from kestrel.launcher.processes.locks import locked


def python():
    """One for which all these have wheels. It has gfal2, as a grid job's has."""
    return binaries.install("python-gfal2", "python 3.11.*", "pip") / "python"


def packages(*wanted, alone=()):
    """A folder for PYTHONPATH. Those that come `alone` bring no dependencies, since the tests use little of them."""
    name = hashlib.sha256(repr((wanted, alone)).encode()).hexdigest()[:8]
    folder = python().parents[2] / f"pip-{name}"
    with locked(folder.with_suffix(".lock")):
        if not (folder / ".complete").exists():
            shutil.rmtree(folder, ignore_errors=True)
            pip = [python(), "-m", "pip", "install", "--quiet", "--no-compile", "--target", folder]
            for words in filter(None, (wanted, alone and ("--no-deps", *alone))):
                subprocess.run([*pip, *words], check=True)
            (folder / ".complete").touch()
    return folder
