"""Quota: the bytes that an account pays for (`decisions.payers`) and its reservations, against its limits.

A transaction plans on a reading that it takes without a lock. Only as it commits, and only if it made a new
charge under a finite limit, is the account locked and read again.

With several cells it plans on its own cell's use, and its commit is judged by that cell's allowance. Only if the
charge may not fit is the work repeated on the use in all cells: see `db.allowances`.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Generator, Iterable, Mapping, Sequence
from functools import partial
from itertools import product
from typing import Any, NamedTuple

from kestrel.catalogue.db import allowances
from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import placements, planning
from kestrel.catalogue.policy.limits import standings_here
from kestrel.decisions.files.locking import Purse
from kestrel.decisions.placing.plans import Plan
from kestrel.decisions.quota.budget import Budget, Limit
from kestrel.decisions.quota.reservations import Counted, Joinings, Piece, apportion
from kestrel.model import counts
from kestrel.model.files import File
from kestrel.model.funds import Claim, Fund
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

ROOMY = 0.75  # Of a limit. The catalogue lets charges share a lock up to 0.875, so they are seldom planned again.


def budgets(
    tx: Tx, accounts: Iterable[int], *, with_held: bool = False, whole: bool = False
) -> Question[dict[int, Budget]]:
    """`with_held` also counts the uploads and last copies that no lock pays for, as uploads must.

    Otherwise those are only noted, since a rule may take them over: see `Budget.weigh`.
    With `whole`, and outside `Database.run`, they have the use in all cells. That is for work that charges nothing.
    """
    arguments = list(set(accounts)), with_held, next(iter(tx.grid.stores), 0)
    kind = Question if not tx.grid.cells else _OfAllCells if whole or not tx.crossing else _OfCells
    return kind(tx, partial(_budgets, tx), SQL.budgets, *arguments)


def _budgets(tx: Tx, rows: Sequence[Any]) -> dict[int, Budget]:
    found = {}
    for account, name, limits, usage, held, spare in rows:
        covering = [
            Limit(expression, tx.grid.index.matching(expression), math.inf if size is None else size)
            for expression, size in limits
        ]
        found[account] = Budget(name, covering, dict(usage))
        found[account].set_held(dict(held), dict(spare))
    return found


class _OfCells(Question[dict[int, Budget]]):
    at_worst = False

    def __await__(self) -> Generator[Any, None, dict[int, Budget]]:
        found = yield from super().__await__()
        for account, budget in found.items():
            if any(limit.bytes < math.inf for limit in budget.limits):
                budget.uncounted = account
        wanted = [budget for account, budget in found.items() if self._counts(account)]
        yield from complete(self.tx, wanted, with_held=bool(self.arguments[1]), at_worst=self.at_worst).__await__()
        return found

    def _counts(self, account: int) -> bool:
        return bool(self.tx.crossing and account in self.tx.crossing.counted)


class _OfAllCells(_OfCells):
    def _counts(self, account: int) -> bool:
        return True


async def complete(tx: Tx, found: Iterable[Budget], *, with_held: bool = False, at_worst: bool = False) -> None:
    """Adds the other cells' use to budgets that were read in this one.

    `at_worst` takes a silent cell to have used all that it may.
    """
    if not (lacking := [(budget.uncounted, budget) for budget in set(found) if budget.uncounted is not None]):
        return
    ids = list({account for account, _ in lacking})
    others = await tx.elsewhere(partial(standings_here, ids=ids), leaving_out_silent=at_worst)
    if silent := tx.grid.cells.keys() - {tx.grid.cell, *others}:
        others = {} if 0 in silent else others  # Nothing can be borrowed without cell 0.
        finite = [(_fund(tx, id_, one), one) for id_, budget in lacking for one in budget.limits if _size(one)]
        funds = {fund for fund, _ in finite}
        beyond = await allowances.beyond_reach(tx, funds, others)
        at_lost = await allowances.drawn_at_lost_stores(tx, funds, others)
        for fund, limit in finite:
            limit.used += beyond[fund] + at_lost.get(fund.key, 0)
    for account, budget in lacking:
        budget.uncounted, budget.unheard = None, min(silent, default=None)
        for standing, limit in product([own[account] for own in others.values()], budget.limits):
            limit.used += limit.under(standing.bytes + standing.held if with_held else standing.bytes)
            if not with_held:
                limit.held += limit.under(standing.held)
                limit.spare += limit.under(standing.spare)


def budgets_within_reach(tx: Tx, accounts: Iterable[int]) -> Question[dict[int, Budget]]:
    """Like `budgets`, but it waits for no cell. It is for work after which daemons try again what did not fit."""
    asked = budgets(tx, accounts)
    if isinstance(asked, _OfCells):
        asked.at_worst = True
    return asked


async def budgets_for(tx: Tx, sizes: Mapping[tuple[int, int], int]) -> dict[int, Budget]:
    """With held bytes. They tell rightly whether so many bytes would fit, by account and store, but maybe no more.

    It is for work that asks that and charges nothing. Other cells are read only if this one's allowance is too small.
    """
    found = await budgets(tx, (account for account, _ in sizes), with_held=True)
    await complete(tx, await _beyond_allowance(tx, found, sizes), with_held=True)
    return found


async def confirm_tried(tx: Tx, plans: Iterable[tuple[int, Plan]]) -> None:
    """No commit judges a dry run. So what it planned for an account on one cell's use must fit that allowance."""
    costs: dict[int, Counter[int]] = defaultdict(Counter)
    for account, plan in plans:
        if plan.budget.uncounted is not None:
            costs[account].update(dict.fromkeys(plan.room, 0) | +plan.cost)
    if sizes := {(account, store): cost.total() for account, cost in costs.items() for store in cost}:
        for budget in await _beyond_allowance(tx, await budgets(tx, costs), sizes):
            budget.require_whole()


