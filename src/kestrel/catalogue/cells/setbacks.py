"""Tells by another cell that cell 0's disk has been put back. Cell 0 has every revision and claim before any other."""

from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.cells import following, strays
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.ledger import BORN_HERE
from kestrel.model.directory import key_of
from kestrel.model.names import Did
from kestrel.model.settings import RESTORED_AT

IS_OPEN = "SELECT restored_with IS NULL AND id IN (SELECT id FROM cells) FROM this_cell"
# Names from before a restore may be of a time that it has undone in the directory.
NEWEST = f"""SELECT scope, name FROM (SELECT * FROM dids WHERE {BORN_HERE} ORDER BY id DESC LIMIT 1000) newest
    WHERE state <> 'abandoned' AND created_at > (SELECT greatest(max(began), $1::timestamptz, 'epoch') FROM origins)"""


class Traces(NamedTuple):
    """What a cell has had from cell 0."""

    cell: int
    restored_at: datetime | None
    revision: int
    claims: list[int]


async def traces(tx: Tx) -> Traces | None:
    """None while the cell is joining, or is being restored."""
    if not await tx.value(IS_OPEN):
        return None
    date, elsewhere = tx.grid[RESTORED_AT], any(cell.id and cell.directory for cell in tx.grid.cells.values())
    names = [] if elsewhere else await tx.rows(NEWEST, date and tx.grid.timeline.from_wall(date))
    return Traces(tx.grid.cell, date, await following.revision(tx), [key_of(Did(*row)) for row in names])


async def lacks(tx: Tx, theirs: Traces) -> bool:
    """In cell 0, after those were read. A cell that has missed a restore may be the one that went back."""
    date = tx.grid[RESTORED_AT]
    if not await tx.value(IS_OPEN) or (date and (not theirs.restored_at or theirs.restored_at < date)):
        return False
    unclaimed = await tx.column(strays.SQL.not_led_to, theirs.claims, theirs.cell)
    return bool(unclaimed) or await following.revision(tx) < theirs.revision
