"""Notices that a PostgreSQL of the site's own has gone back, as when its own backup was restored.

Such a catalogue looks whole, and would carry out erasures that were undone since. So each process remembers how far it
has seen the catalogue come, also in its machine's folder, and says so when it connects. After any start of the server
deletion is in doubt, until somebody who saw the former run's end finds that nothing is missing.
`acknowledged` has the commits themselves. See journal/own-server.md.
"""

import asyncio
import fcntl
import logging
import os
from datetime import datetime
from pathlib import Path
from typing import NamedTuple
from uuid import UUID

import asyncpg
import msgspec

from kestrel.model.settings import DELETION_DOUBT, Doubt

log = logging.getLogger(__name__)

_ENTER = "SELECT doubt, ahead FROM enter_own_server($1, $2, $3, $4)"
_REACHED = """SELECT line, run, last_tx_with_events(), (SELECT moment FROM clock), server_run() FROM own_server
    WHERE NOT EXISTS (SELECT FROM settings WHERE key = $1 AND value <> '')"""
AHEAD = (
    "it was loaded from another server, whose transaction ids lie in this one's future. "
    "Run `kestrel migrate`, which numbers them anew"
)


class Reached(NamedTuple):
    moment: datetime  # By the catalogue's clock.
    tx: int
    line: UUID
    run: str


class Entry(NamedTuple):
    doubt: Doubt
    ahead: bool


_record: Path | None = None


def keep_in(record: Path | None) -> None:
    """For the whole process."""
    global _record
    _record = record


def has_folder() -> bool:
    return _record is not None


def recorded() -> Reached | None:
    try:
        return msgspec.json.decode(_record.read_bytes(), type=Reached) if _record else None
    except (OSError, msgspec.DecodeError):  # It then vouches for nothing.
        return None


class Memory:
    """How far one process has seen the catalogue come."""

    def __init__(self) -> None:
        self.seen: Reached | None = None
        self.is_needed = False

    async def enter(self, connection: asyncpg.Connection) -> Entry:
        """A neighbour on this machine may have seen more, or this process may, so both are heard."""
        words: list[tuple[object, ...]] = [
            (one.line, one.run, one.tx, one.moment) for one in (self.seen, recorded()) if one
        ]
        async with connection.transaction():
            for word in words or [(None,) * 4]:
                [(doubt, ahead)] = await connection.fetch(_ENTER, *word)
        return Entry(Doubt(doubt), ahead)

    async def look(self, connection: asyncpg.Connection) -> None:
        """A catalogue that is in doubt teaches nothing, since the right one may yet be put back."""
        for line, run, tx, moment, present in await connection.fetch(_REACHED, DELETION_DOUBT.key):
            if run != present:
                raise ConnectionError("its tables have been loaded anew")  # So that a new connection enters it.
            old = self.seen
            if not (old and (old.line, old.run) == (line, run) and old.tx > tx):  # Answers may arrive out of order.
                self.seen = Reached(moment, tx, line, run)

    async def keep(self) -> None:
        if self.seen and _record:
            try:
                await asyncio.to_thread(_write, _record, self.seen)
            except OSError as error:
                log.warning("%s cannot be written: %s", _record, error)


def _write(record: Path, seen: Reached) -> None:
    with record.with_suffix(".lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        old = recorded()
        same_run = old and (old.line, old.run) == (seen.line, seen.run)
        if old and same_run and seen.tx <= old.tx and (seen.moment - old.moment).total_seconds() < 2:
            return
        with (new := record.with_suffix(".new")).open("wb") as file:
            file.write(msgspec.json.encode(seen))
            file.flush()
            os.fsync(file.fileno())
        new.replace(record)
