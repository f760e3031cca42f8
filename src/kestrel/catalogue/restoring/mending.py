"""Brings cells that have been restored to agree with each other and with the rest, and then opens them.

Any step may be repeated. See journal/restoring-cells.md.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterable, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, closing, contextmanager, suppress
from datetime import datetime
from functools import partial
from itertools import chain
from typing import Any, NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.cells import copying, following, grid_changes, lending, vouching
from kestrel.catalogue.copies import path_cells
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database, not_answering, side_by_side
from kestrel.catalogue.db.directory import A_STATEMENT
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.parts.following import send
from kestrel.catalogue.parts.mending import Mender
from kestrel.catalogue.restoring import lost_turns, made_twice, removed_stores, retirements
from kestrel.catalogue.restoring.newer import Lost
from kestrel.model.cells import ID_BITS, Cell
from kestrel.model.directory import Name, mark_of
from kestrel.model.errors import Conflict, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.model.settings import RESTORED_AT
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

TRIES = 3


class Closure(NamedTuple):
    fellows: list[int]  # The cells that were to be restored together, itself included.
    reached: WallTime


@contextmanager
def opened(url: str) -> Iterator[Database]:
    """A way into a cell, and from it into the others, whether or not they are closed."""
    with closing(Database(url, "restore", size=1)) as db:
        db.pool.enters_closed, db.send = True, send
        yield db


async def take_latest_grid(db: Database, others: Iterable[Cell]) -> list[str]:
    """For a backup that has been loaded, since the others' rows may name stores and accounts that it lacks.

    Cell 0 then leaves a gap in its revisions, so that each cell copies its grid whole, whatever it has followed so far.
    Returns notes for the operator.
    """
    exports: list[copying.Export] = []
    parted: set[following.Place] = set()  # These have what cell 0 lost. What it made instead was never acknowledged.
    await db.refresh_grid()
    for cell in others:
        with closing((other := db.beside(cell)).pool):
            async with other.snapshot() as tx:
                found = await copying.export(tx)
        theirs = following.Place(found.revision, found.mark)
        if not db.grid.cell and await db.read(partial(following.has_parted_from, theirs=theirs)):
            parted.add(theirs)
        exports = [max([*exports, found], key=lambda one: ((one.revision, one.mark) in parted, one.revision))]

    async def work(tx: Tx) -> list[str]:
        kept: dict[int, str] = {}
        for latest in exports:
            _require_one_history(ours := await copying.export(tx), latest, tx.grid.cell)
            if parted:
                latest = latest._replace(revision=max(latest.revision, ours.revision + 1))
            if not tx.grid.cell and ours.revision < latest.revision:
                kept = await removed_stores.keep(tx, latest)
            tables = {name: rows for name, rows in latest.tables.items() if name != "cells"}
            await following.leap_to(tx, latest._replace(tables=tables), kept)
        if not tx.grid.cell:
            await tx.connection.execute(SQL.leave_gap)
        return list(kept.values())

    return await db.run(work, long=True)


def _require_one_history(ours: copying.Export, theirs: copying.Export, cell: int) -> None:
    """Revisions are given anew after all cells have gone back, so those of the time that was undone do not compare."""

    def restored(grid: copying.Export) -> list[datetime | None]:
        rows = (one.becomes for one in grid.tables["settings"])
        return [RESTORED_AT.parse(row["value"]) for row in rows if row["key"] == RESTORED_AT.key and row["value"]]

    if ours.revision >= theirs.revision and restored(ours) < restored(theirs):
        raise Conflict(
            f"That backup of cell {cell} is of a time that a restore has since undone in the other cells. "
            "Restore a later one, or all cells together. Nothing was changed."
        )


async def close(tx: Tx, fellows: Collection[int], reached: WallTime) -> None:
    """From the commit on, the cell is silent to all but a restore."""
    await tx.execute(SQL.close, sorted(fellows), reached)


async def close_for_good(tx: Tx) -> None:
    """For an empty database in a cell's place. Only a restore replaces it."""
    await close(tx, (), await tx.wall())


async def closure(tx: Tx) -> Closure | None:
    row = await tx.row(SQL.closure)
    return Closure(*row) if row else None


async def note_places(tx: Tx, cells: Collection[Cell]) -> None:
    """In one cell, since it cannot follow cell 0 before it knows where that is."""
    await tx.execute("SELECT set_config('kestrel.following', 'on', true)")
    await tx.for_all(SQL.note_places, (cell[:4] for cell in cells))


async def awaited(db: Database) -> list[int]:
    """The cells that have yet to be restored, with some that have been."""
    closed = await _closed(db)
    done = {cell for cell, one in closed.items() if one.fellows}
    return sorted(set(closed).union(*(one.fellows for one in closed.values())) - done)


async def mend(db: Database) -> list[Lost]:
    """`db` is cell 0, as `opened` gives it. A failover in any cell ends a try, and must not leave these closed.

    Returns the names that two cells have, and the rules of carousels that are lost.
    """
    for _ in range(TRIES - 1):
        with suppress(ServiceUnavailable, *CONNECTION_ERRORS):
            return await _mend(db)
    return await _mend(db)


