"""Makes an empty database a cell of a catalogue."""

import asyncio
import time
from functools import partial

from kestrel.catalogue.cells import copying, following, grid_changes, vouching
from kestrel.catalogue.cells.copying import Export
from kestrel.catalogue.cells.sides import COPIED, FIRST
from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.database import DEADLINE, Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import store_removal, stores
from kestrel.model.cells import ID_BITS, Cell
from kestrel.model.errors import Conflict, InvalidObject, ServiceUnavailable
from kestrel.model.events import Event

SQL = statements_beside(__file__)

LAST_CELL = 4095  # A path's suffix has room for 15 hexadecimal digits of a file's id.


async def join(db: Database, first: Cell, new: Cell, *, founding: bool = False) -> None:
    """`db` is cell 0, and `first` is how other cells reach it, which counts only if it is not listed yet.

    `new` must be migrated. It is listed last, so nothing waits for it until it is whole. Any step may be repeated.
    While `founding`, many join at once, and the other cells' stewards tell those of them all together.
    """
    if first.id or not 0 < new.id <= LAST_CELL:
        raise InvalidObject(f"The first cell has the number 0, and a new one a number from 1 to {LAST_CELL}.")
    other = db.beside(new)
    try:
        listed = await db.read(partial(_admit, new=new))
        if await other.read(_migrations) != await db.read(_migrations):
            raise Conflict(f"The database {new.database} has other migrations than cell 0. Nothing was changed.")
        filled = await other.read(partial(_is_filled, first=listed.get(0, first), new=new))
        if new.id in listed and not filled:
            raise Conflict(f"Cell {new.id} is listed, but its database is empty. Restore it. Nothing was changed.")
        if not listed:
            await db.run(partial(_list_first, first=first))
        if not filled:
            await _outlast_writers(db)
            async with db.snapshot() as tx:
                export = await copying.export(tx)
            await other.run(partial(_fill, first=listed.get(0, first), new=new, export=export), long=True)
        await following.catch_up(other, db, await db.read(following.revision))
        await db.run(partial(_list, new=new))
        if founding:
            return await following.catch_up(other, db, await db.read(following.revision))
    finally:
        other.pool.close()
    await grid_changes.spread(db)


async def _migrations(tx: Tx) -> list[str]:
    return await tx.column(SQL.migrations)


async def _listed(tx: Tx) -> dict[int, Cell]:
    return {row["id"]: Cell(*row) for row in await tx.rows(SQL.listed)}


def _place(cell: Cell) -> tuple[str, str]:
    return cell.servers, cell.database


async def _admit(tx: Tx, new: Cell) -> dict[int, Cell]:
    if tx.grid.cell:
        raise InvalidObject(f"A cell is added through cell 0, and this is cell {tx.grid.cell}.")
    listed = await _listed(tx)
    for cell in listed.values():
        if (cell.id == new.id) != (_place(cell) == _place(new)):
            raise Conflict(f"Cell {cell.id} is the database {cell.database} at {cell.servers}. Nothing was changed.")
    return listed


async def _is_filled(tx: Tx, first: Cell, new: Cell) -> bool:
    """By an earlier try. Otherwise it must be empty."""
    used = await tx.value(SQL.is_used)  # First, since another machine may be filling it.
    if await tx.value(SQL.which) == new.id and _place((await _listed(tx))[0]) == _place(first):
        return True
    if used:
        raise Conflict(f"The database {new.database} is in use, and a new cell needs an empty one.")
    return False


async def _list_first(tx: Tx, first: Cell) -> None:
    """From here on changes to the grid are logged. The lock waits for those that were not."""
    async with tx.impatient():
        await tx.execute(f"LOCK {', '.join(COPIED)} IN SHARE ROW EXCLUSIVE MODE")
    await tx.execute(SQL.add, *first)
    await vouching.begin(tx)


async def _outlast_writers(db: Database) -> None:
    """Those that began while there was one cell take it for the only one."""
    since, give_up = await db.read(Tx.wall), time.monotonic() + DEADLINE
    while len(db.grid.cells) == 1 and await db.read(lambda tx: tx.value(store_removal.SQL.older_transactions, since)):
        if time.monotonic() > give_up:
            raise ServiceUnavailable("A long transaction keeps the new cell waiting. It is safe to try again.")
        await asyncio.sleep(0.1)


async def _fill(tx: Tx, first: Cell, new: Cell, export: Export) -> None:
    await tx.execute(following.SQL.begin)
    if await _is_filled(tx, first, new):
        return
    await timekeeping.take_over(tx.connection, export.clock)
    await tx.execute("UPDATE scrubber SET moved_at = catalogue_now()")
    await become(tx, new.id)
    await vouching.begin(tx)
    await tx.execute(following.SQL.enter, export.revision)
    await tx.execute(following.SQL.mark, export.mark)
    await tx.execute("DELETE FROM settings")
    await tx.execute("DELETE FROM signing_keys")
    for rows in filter(None, export.tables.values()):
        await following.write(tx, rows)
    await tx.for_all(SQL.add_rights, export.rights)
    await tx.execute("UPDATE handovers SET done = true")


async def become(tx: Tx, cell: int) -> None:
    """In an empty database."""
    await tx.execute(SQL.become, cell)
    await tx.execute(SQL.set_ranges, cell << ID_BITS)
    await tx.execute(SQL.leave_grid_ids)
    await tx.connection.execute(";".join(f"ALTER TABLE {one} ADD CONSTRAINT in_cell_0 CHECK (false)" for one in FIRST))


async def _list(tx: Tx, new: Cell) -> None:
    await stores.hold(tx)
    if new.id not in await _admit(tx, new):
        await tx.execute(SQL.add, *new)
        tx.events.append(Event("cell.added", detail=f"{new.id}: {new.database} at {new.servers}"))
