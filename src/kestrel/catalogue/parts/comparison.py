"""Compares each part with its home."""

from datetime import timedelta
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.parts import rows
from kestrel.model.cells import home_of

PAGE = 200
# This cell's parts of others' collections, and its own collections that have parts.
NEXT = """(SELECT id FROM collections WHERE id > $1 AND id >> 48 <> $3 ORDER BY id LIMIT $2)
    UNION (SELECT DISTINCT collection FROM parts WHERE collection > $1 ORDER BY collection LIMIT $2)
    ORDER BY 1 LIMIT $2"""
LIVE = "SELECT id FROM live_dids($1::bigint[])"
ORPHANS = """SELECT child, parent FROM links
    WHERE child = ANY($1::bigint[]) AND NOT EXISTS (SELECT FROM live_did(parent) OFFSET 0)"""


async def compare(db: Database) -> list[str]:
    """What is wrong with the spread collections that this cell has. Moments may differ, as the clocks do."""
    found, after = [], 0
    while ids := await db.read(partial(_next, after=after)):
        found += await db.run(partial(_compare, ids=ids))
        after = ids[-1]
    return found


async def _next(tx: Tx, after: int) -> list[int]:
    return await tx.column(NEXT, after, PAGE, tx.grid.cell)


async def _compare(tx: Tx, ids: list[int]) -> list[str]:
    cells = await parts.at_rest(tx, ids)
    live = await tx.column(LIVE, ids)
    found = [
        f"Cell {home_of(id_)} does not list the part of {id_} in cell {tx.grid.cell}."
        for id_ in live
        if id_ not in cells.get(tx, ())
    ]
    at_home = {id_ for id_ in live if parts.is_home(tx, id_)}
    for part, own in cells.items():
        if part is not tx and (shared := at_home.intersection(own)):
            found += await _differences(tx, part, shared)
    lacking = await tx.rows(ORPHANS, live)
    return found + [f"Cell {tx.grid.cell} has {child}, but not its container {parent}." for child, parent in lacking]


async def _differences(home: Tx, part: Tx, ids: set[int]) -> list[str]:
    found = []
    for one in await rows.differences(home, part, rows.SHARED, ids):
        for row in *one.differing(within=timedelta.max), *one.gone:
            key = tuple(row[name] for name in one.table.key.split())
            ours, theirs = one.home.get(key), one.part.get(key)
            # A part asks for a placement when it needs one. An order that 0.4 queued comes with the next change.
            if theirs or one.table not in (rows.PLACEMENTS, rows.QUEUED):
                found.append(f"{one.table.name}: cell {home.grid.cell} has {ours}, cell {part.grid.cell} {theirs}.")
    return found