async def _mend(db: Database) -> list[Lost]:
    async with _alone(db), AsyncExitStack() as stack:
        if not (closed := await _closed(db)):
            return []
        if left := await awaited(db):
            raise Conflict(f"The restore has yet to be run for cell {', '.join(map(str, left))}.")
        await _settle_crossings(db, closed)
        closed = await _closed(db)
        await grid_changes.make(db, restore.outwait_old_tokens, long=True)
        await stack.enter_async_context(_following(db.url))
        await _vouch(db, closed)
        await _pass_used_ids(db)
        if forgetful := any(not cell or db.grid.cells[cell].directory for cell in closed):
            await db.everywhere(_outwait_lost_claims)
        renamed = await made_twice.rename(db, db.grid.cells if forgetful else closed)
        await Mender(db, {cell: one.reached for cell, one in closed.items()}).mend_all()
        hidden = [await made_twice.spare(db, renamed)]
        if forgetful:
            apart = any(cell.id and cell.directory for cell in db.grid.cells.values())  # Or cell 0's rows are claims.
            hidden += await side_by_side(_claim_again(db.cell(cell)) for cell in db.grid.cells if cell or apart)
        await path_cells.refill(db)
        await lending.anew(db)
        for cell in closed:
            await db.cell(cell).run(partial(_execute, SQL.drop_decided, []), long=True)
        hidden.append(await lost_turns.mend(db, closed))
        await retirements.repeat(db)
        await db.run(_open)
    return list(chain(*hidden))


@asynccontextmanager
async def _alone(db: Database) -> AsyncIterator[None]:
    """A second mender would go on after the first had opened the cells."""
    connection = await db.pool.connect()
    try:
        await connection.execute("SET transaction_timeout = 0")
        await connection.execute("SELECT pg_advisory_lock(hashtext('mending'))")
        yield
    finally:
        connection.terminate()


@asynccontextmanager
async def _following(url: str) -> AsyncIterator[None]:
    """The grid may change meanwhile. No crossing reaches a cell that lacks that, and a closed one has no steward."""

    async def follow() -> None:
        with opened(url) as db:
            while not task.cancelling():
                with suppress(ServiceUnavailable):
                    await db.refresh_grid()
                    await db.everywhere(following.keep_up)
                await asyncio.sleep(0.05)

    task = asyncio.create_task(follow())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()


async def _closed(db: Database) -> dict[int, Closure]:
    return {cell: one for cell, one in (await db.everywhere(lambda each: each.read(closure))).items() if one}


async def _settle_crossings(db: Database, closed: Collection[int]) -> None:
    """One whose leader has gone back to before its verdict is void. Those that are going on need no help.

    If another of its branches may have committed, the cell that gives its own up goes back too, and is mended.
    """
    found = await db.everywhere(lambda each: each.read(lambda tx: verdicts.prepared(tx.connection)))
    branches = sorted(chain(*found.values()))
    counts = Counter(branch.verdict for branch in branches)
    for branch in branches:
        if torn := branch.leader in closed and counts[branch.verdict] < branch.among:
            with suppress(asyncpg.LockNotAvailableError):  # By the branch itself, if it has changed the grid.
                async with db.reach(branch.cell) as connection:
                    await connection.execute(f"BEGIN; SET LOCAL lock_timeout = '2s'; {SQL.close_now}; COMMIT")
        with suppress(asyncpg.LockNotAvailableError):
            await verdicts.settle(db.reach, branch)
        if torn:
            await db.cell(branch.cell).run(partial(_execute, SQL.close_now, []))


async def _vouch(db: Database, closed: Collection[int]) -> None:
    """No launcher can while a cell is closed, and the mending needs the directory."""
    for cell in closed:
        await db.cell(cell).run(vouching.forget)
    outcome = await vouching.vouch(db, close_for_good)
    if outcome.behind:
        raise Conflict(str(outcome.behind))
    if outcome.awaited is not None:
        raise not_answering(outcome.awaited)


async def _pass_used_ids(db: Database) -> None:
    """Or a new collection or rule would get the id of one that another cell has a part of."""
    starts = [cell << ID_BITS for cell in db.grid.cells]
    seen = await db.everywhere(lambda each: each.read(lambda tx: tx.rows(SQL.last_ids, starts)))
    for cell, rows in zip(db.grid.cells, zip(*seen.values(), strict=True), strict=True):
        await db.cell(cell).run(partial(_execute, SQL.pass_ids, list(map(max, zip(*rows, strict=True)))))


async def _execute(statement: str, arguments: list[Any], tx: Tx) -> list[asyncpg.Record]:
    return await tx.rows(statement, *arguments)


async def _outwait_lost_claims(db: Database) -> None:
    """Until no name is being made in this cell on a claim that the directory has lost."""
    since = await db.read(Tx.wall)
    while await db.read(lambda tx: tx.value(store_removal.SQL.older_transactions, since)):
        await asyncio.sleep(0.1)


async def _claim_again(db: Database) -> list[Lost]:
    """Gives a directory that went back all the names of this cell.

    Returns the files whose names it had given to another cell meanwhile. They stay, since their paths have that name.
    """
    cell, hidden = db.grid.cell, list[Lost]()
    # An early path's name becomes a file's, so it is read before that.
    for statement, after in (SQL.early_names, 0), (SQL.names, cell << ID_BITS), (SQL.rule_ids, UUID(int=0)):
        while rows := await db.run(partial(_execute, statement, [after, A_STATEMENT]), long=True):
            names: list[Name] = [Did(*name) if name else key for key, *name in rows if name or mark_of(key) != cell]
            found = await db.insist(partial(db.directory.ask, dict.fromkeys(names, cell)))
            for name in (name for name in names if isinstance(name, Did) and found[name] != cell):
                detail = f"it leads to the one in cell {found[name]}, which hides the one in cell {cell}"
                hidden.append(Lost("hidden name", str(name), "", detail))
            after = rows[-1][0]
    return hidden


async def _open(tx: Tx) -> None:
    for each in await tx.everywhere():
        await each.execute(SQL.open)
