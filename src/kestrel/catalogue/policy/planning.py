"""Works out where a rule's copies go and what they cost: from totals if it can, and else by counting the files."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy.counting import Holdings, rows_in_time
from kestrel.decisions import plans
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.decisions.plans import Group, Plan
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs, Lengthy
from kestrel.model.grid import Grid
from kestrel.model.rules import Grouping, Rule, Terms
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

RUNS = 1024  # Under a tight quota, files that go alone are packed as at most this many runs.
MANY_UNITS = 500
# Both leave time for the rest of the transaction, which is cut off after 20 s.
MOST_UNITS = 300_000
MOST_REPLACED = 100_000  # Collections. A wider rule is placed again in parts.
COUNTING_TIME = 15.0
MOST_COUNTED_UNASKED = 100_000  # Files, unless some are shared. The evaluator plans a stuck rule again and again.
BY_TOTALS = "That is by its totals."
CHANCE = random.Random()


class Subject(NamedTuple):
    did: int
    grouping: Grouping  # As `plans.unit_of` gives it.
    units: list[Unit]
    rule: Rule | None = None  # If it exists already.
    reserved: Mapping[int, int] = {}  # The part of what the units have paid that is not locks yet, by store.
    groups: list[Group] | None = None  # If its totals do not tell what is paid for, and its files have been counted.
    holdings: Holdings | None = None  # None for a rule that is forced on its account, so that held bytes do not count.


def units_beneath(tx: Tx, dids: Collection[int]) -> Question[dict[int, list[Unit]]]:
    """For each DID, the datasets beneath it, or the file that it is."""
    return Question(tx, _units, SQL.units, list(dids))


def _units(rows: Sequence[Any]) -> dict[int, list[Unit]]:
    found: dict[int, list[Unit]] = defaultdict(list)
    for top, id_, files, size, holdings, counted in rows:
        present = {store: held for store, held, _ in holdings}
        lacking = tuple(store for store, _, lacks in holdings if lacks)
        found[top].append(Unit(id_, files, size, present, counted=counted, partial=lacking))
    return found


async def chosen_by_the_same(tx: Tx, asked: Collection[tuple[int, str]]) -> dict[tuple[int, str], Stores]:
    """For each dataset and stored clauses: where a rule that asks the same has it."""
    found = await tx.for_all(SQL.of_the_same, asked)
    by_dataset = [(rule, dataset) for dataset, _, rule, stores in found if stores is None]
    placed = {(rule, dataset): stores for rule, dataset, stores in await tx.for_all(SQL.placed, by_dataset)}
    return {(id_, clauses): tuple(stores or placed.get((rule, id_), ())) for id_, clauses, rule, stores in found}


async def widths(tx: Tx, dids: Collection[int], most: int) -> dict[int, int]:
    """How many collections are beneath each. It stops counting once there are more than `most`."""
    return {row[0]: row[1] for row in await tx.rows(SQL.widths, list(dids), most)} if dids else {}


async def wider_than(tx: Tx, dids: Collection[int], most: int) -> set[int]:
    return {did for did, width in (await widths(tx, dids, most)).items() if width > most}


async def free_space(tx: Tx, learned: Mapping[int, int] = {}) -> dict[int, int]:
    """Bytes left at each store that has a capacity, or has one in `learned`, counting those in flight."""
    capacity = {store.id: store.limit for store in tx.grid.stores.values() if store.limit is not None} | dict(learned)
    used = {row[0]: row[1] for row in await tx.rows(SQL.stored, list(capacity))} if capacity else {}
    return {store: size - used.get(store, 0) for store, size in capacity.items()}


def placer_for(
    terms: Terms,
    grid: Grid,
    free: Mapping[int, int] | None = None,
    avoid: Collection[int] = (),
    *,
    seed: int | None = None,
    apart: bool = False,
    stays: bool = False,
) -> Placer:
    """With a `seed` it makes the same choices each time, as a rule must after its dry run."""
    chance = CHANCE if seed is None else random.Random(seed)
    return Placer(terms, grid, chance, clock.now(), free, avoid, apart=apart, stays=stays)


async def keep_grid(tx: Tx) -> None:
    """Whoever has chosen stores calls this before committing, so that no change to a store misses the choice."""
    tx.defer(SQL.keep_grid, [(tx.grid.version,)])


async def plan(tx: Tx, subject: Subject, budget: Budget, placer: Placer, *, briefly: bool = False) -> Plan:
    """Raises the refusal."""
    made = await _beside_held(tx, subject, budget, partial(_plan, tx, subject, placer, briefly), briefly=briefly)
    if subject.grouping is Grouping.NONE:
        made.open_to = tuple(id_ for id_, store in placer.stores.items() if store.takes_rules and budget.covering(id_))
    return made


async def _beside_held(
    tx: Tx, subject: Subject, budget: Budget, planner: Callable[[Budget], Awaitable[Plan]], *, briefly: bool = False
) -> Plan:
    """The totals do not tell which held bytes a rule takes over. So the files are counted, but only if that matters."""
    made = await planner(budget)
    charged = (store for store, size in made.cost.items() if size > subject.reserved.get(store, 0))
    if not subject.holdings or made.budget.bears_held(charged):
        return made
    if briefly:
        raise Lengthy("Its files must be counted.")
    weighed = budget.copy()
    for store, size in subject.reserved.items():  # What was promised to it stays so, whatever is held by now.
        weighed.charge(store, size)
    in_time = await subject.holdings.weigh(tx, subject.did, weighed, COUNTING_TIME)
    for store, size in subject.reserved.items():
        weighed.charge(store, -size)
    try:
        made = await planner(weighed)
    except InsufficientAccountLimit as refusal:
        raise (refusal if in_time else _uncounted(refusal, subject)) from None
    made.budget.unburden()
    return made


async def _plan(tx: Tx, subject: Subject, placer: Placer, briefly: bool, budget: Budget) -> Plan:
    _, grouping, units, rule, _, groups, _ = subject
    if groups and placer.stays and grouping is Grouping.NONE:
        return await _at_length(tx, partial(plans.in_place, units, groups, budget, placer))
    if not groups:
        try:
            return await _by_totals(tx, subject, budget, placer, best_effort=False)
        except InsufficientAccountLimit as refusal:
            if not units or (not rule and plans.hopeless(grouping, units, budget, placer)):
                raise _for_the_whole(refusal, subject, budget, placer) from None
            if briefly:
                raise Lengthy("Its files must be counted.") from None
            if (groups := await count(tx, subject)) is None:
                raise _uncounted(_for_the_whole(refusal, subject, budget, placer), subject) from None
    return await _at_length(tx, partial(plans.from_groups, grouping, units, groups, budget, placer))


def _uncounted(refusal: InsufficientAccountLimit, subject: Subject) -> InsufficientAccountLimit:
    if BY_TOTALS in refusal.message:
        return refusal
    return InsufficientAccountLimit(
        f"{refusal.message} {BY_TOTALS} Counting its {sum(unit.files for unit in subject.units):,} files "
        "might find room, but takes too long. Raise a limit, or state a rule for each part.",
        **refusal.details,
    )


def _for_the_whole(
    refusal: InsufficientAccountLimit, subject: Subject, budget: Budget, placer: Placer
) -> InsufficientAccountLimit:
    """A refusal of one dataset would give neither all that the rule needs nor all that the account has left."""
    try:
        if len(subject.units) > 1:
            placer.place(plans.merged(subject.units), budget)
    except InsufficientAccountLimit as whole:
        return whole
    return refusal


async def plan_anyhow(tx: Tx, subject: Subject, budget: Budget, placer: Placer) -> Plan:
    """Gives a shortfall where `plan` would refuse."""
    try:
        return await plan(tx, subject, budget, placer)
    except (InsufficientAccountLimit, InsufficientTargetRSEs):
        if subject.grouping is Grouping.NONE:  # The evaluator chooses, file by file, and notes what does not fit.
            return Plan(budget)
        return await plan_what_fits(tx, subject, budget, placer)


async def plan_what_fits(tx: Tx, subject: Subject, budget: Budget, placer: Placer) -> Plan:
    """What cannot be placed keeps the stores that still fit."""
    return await _beside_held(tx, subject, budget, partial(_what_fits, tx, subject, placer))


async def _what_fits(tx: Tx, subject: Subject, placer: Placer, budget: Budget) -> Plan:
    _, grouping, units, _, reserved, groups, _ = subject
    made = None
    if not groups:
        made = await _by_totals(tx, subject, budget, placer, best_effort=True)
        if made.shortfall and await _worth_counting(tx, subject, budget, placer):
            groups = await count(tx, subject)
    if groups:
        counted = plans.as_counted(units, groups, placer.terms.copies)
        with suppress(InsufficientAccountLimit, InsufficientTargetRSEs):
            return await _at_length(tx, partial(plans.from_groups, grouping, counted, groups, budget, placer))
        if not any(reserved.values()):  # Otherwise that is carried over, and pays for the stores that it has.
            subject = subject._replace(units=counted)
    return made or await _by_totals(tx, subject, budget, placer, best_effort=True)


async def _worth_counting(tx: Tx, subject: Subject, budget: Budget, placer: Placer) -> bool:
    """The totals count a shared file once for each dataset. A rule that has fewer locks than that shares some."""
    _, grouping, units, rule, *_ = subject
    if len(units) < 2 or not rule:
        return False
    if (files := sum(unit.files for unit in units)) <= MOST_COUNTED_UNASKED:
        return True
    shares = await tx.value(SQL.locks_of, rule.id) < files * rule.terms.copies
    return shares and not plans.hopeless(grouping, units, budget, placer)


async def _by_totals(tx: Tx, subject: Subject, budget: Budget, placer: Placer, *, best_effort: bool) -> Plan:
    work = partial(_from_totals, subject, budget, placer, best_effort=best_effort)
    return await _at_length(tx, work) if len(subject.units) > MANY_UNITS else work()


async def count(tx: Tx, subject: Subject, *, any_account: bool = False, at_leisure: bool = False) -> list[Group] | None:
    """None if it takes too long. As for the evaluator, every lock of the rule's account pays, leaving or not."""
    did, grouping, units, rule, *_ = subject
    payer = (rule.id, None if any_account else rule.account) if rule else (None, None)
    alone = grouping is Grouping.NONE
    statement = SQL.totals_of.format((SQL.by_runs if alone else SQL.by_datasets).strip().removesuffix(";"))
    runs = (RUNS, sum(unit.files for unit in units)) if alone else ()
    if at_leisure:  # Where most links have one parent, the planner would read them all for each member.
        await tx.execute("SET LOCAL enable_seqscan = off")
    reading = tx.rows if at_leisure else partial(rows_in_time, tx, COUNTING_TIME)
    rows = await reading(statement, did, *payer, *runs)
    return None if rows is None else [Group(*row) for row in rows]


async def _at_length(tx: Tx, work: Callable[[], Plan]) -> Plan:
    """Long planning must neither stall the process's other calls, nor be taken by the catalogue for a frozen client."""
    await tx.execute("SET LOCAL idle_in_transaction_session_timeout = '15s'")
    return await asyncio.to_thread(work)


def _from_totals(subject: Subject, budget: Budget, placer: Placer, *, best_effort: bool) -> Plan:
    budget = budget.copy()
    for store, size in subject.reserved.items():
        budget.charge(store, size)
    made = plans.from_totals(subject.grouping, subject.units, budget, placer, anyhow=best_effort)
    for store, size in subject.reserved.items():
        if store in made.to_move:
            made.cost[store] += size
            made.carries_over |= size > 0
        else:
            made.budget.charge(store, -size)
    return made


async def runs_of(tx: Tx, rules: Collection[int]) -> dict[int, list[tuple[int, Stores]]]:
    """For rules that place each file alone: the first file of each run, in order, and where its quota is reserved."""
    found: dict[int, list[tuple[int, Stores]]] = defaultdict(list)
    for rule, first, stores in await tx.rows(SQL.reserved_runs, list(rules)) if rules else ():
        found[rule].append((first, tuple(stores)))
    return found
