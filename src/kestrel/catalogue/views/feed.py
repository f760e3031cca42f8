"""The event feed: every event once, in an order that never changes.

Ids would not do as that order, since transactions commit out of turn. Events are ordered by transaction, and a reader
stops at the oldest transaction that is still running. It passes only a branch whose leader is away.

Each cell has a feed of its own. Readers get them interleaved by time, and their cursor has a position in each.
"""

import re
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import aclosing
from datetime import timedelta
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.cells import bulletins
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.db.verdicts import Branch
from kestrel.catalogue.grid import settings
from kestrel.catalogue.views import history
from kestrel.catalogue.views.history import Happening
from kestrel.decisions.stores.store_kinds import longest_overrun
from kestrel.model.errors import CursorExpired, InvalidObject, ServiceUnavailable
from kestrel.model.events import Event
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

TRIMMED_AT_ONCE = 5000  # Rows of `event_batches`.
_CURSOR = re.compile(r"([0-9a-f]{8})-([0-9]{1,18})-([0-9]{1,18})")
_OF_CELL = re.compile(r"([0-9]{1,5})\.(.*)")
ANOTHERS = "The catalogue was restored since this cursor was given, or it is another's."
TRIMMED = "Events after this cursor are older than history.keep, and have been trimmed."


class Cursor(NamedTuple):
    epoch: str
    tx: int
    id: int

    def __str__(self) -> str:
        return f"{self.epoch}-{self.tx}-{self.id}"


class Page(NamedTuple):
    events: list[Happening]
    cursor: str
    more: bool


def _parse_cursor(text: str) -> Cursor:
    if not (parts := _CURSOR.fullmatch(text)):
        raise _no_cursor(text)
    return Cursor(parts[1], int(parts[2]), int(parts[3]))


def _spelt(cursors: Mapping[int, Cursor]) -> str:
    """Cell 0's alone looks as it always has."""
    return "_".join(f"{cell}.{cursor}" if cell else str(cursor) for cell, cursor in sorted(cursors.items()))


def _parse_cursors(text: str) -> dict[int, Cursor]:
    first, *others = text.split("_")
    cursors = {0: _parse_cursor(first)}
    for other in others:
        if not (parts := _OF_CELL.fullmatch(other)) or int(parts[1]) in cursors:
            raise _no_cursor(text)
        cursors[int(parts[1])] = _parse_cursor(parts[2])
    return cursors


def _no_cursor(text: str) -> InvalidObject:
    return InvalidObject(f"{text[:80]!r} is not a cursor. Pass one exactly as the feed gave it.")


async def now(db: Database) -> str:
    """A cursor before every event that has yet to be committed, in any cell.

    In one that is away, it lies some seconds before that went.
    """

    async def head_of(own: Database) -> Cursor:
        try:
            return await own.read(head)
        except ServiceUnavailable:
            told = await db.cell(0).read(partial(bulletins.last_head, cell=own.grid.cell)) if own.grid.cell else None
            if not told:
                raise
            return _parse_cursor(told)

    return _spelt(await db.everywhere(head_of))


