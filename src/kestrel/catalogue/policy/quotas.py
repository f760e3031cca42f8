"""Quota: the bytes that an account pays for (`decisions.payers`) and its reservations, against its limits.

A transaction plans on a reading that it takes without a lock. Only at its end, and only if it made a new charge
under a finite limit, does it lock the account and read again.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx
from kestrel.catalogue.policy import planning
from kestrel.decisions.budget import Budget, Limit

SQL = statements_beside(__file__)


async def budgets(tx: Tx, accounts: Iterable[int], *, with_held: bool = False) -> dict[int, Budget]:
    """`with_held` also counts the uploads and last copies that no lock pays for, as uploads must."""
    found = {}
    accounts, any_store = list(set(accounts)), next(iter(tx.grid.stores), 0)
    for account, name, limits, usage in await tx.rows(SQL.budgets, accounts, with_held, any_store) if accounts else ():
        covering = [
            Limit(expression, tx.grid.index.matching(expression), math.inf if size is None else size)
            for expression, size in limits
        ]
        found[account] = Budget(name, covering, dict(usage))
    return found


async def confirm(
    tx: Tx, planned_on: Mapping[int, Budget], charged: Collection[tuple[int, int]], *, with_held: bool = False
) -> None:
    """Invariant: no transaction that charges an account at a store commits with a limit on that store exceeded.

    Call it last, once the charges are written. The lock is held until the commit, so the next charger sees them.
    """
    limited = [(account, store) for account, store in charged if planned_on[account].room(store) < math.inf]
    if len(limited) < len(charged):
        await planning.keep_grid(tx)  # An account's first limit raises the grid's version.
    if not limited:
        return
    tx.defer_lock(Gate.ACCOUNT, (account for account, _ in limited))
    await tx.flush()
    current = await budgets(tx, (account for account, _ in limited), with_held=with_held)
    if any(current[account].room(store) < 0 for account, store in limited):
        raise Retry("another change took the quota first")


async def reserve(tx: Tx, rows: Iterable[tuple[int, int, int, int]]) -> None:
    """Each row is a rule, a store, an account and a number of bytes."""
    tx.defer(SQL.reserve, (row for row in rows if row[3]))


async def reserved(tx: Tx, rules: Collection[int]) -> dict[int, dict[int, int]]:
    found: dict[int, dict[int, int]] = defaultdict(dict)
    for rule, store, size in await tx.rows(SQL.reserved, list(rules)) if rules else ():
        found[rule][store] = size
    return found


async def draw(tx: Tx, drawn: Mapping[tuple[int, int], int]) -> None:
    """Turns reservations, by rule and store, into the locks that this transaction made."""
    if len(await tx.for_all(SQL.draw, sorted((*key, size) for key, size in drawn.items()))) < len(drawn):
        raise Retry("a reservation was used up meanwhile")


async def cancel_reservations(tx: Tx, rules: Collection[int]) -> list[tuple[int, int]]:
    """Returns the stores and bytes that were still reserved."""
    return [(store, size) for store, size in await tx.rows(SQL.cancel, list(rules))]
