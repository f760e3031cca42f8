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

import msgspec
import psutil
from psycopg.conninfo import make_conninfo

from kestrel.client.private_files import move_durably
from kestrel.launcher import tether
from kestrel.launcher.database import data_folder
from kestrel.launcher.ha import half_rewound
from kestrel.launcher.ha.copying import DRAFT, draft_prefix, watchful
from kestrel.launcher.ha.node import LEAST_ROOM
from kestrel.launcher.processes import binaries

_PATIENCE = 20
_ABOUT = """SELECT json_build_object('size', pg_tablespace_size('pg_default'),
    'redundant', NOT pg_is_in_recovery() AND EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync'),
    'tablespaces', ARRAY(SELECT path FROM pg_tablespace, pg_tablespace_location(oid) path WHERE path LIKE '/%'))"""


class _Source(msgspec.Struct):
    size: int = 0
    redundant: bool = False  # A standby confirms its commits.
    tablespaces: list[str] = []


def clone(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("-D", "--pgdata", type=Path, required=True)
    parser.add_argument("-d", "--dbname", required=True)
    given, command = parser.parse_known_args(arguments)
    data = given.pgdata
    if data.is_mount() or not os.access(data.parent, os.W_OK):
        print(f"A clone is made beside {data}, so that must lie in a writable folder on its own disk.", file=sys.stderr)
        return 1
    source = _ask(given.dbname)
    for earlier in data.parent.glob(f"{draft_prefix(data)}*"):
        _remove(earlier, source)
    aside = half_rewound.aside_of(data)
    if source.redundant and aside.exists() and shutil.disk_usage(data.parent).free < source.size + 2 * LEAST_ROOM:
        print(f"The clone needs the room of {aside}, and two other nodes hold every write.", file=sys.stderr)
        half_rewound.discard(data)
    draft = Path(tempfile.mkdtemp(prefix=draft_prefix(data), dir=data.parent))
    try:
        if status := _run(
            [*command, *_mappings(draft, source), f"--pgdata={draft}", f"--dbname={watchful(given.dbname)}"]
        ):
            return status
        move_durably(draft, data)  # It replaces no folder but an empty one.
        return 0
    finally:
        if draft.exists():
            _remove(draft, source)


def _ask(address: str) -> _Source:
    """One that has no connection to spare can still be cloned."""
    with suppress(OSError, subprocess.SubprocessError):
        conninfo = make_conninfo(address, dbname="postgres")
        argv = [str(binaries.program("psql")), "-XAtw", "-c", _ABOUT, conninfo]
        said = subprocess.run(tether.command(*argv), stdout=subprocess.PIPE, check=True, timeout=_PATIENCE)
        return msgspec.json.decode(said.stdout, type=_Source)
    return _Source()


def _own_folder(tablespace: Path, draft: Path) -> Path:
    return (tablespace.parent if DRAFT in tablespace.name else tablespace) / draft.name


def _mappings(draft: Path, source: _Source) -> list[str]:
    """A tablespace's folder may hold the files of an earlier disk. They are left alone, and a new folder is made."""
    return [
        "--tablespace-mapping=" + "=".join(str(one).replace("=", r"\=") for one in (folder, _own_folder(folder, draft)))
        for folder in map(Path, source.tablespaces)
        if DRAFT in folder.name or not data_folder.is_empty(folder)
    ]


def _remove(draft: Path, source: _Source) -> None:
    for folder in (*(_own_folder(Path(tablespace), draft) for tablespace in source.tablespaces), draft):
        shutil.rmtree(folder, ignore_errors=True)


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
