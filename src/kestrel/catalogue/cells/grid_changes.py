"""Changes stores, settings, keys, accounts, scopes, limits, subscriptions or drains, from any cell.

With one cell, each function here is just `Database.run`.
"""

import asyncio
from contextlib import suppress
from functools import partial
from typing import TypeVar

from kestrel.catalogue.cells import following
from kestrel.catalogue.db import database
from kestrel.catalogue.db.connections import BORROWER
from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.model.errors import ServiceUnavailable

T = TypeVar("T")

_CROSSING = """SELECT revision, set_config('kestrel.in_all_cells', 'on', true) FROM this_cell
    WHERE current_setting('kestrel.revising', true) = 'on' AND is_crossing(revision)"""


async def make(db: Database, work: Work[T], *, actor: str | None = None, long: bool = False) -> T:
    """Runs `work` in cell 0, and returns once all cells have its changes.

    If one is away, that is a 503 which names it, and the change holds in the others. A repeat waits for it again.
    """
    outcome = await (await _first(db)).run(partial(whole, work=work), actor=actor, long=long)
    await spread(db)
    return outcome


async def note(db: Database, work: Work[T]) -> T:
    """For what a daemon has found. It waits only for its own cell, and leaves the others to their stewards."""
    first = await _first(db)
    outcome = await first.run(partial(whole, work=work))
    if first is not db:
        await following.catch_up(db, first, await first.read(following.revision))
    return outcome


async def spread(db: Database) -> None:
    """Returns once all cells have whatever cell 0 has committed."""
    if not (first := db.cell(0)).grid.cells:
        return
    wanted = await first.read(following.revision)
    others = [cell for cell in first.grid.cells if cell]
    outcomes = await asyncio.gather(*(_reaches(first, cell, wanted) for cell in others), return_exceptions=True)
    for failure in outcomes:
        if isinstance(failure, BaseException):
            raise failure
    if away := [cell for cell, reached in zip(others, outcomes, strict=True) if not reached]:
        raise ServiceUnavailable(
            f"The change is saved, but has not reached cell {', '.join(map(str, away))}. It holds in the others, "
            "and will there as soon as it answers. It is safe to try again.",
            cell=away[0],
        )


async def _first(db: Database) -> Database:
    if not db.grid.version:  # It does not know yet which cell it is in.
        await db.read(following.revision)
    return db.cell(0)


async def _reaches(first: Database, cell: int, wanted: int) -> bool:
    """It waits for as long as a failover takes, which a read alone does not."""
    with suppress(TimeoutError):
        async with asyncio.timeout(database.CELL_PATIENCE):
            while True:
                with suppress(ServiceUnavailable):
                    await following.catch_up(first.cell(cell), first, wanted)
                    return True
                if BORROWER.get() or not first.cell(cell).silent:  # A call has waited for as long as its client likes.
                    break
                await asyncio.sleep(0.1)
    return False


async def whole(tx: Tx, work: Work[T]) -> T:
    """A change that needs all cells at once is made in each, as a crossing."""
    if not tx.grid.cells:
        return await work(tx)
    async with tx.impatient():
        outcome = await work(tx)
    if revision := await tx.value(_CROSSING):
        if revision != tx.grid.revision + 1:
            raise Retry("a cell may have been added meanwhile")
        page = await following.changes(tx, revision)
        for each in await tx.everywhere():
            if each is not tx:
                await following.apply(each, page)
    return outcome
