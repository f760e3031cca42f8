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
    others: dict[int, list[int]] = dict(map(tuple, await tx.rows(SQL.repay, [*held, *repaid], holder)))
    granted = {}
    for store in held:
        pool, theirs = tx.grid.stores[store].scratch_slots if store in tx.grid.stores else 0, others.get(store, ())
        granted[store] = max(0, min(math.ceil(pool / (len(theirs) + 1)), pool - sum(theirs)))
    tx.defer(SQL.lend, [(store, holder, max(slots, held[store]), LIFE) for store, slots in granted.items()])
    return granted
