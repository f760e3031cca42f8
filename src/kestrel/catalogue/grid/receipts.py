"""A wait counts only time in which its owner could have saved the data. An API process proves that for each cell.

It commits a trial by the way of an undo, and only then notes a receipt. Time without one is a silence: see `hearing`.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.directory import Unvouched, require_vouched
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import KestrelError
from kestrel.net.clock import steady

SQL = statements_beside(__file__)

LASTS = 10.0  # Seconds, as in `note_receipt()`.
RENEWED_AFTER = 3.0
SOON = 0.5


async def keep_giving(db: Database) -> NoReturn:
    """Each cell by itself, so that one which hangs stops no other's waits."""
    served: set[int] = set()
    async with asyncio.TaskGroup() as loops:
        while True:
            for cell in {0, *db.grid.cells} - served:
                served.add(cell)
                loops.create_task(_keep_giving_in(db, cell))
            await asyncio.sleep(SOON)


async def _keep_giving_in(db: Database, cell: int) -> None:
    while True:
        pause = SOON
        with suppress(KestrelError):
            left = await db.cell(cell).peek(lambda tx: tx.value(SQL.left))
            if (pause := min(left, LASTS) - (LASTS - RENEWED_AFTER)) <= 0:  # Or another process has seen to it.
                pause = RENEWED_AFTER if await give(db, cell) else SOON
        await asyncio.sleep(max(pause, SOON))


async def give(db: Database, cell: int) -> bool:
    """Returns whether it could. `db` is cell 0, which an undo needs, as it does the directory."""
    began, first = steady(), {0, *(one.id for one in db.grid.cells.values() if one.directory)}
    with suppress(KestrelError):
        trials = [db.cell(one).read(_is_vouched) for one in (first if db.grid.cells else ())]
        if all(await side_by_side([db.cell(cell).run(_needs_room), *trials])) and steady() - began < LASTS:
            await db.cell(cell).peek(lambda tx: tx.execute(SQL.note))
            return True
    return False


async def _is_vouched(tx: Tx) -> bool:
    with suppress(Unvouched):
        await require_vouched(tx)
        return True
    return False


async def _needs_room(tx: Tx) -> bool:
    """A row would not show a full disk, since it may fit into a page that is there. A temporary file does."""
    await tx.execute(SQL.spill_early)
    return bool(await tx.value(SQL.spill))
