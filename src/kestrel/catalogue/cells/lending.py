"""Lends allowances before they are needed, and checks that they add up. Work that lacks one borrows by itself."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from kestrel.catalogue.db import allowances
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.funds import Fund, Key

SQL = statements_beside(__file__)

AT_ONCE = 100  # Funds. Their payers' charges wait meanwhile, in every cell.


class Lender:
    """The steward's step. Without it, a first charge after a change would need every cell."""

    def __init__(self, db: Database) -> None:
        self._db, self._done = db, 0

    async def renew_lapsed(self) -> None:
        await self._db.refresh_grid()
        if self._db.grid.cells and (version := self._db.grid.version) != self._done:
            await _renew(self._db, await self._db.read(_lapsed))
            self._done = version


async def anew(db: Database) -> None:
    """After a restore of any cells, once all have the same grid and before the restored ones take calls.

    The others go on charging, so each allowance stays until a new one takes its place.
    """
    await db.refresh_grid()
    if db.grid.cells:
        lent = await db.everywhere(lambda each: each.run(lambda tx: tx.rows(SQL.terms), long=True))
        keys = {(row[0], row[1]) for rows in lent.values() for row in rows}
        await _renew(first := db.cell(0), sorted(keys.union(await first.read(_lapsed))))


async def _lapsed(tx: Tx) -> list[Key]:
    """Cell 0 sees to the limits. Each cell sees to the capacities, since it reads the stores' reports for itself."""
    grid = tx.grid
    funds = [Fund.of_store(store) for store in grid.stores.values() if store.limit is not None]
    funds += [] if grid.cell else [Fund.of_limit(grid, *row) async for row in tx.paced(await tx.rows(SQL.limits))]
    lent = {(row[0], row[1]): row[2:] for row in await tx.rows(SQL.terms) if row[0] < 0 or not grid.cell}

    def stands(fund: Fund) -> bool:
        stores, whole, cells, provisional = lent[fund.key]
        same = fund.stores == (None if stores is None else tuple(stores))
        return same and cells == len(grid.cells) and whole <= fund.whole and not provisional

    keys = {fund.key for fund in funds} | lent.keys()
    return sorted(keys - {fund.key for fund in funds if fund.key in lent and stands(fund)})


async def _renew(db: Database, keys: Sequence[Key]) -> None:
    for start in range(0, len(keys), AT_ONCE):
        await db.run(partial(allowances.renew, keys=keys[start : start + AT_ONCE]))


async def differences(db: Database) -> list[str]:
    """It may run beside any work: what seems wrong at a first look is read again under the payers' locks."""
    await db.refresh_grid()
    if not db.grid.cells:
        return []
    seen = await db.everywhere(lambda each: each.run(lambda tx: tx.rows(SQL.allowances, None), long=True))
    doubtful, found = sorted({payer for payer, _ in _faults(seen)}), []
    for start in range(0, len(doubtful), AT_ONCE):
        found += await db.run(partial(_differences_at_rest, payers=doubtful[start : start + AT_ONCE]))
    return found


async def _differences_at_rest(tx: Tx, payers: Collection[int]) -> list[str]:
    seen = {}
    for there in await tx.everywhere():
        await there.execute(allowances.SQL.lock, payers)
        seen[there.grid.cell] = await there.rows(SQL.allowances, payers)
    return [fault for _, fault in _faults(seen)]


def _faults(seen: Mapping[int, Sequence[Any]]) -> Iterator[tuple[int, str]]:
    lent: dict[Key, dict[int, Any]] = defaultdict(dict)
    for cell, rows in seen.items():
        for row in rows:
            lent[row["payer"], row["expression"]][cell] = row
    for (payer, expression), own in lent.items():
        name = f"store {-payer}" if payer < 0 else f"the limit of account {payer} on {expression}"
        for cell, (*_, size, drawn) in own.items():
            if drawn > size:
                yield payer, f"Cell {cell} has drawn {drawn} bytes on {name}, and is allowed {size}."
        first, total = own[min(own)], sum(row["bytes"] for row in own.values())
        alike = first["provisional"] or all(row[2:5] == first[2:5] for row in own.values())
        if len(own) != first["cells"] or not alike:
            yield payer, f"The cells' allowances of {name} were not lent together."
        elif total != first["whole"]:
            yield payer, f"The allowances of {name} add up to {total} bytes, and not to {first['whole']}."
