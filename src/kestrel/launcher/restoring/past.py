"""What a restore takes over from the catalogues before it: who had access, downtimes, and what to compare with."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.copies import open_uploads
from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import last_changes, ledger
from kestrel.catalogue.grid.ledger import BORN_HERE, MISSING, Earlier
from kestrel.catalogue.migrations.frozen import keys as old_keys
from kestrel.catalogue.people import revocations
from kestrel.catalogue.restoring import doubts, downtimes, in_place, markers, replaced, stamps
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable, attempt
from kestrel.catalogue.restoring.witnesses import line_of
from kestrel.launcher.database.postgres import with_database
from kestrel.model.stores import Downtime
from kestrel.model.timeline import Timeline, WallTime
from kestrel.storage.tokens import new_signing_key

_NEWEST_NAME = f"SELECT d.id, d.created_at FROM this_cell here, last_registered({BORN_HERE}) newest, did(newest.id) d"
_NEWEST_ACCOUNT = "SELECT id, created_at FROM accounts ORDER BY id DESC LIMIT 1"
_NEWEST_MARK = "SELECT id, created_at FROM dump_marks ORDER BY id DESC LIMIT 1"
_HAS = "SELECT true FROM {} WHERE id = $1 AND created_at = $2"
_HAS_DOORS = "SELECT to_regproc('did') IS NOT NULL"  # The live catalogue may be from before there were packs.
_HAS_MARK = "SELECT true FROM dump_marks WHERE created_at = $1"  # One that was handed on has another id.
_WENT_BACK = "SELECT restored_with = '{}' FROM this_cell"  # It was closed because it lacks a cell that has joined.
_NAME_IDS = "pg_get_serial_sequence('dids', 'id')"
_LAST_NAME_ID = f"SELECT pg_sequence_last_value({_NAME_IDS})"
_PASS_NAME_IDS = f"""SELECT setval({_NAME_IDS}, max(used)) FROM unnest($1::bigint[]) used
    WHERE used >> 48 = (SELECT id FROM this_cell) HAVING max(used) > coalesce(({_LAST_NAME_ID}), 0)"""
_MARKS = "SELECT created_at FROM dump_marks"
_HAND_ON_MARKS = f"INSERT INTO dump_marks (created_at) SELECT unnest($1::timestamptz[]) EXCEPT {_MARKS} ORDER BY 1"


class _Sites(NamedTuple):
    """One catalogue's word on the stores."""

    line: datetime | None
    downtimes: downtimes.Planned
    markers: markers.Known
    changes: last_changes.Changes


