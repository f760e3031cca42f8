"""Notices that a server which no standby of Kestrel's follows lacks a commit that it has acknowledged.

Each process remembers its connections' last commits, as `last_commits` has them, and writes them into its machine's
folder before it answers. A new connection compares first. A sound server has them all, however it stopped.
See journal/acknowledged-commits.md.
"""

import asyncio
import logging
import os
import struct
import zlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote
from uuid import UUID

import asyncpg

from kestrel.catalogue.db import seen_eras
from kestrel.catalogue.db.last_commits import Commit

log = logging.getLogger(__name__)

RUN_BY_KESTREL = "Has had a catalogue."  # The launcher's comment on the role, only on servers of its own.
# Release 0.6 may have restored it since this one last ran. That begins a line too, and shows only in `restores`.
_BEGAN = "greatest(began, (SELECT max(at) FROM restores))"
# Patroni names its servers, and a take-over's heir is told what it lacks in another way.
STANDING = f"""(SELECT extract(epoch FROM {_BEGAN})::float8 FROM present_line
    WHERE EXISTS (SELECT FROM signing_keys) AND NOT pg_is_in_recovery() AND (EXISTS (SELECT FROM own_server)
        OR current_setting('cluster_name') = '' AND current_setting('kestrel.interim', true) IS NULL
        AND EXISTS (SELECT FROM pg_shdescription WHERE description = '{RUN_BY_KESTREL}')))"""
# What is remembered of the time before counts no more.
BEGIN_LINE = f"UPDATE present_line SET began = greatest(wall_clock(), {_BEGAN} + '1 ms')"
# A session's row is forgotten a day after its last commit, and one that is only closed has the number 0.
_LACKS = f"""SELECT EXISTS (
    SELECT FROM (SELECT extract(epoch FROM {_BEGAN})::float8 AS began FROM present_line) present,
        unnest($1::float8[], $2::uuid[], $3::bigint[], $4::float8[]) seen (line, session, number, not_before)
    WHERE line > began OR line = began AND coalesce(
        (SELECT c.number < seen.number FROM last_commits c WHERE c.session = seen.session AND c.number > 0),
        catalogue_clock() < to_timestamp(not_before) + interval '23 hours'))"""
# The other cells may have parts of what this one has lost, so with several it serves nothing until it is mended.
_BEHIND = """UPDATE this_cell SET restored_with = '{}', restored_to = wall_clock(), revision = revision
    WHERE restored_with IS NULL AND EXISTS (SELECT FROM cells);
    INSERT INTO settings SELECT 'deletion.doubt', 'behind' WHERE NOT EXISTS (SELECT FROM cells)
    ON CONFLICT (key) DO UPDATE SET value = excluded.value WHERE settings.value <> excluded.value"""
_KNOWN = """SELECT restored_with IS NOT NULL OR EXISTS (
    SELECT FROM settings WHERE key = 'deletion.doubt' AND value = 'behind') FROM this_cell"""

# A session always writes the same slot, so a machine's processes share one file with no lock. Whatever takes a slot
# from another session was acknowledged later, and a server that has it has the other too.
_SLOTS, _SLOT, _FIELDS = 512, 64, struct.Struct("<d16sqd")
_SYNCED_WITHIN = 1.0  # Seconds.


class Seen(NamedTuple):
    line: float  # When it began.
    session: bytes
    number: int
    not_before: float  # By the catalogue's clock.


class Witness:
    """For one cell, in one process."""

    def __init__(self) -> None:
        self.line: float | None = None  # None if the server is not watched.
        self.moment = 0.0  # The catalogue's clock, as it was read just before the latest transaction.
        self._start = self._compared_start = ""
        self._record: Path | None = None
        self._seen: dict[int, Seen] = {}  # By slot.
        self._sync_is_due = self._has_warned = False

    def recognise(self, cell: int, database: str, start: str, line: float | None) -> None:
        """The last is the value of `STANDING`."""
        self.line = line
        folder, self._start = seen_eras.beside("commits"), start
        self._record = folder and folder / f"{cell}.{quote(database, safe='')}"

    async def compare(self, connection: asyncpg.Connection) -> bool:
        """Returns whether the catalogue is behind, which it then knows too.

        The machine's record is read once for each start of the server. A snapshot that has the server's memory goes
        back with no start, so the process's own is compared each time.
        """
        start = self._start
        seen = [*self._seen.values(), *(_read(self._record) if self._record and start != self._compared_start else ())]
        columns = [(one.line, UUID(bytes=one.session), *one[2:]) for one in seen]
        lacks = partial(connection.fetchval, _LACKS, *zip(*columns, strict=True))
        if (behind := bool(seen) and await lacks()) and not await connection.fetchval(_KNOWN):
            async with connection.transaction():
                await connection.execute("SELECT FROM grid_version FOR UPDATE")  # A restore in place may be committing.
                if behind := await lacks():
                    log.error("The catalogue lacks commits that it had acknowledged, so it has gone back.")
                    await connection.execute(_BEHIND)
        if not behind:
            self._compared_start = start
        return bool(behind)

    async def note(self, commit: Commit, line: float, *, synced: bool = False) -> None:
        """One that has taken effect. The record outlives this process at once, and a power cut if it is `synced`."""
        slot = commit.session.int % _SLOTS
        self._seen[slot] = seen = Seen(line, commit.session.bytes, commit.number, self.moment)
        if not (record := self._record):
            return
        try:
            _write(record, slot, seen)
            if synced:
                await asyncio.to_thread(_sync, record)
            elif not self._sync_is_due:
                self._sync_is_due = True
                asyncio.get_running_loop().call_later(_SYNCED_WITHIN, self._sync_aside, record)
        except OSError as error:
            if not self._has_warned:
                log.warning("%s cannot be written: %s", record, error)
            self._has_warned = True

    def _sync_aside(self, record: Path) -> None:
        def sync() -> None:
            with suppress(OSError):
                _sync(record)

        self._sync_is_due = False
        with suppress(RuntimeError):  # The process is ending.
            asyncio.get_running_loop().run_in_executor(None, sync)


def _read(record: Path) -> list[Seen]:
    """A slot that is empty, damaged or being written says nothing."""
    try:
        content = record.read_bytes()
    except OSError:
        return []
    slots = (content[start : start + _FIELDS.size + 4] for start in range(0, len(content), _SLOT))
    whole = (slot[:-4] for slot in slots if len(slot) == _FIELDS.size + 4 and slot == _summed(slot[:-4]))
    return [Seen(*_FIELDS.unpack(fields)) for fields in whole]


def _summed(fields: bytes) -> bytes:
    return fields + zlib.crc32(fields).to_bytes(4)


def _write(record: Path, slot: int, seen: Seen) -> None:
    try:
        descriptor = os.open(record, os.O_WRONLY)
    except FileNotFoundError:
        record.parent.mkdir(exist_ok=True)
        record.touch()
        for folder in record.parent, record.parent.parent:
            _sync(folder)
        descriptor = os.open(record, os.O_WRONLY)
    try:
        os.pwrite(descriptor, _summed(_FIELDS.pack(*seen)), slot * _SLOT)
    finally:
        os.close(descriptor)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
