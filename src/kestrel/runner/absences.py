"""Has a daemon remember which other cells are away. Otherwise each try that needs one would wait for it anew."""

import asyncio
import logging

from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.queues.workers import BEAT

log = logging.getLogger(__name__)


async def mind_other_cells(db: Database) -> None:
    """It turns to a cell only when work there has failed or is slow. An API process has `visits` instead."""
    watches: dict[int, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while not db.pool.visiting:
            for cell in db.grid.cells.keys() - {db.grid.cell}:
                other, free = db.cell(cell), cell not in watches or watches[cell].done()
                if free and (other.silent or other.pool.is_troubled(database.SILENT_AFTER)):
                    watches[cell] = tasks.create_task(_watch(other))
            await asyncio.sleep(BEAT)


async def _watch(other: Database) -> None:
    try:
        await other.watch(patience=database.CELL_PATIENCE)  # So its work still outwaits a failover.
    except* Exception as errors:  # One that refuses, as in its upgrade, does so at once, and must not end this daemon.
        log.warning("Cell %d cannot be watched: %s", other.grid.cell, errors.exceptions[0])
