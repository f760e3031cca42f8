"""Reads what `decisions.planner` needs, and calls it: totals first, and files only if those do not settle it."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Generator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from operator import itemgetter
from typing import Any, NamedTuple

from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx, side_by_side
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy.counting import Holdings, rows_in_time
from kestrel.decisions.placing import company, planner, plans
from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.decisions.placing.planner import Lacking, Need, Snapshot, Task
from kestrel.decisions.placing.plans import Group, Plan
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import Lengthy
from kestrel.model.grid import Grid
from kestrel.model.rules import Grouping, Rule
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

RUNS = 1024  # Under a tight quota, files that go alone are packed as at most this many runs.
MANY_UNITS = 500
# Both leave time for the rest of the transaction, which is cut off after 20 s.
MOST_UNITS = 300_000
MOST_REPLACED = 100_000  # Collections. A wider rule is placed again in parts.
COUNTING_TIME = 15.0


class Subject(NamedTuple):
    """Whose files are to be counted."""

    did: int
    grouping: Grouping  # As `plans.unit_of` gives it.
    units: Sequence[Unit]
    rule: Rule | None = None  # If it exists already.


Counter = Callable[[Tx, Subject], Awaitable[list[Group] | None]]


def units_beneath(tx: Tx, dids: Collection[int]) -> Question[dict[int, list[Unit]]]:
    """For each DID, the datasets beneath it, or the file that it is."""
    return (_OfAllParts if tx.grid.cells else Question)(tx, _units, SQL.units, list(dids))


class _OfAllParts(Question[dict[int, list[Unit]]]):
    def __init__(self, tx: Tx, answer: Any, statement: str, dids: list[int]) -> None:
        super().__init__(tx, answer, statement)  # It is never asked together with others.
        self._dids = dids

    def __await__(self) -> Generator[Any, None, dict[int, list[Unit]]]:
        return self._summed().__await__()

    async def _summed(self) -> dict[int, list[Unit]]:
        pieces: dict[tuple[int, int], dict[int, Unit]] = defaultdict(dict)
        counted = None  # No other cell's snapshot means anything here.
        if (cells := await parts.of_each(self.tx, self._dids)).keys() == {self.tx}:
            return _units(await self.tx.rows(self.statement, self._dids))
        answers = await side_by_side(part.rows(self.statement, ids) for part, ids in cells.items())
        for part, rows in zip(cells, answers, strict=True):
            for top, units in _units(rows).items():
                counted = counted or (units[0].counted if part is self.tx else None)
                async for unit in self.tx.paced(units):
                    pieces[top, unit.id][part.grid.cell] = unit
            if len(pieces) > MANY_UNITS:
                await self.tx.keep_alive()
        found: dict[int, list[Unit]] = defaultdict(list)
        spread = {top for (top, _), own in pieces.items() if own.keys() != {self.tx.grid.cell}}
        async for (top, _), own in self.tx.paced(pieces.items()):
            each = [(cell, unit.counted, unit.bytes) for cell, unit in own.items()] if top in spread else ()
            found[top].append(replace(plans.merged(list(own.values())), counted=counted, pieces=each))
        return found


def _units(rows: Sequence[Any]) -> dict[int, list[Unit]]:
    found: dict[int, list[Unit]] = defaultdict(list)
    for top, id_, files, size, holdings, counted in rows:
        present = {store: held for store, held, _ in holdings}
        lacking = tuple(store for store, _, lacks in holdings if lacks)
        found[top].append(Unit(id_, files, size, present, counted=counted, partial=lacking))
    return found


async def chosen_by_the_same(tx: Tx, asked: Collection[tuple[int, str]]) -> dict[tuple[int, str], Stores]:
    """For each dataset and stored clauses: where a rule that asks the same has it."""
    homes = await parts.by_home(tx, asked, itemgetter(0))
    return {key: stores for there, own in homes.items() for key, stores in (await _of_the_same(there, own)).items()}


async def _of_the_same(tx: Tx, asked: Collection[tuple[int, str]]) -> dict[tuple[int, str], Stores]:
    found = await tx.for_all(SQL.of_the_same, asked)
    by_dataset = [(rule, dataset) for dataset, _, rule, stores in found if stores is None]
    placed = {(rule, dataset): stores for rule, dataset, stores in await tx.for_all(SQL.placed, by_dataset)}
    return {(id_, clauses): tuple(stores or placed.get((rule, id_), ())) for id_, clauses, rule, stores in found}


async def widths(tx: Tx, dids: Collection[int], most: int) -> dict[int, int]:
    """How many collections are beneath each. It stops counting once there are more than `most`."""
    found = dict.fromkeys(dids, -1)
    for part, ids in (await parts.of_each(tx, found)).items():
        for did, born_there in await part.rows(SQL.widths, ids, most, part.grid.cell):
            found[did] += born_there
    return found


async def wider_here(tx: Tx, dids: Collection[int], most: int) -> set[int]:
    """By what this cell has of each."""
    return (
        {did for did, count in await tx.rows(SQL.widths, list(dids), most, None) if count > most + 1} if dids else set()
    )


async def wider_than(tx: Tx, dids: Collection[int], most: int) -> set[int]:
    return {did for did, width in (await widths(tx, dids, most)).items() if width > most}


async def free_space(tx: Tx, learned: Mapping[int, int] = {}) -> dict[int, int]:
    """Bytes left at each store that has a capacity, or has one in `learned`, counting those in flight."""
    capacity = {store.id: store.limit for store in tx.grid.stores.values() if store.limit is not None} | dict(learned)
    used = {row[0]: row[1] for row in await tx.rows(SQL.stored, list(capacity))} if capacity else {}
    return {store: size - used.get(store, 0) for store, size in capacity.items()}


def snapshot_of(
    task: Task, rule: Rule, grid: Grid, grouping: Grouping, units: Sequence[Unit], budget: Budget, **more: Any
) -> Snapshot:
    """For a rule that exists already. Only with `others` is it kept apart from them."""
    own: dict[str, Any] = {"rule": rule.id, "moves": rule.moves, "heirless": rule.heirless, "worded_at": rule.worded_at}
    party = company.party_of(rule, grid) if "others" in more else None
    return Snapshot(
        task, grid, clock.of(grid.cell).now(), rule.terms, grouping, units, budget, party=party, **own | more
    )


def placer_for(rule: Rule, grid: Grid, free: Mapping[int, int] | None = None) -> Placer:
    return Placer(
        rule.terms, grid, planner.CHANCE, clock.of(grid.cell).now(), free, rule.moves, rule.heirless, rule.worded_at
    )


async def keep_grid(tx: Tx) -> None:
    """Whoever has chosen stores calls this before committing, so that no change to a store misses the choice."""
    tx.defer(SQL.keep_grid, [(tx.grid.version,)])


async def count(tx: Tx, subject: Subject, *, any_account: bool = False, at_leisure: bool = False) -> list[Group] | None:
    """None if it takes too long. As for the evaluator, every lock of the rule's account pays, leaving or not."""
    found: list[Group] = []
    for part in (cells := await parts.of(tx, subject.did)):
        if (groups := await _count(part, subject, any_account, at_leisure)) is None:
            return None
        if len(cells) > 1:
            groups = [group._replace(piece=(part.grid.cell, group.counted)) for group in groups]
        found = groups + found if part is tx else found + [group._replace(counted=None) for group in groups]
    return found


