"""Tells by another cell that cell 0's disk has been put back. No cell gets a revision or a claim before cell 0 has it."""

from typing import NamedTuple

from kestrel.catalogue.cells import following, strays
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.ledger import BORN_HERE
from kestrel.model.directory import key_of
from kestrel.model.names import Did

IS_OPEN = "SELECT restored_with IS NULL AND id IN (SELECT id FROM cells) FROM this_cell"
# A backup's names may be of a time that the directory has undone.
NEWEST = f"""SELECT scope, name FROM (SELECT * FROM dids WHERE {BORN_HERE} ORDER BY id DESC LIMIT 1000) newest
    WHERE state <> 'abandoned' AND created_at > (SELECT coalesce(max(began), 'epoch') FROM origins)"""


class Traces(NamedTuple):
    """What a cell has had from cell 0."""

    cell: int
    revision: int
    claims: list[int]


async def traces(tx: Tx) -> Traces | None:
    """None while the cell is joining, or is being restored."""
    if not await tx.value(IS_OPEN):
        return None
    elsewhere = any(cell.id and cell.directory for cell in tx.grid.cells.values())
    names = [] if elsewhere else await tx.rows(NEWEST)
    return Traces(tx.grid.cell, await following.revision(tx), [key_of(Did(*row)) for row in names])


async def lacks(tx: Tx, earlier: Traces) -> bool:
    """In cell 0. One that is being restored is known to lack some."""
    return bool(await tx.value(IS_OPEN)) and (
        await following.revision(tx) < earlier.revision
        or bool(await tx.column(strays.SQL.not_led_to, earlier.claims, earlier.cell))
    )
