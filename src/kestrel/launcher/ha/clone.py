"""Run by Patroni in place of pg_basebackup. A clone becomes the node's data folder only when it is whole and synced.

Each has a folder of its own until then, so one that was left behind can harm no later one.

Arguments: pg_basebackup's command, and its arguments.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import psutil

from kestrel.client.private_files import move_durably
from kestrel.launcher import tether
from kestrel.launcher.ha.copying import draft_prefix, watchful


def clone(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("-D", "--pgdata", type=Path, required=True)
    parser.add_argument("-d", "--dbname", required=True)
    given, command = parser.parse_known_args(arguments)
    data = given.pgdata
    for earlier in data.parent.glob(f"{draft_prefix(data)}*"):
        shutil.rmtree(earlier, ignore_errors=True)
    draft = Path(tempfile.mkdtemp(prefix=draft_prefix(data), dir=data.parent))
    try:
        if status := _run([*command, f"--pgdata={draft}", f"--dbname={watchful(given.dbname)}"]):
            return status
        move_durably(draft, data)  # It replaces no folder but an empty one.
        return 0
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def _run(command: list[str]) -> int:
    """It ends with Patroni, and so does the child that fetches its WAL."""
    patroni, copier = os.getppid(), psutil.Popen(tether.command(*command))
    family: set[psutil.Process] = {copier}
    try:
        while os.getppid() == patroni:
            with suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
                return int(copier.wait(0.2) != 0)
            with suppress(psutil.Error):
                if len(family) == 1:
                    family.update(copier.children())
        return 1
    finally:
        for process in family:
            with suppress(psutil.Error):
                process.kill()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.exit(clone(sys.argv[1:]))