async def _count(tx: Tx, subject: Subject, any_account: bool, at_leisure: bool) -> list[Group] | None:
    did, grouping, units, rule = subject
    payer = (rule.id, None if any_account else rule.account) if rule else (None, None)
    alone = grouping is Grouping.NONE
    statement = SQL.totals_of.format((SQL.by_runs if alone else SQL.by_datasets).strip().removesuffix(";"))
    runs = (RUNS, sum(unit.files for unit in units)) if alone else ()
    if at_leisure:  # Where most links have one parent, the planner would read them all for each member.
        await tx.execute("SET LOCAL enable_seqscan = off")
    reading = tx.rows if at_leisure else partial(rows_in_time, tx, COUNTING_TIME)
    rows = await reading(statement, did, *payer, *runs)
    return None if rows is None else [Group(*row) for row in rows]


async def counted(tx: Tx, snapshot: Snapshot, subject: Subject, counter: Counter = count) -> Snapshot:
    groups = await counter(tx, subject)
    return replace(snapshot, groups=groups, uncountable=groups is None)


async def plan(
    tx: Tx,
    snapshot: Snapshot,
    did: int,
    rule: Rule | None = None,
    holdings: Holdings | None = None,
    *,
    briefly: bool = False,
) -> Plan:
    """Raises the refusal. With no `holdings` the rule is forced on its account, so that held bytes do not count."""
    if holdings and not snapshot.weighs_held:
        snapshot = replace(snapshot, weighs_held=True)
    while True:
        try:
            if len(snapshot.units) <= MANY_UNITS and not snapshot.groups:
                return _planned(snapshot)
            # Long planning must neither stall the process's other calls, nor be taken for a frozen client.
            await tx.execute("SET LOCAL idle_in_transaction_session_timeout = '15s'")
            return await asyncio.to_thread(_planned, snapshot)
        except Lacking as lacking:
            if briefly:
                raise Lengthy("Its files must be counted.") from None
            if lacking.need is Need.HELD and holdings:
                snapshot.budget.require_whole()
                snapshot = replace(snapshot, held=await holdings.beside(tx, did, COUNTING_TIME))
            else:
                snapshot = await counted(tx, snapshot, Subject(did, snapshot.grouping, snapshot.units, rule))


def _planned(snapshot: Snapshot) -> Plan:
    made = planner.plan(snapshot)
    if snapshot.units and snapshot.units[0].pieces:
        alone = snapshot.grouping is Grouping.NONE
        groups = () if made.carries_over else snapshot.groups or ()  # Its totals gave what it costs besides.
        made.pieces = plans.pieces_of(made, snapshot.units, groups, snapshot.given, alone=alone)
    return made


async def runs_of(tx: Tx, rules: Collection[int]) -> dict[int, list[tuple[int, Stores]]]:
    """For rules that place each file alone: the first file of each run, in order, and where its quota is reserved."""
    found: dict[int, list[tuple[int, Stores]]] = defaultdict(list)
    for rule, first, stores in await tx.rows(SQL.reserved_runs, list(rules)) if rules else ():
        found[rule].append((first, tuple(stores)))
    return found