async def read(db: Database, after: str | None, limit: int) -> Page:
    """The next events of all cells. A cell that the cursor does not know is read from its very first event.

    A reader that has a cursor goes on without a silent cell, but is never told that there is no more.
    """
    given = {} if after is None else _parse_cursors(after)
    starts: dict[int, Cursor] = {}
    expired: list[str] = []
    silent: list[int] = []

    async def of_cell(own: Database) -> AsyncIterator[list[tuple[int, Cursor, Happening]]]:
        cell, size = own.grid.cell, min(limit, 3 * limit // (len(db.grid.cells) or 1) + 1)
        if own.silent and given:
            silent.append(cell)
            return
        cursor = given.get(cell)
        while True:
            found, cursor, fault = await own.read(partial(_stretch, after=cursor, limit=size, whole=bool(given)))
            starts.setdefault(cell, cursor)
            if fault:
                starts[cell] = cursor
                expired.append(fault)
            yield [(cell, *one) for one in found]
            if len(found) < size:
                return
            cursor, size = found[-1][0], limit

    taken: list[tuple[int, Cursor, Happening]] = []
    async with aclosing(interleaved(db, of_cell, lambda one: clock.to_wall(one[2].at))) as pages:
        async for some in pages:
            taken += some[: limit - len(taken)]
            if len(taken) == limit:
                break
    if given.keys() - {0, *db.grid.cells}:
        expired.append(ANOTHERS)
    cursors = {cell: cursor for cell, cursor in given.items() if cell in db.grid.cells} | starts
    if expired:
        raise _expired(expired[0], cursors)
    if silent and not taken:
        await db.cell(silent[0]).read(head)  # It fails, unless the cell is back.
    cursors.update((cell, cursor) for cell, cursor, _ in taken)
    return Page([event for *_, event in taken], _spelt(cursors), len(taken) == limit or bool(silent))


async def head(tx: Tx) -> Cursor:
    """Every event that has yet to be committed comes after this."""
    [(epoch, oldest_running)] = await tx.rows(SQL.head)
    return Cursor(epoch, oldest_running, 0)


async def pass_stranded(db: Database, branches: Collection[Branch]) -> None:
    """Has the feed go a step further without these. The events of those that have committed join it where it stops."""
    if branches:
        await db.run(lambda tx: tx.execute(SQL.strand, list(map(str, branches))))
    if await db.peek(lambda tx: tx.value(SQL.any_stranded)):
        await db.run(lambda tx: tx.execute(SQL.pass_stranded))


async def _stretch(
    tx: Tx, after: Cursor | None, limit: int, *, whole: bool
) -> tuple[list[tuple[Cursor, Happening]], Cursor, str | None]:
    """The events, each with the cursor after it, and the cursor before them. Or else the oldest one, and why.

    With `whole`, no event may have been trimmed even if there is no cursor.
    Invariant: nothing lies between the cursor and the first of them. Read it with a fence, so that no failover can
    take back an event, or give its transaction's id to another.
    """
    rows = await tx.rows(SQL.page, after and after.tx, after and after.id, limit)
    epoch, trimmed_tx, trimmed_id, unborn = rows[0][:4]
    oldest = Cursor(epoch, trimmed_tx, trimmed_id)
    start = after or (Cursor(epoch, 0, 0) if whole else oldest)
    if start.epoch != epoch or (after and after.tx > unborn):
        return [], oldest, ANOTHERS
    if start < oldest:
        return [], oldest, TRIMMED
    events = [] if rows[0]["id"] is None else await history.describe(tx, rows)
    return [(Cursor(epoch, row["tx"], row["id"]), event) for row, event in zip(rows, events, strict=False)], start, None


def _expired(cause: str, oldest: Mapping[int, Cursor]) -> CursorExpired:
    advice = "Read the state that you follow afresh, and go on from the oldest event that is kept."
    return CursorExpired(f"{cause} {advice}", oldest=_spelt(oldest))


async def begins_old(tx: Tx, age: timedelta) -> bool:
    return bool(await tx.value(SQL.begins_old, age))


async def trim(tx: Tx, age: timedelta) -> bool:
    """Removes old events from the feed's beginning only, and records how far. Returns whether there may be more.

    Invariant: a deletion's event stays while a late DELETE could land, since `paths.just_deleted` relies on it.
    """
    if not (trimmed := await tx.row(SQL.bounds)):
        return False
    landing = await settings.token_life(tx) + longest_overrun(tx.grid.stores.values())
    last = await tx.row(SQL.last_old, *trimmed, age, TRIMMED_AT_ONCE, landing)
    sent = await tx.value(SQL.trim_sent, *trimmed, TRIMMED_AT_ONCE)
    return TRIMMED_AT_ONCE in (sent, last and await tx.value(SQL.trim, *trimmed, *last))


async def renumber(tx: Tx) -> None:
    """In a backup that has just been loaded. It may take hours."""
    await tx.execute(SQL.renumber)


async def last_id(tx: Tx) -> int | None:
    """No event has had a higher one."""
    found: int | None = await tx.value(SQL.last_id)
    return found


async def restart(tx: Tx, after: int | None = None) -> None:
    """After a restore. Readers may have acted on events that it has undone, so every cursor is refused from now on.

    Event ids go on `after` the replaced catalogue's.
    """
    await tx.execute(SQL.new_epoch, after)
    tx.events.append(Event("catalogue.restored"))
