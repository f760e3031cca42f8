"""Checks that every cell has cell 0's grid."""

import asyncio
import json
import time
from functools import partial

from kestrel.catalogue.cells import following
from kestrel.catalogue.cells.sides import COPIED
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import PATIENCE, Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import Conflict, ServiceUnavailable

Rows = dict[tuple[str, str], dict[str, object]]  # By table and key.

_RIGHTS = "SELECT account, kind, serial FROM rights_given WHERE kind NOT IN ('files', 'collections')"


async def differences(db: Database) -> list[str]:
    """A cell at another revision is named as that. Moments are by each cell's clock, so only their presence counts."""
    await db.refresh_grid()
    if not db.grid.cells:
        return []
    (latest, wanted), *others = await asyncio.gather(*map(partial(_grid_of, db), db.grid.cells))
    found = []
    for cell, (revision, rows) in zip(list(db.grid.cells)[1:], others, strict=True):
        if revision != latest:
            found.append(f"Cell {cell} is at revision {revision}, and cell 0 at {latest}.")
        else:
            found += _unlike(cell, rows, wanted)
    return found


async def once_level(db: Database) -> list[str]:
    """Where this cell differs at one revision. A cell that is merely behind catches up first."""
    if not (cell := db.grid.cell):
        return []
    first, give_up = db.cell(0), time.monotonic() + PATIENCE
    while time.monotonic() < give_up:
        async with first.snapshot() as theirs:
            latest = await following.revision(theirs)
            try:
                with for_everyone(queue=False):  # The snapshots may have cell 0's last connections.
                    await following.catch_up(db, first, latest)
            except Conflict as gap:
                return [gap.message]
            async with db.snapshot() as ours:
                if (revision := await following.revision(ours)) == latest:
                    return _unlike(cell, await _rows(ours), await _rows(theirs))
        if revision > (latest := await first.read(following.revision)):
            return [f"Cell {cell} is at revision {revision}, and cell 0 at {latest}."]
    raise ServiceUnavailable(f"The grid changed too often to compare cell {cell}'s. It is safe to try again.")


def _unlike(cell: int, rows: Rows, wanted: Rows) -> list[str]:
    found = []
    for name in sorted(name for name in wanted.keys() | rows.keys() if wanted.get(name) != rows.get(name)):
        if name in wanted and name in rows:
            how = f"has another {', '.join(key for key in rows[name] if rows[name][key] != wanted[name][key])} in"
        else:
            how = "lacks" if name in wanted else "alone has"
        found.append(f"Cell {cell} {how} {' '.join(name)}.")
    return found


async def _grid_of(db: Database, cell: int) -> tuple[int, Rows]:
    async with db.cell(cell).snapshot() as tx:
        return await following.revision(tx), await _rows(tx)


async def _rows(tx: Tx) -> Rows:
    rows: Rows = {("rights_given", f"{one} {kind}"): {"serial": serial} for one, kind, serial in await tx.rows(_RIGHTS)}
    for name, table in COPIED.items():
        for text in await tx.column(table.export):
            row = json.loads(text)["becomes"]
            key = " ".join(str(row[column]) for column in table.key)
            rows[name, key] = row | {column: row[column] is not None for column in table.moments}
    return rows
