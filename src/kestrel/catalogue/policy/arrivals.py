"""Has stores chosen for the datasets that the evaluator meets: new ones, and those of a rule that moves in parts."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping
from dataclasses import replace

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import placements, planning, room, rules
from kestrel.catalogue.policy.apartness import Apartness
from kestrel.catalogue.policy.former_locks import FormerLocks
from kestrel.decisions.placing import company, moving, planner
from kestrel.decisions.placing.company import Seat
from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.decisions.placing.planner import Task
from kestrel.decisions.quota.budget import Budget
from kestrel.model.files import File
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Grouping, MoveState, Reason, Rule

SQL = statements_beside(__file__)

# For a dataset or file: each rule that covers it, and the stores if they are chosen.
Choices = dict[int, dict[int, Stores | None]]


async def covering(
    tx: Tx, seeds: Collection[int], everything: Collection[int], named: Collection[int]
) -> tuple[dict[int, Rule], Choices]:
    found: dict[int, Rule] = {}
    above: Choices = defaultdict(dict)
    for row in await tx.rows(SQL.covering, list(seeds), list(everything), list(named)):
        rule = found[row["id"]] = rules.from_row(row)
        for did, stores in row["covered"]:
            above[did][rule.id] = rule.stores if stores is None else tuple(stores)
    return found, above


class _Chosen:
    """What the rules on one dataset have chosen so far. Those that are alike count once."""

    def __init__(self) -> None:
        self.stores: set[int] = set()
        self.by_clauses: dict[tuple[Clause, ...], Stores] = {}
        self.seats: dict[Hashable, Seat] = {}
        self.undecided: dict[company.Words, Rule] = {}

    def add(self, rule: Rule, stores: Stores | None, apart: Apartness | None) -> None:
        if stores:
            self.stores.update(stores)
            self.by_clauses.setdefault(rule.terms.clauses, stores)
        if not apart:
            return
        party = apart.party(rule)
        if stores is None:
            self.undecided[party.words] = rule
        else:
            self.undecided.pop(party.words, None)
            likeness = party.words, party.sure, stores, *(move.source for move in party.moves)
            self.seats.setdefault(likeness, Seat(rule.id, party, frozenset(stores)))


class Arrivals:
    """For one evaluation. Its choices are entered in `above`."""

    def __init__(self, found: Mapping[int, Rule], above: Choices, former: FormerLocks, apart: Apartness | None) -> None:
        self._rules, self._above, self._former, self._apart = found, above, former, apart
        self._placers: dict[int, Placer] = {}
        self._chosen: dict[int, _Chosen] = defaultdict(_Chosen)
        self.placed: list[tuple[int, int, Stores]] = []  # Rules, datasets and stores.
        self.unplaced: list[tuple[int, int, Stores]] = []  # What those replace.
        self.shortfalls: dict[int, str] = {}

    async def place(self, tx: Tx, held: Collection[File], budgets: Mapping[int, Budget]) -> None:
        wanted: dict[int, list[int]] = defaultdict(list)  # Datasets, by rule.
        met = set[int]().union(*{file.datasets for file in held})
        if tx.grid.cells:
            await self._ask_homes(tx, met)
        for dataset in met:
            for id_, stores in self._above[dataset].items():
                rule = self._rules[id_]
                if rule.terms.grouping is Grouping.DATASET and (
                    stores is None or self._may_move(tx.grid, rule, dataset)
                ):
                    wanted[id_].append(dataset)
        if not (datasets := set[int]().union(*wanted.values())):
            return
        units = await planning.units_beneath(tx, datasets)
        leaving_full = any(self._rules[id_].avoid and self._rules[id_].has_move(Reason.REVIEW) for id_ in wanted)
        free = (await room.read(tx, units, leaving_full=leaving_full)).left_for(*units)
        found, above = await covering(tx, datasets, datasets, ()) if self._apart else (self._rules, self._above)
        for dataset in datasets:
            for id_, stores in above[dataset].items():
                self._chosen[dataset].add(found[id_], stores, self._apart)
        left = dict(budgets)
        for rule in sorted(map(self._rules.__getitem__, wanted), key=lambda rule: self._freedom(tx.grid, rule)):
            own = [self._unit(tx.grid, rule, units[dataset][0], held) for dataset in wanted[rule.id]]
            known = {"free": free, "whole_budget": budgets[rule.account], **self._company(rule, wanted[rule.id])}
            made = planner.plan(
                planning.snapshot_of(Task.JOIN, rule, tx.grid, Grouping.DATASET, own, left[rule.account], **known)
            )
            left[rule.account] = made.budget
            if made.shortfall:
                self.shortfalls[rule.id] = made.shortfall
            for dataset, stores in made.placements.items():
                self._enter(rule, dataset, stores)

    async def _ask_homes(self, tx: Tx, datasets: Collection[int]) -> None:
        lacking = (
            (id_, dataset)
            for dataset in datasets
            for id_, stores in self._above[dataset].items()
            if stores is None and self._rules[id_].terms.grouping is Grouping.DATASET
        )
        for (id_, dataset), stores in (await placements.ask_homes(tx, lacking)).items():
            self._above[dataset][id_] = stores

    def _placer(self, grid: Grid, rule: Rule) -> Placer:
        """It knows nothing of room, which is read only if it matters. Full stores may have some again by now."""
        if rule.id not in self._placers:
            if not rule.has_move(Reason.REVIEW, MoveState.MOVING):
                rule = replace(rule, moves=moving.without(rule.moves, Reason.FULL))
            self._placers[rule.id] = planning.placer_for(rule, grid)
        return self._placers[rule.id]

    def _may_move(self, grid: Grid, rule: Rule, dataset: int) -> bool:
        if not (rule.moves and rule.stores is None and rule.has_move(Reason.REVIEW)):
            return False
        current = self._above[dataset][rule.id] or ()
        if self._apart and not self._apart.clashes[rule.id][dataset].keys().isdisjoint(current):
            return True
        kept = (placer := self._placer(grid, rule)).keeps(Unit(dataset, 0, 0, current=current))
        return not kept or {*kept} != {*current} or placer.has_extra_tape(kept)

    def _freedom(self, grid: Grid, rule: Rule) -> tuple[int, int]:
        """Where rules must keep apart, those with the least choice go first."""
        return len(self._placer(grid, rule).taking) - rule.terms.copies if self._apart else 0, rule.id

    def _unit(self, grid: Grid, rule: Rule, unit: Unit, held: Collection[File]) -> Unit:
        if (old := self._above[unit.id][rule.id]) is not None:
            return replace(unit, current=old, paid=dict.fromkeys(old, unit.bytes), placed=True)
        own = (file for file in held if unit.id in file.datasets) if rule.came_back else ()
        had, chosen = set[int]().union(*(self._former.stores(file, rule) for file in own)), self._chosen[unit.id]
        shared = chosen.by_clauses.get(rule.terms.clauses, ())
        unit = replace(unit, current=had, awaited=set(chosen.stores), shared=shared, growing=True)
        if not (apart := self._apart):
            return unit
        rivals = (
            (apart.party(one), self._placer(grid, one).taking, one.terms.copies) for one in chosen.undecided.values()
        )
        return replace(unit, contested=company.odds(grid, apart.party(rule), rivals))

    def _company(self, rule: Rule, datasets: Collection[int]) -> dict[str, object]:
        if not self._apart:
            return {}
        others = {id_: [seat for seat in self._chosen[id_].seats.values() if seat.rule != rule.id] for id_ in datasets}
        return {"others": others, "clashes": {id_: list(self._apart.clashes[rule.id][id_]) for id_ in datasets}}

    def _enter(self, rule: Rule, dataset: int, stores: Stores) -> None:
        old = self._above[dataset][rule.id]
        if set(stores) == set(old or ()):
            return
        if old is not None:
            self.unplaced.append((rule.id, dataset, old))
        self.placed.append((rule.id, dataset, stores))
        self._above[dataset][rule.id] = stores
        self._chosen[dataset].add(rule, stores, self._apart)
