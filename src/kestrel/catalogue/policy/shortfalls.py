"""Finds the rules that are stuck for quota or stores, and that deserve another try because something has changed."""

import math
from collections.abc import Hashable
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, quotas, rules
from kestrel.decisions.budget import Budget
from kestrel.model.counts import LockStatus
from kestrel.model.grid import Grid
from kestrel.model.rules import Terms

SQL = statements_beside(__file__)

# The quota left at each writable store, by clause, id, site, and whether held bytes count.
Room = dict[tuple[int, int, str, bool], float]


class Outlook(NamedTuple):
    room: Room
    unplaced: int  # Bytes.

    def is_better_than(self, earlier: "Outlook") -> bool:
        more_room = any(key not in earlier.room or room > earlier.room[key] for key, room in self.room.items())
        return more_room or self.unplaced < earlier.unplaced


class Outlooks(NamedTuple):
    accounts: dict[int, Hashable]  # All that the outlooks of an account's rules depend on.
    rules: dict[int, dict[int, Outlook]]  # By account and rule.


async def hopeful(tx: Tx, earlier: Outlooks) -> tuple[list[int], Outlooks]:
    """The rules whose outlook is better than `earlier` or that have rested long, and the outlooks to pass next time.

    It reads the rules of an account only if something about that account has changed.
    """
    summaries = await tx.rows(SQL.short_accounts, LockStatus.UNPLACED)
    budgets = await quotas.budgets(tx, (row["account"] for row in summaries))
    latest = Outlooks({}, {})
    found: set[int] = set()
    for account, rested, *totals in summaries:
        limits = tuple((limit.expression, limit.left, limit.held) for limit in budgets[account].limits)
        latest.accounts[account] = tx.grid.version, limits, *totals
        latest.rules[account] = earlier.rules.get(account, {})
        found.update(rested or ())
    changed = [account for account, state in latest.accounts.items() if state != earlier.accounts.get(account)]
    latest.rules.update({account: {} for account in changed})
    rooms: dict[Hashable, Room] = {}
    for row in await tx.rows(SQL.short_rules, LockStatus.UNPLACED, changed) if changed else ():
        rule = rules.from_row(row)
        before = earlier.rules.get(rule.account, {}).get(rule.id)
        if row["walking"]:
            latest.rules[rule.account].update({rule.id: before} if before else {})
            continue
        if (wish := (rule.account, rule.terms.clauses, rule.terms.weight)) not in rooms:
            rooms[wish] = _room(rule.terms, tx.grid, budgets[rule.account])
        outlook = latest.rules[rule.account][rule.id] = Outlook(rooms[wish], row["unplaced"])
        if not before or outlook.is_better_than(before):
            found.add(rule.id)
    return sorted(found), latest


def _room(terms: Terms, grid: Grid, budget: Budget) -> Room:
    return {
        (clause, store.id, store.site, with_held): min(
            (limit.left - with_held * limit.held for limit in budget.covering(store.id)), default=-math.inf
        )
        for clause, stores in enumerate(planning.placer_for(terms, grid).eligible)
        for store in stores.values()
        if store.takes_rules
        for with_held in (False, True)
    }
