"""The clones and rewinds that fill a node's disk. PostgreSQL's programs would wait for their source for ever."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from kestrel.launcher.database.data_folder import namesake

DRAFT = ".new-"
_PROGRAMS = ("pg_basebackup", "pg_rewind")


class Copy(NamedTuple):
    process: psutil.Process
    source: tuple[str, int]  # Host and port.
    wakings: int  # It changes with whatever the process does, and stays while it waits.


def draft_prefix(data: Path) -> str:
    return namesake(data, DRAFT.lstrip(".")).name


def watchful(source: str) -> str:
    """A source that has restarted is noticed within seconds. One that is silent has ten minutes."""
    return make_conninfo(source, connect_timeout=10, keepalives_idle=5, keepalives_interval=5, keepalives_count=120)


def copies_into(data: Path) -> list[Copy]:
    found = []
    for pid in psutil.pids():
        with suppress(psutil.Error, psycopg.Error, KeyError, ValueError):
            if (process := psutil.Process(pid)).name() not in _PROGRAMS:
                continue
            words = process.cmdline()
            if any(
                word == str(data) or word.startswith(f"--pgdata={data.parent / draft_prefix(data)}") for word in words
            ):
                source = conninfo_to_dict(words[-1].removeprefix("--dbname="))
                address = str(source["host"]), int(source["port"] or 0)
                found.append(Copy(process, address, sum(process.num_ctx_switches())))
    return found