class Past:
    def __init__(
        self, retired: str, on_server: list[Earlier], trusted: bool, unseen: bool, migrated: list[str]
    ) -> None:
        """`retired` is to be the live catalogue's name. `unseen` if the backup goes further than that has been."""
        self._migrated = migrated  # The migrations that the backup lacked.
        self._retired, self._on_server, self._trusted, self._unseen = retired, on_server, trusted, unseen
        self._earlier: dict[str, Earlier] = {}
        self._served: list[revocations.Access] = []  # As each catalogue left it, the oldest first.
        self._later: list[revocations.Access] = []  # At the end of each of the backup's series, the oldest first.
        self._live_is_read = False
        self._all_are_read = True  # Of those that were replaced since the backup.
        self._changes: last_changes.Changes = {}  # The backup's.
        self._sites: list[_Sites] = []  # The oldest first.
        self._later_sites: list[_Sites] = []
        # By line of catalogues: the dumps that it has been as far as, and its clock.
        self._marks: dict[datetime | None, list[datetime]] = defaultdict(list)
        self._clocks: dict[datetime | None, timekeeping.Reading] = {}
        self._name_ids: list[int | None] = []  # The last that each has given out.
        self._keys: doubts.Keys = []  # The live ones, which stores know already.
        self._fresh: doubts.Keys = []

    async def add_later_moment(self, url: str, entry: Earlier) -> bool:
        """Returns whether it says who had access."""
        async with replaced.opened(url) as catalogue:
            if rights := await attempt(catalogue, revocations.read):
                self._later.append(rights)
            if sites := await attempt(catalogue, _sites):
                self._later_sites.append(sites)
            await attempt(catalogue, self._read_name_id)
        self._earlier[entry.name] = entry
        return rights is not None

    async def read_earlier(self, live_url: str, staged_url: str) -> None:
        """Those that were replaced since the backup. They can no longer change, so the cluster need not wait."""
        async with replaced.opened(staged_url) as backup:
            done = {one.replaced for one in await backup.read(ledger.listed) if one.compared}
            horizon, unknown = await backup.read(_horizon), await backup.read(_newest)
            self._changes = await backup.read(last_changes.read)
        found = {one.name: one for one in self._on_server if one.at > horizon}
        live_answers = False
        with suppress(Unreadable):
            async with replaced.opened(live_url) as live:
                found |= {one.name: one for one in await attempt(live, ledger.handed_on) or ()}
                self._unseen |= bool(await attempt(live, lambda tx: tx.value(_WENT_BACK)))
                self._unseen |= bool(await attempt(live, in_place.may_have_gone_back))
                unknown, live_answers = await live.read(partial(_lacked, rows=unknown)), True
        for one in sorted((one for one in found.values() if one.name not in done), key=lambda one: one.at):
            self._earlier[one.name] = one
            try:
                async with replaced.opened(with_database(live_url, one.name)) as catalogue:
                    await catalogue.bring_up_to_date()
                    self._served.append(await catalogue.read(revocations.read))
                    await catalogue.read(self._read_marks)
                    await catalogue.read(self._read_sites)
                    await catalogue.read(self._read_name_id)
                    unknown = await catalogue.read(partial(_lacked, rows=unknown))
            except Unreadable:
                self._all_are_read = False
                # It may have had the name, and orders on what nobody knows are called off. An account has no such net.
                if not any(name.endswith(MISSING) for name in found.keys() - done):
                    unknown.pop("dids", None)
        self._unseen |= live_answers and bool(unknown)
        key = await asyncio.to_thread(new_signing_key)
        self._fresh = [(key.id, key.private_pem, datetime.fromtimestamp(0, UTC))]

    async def read_live(self, live: Replaced | None) -> None:
        """While it is sealed."""
        if rights := await attempt(live, revocations.read):
            self._served.append(rights)
            self._live_is_read = True
            await attempt(live, self._read_marks)
        self._keys = await attempt(live, doubts.keys) or []
        await attempt(live, self._read_sites)
        await attempt(live, self._read_name_id)
        if not self._unseen:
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
        self._sites.append(await _sites(tx))

    async def _read_name_id(self, tx: Tx) -> None:
        self._name_ids.append(await tx.value(_LAST_NAME_ID))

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
        await tx.execute(_PASS_NAME_IDS, self._name_ids)  # A recovery tells a lost dataset from a new one by its id.
        if tx.grid.cell:  # All the rest is of the grid.
            return []
        unbroken = self._live_is_read and self._all_are_read and not missing
        # What these lack and have not changed, they never had, or the catalogue before them lacks too.
        successors = [one for one in served[1:] if unbroken and last_changes.BEGINNING in one.changes]
        changes = dict(await last_changes.read(tx))
        witnesses = [one for one in self._later if one.founded_at == line] + served
        notes = await self._hand_on_access(tx, witnesses, successors, whole=self._trusted or unbroken)
        site_notes = await self._hand_on_sites(tx, renew=missing or not self._live_is_read)
        for one in witnesses:  # What was carried over is no change of this catalogue's.
            changes |= last_changes.since(changes, one.changes)
        await last_changes.write(tx, changes | {last_changes.BEGINNING: await tx.wall()})
        if not self._trusted and (missing or not self._live_is_read):
            notes += await doubts.withhold_access(tx, self._fresh if stale else self._keys or self._fresh)
        await old_keys.complete(tx.connection)  # They may come from a catalogue that was never migrated.
        return list(dict.fromkeys(notes + site_notes))

    async def _hand_on_access(
        self, tx: Tx, witnesses: list[revocations.Access], successors: list[revocations.Access], *, whole: bool
    ) -> list[str]:
        """If the record of changes is not `whole`, all that a catalogue lacks may have been taken away."""
        notes, known = [], dict(self._changes)
        for rights in witnesses:
            changed, present = last_changes.since(known, rights.changes), await revocations.read(tx)
            known |= changed
            # Stores know the keys of the catalogue that served last, unless the backup goes further.
            kinds = set(revocations.SECRETS if self._unseen and not self._is_basis(rights, self._later) else ())
            if (whole and last_changes.FIRST_TO_NOTE not in self._migrated) or any(rights is one for one in successors):
                kinds |= revocations.RIGHTS
            notes += await revocations.repeat(tx, rights.only(changed, present, kinds))
        return notes

    def _is_basis(self, one: object, later: Sequence[object]) -> bool:
        """One series' end counts whole. Another, which may be a trial's, counts for what it has changed."""
        return bool(later) and one is later[-1 if last_changes.FIRST_TO_NOTE in self._migrated else 0]

    async def _hand_on_sites(self, tx: Tx, *, renew: bool) -> list[str]:
        """One that the backup goes further than has the newer word only on what it has changed itself."""
        line, known = await line_of(tx), dict(self._changes)
        planned: dict[str, tuple[Downtime, ...]] = {}
        marked: dict[tuple[str, str], tuple[object, ...]] = {}
        for one in (one for one in (*self._later_sites, *self._sites) if one.line == line):
            changed = last_changes.since(known, one.changes)
            newer = self._is_basis(one, self._later_sites) or not self._unseen
            known |= changed
            planned |= {name: its for name, its in one.downtimes.items() if newer or ("downtimes", name) in changed}
            marked |= {store: its for store, its in one.markers.items() if newer or ("marker", store[0]) in changed}
        await markers.note_predecessor(tx, self._migrated)
        await markers.take_over(tx, marked, renew=renew)
        return await downtimes.take_over(tx, planned)


async def _sites(tx: Tx) -> _Sites:
    return _Sites(await line_of(tx), await downtimes.read(tx), await markers.read(tx), await last_changes.read(tx))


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
        if table == "dump_marks":
            return await tx.value(_HAS_MARK, row[1])
        return await tx.value(_HAS.format("did($1)" if table == "dids" and await tx.value(_HAS_DOORS) else table), *row)

    return {table: row for table, row in rows.items() if not await has(table, row)}
