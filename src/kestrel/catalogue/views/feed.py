"""The event feed: every event once, in an order that never changes.

Ids would not do as that order, since transactions commit out of turn. Events are ordered by transaction, and a reader
stops at the oldest transaction that is still running.
"""

import re
from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.catalogue.views import history
from kestrel.catalogue.views.history import Happening
from kestrel.decisions.store_kinds import longest_overrun
from kestrel.model.errors import CursorExpired, InvalidObject
from kestrel.model.events import Event

SQL = statements_beside(__file__)

TRIMMED_AT_ONCE = 5000  # Rows of `event_batches`.
_CURSOR = re.compile(r"([0-9a-f]{8})-([0-9]{1,18})-([0-9]{1,18})")


class Cursor(NamedTuple):
    epoch: str
    tx: int
    id: int

    def __str__(self) -> str:
        return f"{self.epoch}-{self.tx}-{self.id}"


def parse_cursor(text: str) -> Cursor:
    if not (parts := _CURSOR.fullmatch(text)):
        raise InvalidObject(f"{text[:80]!r} is not a cursor. Pass one exactly as the feed gave it.")
    return Cursor(parts[1], int(parts[2]), int(parts[3]))


async def head(tx: Tx) -> Cursor:
    """Every event that has yet to be committed comes after this."""
    [(epoch, oldest_running)] = await tx.rows(SQL.head)
    return Cursor(epoch, oldest_running, 0)


async def page(tx: Tx, after: Cursor | None, limit: int) -> tuple[list[Happening], Cursor]:
    """The next events, and the cursor that follows them. With no cursor, it starts at the oldest that is kept.

    Invariant: nothing lies between the cursor and the first of them. Read it with a fence, so that no failover can
    take back an event, or give its transaction's id to another.
    """
    rows = await tx.rows(SQL.page, after and after.tx, after and after.id, limit)
    epoch, trimmed_tx, trimmed_id, unborn = rows[0][:4]
    oldest = Cursor(epoch, trimmed_tx, trimmed_id)
    if after and (after.epoch != epoch or after.tx > unborn):
        raise _expired("The catalogue was restored since this cursor was given, or it is another's.", oldest)
    if after and after < oldest:
        raise _expired("Events after this cursor are older than history.keep, and have been trimmed.", oldest)
    if rows[0]["id"] is None:
        return [], after or oldest
    return await history.describe(tx, rows), Cursor(epoch, rows[-1]["tx"], rows[-1]["id"])


def _expired(cause: str, oldest: Cursor) -> CursorExpired:
    advice = "Read the state that you follow afresh, and go on from the oldest event that is kept."
    return CursorExpired(f"{cause} {advice}", oldest=str(oldest))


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
    return last is not None and await tx.value(SQL.trim, *trimmed, *last) == TRIMMED_AT_ONCE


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
