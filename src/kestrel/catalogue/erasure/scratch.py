"""Schedules the erasure of held copies in the scopes and stores that `erasure.scratch` marks.

Each is an order in its owner's name, by the mark's right. So it is listed, ends no rule, and can be undone.
A lock withdraws it at once. It is also called off if its file is found to be no longer held there: sweeps look for
that, and so does the transaction that would make it final. The time then starts anew.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Collection, Mapping
from datetime import timedelta
from functools import partial

from kestrel.catalogue.copies import by_store, files, scratch_origins
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, marked
from kestrel.catalogue.names import dids
from kestrel.decisions.quota.payers import unlocked
from kestrel.model.events import Event
from kestrel.model.scratch_marks import Marks
from kestrel.model.settings import DELETION_PAUSED, SCRATCH

SQL = statements_beside(__file__)

PERSON = "scratch policy"  # The statements, `cause_of` and an index know these orders by it.
PAGE = 1000
SLACK = timedelta(seconds=1)
LONGEST_REST = timedelta(hours=1)


async def check_marks(tx: Tx, marks: Marks) -> None:
    """A misspelt name would empty nothing, and nobody would notice."""
    owners = await dids.scope_owners(tx, marks.scopes)
    for scope in marks.scopes:
        dids.owner_of(owners, scope)
    for store in marks.stores:
        tx.grid.store_named(store)


async def schedule(tx: Tx, ids: list[int]) -> None:
    """A file that has an order already is left to that."""
    if tx.grid.scratch_stores:
        await scratch_origins.note_shown(tx, await files.look(tx, await tx.column(SQL.without_origin, ids)))
    if tx.grid[DELETION_PAUSED] or tx.grid.protected:
        return
    found = await marked.due(tx, await tx.column(SQL.without_order, ids))
    rows = [(id_, file.owner, unlocked(file).held, wait) for id_, (file, wait) in sorted(found.items())]
    for id_, due in await tx.for_all(SQL.schedule, rows):
        detail = f"as a held copy in scratch space; begins {tx.grid.timeline.to_wall(due):%F %T} UTC"
        tx.events.append(Event("erasure.asked", id_, detail=detail, actor=PERSON))


async def review(tx: Tx, after: int) -> int | None:
    """Looks at a page of these orders. Returns where to go on, unless it was the last."""
    rows = await tx.rows(SQL.orders, after, PAGE)
    due = await marked.due(tx, orders := {id_: serial for id_, serial, _ in rows})
    lengthened = {id_ for id_, _, notice in rows if notice and id_ in due and due[id_][1] > notice + SLACK}
    await call_off(tx, {id_: orders[id_] for id_ in (orders.keys() - due) | lengthened})
    return max(orders) if len(orders) == PAGE else None


async def uncalled_for(tx: Tx, ids: Collection[int]) -> dict[int, int]:
    """The serials of these files' orders, where a mark gave them and none would now."""
    orders = dict(map(tuple, await tx.rows(SQL.orders_on, list(ids)))) if ids else {}
    return {id_: orders[id_] for id_ in orders.keys() - await marked.due(tx, orders)} if orders else {}


async def call_off(tx: Tx, void: Mapping[int, int]) -> None:
    """Takes serials by file."""
    serials = set(void.values())
    for id_ in await erasures.take_back(tx, void, lambda order: order.serial in serials, None) if void else ():
        tx.events.append(Event("erasure.lapsed", id_, detail="the mark of scratch space no longer calls for it"))


async def _pages(db: Database, marks: Marks) -> AsyncIterator[list[int]]:
    for scope in marks.scopes:
        name = ""
        while rows := await db.read(partial(_of_scope, scope=scope, after=name)):
            yield [id_ for id_, _ in rows]
            name = rows[-1][1]
    for store in [one.id for one in db.grid.stores.values() if one.name in marks.stores]:
        last = 0
        while ids := await db.read(partial(by_store.page, store=store, after=last, most=PAGE)):
            yield ids
            last = max(ids)


async def _of_scope(tx: Tx, scope: str, after: str) -> list[tuple[int, str]]:
    return [(id_, name) for id_, name in await tx.rows(SQL.of_scope, scope, after, PAGE)]


async def sweep(db: Database) -> None:
    """It rests for as long as it works, and stops if the marks change."""
    marks, after = db.grid[SCRATCH], 0 if await db.peek(lambda tx: tx.value(SQL.orders, 0, 1)) else None
    while after is not None:
        after = await db.run(partial(review, after=after))
    async for ids in _pages(db, marks):
        began = time.monotonic()
        await db.run(partial(schedule, ids=ids))
        if db.grid[SCRATCH] != marks:
            return
        await asyncio.sleep(time.monotonic() - began)


class Sweeper:
    """Sweeps when the marks change, and then ten times in the shortest of their times, and at least hourly."""

    def __init__(self, db: Database) -> None:
        self._db, self._next = db, 0.0
        self._marks: Marks | None = None

    async def step(self) -> None:
        if (marks := self._db.grid[SCRATCH]) != self._marks or time.monotonic() >= self._next:
            await sweep(self._db)
            rest = min([LONGEST_REST, *(one / 10 for one in marks.times)])
            self._marks, self._next = marks, time.monotonic() + rest.total_seconds()
