"""`kestrel check` for the whole catalogue: each cell's own invariants, and those that hold between cells."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from kestrel.catalogue.audit import check
from kestrel.catalogue.audit.check import SAMPLES, Outcome
from kestrel.catalogue.cells import comparison, lending, strays
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.parts import comparison as parts

COMPARING_AT_ONCE = 4  # Cells, in this process.


async def everything(db: Database) -> list[Outcome]:
    turns = asyncio.Semaphore(COMPARING_AT_ONCE)

    async def of_cell(cell: Database) -> list[Outcome]:
        await cell.read(Tx.now)  # For the grid.
        if not cell.grid.cells:
            return await check.check(cell)
        own, astray = await side_by_side([check.check(cell), strays.find(cell, turns)])
        found = [one._replace(samples=[f"cell {cell.grid.cell}: {text}" for text in one.samples]) for one in own]
        found += astray
        async with turns:
            return found + [Outcome(invariant, *await compare(cell)) for invariant, compare in BETWEEN_CELLS.items()]

    return [
        Outcome(alike[0].invariant, sum(one.breaches for one in alike), _few(s for one in alike for s in one.samples))
        for alike in zip(*(await db.everywhere(of_cell)).values(), strict=False)
    ]


def _few(samples: Iterable[str]) -> list[str]:
    return list(samples)[:SAMPLES]


async def _counted(compare: Callable[[Database], Awaitable[list[str]]], db: Database) -> tuple[int, list[str]]:
    return len(found := await compare(db)), _few(found)


async def _overlent(db: Database) -> list[str]:
    return [] if db.grid.cell else await lending.differences(db)


BETWEEN_CELLS: dict[str, Callable[[Database], Awaitable[tuple[int, list[str]]]]] = {
    "every cell has the grid of cell 0": partial(_counted, comparison.once_level),
    "every part is like its home": partial(_counted, parts.compare),
    "no more is lent than there is": partial(_counted, _overlent),
}
