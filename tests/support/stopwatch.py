"""Times what a test promises to be quick, without the time for which a busy machine kept it from a core."""

import time
from contextlib import suppress
from pathlib import Path

import psutil


class Stopwatch:
    """It watches this process, the cluster's, and all their descendants. On an idle machine it shows the wall time.

    Waits that overlap are each left out, so on a busy machine it shows too little.
    """

    def __init__(self, cluster):
        self._roots = {psutil.Process().pid, *(row["pid"] for row in cluster.processes())}
        self._before, self._began = self._waits(), time.monotonic()

    def read(self):
        """The seconds by the wall, and those without the waits. Read it before a child that has ended is reaped."""
        wall = time.monotonic() - self._began
        return wall, wall - sum(max(0, wait - self._before.get(thread, 0)) for thread, wait in self._waits().items())

    def _waits(self):
        parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
        family, waits = set(self._roots), {}
        while children := {pid for pid, parent in parents.items() if parent in family} - family:
            family |= children
        for pid in family:
            with suppress(OSError):
                for thread in list(Path(f"/proc/{pid}/task").iterdir()):
                    with suppress(OSError):
                        waits[thread] = int((thread / "schedstat").read_text().split()[1]) / 1e9
        return waits
