"""Tells by another cell that the disks of cell 0, or of a directory cell, have been put back.

The directory has every claim before its name is made, and cell 0 has every revision before any other cell.
"""

from datetime import datetime
from functools import partial
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.cells import following, strays
from kestrel.catalogue.copies.path_cells import Key
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.model.cells import ID_BITS
from kestrel.model.directory import holder_of, key_of, mark_of
from kestrel.model.names import Did
from kestrel.model.settings import RESTORED_AT
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

SAMPLE = 1000  # Of a cell's newest names, for each directory cell. Whatever goes back loses the newest.


class Share(NamedTuple):
    """The claims that one cell must have."""

    cell: int
    holders: list[int]  # All cells among which the keys are shared out.
    since: WallTime | None  # Its last restore. Older names may be of a time that this has undone.


class Traces(NamedTuple):
    """What a cell has had from that one."""

    cell: int
    restored_at: datetime | None
    place: following.Place
    claims: list[int]
    rule_ids: list[UUID]
    paths: list[Key]


async def share_of(first: Database, cell: int) -> Share:
    holders = await first.read(lambda tx: tx.value(SQL.holders))
    return Share(cell, holders, await first.cell(cell).read(lambda tx: tx.value(SQL.last_restore)))


async def traces(db: Database, share: Share) -> Traces:
    place, cell = await db.read(following.place), db.grid.cell
    found = Traces(cell, db.grid[RESTORED_AT], place, [], [], [])
    if share.cell not in share.holders:
        return found

    def is_its(name: Did | UUID) -> bool:
        return str(name).isprintable() and holder_of(key_of(name), share.holders) == share.cell

    def since(tx: Tx) -> datetime | None:
        return share.since and tx.grid.timeline.from_wall(share.since)

    async def newest(tx: Tx, statement: str, below: int, most: int) -> list[asyncpg.Record]:
        return await tx.rows(statement, cell << ID_BITS, below, most, since(tx))

    below = end = (cell + 1) << ID_BITS
    # Names in a series share a directory cell, so the newest may all be another's.
    while len(found.claims) < SAMPLE and (
        rows := await db.read(partial(newest, statement=SQL.names, below=below, most=SAMPLE))
    ):
        names = (Did(row["scope"], row["name"]) for row in rows if row["claimed"])
        found.claims.extend(map(key_of, filter(is_its, names)))
        below = rows[-1]["id"]
    rows = await db.read(partial(newest, statement=SQL.rule_ids, below=end, most=SAMPLE * len(share.holders)))
    found.rule_ids.extend(id_ for (id_,) in rows if mark_of(id_) is None and is_its(id_))
    found.paths.extend(Key(*row) for row in await db.read(lambda tx: tx.rows(SQL.paths, share.cell, since(tx))))
    return found


async def lacks(tx: Tx, theirs: Traces) -> bool:
    """In the share's cell, after those were read. A cell that has missed a restore may be the one that went back."""
    date = tx.grid[RESTORED_AT]
    if await tx.value(SQL.is_closed) or (date and (not theirs.restored_at or theirs.restored_at < date)):
        return False
    return bool(
        await tx.column(strays.SQL.not_led_to, theirs.claims, theirs.cell)
        or await tx.for_all(SQL.unclaimed_rule_ids, [(key_of(id_), str(id_)) for id_ in theirs.rule_ids])
        or (not tx.grid.cell and await following.revision(tx) < theirs.place.revision)
        or (not tx.grid.cell and await following.has_parted_from(tx, theirs.place))
        or await _lacks_paths(tx, theirs.paths)
    )


async def _lacks_paths(tx: Tx, paths: list[Key]) -> bool:
    """Their rows are made in crossings, which may have committed in the other cell and not yet here."""
    undecided = await verdicts.prepared(tx.connection)
    if (unlisted := await tx.for_all(SQL.unlisted_paths, paths)) and undecided:
        raise Retry("a crossing may yet bring the row of a path")
    return bool(unlisted)
