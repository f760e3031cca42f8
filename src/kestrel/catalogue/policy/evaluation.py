"""Turns pending work into locks, from the membership and the rules as they are once the files are held."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import replace
from operator import itemgetter

from kestrel.catalogue.copies import files
from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import neighbours, parts, pending, planning, quotas, room, rules
from kestrel.catalogue.policy.former_locks import FormerLocks
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions import draining
from kestrel.decisions.budget import Budget
from kestrel.decisions.locking import Purse, Relocking
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.decisions.plans import Plan
from kestrel.decisions.portions import Portion
from kestrel.decisions.returning import likeliest
from kestrel.model.errors import KestrelError
from kestrel.model.files import LIVE, File, Lock
from kestrel.model.rules import Grouping, Rule
from kestrel.model.tasks import Urgency

SQL = statements_beside(__file__)


async def evaluate(tx: Tx, *, bulk: bool, skipper: Skipper | None = None, share: Share = WHOLE) -> int:
    """Does one transaction's worth of pending work, and returns its size: the files, and one for each piece.

    That is never less than the queue counted, or a full transaction would pass for the end of the work.
    """
    pieces = await pending.take(tx, bulk=bulk, share=share)
    if not pieces:
        return 0
    size = sum(1 + max(piece.size, len(piece.files)) for piece in pieces)
    if skipper and (busy := await skipper.hold(tx, {id_ for piece in pieces for id_ in piece.files})):
        pieces = pending.put_back(tx, pieces, busy)
    for_every_rule = {id_ for piece in pieces if piece.rule is None for id_ in piece.files}
    asked: dict[int, set[int]] = defaultdict(set)
    for piece in pieces:
        if piece.rule is not None:
            tx.stirred.add(piece.rule)
            for id_ in piece.files:
                asked[id_].add(piece.rule)
    async with files.hold(tx, for_every_rule | asked.keys(), Urgency.BULK if bulk else Urgency.ORDINARY) as held:
        coverage = await _Coverage.read(tx, pieces, held, for_every_rule)
        held.modest = {piece.rule for piece in pieces if piece.rule and coverage.is_all_of_its_rule(piece)}
        alike: dict[tuple[frozenset[int] | None, Hashable], list[File]] = defaultdict(list)
        for file in held.values():  # The files of a walk mostly get the same locks.
            wanted = None if file.id in for_every_rule else frozenset(asked[file.id])
            alike[wanted, coverage.likeness(file)].append(file)
        portion = Portion(bulk=bulk)
        groups = [(wanted or coverage.rules_of(group[0]), group) for (wanted, _), group in alike.items()]
        async for rules_asked, group in tx.paced(sorted(groups, key=lambda one: len(one[0]))):
            if admitted := portion.admit(group, len(rules_asked), len(coverage.by_file & rules_asked)):
                coverage.apply(admitted, rules_asked)
        if portion.left:
            pending.postpone(tx, pieces, portion.left)
    await coverage.record(tx)
    return size


async def _covering(
    tx: Tx, seeds: Collection[int], everything: Collection[int], named: Collection[int]
) -> tuple[dict[int, Rule], dict[int, dict[int, Stores | None]]]:
    found: dict[int, Rule] = {}
    above: dict[int, dict[int, Stores | None]] = defaultdict(dict)
    for row in await tx.rows(SQL.covering, list(seeds), list(everything), list(named)):
        rule = found[row["id"]] = rules.from_row(row)
        for did, stores in row["covered"]:
            above[did][rule.id] = rule.stores if stores is None else tuple(stores)
    return found, above


class _Coverage:
    """The live rules above a set of held files, and the means to pay for their locks."""

    def __init__(
        self,
        tx: Tx,
        found: dict[int, Rule],
        above: dict[int, dict[int, Stores | None]],
        purse: Purse,
        former: FormerLocks,
    ) -> None:
        self._grid, self._draining = tx.grid, neighbours.draining_stores(tx.grid)
        self._rules, self._any_redirected = found, any(rule.redirected for rule in found.values())
        self._above = above  # For a dataset or file: each rule that covers it, and the stores if they are chosen.
        self._purse, self._former = purse, former
        self.by_file = {id_ for id_, rule in found.items() if rule.each_file_alone}
        self._placers: dict[int, Placer] = {}
        self._judges: dict[int, Placer] = {}
        self._free: dict[int, int] = {}
        self._unclaimed: dict[int, int] = {}
        self._placed: list[tuple[int, int, Stores]] = []
        self._unplaced: list[tuple[int, int, Stores]] = []  # What those replace, of rules that move in parts.
        self._runs: dict[int, list[tuple[int, Stores]]] = {}
        self._shortfalls: dict[int, str] = {}
        self._departures: dict[int, draining.Departure] = {}
        self._all_rules, self._all_above = found, above  # With those that were not asked about, if any rule moves.
        self._placed_here: dict[int, dict[int, Stores]] = defaultdict(dict)  # By dataset and rule.
        self._departing: set[tuple[int, int]] = set()  # Rules and draining stores.

    @classmethod
    async def read(cls, tx: Tx, pieces: list[pending.Piece], held: files.Held, for_every_rule: set[int]) -> "_Coverage":
        everything = {piece.did for piece in pieces if piece.rule is None} | for_every_rule
        everything.update(*(held[id_].datasets for id_ in for_every_rule if id_ in held))
        named = {piece.rule for piece in pieces if piece.rule is not None}
        seeds = everything.union(*{file.datasets for file in held.values()}, (piece.did for piece in pieces))
        found, above = await _covering(tx, seeds, everything, named)
        tx.stirred.update(found)
        releasing, drains = bool(everything or named - found.keys()), neighbours.draining_stores(tx.grid)
        moving = any(rule.each_file_alone and (drains or rule.avoid) for rule in found.values())
        former = await FormerLocks.read(tx, held.values(), found, releasing=releasing, moving=moving)
        coverage = cls(tx, found, above, await quotas.purse(tx, found.values(), held), former)
        if drains and any(rule.each_file_alone or rule.came_back for rule in found.values()):
            coverage._departures = await neighbours.departures(tx, (file.locks for file in held.values()))
        left = drains.union(*(rule.avoid for rule in found.values() if rule.redirected))
        moves = moving and any(lock.store in left for file in held.values() for lock in file.locks)
        if moves or any(rule.came_back and rule.stores is None for rule in found.values()):
            await coverage._read_choices(tx, {*seeds, *held}, left)
        if any(rule.stores is None for rule in found.values()):
            await coverage._place_new_datasets(tx, held.values())
        return coverage

    async def _read_choices(self, tx: Tx, dids: set[int], left: Collection[int]) -> None:
        """Those of all rules. If one of them has yet to choose where it goes, it waits for this transaction."""
        self._all_rules, self._all_above = await _covering(tx, dids, dids, ())
        undecided = any(
            len(set(stores).difference(left)) < self._all_rules[id_].terms.copies
            for route in self._all_above.values()
            for id_, stores in route.items()
            if stores is not None
        )
        if undecided or self._former.any_besides(self._all_rules.values()):
            await neighbours.take_turns(tx)
            self._all_rules, self._all_above = await _covering(tx, dids, dids, ())

    async def _place_new_datasets(self, tx: Tx, held: Collection[File]) -> None:
        datasets = set[int]().union(*{file.datasets for file in held})
        self._free = await planning.free_space(tx)
        self._runs = await planning.runs_of(
            tx, [id_ for id_ in self._purse.reserved if self._rules[id_].each_file_alone]
        )
        unplaced = [
            (self._rules[rule], dataset)
            for dataset in datasets
            for rule, stores in self._above[dataset].items()
            if self._rules[rule].terms.grouping is Grouping.DATASET
            and (stores is None or self._may_move(self._rules[rule], Unit(dataset, 0, 0, current=stores)))
        ]
        units = await planning.units_beneath(tx, {dataset for _, dataset in unplaced})
        if units:
            leaving_full = any(rule.in_parts and rule.avoid for rule, _ in unplaced)
            self._unclaimed = (await room.read(tx, units, leaving_full=leaving_full)).left_for(*units)
        moving: dict[int, list[int]] = defaultdict(list)
        for rule, dataset in unplaced:
            if self._above[dataset][rule.id] is not None:
                moving[rule.id].append(dataset)
        taken = {id_: await neighbours.of_leaver(tx, self._rules[id_], ids) for id_, ids in sorted(moving.items())}
        left = {account: self._purse.budgets[account].copy() for account in {rule.account for rule, _ in unplaced}}
        awaited = {dataset: set[int]().union(*filter(None, self._above[dataset].values())) for dataset in units}
        for rule, dataset in sorted(unplaced, key=lambda pair: -units[pair[1]][0].bytes):
            [unit] = units[dataset]
            if (old := self._above[dataset][rule.id]) is not None:
                paid, beside = dict.fromkeys(old, unit.bytes), taken[rule.id].get(dataset, ())
                self._move(rule, replace(unit, current=old, paid=paid, taken=beside), left[rule.account])
                continue
            before = self._as_before(rule, filter(unit.complete_at, unit.present), awaited[dataset])
            own = [file for file in held if dataset in file.datasets] if rule.came_back else []
            had = set[int]().union(*(self._former.stores(file, rule) for file in own))
            shared = () if rule.came_back else self._chosen_by_the_same(rule, dataset)
            unit = replace(unit, current=had, awaited=before or awaited[dataset], shared=shared)
            if not (had or before):
                unit = replace(unit, contested=self._contested(rule, self._above[dataset]))
            if closed := had - self._placer(rule).stores.keys():
                unit = replace(unit, taken=self._taken(rule, ((file, file.locks) for file in own), had, closed))
            if stores := self._choose_beside_others(rule, unit, left[rule.account]):
                awaited[dataset].update(stores)
                self._above[dataset][rule.id] = self._placed_here[dataset][rule.id] = stores
                self._placed.append((rule.id, dataset, stores))

    def _chosen_by_the_same(self, rule: Rule, dataset: int) -> Stores:
        chosen = ((self._rules[id_], stores) for id_, stores in self._above[dataset].items() if stores)
        return next((stores for other, stores in chosen if other.terms.clauses == rule.terms.clauses), ())

    def _contested(self, rule: Rule, choices: Mapping[int, Collection[int] | None]) -> dict[int, float]:
        """`choices` are by rule. A rival that has yet to choose counts for its share of each store that it allows."""
        odds: dict[int, float] = defaultdict(float)
        for id_, chosen in choices.items():
            if draining.rivals(rule, other := self._rules[id_]):
                stores = chosen or self._placer(other).stores
                for store in stores:
                    odds[store] += 1 if chosen else other.terms.copies / len(stores)
        return odds

    def _choices_for(self, file: File, locks: Iterable[Lock]) -> dict[int, set[int]]:
        choices: dict[int, set[int]] = defaultdict(set)
        for route in self._routes(file).values():
            for id_, stores in route.items():
                choices[id_].update(stores or ())
        for lock in locks:
            if lock.rule in choices and lock.store > 0:
                choices[lock.rule].add(lock.store)
        return choices

    def _may_move(self, rule: Rule, unit: Unit) -> bool:
        if not rule.in_parts or rule.stores is not None:
            return False
        if rule.id not in self._judges:  # It knows nothing of room, which is read only if it matters.
            avoid = rule.avoid if rule.in_parts == parts.MOVING else ()  # They may have room again by now.
            self._judges[rule.id] = planning.placer_for(rule.terms, self._grid, avoid=avoid)
        return set(self._judges[rule.id].keeps(unit) or ()) != set(unit.current) or not unit.current

    def _move(self, rule: Rule, unit: Unit, left: Budget) -> None:
        stores = self._placer(rule).keeps(unit) or self._choose_beside_others(rule, unit, left)
        if set(stores) != set(unit.current):
            self._above[unit.id][rule.id] = self._placed_here[unit.id][rule.id] = stores
            self._unplaced.append((rule.id, unit.id, tuple(unit.current)))
            self._placed.append((rule.id, unit.id, stores))

    def _placer(self, rule: Rule) -> Placer:
        if rule.id not in self._placers:
            free = self._free if rule.each_file_alone else self._unclaimed
            self._placers[rule.id] = planning.placer_for(
                rule.terms, self._grid, free, rule.avoid, apart=rule.redirected
            )
        return self._placers[rule.id]

    def _as_before(self, rule: Rule, holders: Iterable[int], used: Collection[int]) -> set[int]:
        return likeliest(holders, used, rule.came_back, self._placer(rule), self._grid) if rule.came_back else set()

    def _choose_beside_others(self, rule: Rule, unit: Unit, left: Budget) -> Stores:
        """Prefers room that no earlier choice counts on. That is only a preference, since datasets may share files."""
        with suppress(KestrelError):
            return Plan(left).add(unit, self._placer(rule).place(unit, left))
        return self._choose(rule, unit)

    def _choose(self, rule: Rule, unit: Unit) -> Stores:
        try:
            return self._placer(rule).place(unit, self._purse.budgets[rule.account])
        except KestrelError as refusal:
            self._shortfalls[rule.id] = refusal.message
            return self._placer(rule).salvage(unit)

    def _apply_file_by_file(self, relocking: Relocking, rule: Rule, *, counted: bool) -> None:
        runs = self._runs.get(rule.id, []) if counted else []
        kinds: dict[tuple[int, Stores], list[File]] = defaultdict(list)
        for file in relocking.files:
            present = file.holders or tuple(replica.store for replica in file.replicas)
            kinds[bisect_right(runs, file.id, key=itemgetter(0)), present].append(file)
        for (run, present), same in kinds.items():
            for lot in self._purse.lots(rule, same):
                relocking.weigh(rule, lot)
                stores = self._choose_for_lot(
                    relocking, rule, lot, present, reserved_at=runs[run - 1][1] if run else ()
                )
                relocking.apply(lot, rule, stores)

    def _choose_for_lot(
        self, relocking: Relocking, rule: Rule, lot: list[File], present: Stores, reserved_at: Stores
    ) -> Stores:
        size, held, placer = sum([file.bytes for file in lot]), relocking.paid_at(rule), self._placer(rule)
        regained = self._former.to_regain(lot[0], rule)  # These are not paid for.
        current = relocking.locked_at(rule) | regained
        unit = Unit(lot[0].id, len(lot), size, dict.fromkeys(present, size), current, dict.fromkeys(held, size))
        if rule.came_back:
            unit = replace(unit, awaited=self._as_before(rule, present, relocking.used_by_others(rule, lot[0])))
        if not regained and (kept := placer.keeps(unit)):
            self._purse.free_up(rule, set(kept) - held, size)  # If the rule has changed hands.
            return kept
        self._purse.free_up(rule, set(reserved_at) - held, size)
        closed = regained - placer.stores.keys()
        if left := current & {*self._draining, *closed, *(rule.avoid if rule.redirected else ())}:
            locks = ((file, relocking.locks_of(file)) for file in lot)
            unit = replace(unit, taken=self._taken(rule, locks, regained, left))
        elif regained:
            unit = replace(unit, taken=self._former.of_others(lot[0], rule, regained))
        elif self._any_redirected and not (current or unit.awaited):
            choices = self._choices_for(lot[0], relocking.locks_of(lot[0]))
            unit = replace(unit, contested=self._contested(rule, choices))
        leaving = [store for store in held if store in rule.avoid or store not in placer.stores]
        self._purse.refund_unmet(rule.account, lot, leaving)
        chosen = self._choose(rule, unit)
        self._purse.refund_unmet(rule.account, lot, leaving, undo=True)
        if rule.avoid:  # Or all that has no room where it is would go on to the same store.
            placer.filling = Counter(placer.filling) + Counter(dict.fromkeys(set(chosen) - {*present, *current}, size))
        return chosen

    def _taken(
        self, rule: Rule, found: Iterable[tuple[File, Iterable[Lock]]], had: Collection[int], left: Collection[int]
    ) -> set[int]:
        """Where other rules have or had separate copies. `had` are the rule's own former stores."""
        own, taken = [Lock(rule.id, store, rule.account) for store in had], set[int]()
        for file, locks in found:
            known = [*locks, *own, *self._choices_of_others(file, rule)]
            others = draining.beside(known, rule.id, left, self._departures, draining.since_when(file))
            taken.update((lock.store for lock in others or ()), self._former.of_others(file, rule, left))
        return taken

    def _choices_of_others(self, file: File, rule: Rule) -> Iterable[Lock]:
        """As locks, which those rules may not have yet. One that came back also has the stores that it had."""
        for did in (file.id, *file.datasets):
            for id_, stores in (self._all_above.get(did, {}) | self._placed_here.get(did, {})).items():
                if id_ != rule.id:
                    other = self._rules.get(id_) or self._all_rules[id_]
                    had = self._former.stores(file, other) if other.came_back else ()
                    yield from (Lock(id_, store, other.account) for store in (*(stores or ()), *had))

    def is_all_of_its_rule(self, piece: pending.Piece) -> bool:
        return piece.whole and piece.rule in self._rules and self._rules[piece.rule].did == piece.did

    def likeness(self, file: File) -> Hashable:
        """Files that agree in this get the same locks."""
        alone = file.id if file.id in self._above or not file.datasets else None
        history = self._purse.joinings.likeness(file.id), self._former.likeness(file)
        return alone, file.locks, file.datasets, file.state in LIVE, history

    def _routes(self, file: File) -> dict[int, dict[int, Stores | None]]:
        return {did: self._above[did] for did in (file.id, *file.datasets) if did in self._above and file.state in LIVE}

    def rules_of(self, file: File) -> set[int]:
        """Those that cover it or have locks on it."""
        return {lock.rule for lock in file.locks}.union(*self._routes(file).values())

    def apply(self, alike: list[File], asked: Set[int]) -> None:
        """Evaluates files of one likeness, for the rules asked about."""
        choices: dict[int, set[Stores | None]] = defaultdict(set)
        promised: dict[int, set[int]] = {}  # For each rule whose reservation is for these files: at which stores.
        for did, route in self._routes(alike[0]).items():
            for id_ in route.keys() & asked:
                choices[id_].add(route[id_])
                if self._purse.joinings.was_counted(id_, self._rules[id_].did, alike[0].id, did):
                    promised.setdefault(id_, set()).update(route[id_] or ())
        for id_ in choices:
            self._former.give_back(alike, self._rules[id_])
        if self._draining:
            self._departing.update(
                (lock.rule, lock.store)
                for lock in alike[0].locks
                if lock.rule in choices and lock.store in self._draining
            )
        relocking = Relocking(alike, self._purse, self._draining)
        for id_ in asked:
            if id_ not in choices:
                self._former.note_release(alike, id_)
                relocking.release(id_)
            elif (rule := self._rules[id_]).stores is not None:
                relocking.apply(alike, rule, rule.stores, promised.get(id_, ()))
            elif rule.terms.grouping is Grouping.NONE:
                self._apply_file_by_file(relocking, rule, counted=id_ in promised)
            else:
                stores = {store for stores in choices[id_] for store in stores or ()}
                placed = all(len(stores or ()) == rule.terms.copies for stores in choices[id_])
                relocking.apply(alike, rule, stores, promised.get(id_, ()), placed=placed)
        relocking.finish()

    async def record(self, tx: Tx) -> None:
        purse = self._purse
        for rule, (store, size) in purse.refused.items():
            budget = purse.budgets[account := self._rules[rule].account]
            if budget.room(store) >= size:
                purse.weigh(account, [])
            self._shortfalls[rule] = budget.refusal(tx.grid.stores[store], size).message
            budget.unburden()
        # A revised rule has other placements and reservations, perhaps of another account.
        relied_on = {*(row[0] for row in self._placed), *(rule for rule, _ in purse.drawn), *self._shortfalls}
        await rules.confirm_unchanged(tx, [self._rules[id_] for id_ in relied_on])
        await tx.for_all(SQL.note_shortfalls, sorted(self._shortfalls.items()))
        await parts.unplace(tx, self._unplaced)
        await rules.put_placements(tx, self._placed)
        neighbours.note_departures(tx, self._departing)
        await quotas.draw(tx, purse.drawn)
        if self._placers:
            await planning.keep_grid(tx)
        await quotas.confirm(tx, purse.budgets, purse.charged, beside_held=True)
