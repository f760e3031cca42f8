"""What a restored catalogue began with. A later restore tells by it what was changed here, and what only differs."""

import json
from collections.abc import AsyncIterator
from datetime import datetime
from functools import partial
from typing import Any

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring import differences
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced

SQL = statements_beside(__file__)

_OF_NAMES = {"attachment", "detachment", "metadata", "metadata removal", "closing", "reopening", "rule removal"}


async def record(tx: Tx, *, had_clock: bool) -> None:
    """In the backup that has been loaded. It takes a pass over the members, the metadata and the rules."""
    await tx.execute(SQL.add, had_clock)
    await tx.execute("WITH packed AS (DELETE FROM origin_blocks) DELETE FROM origin_facts")
    await tx.execute(SQL.add_facts)


async def begin(tx: Tx) -> None:
    """Just before it is swapped in."""
    await tx.execute(SQL.begin, json.dumps(await differences.grid_of(tx)))


class Fork:
    """A replaced catalogue that was never as the backup is, since it went on from an older one."""

    def __init__(self, catalogue: Replaced, began: datetime, grid: str) -> None:
        self._catalogue, self.began = catalogue, began
        self._grid: dict[tuple[str, ...], Any] = {tuple(thing): value for *thing, value in json.loads(grid)}

    async def own(self, things: AsyncIterator[Lost]) -> AsyncIterator[Lost]:
        """Leaves out those of its differences from the backup that it began with."""
        page: list[Lost] = []
        async for thing in things:
            if thing.kind in _OF_NAMES:
                page.append(thing)
            elif changed := self._in_grid(thing):
                yield changed
            if len(page) == differences.PAGE:
                for changed in await self._among_names(page):
                    yield changed
                page = []
        for changed in await self._among_names(page):
            yield changed

    async def _among_names(self, things: list[Lost]) -> list[Lost]:
        return [Lost(*row) for row in await self._catalogue.read(partial(Tx.for_all, statement=SQL.own, rows=things))]

    def _in_grid(self, thing: Lost) -> Lost | None:
        what, _, how = thing.kind.partition(" ")
        terms = self._grid.get((f"{what} change", thing.name, thing.account))
        if how == "removal":
            return thing if terms else None
        if how == "setup":
            return None if terms else thing
        if how == "change" and terms:
            changed = {key: value for key, value in json.loads(thing.detail).items() if terms.get(key) != value}
            return thing._replace(detail=json.dumps(changed, ensure_ascii=False)) if changed else None
        unset = "none" if what == "quota" else None
        return None if self._grid.get(thing[:3], unset) == thing.detail else thing


async def fork_of(db: Database, replaced: Replaced) -> Fork | None:
    """None if the backup is of that catalogue's own past, so that each difference is a change."""
    ours, theirs = await db.read(_listed), await replaced.read(_listed)
    if not ours or not theirs:
        return None
    *before, (_, taken) = ours
    if theirs[: len(before)] == before and all(taken <= left for _, left in theirs[len(before) :][:1]):
        return None
    return Fork(replaced, theirs[-1][0], await replaced.read(lambda tx: tx.value(SQL.grid)))


async def _listed(tx: Tx) -> list[tuple[datetime, tuple[datetime, ...]]]:
    """For each restore on the way to this catalogue: when it was made, and how far its backup went."""
    if not await tx.value("SELECT to_regclass('origins') IS NOT NULL"):
        return []
    return [(began, tuple(taken)) for began, *taken in await tx.rows(SQL.listed)]
