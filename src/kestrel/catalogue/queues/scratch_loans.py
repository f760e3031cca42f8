"""Divides a store's slots for copies within it among the processes that want some."""

import math
from datetime import timedelta

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx

SQL = statements_beside(__file__)

LIFE = timedelta(seconds=10)


async def renew(tx: Tx, store: int, holder: int, held: int) -> int:
    """The slots that the holder may use from now on. `held` are those that it may be using until it hears that.

    Invariant: no slot is granted while another's record has it.
    """
    await tx.lock(Gate.SCRATCH_LOANS, [store])
    await tx.execute(SQL.repay, store, holder)
    others = await tx.column(SQL.others, store)
    pool = tx.grid.stores[store].scratch_slots if store in tx.grid.stores else 0
    granted = max(0, min(math.ceil(pool / (len(others) + 1)), pool - sum(others)))
    await tx.execute(SQL.lend, store, holder, max(granted, held), LIFE)
    return granted


async def repay(tx: Tx, store: int, holder: int) -> None:
    await tx.lock(Gate.SCRATCH_LOANS, [store])
    await tx.execute(SQL.repay, store, holder)
