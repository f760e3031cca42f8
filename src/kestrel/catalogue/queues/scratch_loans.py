"""Divides a store's slots for copies within it among the processes that want some."""

import math
from collections.abc import Collection, Mapping
from datetime import timedelta

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx

SQL = statements_beside(__file__)

LIFE = timedelta(seconds=10)


async def renew(tx: Tx, holder: int, held: Mapping[int, int], repaid: Collection[int] = ()) -> dict[int, int]:
    """By store, the slots that the holder may use from now on. It may be using those `held` until it hears that.

    Invariant: no slot is granted while another's record has it.
    """
    await tx.lock(Gate.SCRATCH_LOANS, [*held, *repaid])
    found = {store: (theirs, had) for store, theirs, had in await tx.rows(SQL.repay, [*held, *repaid], holder)}
    granted = {}
    for store in held:
        pool = tx.grid.stores[store].scratch_slots if store in tx.grid.stores else 0
        theirs, had = found.get(store, ((), False))
        rounded = math.floor if had and 0 in theirs else math.ceil  # Or one that has none might never get any.
        granted[store] = max(0, min(rounded(pool / (len(theirs) + 1)), pool - sum(theirs)))
    tx.defer(SQL.lend, [(store, holder, max(slots, held[store]), LIFE) for store, slots in granted.items()])
    return granted
