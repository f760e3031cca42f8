"""What a restore takes over from the catalogues before it: who had access, downtimes, and what to compare with."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

import asyncpg

from kestrel.catalogue.copies import open_uploads
from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger
from kestrel.catalogue.grid.ledger import BORN_HERE, MISSING, Earlier
from kestrel.catalogue.migrations.frozen import keys as old_keys
from kestrel.catalogue.people import revocations
from kestrel.catalogue.restoring import doubts, downtimes, markers, replaced, stamps
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable, attempt
from kestrel.catalogue.restoring.witnesses import line_of
from kestrel.launcher.postgres import with_database
from kestrel.model.timeline import Timeline, WallTime
from kestrel.storage.tokens import new_signing_key

_NEWEST_NAME = f"SELECT id, created_at FROM dids WHERE state = 'registered' AND {BORN_HERE} ORDER BY id DESC LIMIT 1"
_NEWEST_ACCOUNT = "SELECT id, created_at FROM accounts ORDER BY id DESC LIMIT 1"
_NEWEST_MARK = "SELECT id, created_at FROM dump_marks ORDER BY id DESC LIMIT 1"
_HAS = "SELECT true FROM {} WHERE id = $1 AND created_at = $2"
_HAS_MARK = "SELECT true FROM dump_marks WHERE created_at = $1"  # One that was handed on has another id.
_MARKS = "SELECT created_at FROM dump_marks"
_HAND_ON_MARKS = f"INSERT INTO dump_marks (created_at) SELECT unnest($1::timestamptz[]) EXCEPT {_MARKS} ORDER BY 1"


class Past:
    def __init__(
        self, retired: str, on_server: list[Earlier], trusted: bool, unseen: bool, migrated: list[str]
    ) -> None:
        """`retired` is to be the live catalogue's name. `unseen` if the backup goes further than that has been."""
        self._migrated = migrated  # The migrations that the backup lacked.
        self._retired, self._on_server, self._trusted, self._unseen = retired, on_server, trusted, unseen
        self._earlier: dict[str, Earlier] = {}
        self._served: list[revocations.Access] = []  # As each catalogue left it, the oldest first.
        self._later: revocations.Access | None = None  # At the backup's own end.
        self._live_is_read = False
        # By line of catalogues: the newest word on each store, and the dumps that it has been as far as.
        self._downtimes: dict[datetime | None, downtimes.Planned] = {}
        self._markers: dict[datetime | None, markers.Known] = {}
        self._marks: dict[datetime | None, list[datetime]] = defaultdict(list)
        self._clocks: dict[datetime | None, timekeeping.Reading] = {}
        self._keys: doubts.Keys = []  # The live ones, which stores know already.
        self._fresh: doubts.Keys = []

    async def add_later_moment(self, url: str, entry: Earlier) -> bool:
        """Returns whether it says who had access."""
        async with replaced.opened(url) as catalogue:
            self._later = await attempt(catalogue, revocations.read)
            await attempt(catalogue, self._read_sites)
        self._earlier[entry.name] = entry
        return self._later is not None

    async def read_earlier(self, live_url: str, staged_url: str) -> None:
        """Those that were replaced since the backup. They can no longer change, so the cluster need not wait."""
        async with replaced.opened(staged_url) as backup:
            done = {one.replaced for one in await backup.read(ledger.listed) if one.compared}
            horizon, unknown = await backup.read(_horizon), await backup.read(_newest)
        found = {one.name: one for one in self._on_server if one.at > horizon}
        live_answers, at_backups_end = False, (dict(self._downtimes), dict(self._markers))
        with suppress(Unreadable):
            async with replaced.opened(live_url) as live:
                found |= {one.name: one for one in await attempt(live, ledger.handed_on) or ()}
                unknown, live_answers = await live.read(partial(_lacked, rows=unknown)), True
        for one in sorted((one for one in found.values() if one.name not in done), key=lambda one: one.at):
            self._earlier[one.name] = one
            try:
                async with replaced.opened(with_database(live_url, one.name)) as catalogue:
                    await catalogue.bring_up_to_date()
                    self._served.append(await catalogue.read(revocations.read))
                    await catalogue.read(self._read_marks)
                    await catalogue.read(self._read_sites)
                    unknown = await catalogue.read(partial(_lacked, rows=unknown))
            except Unreadable:
                # It may have had the name, and orders on what nobody knows are called off. An account has no such net.
                if not any(name.endswith(MISSING) for name in found.keys() - done):
                    unknown.pop("dids", None)
        self._unseen |= live_answers and bool(unknown)
        if self._unseen:  # Then the backup's word is the newer.
            self._downtimes, self._markers = at_backups_end
        key = await asyncio.to_thread(new_signing_key)
        self._fresh = [(key.id, key.private_pem, datetime.fromtimestamp(0, UTC))]

    async def read_live(self, live: Replaced | None) -> None:
        """While it is sealed."""
        if rights := await attempt(live, revocations.read):
            self._served.append(rights)
            self._live_is_read = True
            await attempt(live, self._read_marks)
        self._keys = await attempt(live, doubts.keys) or []
        if not self._unseen:
            await attempt(live, self._read_sites)
            await attempt(live, self._read_clock)

    async def unconfirmed_uploads(self, live: Replaced | None, staged_url: str) -> set[int]:
        """Of the backup's open ones, by file. Every catalogue that has served since must say so."""
        if not live or self._unseen or await attempt(live, ledger.handed_on) is None:
            return set()
        async with replaced.opened(staged_url) as backup:
            own = await backup.read(_line_and_schema)
            ids: set[int] = set(await backup.read(lambda tx: tx.column(open_uploads.QUEUED)))

        async def unconfirmed(tx: Tx) -> set[int]:
            return await open_uploads.unconfirmed(tx, ids) if await _line_and_schema(tx) == own else set()

        try:
            ids = await live.read(unconfirmed)
            for name in self._earlier if ids else ():
                async with replaced.opened(with_database(staged_url, name)) as catalogue:
                    ids = await catalogue.read(unconfirmed)
        except Unreadable:
            return set()
        return ids

    async def _read_sites(self, tx: Tx) -> None:
        line = await line_of(tx)
        self._downtimes[line] = {**self._downtimes.get(line, {}), **await downtimes.read(tx)}
        self._markers[line] = {**self._markers.get(line, {}), **await markers.read(tx)}

    async def _read_clock(self, tx: Tx) -> None:
        self._clocks[await line_of(tx)] = await timekeeping.read(tx.connection)

    async def _read_marks(self, tx: Tx) -> None:
        self._marks[await line_of(tx)] += await tx.column(_MARKS)

    async def hand_on_clock(self, tx: Tx) -> None:
        """In the backup that has been loaded, before anything is stamped. Time that has passed stays passed."""
        if not self._unseen and (reading := self._clocks.get(await line_of(tx))):
            await stamps.go_by(tx, reading, had_clock=stamps.FIRST_WITH_A_CLOCK not in self._migrated)

    async def hand_on(self, tx: Tx) -> list[str]:
        """In the backup that has been loaded. Returns what people have lost by it."""
        line = await line_of(tx)
        served = [one for one in self._served if one.founded_at == line]
        # A catalogue that was put back from a snapshot has keys that may have been withdrawn since.
        stale = self._unseen and bool(served)
        missing = self._unseen or (self._live_is_read and not served)
        earlier = list(self._earlier.values())
        if missing:
            earlier.append(Earlier(self._retired + MISSING, await tx.wall(), covered=False))
        await ledger.begin(tx, self._retired, earlier, trusted=self._trusted)
        await tx.execute(_HAND_ON_MARKS, self._marks[line])  # With their access, so that they may be dropped.
        if tx.grid.cell:  # All the rest is of the grid.
            return []
        notes = []
        for rights in served:
            notes += await revocations.repeat(tx, rights._replace(keys=[], store_keys=[]) if stale else rights)
        if self._later and self._later.founded_at == line:
            notes += await revocations.repeat(tx, self._later)
        if not self._trusted and (missing or not self._live_is_read):
            notes += await doubts.withhold_access(tx, self._fresh if stale else self._keys or self._fresh)
        await old_keys.complete(tx.connection)  # They may come from a catalogue that was never migrated.
        await markers.take_over(tx, self._markers.get(line, {}), renew=missing or not self._live_is_read)
        notes += await downtimes.take_over(tx, self._downtimes.get(line, {}))
        return list(dict.fromkeys(notes))


async def _line_and_schema(tx: Tx) -> object:
    return await line_of(tx), set(await tx.column("SELECT name FROM migrations"))


async def _horizon(tx: Tx) -> WallTime:
    return Timeline((await timekeeping.read(tx.connection)).gaps).to_wall(await ledger.horizon(tx))


async def _newest(tx: Tx) -> dict[str, asyncpg.Record]:
    """By table. If no catalogue here has one of them, none has been as far as the backup."""
    newest = {"dids": _NEWEST_NAME, "accounts": _NEWEST_ACCOUNT, "dump_marks": _NEWEST_MARK}
    return {table: row for table, statement in newest.items() if (row := await tx.row(statement))}


async def _lacked(tx: Tx, rows: dict[str, asyncpg.Record]) -> dict[str, asyncpg.Record]:
    async def has(table: str, row: asyncpg.Record) -> object:
        return await (tx.value(_HAS_MARK, row[1]) if table == "dump_marks" else tx.value(_HAS.format(table), *row))

    return {table: row for table, row in rows.items() if not await has(table, row)}
