"""Quota: the bytes that an account pays for (`decisions.payers`) and its reservations, against its limits.

A transaction plans on a reading that it takes without a lock. Only as it commits, and only if it made a new
charge under a finite limit, is the account locked and read again.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.policy import planning
from kestrel.decisions.budget import Budget, Limit
from kestrel.decisions.locking import Purse
from kestrel.decisions.plans import Plan
from kestrel.decisions.reservations import Counted, Joinings
from kestrel.model import counts
from kestrel.model.files import File
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

ROOMY = 0.75  # Of a limit. The catalogue lets charges share a lock up to 0.875, so they are seldom planned again.


def budgets(tx: Tx, accounts: Iterable[int], *, with_held: bool = False) -> Question[dict[int, Budget]]:
    """`with_held` also counts the uploads and last copies that no lock pays for, as uploads must.

    Otherwise those are only noted, since a rule may take them over: see `Budget.weigh`.
    """

    def answer(rows: Sequence[Any]) -> dict[int, Budget]:
        found = {}
        for account, name, limits, usage, held, spare in rows:
            covering = [
                Limit(expression, tx.grid.index.matching(expression), math.inf if size is None else size)
                for expression, size in limits
            ]
            found[account] = Budget(name, covering, dict(usage))
            found[account].set_held(dict(held), dict(spare))
        return found

    return Question(tx, answer, SQL.budgets, list(set(accounts)), with_held, next(iter(tx.grid.stores), 0))


async def confirm(
    tx: Tx,
    planned_on: Mapping[int, Budget],
    charged: Collection[tuple[int, int]],
    *,
    with_held: bool = False,
    beside_held: bool = False,
) -> None:
    """Invariant: no transaction that charges an account at a store commits with a limit on that store exceeded.

    The server locks the accounts and judges again as it commits. So the busiest account, which is in nearly every
    batch, is never locked while a process thinks. Small charges far from a limit share the lock.

    `beside_held` is for locks that were weighed against held bytes, and budgets that have them charged. Some of those
    bytes were excused, so the sum with them may pass the limit, but only by as much as was foreseen.
    """
    relied_on = {}
    gained: dict[int, Counter[int]] = defaultdict(Counter)  # Held bytes, by account and store.
    for (kind, account, store), (_, size) in tx.counts.items() if beside_held and charged else ():
        if kind in (counts.Counter.HELD, counts.Counter.FRESH):
            gained[account][store] += size
    for account, store in charged:
        budget = planned_on[account]
        if budget.room(store) == math.inf:
            await planning.keep_grid(tx)  # An account's first limit raises the grid's version.
            continue
        for limit in budget.covering(store):
            foreseen = limit.used + (limit.held + limit.under(gained[account]) if beside_held else 0)
            excess = int(max(0, foreseen - limit.bytes)) if beside_held else 0
            check = relied_on[account, limit.expression, False] = {
                "account": account,
                "expression": limit.expression,
                "stores": None if limit.expression == "*" else limit.stores,
                "with_held": with_held or beside_held,
                "excess": excess,
                "roomy": foreseen <= ROOMY * limit.bytes,
                "known": [limit.expression for limit in budget.limits],
            }
            if excess:
                relied_on[account, limit.expression, True] = check | {"with_held": False, "excess": 0}
    tx.charges += relied_on.values()


async def reserve(tx: Tx, rule: int, account: int, plan: Plan) -> None:
    tx.added[account] += sum(plan.cost.values())
    tx.defer(SQL.reserve, ((rule, store, account, size, plan.counted) for store, size in plan.cost.items() if size))


async def purse(tx: Tx, rules: Collection[Rule], held: Mapping[int, File]) -> Purse:
    """The means to pay for these rules' locks on these files."""
    if not rules:
        return Purse({}, {}, Joinings({}))
    found = await budgets(tx, (rule.account for rule in rules))
    # With no limit it does not matter what a reservation is spent on.
    limited = [rule.id for rule in rules if any(limit.bytes < math.inf for limit in found[rule.account].limits)]
    datasets = set[int]().union(*{file.datasets for file in held.values()})
    [(sizes, plans, members, links)] = await tx.rows(
        SQL.reserved, [rule.id for rule in rules], limited, list(held) if limited else [], datasets
    )
    reserved: dict[int, dict[int, int]] = defaultdict(dict)
    for rule, store, size in sizes:
        reserved[rule][store] = size
    counted = {}
    for rule, upto, running, own, writer_of_did in plans:
        # A plan saw its own DID. If it seems not to have, the rows were written anew, as by a restore from a dump.
        if (plan := Counted(upto, frozenset(running), own)).saw(writer_of_did or 0):
            counted[rule] = plan
    return Purse(found, reserved, Joinings(counted, members, links))


async def draw(tx: Tx, drawn: Mapping[tuple[int, int], int]) -> None:
    """Turns reservations, by rule and store, into the locks that this transaction made."""
    if len(await tx.for_all(SQL.draw, sorted((*key, size) for key, size in drawn.items()))) < len(drawn):
        raise Retry("a reservation was used up meanwhile")


async def cancel_reservations(tx: Tx, rules: Collection[int]) -> tuple[dict[int, int], str | None]:
    """Returns, for one rule, the bytes that were still reserved at each store, and its plan's `counted`."""
    rows = await tx.rows(SQL.cancel, list(rules))
    return {store: size for store, size, _ in rows}, rows[0]["counted"] if rows else None


async def count_anew(tx: Tx) -> None:
    """After a dump has been loaded, which wrote every row anew: the reservations are for the files that are there."""
    await tx.execute(SQL.count_anew)
