"""Runs seeds, each in a process of its own and on a PostgreSQL of its own."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tests.mutations.table import ROOT

STEPS = 80
_REAL_SECONDS = 1200  # Only against a hang. Nothing else in a run goes by the real time.


class Outcome(NamedTuple):
    breaches: list[str]
    seen: dict[str, int]  # How often things came about.
    seconds: float  # Virtual ones.
    digest: str  # Of all messages to the catalogue and all changes at the stores, with their times.


class Runs:
    """With a `mutation`, they run on a copy of the source that has it."""

    def __init__(self, folder, mutation=None):
        self._folder, self._source = folder, ROOT / "src"
        self._empty = folder / "empty"
        self._empty.mkdir(parents=True)
        if mutation:
            self._source = shutil.copytree(self._source, folder / "src")
            (self._source / "kestrel" / mutation.file).write_text(mutation.applied())
        if failure := self._process(self._empty):
            raise RuntimeError(failure)

    def play(self, seed, cells=1, steps=STEPS, themes=(), name=None):
        """Returns the outcome, and the folder with the log and the trace."""
        folder = self._folder / (name or f"seed-{seed}-on-{cells}")
        subprocess.run(["cp", "-a", self._empty, folder], check=True)  # With its owners.
        failure = self._process(folder, seed, cells, steps, *themes)
        shutil.rmtree(folder / "postgres")
        if failure:
            return Outcome([f"the simulation broke down: {failure}"], {}, 0, ""), folder
        return Outcome(**json.loads((folder / "outcome").read_text())), folder

    def _process(self, folder: Path, *arguments):
        """Returns what went wrong."""
        command = [sys.executable, "-m", "tests.simulation.seed", folder, *map(str, arguments)]
        own = {"PYTHONHASHSEED": "0", "PYTHONPATH": str(self._source), "TMPDIR": str(folder)}
        options = {"cwd": ROOT, "env": os.environ | own, "text": True, "start_new_session": True}
        with subprocess.Popen(command, stderr=subprocess.PIPE, **options) as process:
            try:
                errors = process.communicate(timeout=_REAL_SECONDS)[1]
            except subprocess.TimeoutExpired:
                return "it hung"
            finally:
                with suppress(ProcessLookupError):  # If it is still there, its server is too.
                    os.killpg(process.pid, signal.SIGQUIT)
                process.kill()
        return process.returncode and (errors[-3000:] or f"it ended with {process.returncode}")
