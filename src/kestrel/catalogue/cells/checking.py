"""`kestrel check` for the whole catalogue: each cell's own invariants, and those that hold between cells."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from kestrel.catalogue.audit import check
from kestrel.catalogue.audit.check import SAMPLES, Outcome
from kestrel.catalogue.cells import comparison, lending
from kestrel.catalogue.copies import path_cells
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.directory import Directory
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.parts import comparison as parts
from kestrel.model.cells import ID_BITS
from kestrel.model.names import Did

NAMES_A_PAGE = 1000
COMPARING_AT_ONCE = 4  # Cells. All their comparisons lean on cell 0 and the directory.
BORN = """SELECT id, scope, name FROM dids WHERE id > $1 AND id < $2 AND state::text <> 'abandoned'
    ORDER BY id LIMIT $3"""


async def everything(db: Database) -> list[Outcome]:
    turns = asyncio.Semaphore(COMPARING_AT_ONCE)

    async def of_cell(cell: Database) -> list[Outcome]:
        own = await check.check(cell)
        if not cell.grid.cells:
            return own
        found = [one._replace(samples=[f"cell {cell.grid.cell}: {text}" for text in one.samples]) for one in own]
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


async def _strays(db: Database) -> tuple[int, list[str]]:
    """A claim comes before its name and never changes, so no snapshot is needed."""
    cell, count, samples = db.grid.cell, 0, list[str]()
    directory = Directory(db.reach, db.know_of, lambda: db.grid)  # Or these names would push out the process's hints.
    after, end = cell << ID_BITS, ((cell + 1) << ID_BITS) - 1

    async def page(tx: Tx) -> dict[Did, int]:
        return {Did(scope, name): id_ for id_, scope, name in await tx.rows(BORN, after - 1, end, NAMES_A_PAGE)}

    while born := await db.read(page):
        homes = await db.insist(partial(directory.ask, dict.fromkeys(born)))
        wrong = [name for name in born if homes.get(name) != cell]
        told = (
            f"{name} was born in cell {cell}, and the directory says {homes.get(name, 'nothing')}" for name in wrong
        )
        count, samples, after = count + len(wrong), _few([*samples, *told]), max(born.values()) + 1
    return count, samples


async def _stray_paths(db: Database) -> tuple[int, list[str]]:
    count, samples = 0, list[str]()
    async for keys in path_cells.astray(db):
        told = (f"cell {db.grid.cell} has the path with the MD5 {key.path.hex} at store {key.store}" for key in keys)
        count, samples = count + len(keys), _few([*samples, *told])
    return count, samples


BETWEEN_CELLS: dict[str, Callable[[Database], Awaitable[tuple[int, list[str]]]]] = {
    "every cell has the grid of cell 0": partial(_counted, comparison.once_level),
    "every part is like its home": partial(_counted, parts.compare),
    "the directory leads to every name": _strays,
    "the directory leads to every claimed path": _stray_paths,
    "no more is lent than there is": partial(_counted, _overlent),
}
