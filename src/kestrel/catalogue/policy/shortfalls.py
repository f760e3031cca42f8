"""Finds the rules that are stuck for quota or stores, and that deserve another try because something has changed."""

import math
import time
from collections import defaultdict
from collections.abc import Hashable, Mapping
from itertools import zip_longest
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, quotas, rules
from kestrel.decisions.quota.budget import Budget
from kestrel.model.counts import LockStatus
from kestrel.model.grid import Grid
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

PROMPT_TRIES = 4  # In a row, for a little more room. Further ones rest, twice as long each time.
A_TURN = 100  # Rules of one account that are tried before the other accounts' are looked at again.
FIRST_REST, LONGEST_REST = 10.0, 300.0  # Seconds.

# The quota left at each writable store, by clause, id, site, and whether held bytes count.
Room = dict[tuple[int, int, str, bool], float]


class Outlook(NamedTuple):
    room: Room
    unplaced: int  # Bytes.
    tries: int = 0  # In a row, that placed nothing.
    tried_at: float = 0.0

    def is_better_than(self, earlier: "Outlook") -> bool:
        more_room = any(key not in earlier.room or room > earlier.room[key] for key, room in self.room.items())
        return more_room or self.unplaced < earlier.unplaced

    def is_much_better_than(self, earlier: "Outlook") -> bool:
        """It has another store, lacks less, or has come to have room for all that it lacks."""
        enough = any(earlier.room.get(key, -math.inf) < self.unplaced <= room for key, room in self.room.items())
        return enough or not self.room.keys() <= earlier.room.keys() or self.unplaced < earlier.unplaced

    @property
    def rests_until(self) -> float:
        doublings = min(self.tries - PROMPT_TRIES, 10)
        return self.tried_at + (min(FIRST_REST * 2**doublings, LONGEST_REST) if doublings >= 0 else 0)


class Outlooks(NamedTuple):
    accounts: dict[int, Hashable]  # All that the outlooks of an account's rules depend on.
    rules: dict[int, dict[int, Outlook]]  # By account and rule.
    wakes: Mapping[int, float] = {}  # By account: when the first rest ends of its rules that are owed a try.
    queued: Mapping[int, list[int]] = {}  # By account: the hopeful rules that wait for its next turn.


async def hopeful(tx: Tx, earlier: Outlooks) -> tuple[list[int], Outlooks]:
    """The rules whose outlook is better than `earlier` or that have rested long, and the outlooks to pass next time.

    It reads the rules of an account only if something about that account has changed, and none of them is queued.
    """
    summaries = await tx.rows(SQL.short_accounts, LockStatus.UNPLACED)
    budgets = await quotas.budgets_within_reach(tx, (row["account"] for row in summaries))
    now = time.monotonic()
    wakes = {account: moment for account, moment in earlier.wakes.items() if moment > now}
    latest = Outlooks({}, {}, wakes)
    found: dict[int, set[int]] = defaultdict(set)  # By account.
    for account, rested, *totals in summaries:
        limits = tuple((limit.expression, limit.left, limit.held) for limit in budgets[account].limits)
        state = tx.grid.version, limits, *totals
        latest.accounts[account] = earlier.accounts[account] if account in earlier.queued else state
        latest.rules[account] = earlier.rules.get(account, {})
        found[account].update(rested or ())
    woken = earlier.wakes.keys() - wakes.keys()
    changed = [id_ for id_, state in latest.accounts.items() if state != earlier.accounts.get(id_) or id_ in woken]
    latest.rules.update({account: {} for account in changed})
    rooms: dict[Hashable, Room] = {}
    judged = dict.fromkeys(changed, 0)  # The sum of those rules' ids, by account.
    async for row in tx.paced(await tx.rows(SQL.short_rules, LockStatus.UNPLACED, changed) if changed else ()):
        rule = rules.from_row(row)
        before = earlier.rules.get(rule.account, {}).get(rule.id)
        if row["walking"]:
            latest.rules[rule.account].update({rule.id: before} if before else {})
            continue
        judged[rule.account] += rule.id
        if (
            wish := (rule.account, rule.terms.clauses, rule.terms.weight, rule.terms.locked, rule.moves and rule.id)
        ) not in rooms:
            rooms[wish] = _room(rule, tx.grid, budgets[rule.account])
        outlook = Outlook(rooms[wish], row["unplaced"], 1, now)
        if not before or outlook.is_much_better_than(before):
            found[rule.account].add(rule.id)
        elif not outlook.is_better_than(before):
            outlook = outlook._replace(tries=before.tries, tried_at=before.tried_at)
        elif now < before.rests_until:
            outlook, wakes[rule.account] = before, min(wakes.get(rule.account, math.inf), before.rests_until)
        else:
            found[rule.account].add(rule.id)
            outlook = outlook._replace(tries=before.tries + 1 if now < before.rests_until + LONGEST_REST else 1)
        latest.rules[rule.account][rule.id] = outlook
    for account, _, at_rest, _ in summaries:
        if account in judged and judged[account] != (at_rest or 0):  # A walk began between the two readings.
            latest.accounts[account] = None
    lines = {id_: list(dict.fromkeys([*earlier.queued.get(id_, ()), *sorted(own)])) for id_, own in found.items()}
    turns = zip_longest(*(line[:A_TURN] for line in lines.values()))
    queued = {account: line[A_TURN:] for account, line in lines.items() if line[A_TURN:]}
    return [rule for turn in turns for rule in turn if rule], latest._replace(queued=queued)


def _room(rule: Rule, grid: Grid, budget: Budget) -> Room:
    placer = planning.placer_for(rule, grid)
    return {
        (clause, store.id, store.site, with_held): min(
            (limit.left - with_held * limit.held for limit in budget.covering(store.id)), default=-math.inf
        )
        for clause, stores in enumerate(placer.eligible)
        for store in stores.values()
        if store.id in placer.taking
        for with_held in (False, True)
    }
