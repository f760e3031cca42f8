"""How much each cell holds, and what it is used for."""

import asyncio
from contextlib import suppress

import msgspec

from kestrel.catalogue.cells import following
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import loads
from kestrel.model.cells import Cell
from kestrel.model.errors import ServiceUnavailable

SQL = statements_beside(__file__)

MOST_COUNTED = 2_000_000


class CellReport(msgspec.Struct):
    name: str
    births: str
    directory: bool
    servers: list[str]
    answering: bool = False
    files: int | None = None
    estimated: bool = False
    database_bytes: int | None = None


async def take(db: Database) -> list[CellReport]:
    """A silent cell is listed without numbers."""
    await db.read(following.revision)
    cells = list(db.grid.cells.values()) or [Cell(0, "", "", births=True)]
    directories = [cell.id for cell in cells if cell.directory] or [0]
    full = {cell for cell, load in (await loads.of_cells(db)).items() if load.full}
    return await side_by_side(_report(db.cell(one.id), one, one.id in directories, one.id in full) for one in cells)


async def _report(db: Database, cell: Cell, directory: bool, full: bool) -> CellReport:
    births = {True: "full" if full else "open", False: "closed", None: "not yet"}[cell.births]
    report = CellReport(str(cell.id), births, directory, cell.servers.split(",") if cell.servers else [])
    if not db.silent:
        with suppress(TimeoutError, ServiceUnavailable):
            report.files, report.database_bytes = await asyncio.wait_for(db.read(_measure), database.CELL_PATIENCE)
            report.answering, report.estimated = True, report.files >= MOST_COUNTED
    return report


async def _measure(tx: Tx) -> tuple[int, int]:
    if (files := await tx.value(SQL.estimated_files)) < MOST_COUNTED:
        files = await tx.value(SQL.files, MOST_COUNTED)
    return files, await tx.value(SQL.size)