def confirm_choice(tx: Tx, account: int, plan: Plan, had: Collection[int] = ()) -> None:
    """A store that costs nothing yet is still refused beyond a limit. So the commit must judge that choice too."""
    for store in plan.room.keys() - had if plan.budget.uncounted is not None else ():
        for limit in plan.budget.covering(store):
            if limit.bytes < math.inf:
                _claim(tx, account, plan.budget, limit, Claim(math.inf))


async def _beyond_allowance(tx: Tx, found: Mapping[int, Budget], sizes: Mapping[tuple[int, int], int]) -> list[Budget]:
    """Those that all cells must judge. While one is silent, what a charge could borrow from the rest will do."""
    needs = [
        (_fund(tx, account, limit), size)
        for (account, store), size in sizes.items()
        for limit in found[account].covering(store)
        if found[account].uncounted is not None and limit.bytes < math.inf
    ]
    own = await allowances.balances(tx, {fund for fund, _ in needs})
    if needs := [(fund, size) for fund, size in needs if own[fund].allowance is None or own[fund].unused < size]:
        left = await allowances.left_without_silent(tx, {fund for fund, _ in needs})
        needs = [(fund, size) for fund, size in needs if left.get(fund.key, -1) < size]
    return [found[fund.payer] for fund, _ in needs]


def _fund(tx: Tx, account: int, limit: Limit) -> Fund:
    return Fund.of_limit(tx.grid, account, limit.expression, _size(limit))


def _size(limit: Limit) -> int | None:
    return None if limit.bytes == math.inf else int(limit.bytes)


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
            if tx.grid.cells:
                _claim(tx, account, budget, limit, Claim(excess if with_held or beside_held else math.inf))
                continue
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


def _claim(tx: Tx, account: int, budget: Budget, limit: Limit, claim: Claim) -> None:
    if 0 < claim.excess < math.inf:
        budget.require_whole()
    if account not in tx.spending.limits:
        tx.spending.limits[account] = {one.expression: _size(one) for one in budget.limits}
    fund = _fund(tx, account, limit)
    tx.spending.claims[fund] = Claim(min(claim.excess, tx.spending.claims.get(fund, claim).excess))


class Cancelled(NamedTuple):
    """What a rule still had reserved."""

    sizes: Counter[int]  # By store.
    pieces: dict[int, Piece]  # By cell.


async def reserve(
    tx: Tx, rule: int, account: int, plan: Plan, *, alone: bool, earlier: Cancelled | None = None
) -> None:
    """In each cell, for the files that it has. A rule that places each file `alone` also needs its runs there."""
    home = tx.grid.cell
    pieces = dict(plan.pieces)
    pieces[home] = pieces.get(home, Piece(None, Counter(), Counter()))._replace(counted=plan.counted)
    carried = earlier.pieces if earlier and plan.carries_over else {}
    for cell, cost in apportion(plan.cost, pieces, carried, home).items():
        counted = (carried.get(cell) or pieces[cell]).counted  # Nothing for files that came since.
        there = await tx.at(cell)
        there.added[account] += sum(cost.values())
        there.defer(SQL.reserve, ((rule, store, account, size, counted) for store, size in cost.items() if size))
        if tx.grid.cells:
            there.spending.gains[account].update(cost)
        if there is not tx:
            there.stirred.add(rule)  # So that it is refunded even if nothing there is to be walked.
            if alone:
                await there.execute(SQL.drop_runs, rule)
                runs = ((rule, first, array_text(stores)) for first, stores in plan.placements.items())
                await there.for_all(placements.SQL.put, runs)


async def purse(tx: Tx, rules: Collection[Rule], held: Mapping[int, File]) -> Purse:
    """The means to pay for these rules' locks on these files."""
    if not rules:
        return Purse({}, {}, Joinings({}))
    found = await budgets_within_reach(tx, (rule.account for rule in rules))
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
    if len(rows := await tx.for_all(SQL.draw, sorted((*key, size) for key, size in drawn.items()))) < len(drawn):
        raise Retry("a reservation was used up meanwhile")
    for account, store, size in rows if tx.grid.cells else ():
        tx.spending.gains[account][store] -= size


async def cancel_reservations(tx: Tx, rules: Collection[int]) -> None:
    """In this cell."""
    await tx.execute(SQL.cancel, list(rules))


async def cancel_in_all_parts(tx: Tx, rule: Rule) -> Cancelled:
    pieces = {}
    for part in await parts.of(tx, rule.did):
        if part is not tx:
            await part.execute(placements.SQL.take_rule, rule.id)
        if rows := await part.rows(SQL.cancel, [rule.id]):
            sizes = Counter({store: size for store, size, _ in rows})
            pieces[part.grid.cell] = Piece(rows[0]["counted"], sizes, sizes)
    return Cancelled(sum((piece.unpaid for piece in pieces.values()), Counter()), pieces)


async def count_anew(tx: Tx) -> None:
    """After a dump has been loaded, which wrote every row anew: the reservations are for the files that are there."""
    await tx.execute(SQL.count_anew)
