"""Which cells may have an adopted file with some content, so that a deletion need not ask them all for links.

The rows lie in `path_cells`, under the negated cell in place of a store, and are vouched for as a path's are. None is
ever removed. Cell 0 has none, and is always asked. So is a cell until it has *entered* all its claims in this era.
"""

import asyncio
from collections.abc import Collection, Iterable
from functools import partial
from uuid import UUID

from kestrel.catalogue.copies.path_cells import BEFORE_ALL, PAGE, SQL, Key, at, key_of, shares_of
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.directory import require_vouched
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.grid import Grid
from kestrel.model.settings import RESTORED_AT, TAKEN_OVER_AT

Content = tuple[int, int]  # A size and an Adler-32.

_PAUSES = 0.005, 0.02, 0.1  # Seconds, for which prepared branches are waited out.


def _key(content: Content, cell: int = 0) -> Key:
    return key_of(-cell, "{} {}".format(*content))


def _era(grid: Grid) -> str:
    """After either, the directory may lack rows."""
    return f"{grid.settings.get(RESTORED_AT.key)} {grid.settings.get(TAKEN_OVER_AT.key)}"


async def note(tx: Tx, contents: Iterable[Content]) -> None:
    """In the transaction that makes claims with these contents in its cell."""
    if not (cell := tx.grid.cell) or tx.grid.mixed or not (keys := {_key(content, cell) for content in contents}):
        return
    assert tx.crossing
    for keeper, share in shares_of(keys, await tx.crossing.directory.cells(claiming=True)).items():
        await require_vouched(register := await at(tx, keeper))
        if (added := await register.for_all(SQL.note_contents, share)) and keeper != cell:
            await tx.execute(SQL.note_newest, *added[0], keeper)


async def _leads(tx: Tx, keys: list[UUID]) -> dict[UUID, list[int]] | None:
    """None if that is not known. A claim shows in its cell while its row here may still be only prepared."""
    [(awaited, prepared)] = await tx.rows(SQL.unsettled, None)
    for pause in _PAUSES:
        if prepared:
            await asyncio.sleep(pause)
            [(_, prepared)] = await tx.rows(SQL.unsettled, prepared)
    return None if prepared or awaited is not None else dict(map(tuple, await tx.last_rows(SQL.content_cells, keys)))


async def _not_entered(tx: Tx) -> set[int]:
    return {0, *tx.grid.cells} - {*await tx.column(SQL.entered, _era(tx.grid))}


async def locate(db: Database, contents: Collection[Content]) -> dict[Content, set[int]]:
    """The only cells that can have a claim with each."""
    first, keys = db.cell(0), {_key(content): content for content in contents}
    always = await first.read(_not_entered)
    found = {content: set(always) for content in contents}
    if always >= first.grid.cells.keys():
        return found

    async def ask(keeper: int, share: list[Key]) -> None:
        leads = await first.cell(keeper).read(partial(_leads, keys=[key.path for key in share]))
        for key in share:
            found[keys[key]].update(first.grid.cells if leads is None else leads[key.path])

    shares = shares_of(keys, await first.insist(partial(first.directory.cells, claiming=False)))
    await side_by_side(map(ask, shares, shares.values()))
    await first.know_of(set[int]().union(*found.values()))
    return found


class Entering:
    """Gives rows to the claims that a cell had before the upgrade was final, or before a restore."""

    def __init__(self, db: Database) -> None:
        self._db, self._era = db, ""
        self._after: Key | None = None

    async def step(self) -> bool:
        """Returns whether more is to be done."""
        db, cell = self._db, self._db.grid.cell
        if cell and not db.grid.mixed and (era := _era(db.grid)) != self._era:
            done = cell in await db.cell(0).read(lambda tx: tx.column(SQL.entered, era))
            self._era, self._after = era, None if done else BEFORE_ALL
        if not (after := self._after):
            return False
        rows = await db.read(lambda tx: tx.rows(SQL.contents_after, *after, PAGE))
        if contents := [(size, adler32) for _, _, size, adler32 in rows if size is not None and adler32 is not None]:
            await db.run(partial(note, contents=contents))
        if len(rows) < PAGE:
            await db.cell(0).run(lambda tx: tx.execute(SQL.note_entered, cell, self._era))
        self._after = Key(*rows[-1][:2]) if len(rows) == PAGE else None
        return bool(self._after)
