"""Turns pending work into locks, from the membership and the rules as they are once the files are held."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping, Set
from dataclasses import replace
from operator import itemgetter

from kestrel.catalogue.copies import files
from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import apartness, pending, piecemeal, placements, planning, quotas, rules, tape_counts
from kestrel.catalogue.policy.apartness import Apartness
from kestrel.catalogue.policy.arrivals import Arrivals, Choices, covering
from kestrel.catalogue.policy.former_locks import FormerLocks
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.files.locking import Purse, Relocking
from kestrel.decisions.files.portions import Portion
from kestrel.decisions.placing import company, leaving, making_way, stopgaps
from kestrel.decisions.placing.company import Company, Hindrance
from kestrel.decisions.placing.placement import Placer, Stores, Unit, one_fewer
from kestrel.decisions.placing.planner import likeliest
from kestrel.model.errors import KestrelError
from kestrel.model.files import LIVE, File
from kestrel.model.rules import Grouping, MoveState, Reason, Rule, divided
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


def _chosen(rule: Rule, routes: Choices) -> dict[int, Stores]:
    """The rule's stores for each of a file's datasets, or under 0 for all."""
    by_dataset = {did: route[rule.id] or () for did, route in routes.items() if rule.id in route}
    return {} if rule.each_file_alone else by_dataset if rule.stores is None else {0: rule.stores}


class _Coverage:
    """The live rules above a set of held files, and the means to pay for their locks."""

    def __init__(
        self, tx: Tx, found: dict[int, Rule], above: Choices, purse: Purse, former: FormerLocks, apart: Apartness | None
    ) -> None:
        self._grid, self._rules, self._above = tx.grid, found, above
        self._purse, self._former, self._apart = purse, former, apart
        self._arrivals = Arrivals(found, above, former, apart)
        self.by_file = {id_ for id_, rule in found.items() if rule.each_file_alone or divided(rule.moves)}
        self._placers: dict[int, Placer] = {}
        self._free: dict[int, int] = {}
        self._extra_tapes: set[int] = set()  # The rules for which a tape stands in for a disk.
        self._runs: dict[int, list[tuple[int, Stores]]] = {}
        self._shortfalls = self._arrivals.shortfalls
        self._moved_on: set[int] = set()  # The rules that have made way for others.

    @classmethod
    async def read(cls, tx: Tx, pieces: list[pending.Piece], held: files.Held, for_every_rule: set[int]) -> "_Coverage":
        everything = {piece.did for piece in pieces if piece.rule is None} | for_every_rule
        everything.update(*(held[id_].datasets for id_ in for_every_rule if id_ in held))
        named = {piece.rule for piece in pieces if piece.rule is not None}
        seeds = everything.union(*{file.datasets for file in held.values()}, (piece.did for piece in pieces))
        found, above = await covering(tx, seeds, everything, named)
        tx.stirred.update(found)
        releasing = bool(everything or named - found.keys())
        some_move = apartness.some_move(tx.grid, found.values(), held.values())
        former = await FormerLocks.read(tx, held.values(), found, releasing=releasing, moving=some_move)
        apart = await Apartness.read(tx, found, held.values(), former, moving=some_move)
        if apart and (more := {id_ for id_, rule in apart.rules.items() if making_way.yields(rule)} - found.keys()):
            yielding, theirs = await covering(tx, seeds, (), more)
            found |= yielding
            for did, route in theirs.items():
                above[did] |= route
        coverage = cls(tx, found, above, purse := await quotas.purse(tx, found.values(), held), former, apart)
        if coverage.by_file or any(map(stopgaps.may_lack_tape, found.values())):
            coverage._free = await planning.free_space(tx)
            coverage._runs = await planning.runs_of(tx, [id_ for id_ in purse.reserved if found[id_].each_file_alone])
        if any(rule.stores is None for rule in found.values()):
            await coverage._arrivals.place(tx, held.values(), purse.budgets)
        return coverage

    def _placer(self, rule: Rule) -> Placer:
        if rule.id not in self._placers:
            self._placers[rule.id] = planning.placer_for(rule, self._grid, self._free)
        return self._placers[rule.id]

    def _as_it_applies(self, id_: int, chosen: Collection[Stores | None]) -> Rule:
        """To files whose datasets have all been divided, a rule is as one that places each file alone."""
        rule = self._rules[id_]
        if id_ in self.by_file and all(divided(rule.moves).intersection(stores or ()) for stores in chosen):
            return replace(rule, stores=None, terms=replace(rule.terms, grouping=Grouping.NONE))
        return rule

    def _lock(
        self,
        relocking: Relocking,
        files: list[File],
        rule: Rule,
        stores: Collection[int],
        promised: Collection[int] = (),
        *,
        placed: bool = True,
    ) -> None:
        """A file that has a stopgap is never met. So its rule is stuck, and is tried again."""
        doubtful = self._grid.tapes and stopgaps.may_lack_tape(rule, short=len(stores) < rule.terms.copies)
        if doubtful and (placer := self._placer(rule).with_heirs()).taking - self._grid.tapes:
            former, budget = self._former.to_regain(files[0], rule), self._purse.budgets[rule.account]
            others = []
            for file in files:
                if disks := stopgaps.disks(self._grid, placer, relocking, rule, file, stores, former, budget):
                    relocking.apply([file], rule, (*stores, *disks), promised, placed=False)
                    self._shortfalls.setdefault(rule.id, rule.shortfall or stopgaps.WHY)
                else:
                    others.append(file)
            files = others
        if files:
            relocking.apply(files, rule, stores, promised, placed=placed)

    def _apply_file_by_file(
        self, relocking: Relocking, rule: Rule, homes: Iterable[Stores | None], kept_off: Unit | None, *, counted: bool
    ) -> set[int]:
        """Returns all the stores that it has chosen. `kept_off` says what other rules stand in its way.

        `homes` are the stores of the files' datasets, if those were divided.
        """
        chosen, home = set[int](), tuple({store for stores in homes for store in stores or ()})
        runs = self._runs.get(rule.id, []) if counted else []
        kinds: dict[tuple[int, Stores], list[File]] = defaultdict(list)
        for file in relocking.files:
            present = file.holders or tuple(replica.store for replica in file.replicas)
            kinds[bisect_right(runs, file.id, key=itemgetter(0)), present].append(file)
        for (run, present), same in kinds.items():
            for lot in self._purse.lots(rule, same):
                relocking.weigh(rule, lot)
                reserved_at = runs[run - 1][1] if run else home if counted else ()
                staying = leaving.not_shed(rule, lot[0], present) if rule.moves else present
                stores = self._choose_for_lot(relocking, rule, lot, staying, home, reserved_at, kept_off)
                self._lock(relocking, lot, rule, stores)
                if self._placer(rule).has_extra_tape(stores):
                    self._extra_tapes.add(rule.id)
                chosen.update(stores)
        return chosen

    def _choose_for_lot(
        self,
        relocking: Relocking,
        rule: Rule,
        lot: list[File],
        present: Stores,
        home: Stores,
        reserved_at: Stores,
        kept_off: Unit | None,
    ) -> Stores:
        size, held, placer = sum([file.bytes for file in lot]), relocking.paid_at(rule), self._placer(rule)
        regained = self._former.to_regain(lot[0], rule)  # These are not paid for.
        current = (relocking.locked_at(rule) | regained).difference(kept_off.barred if kept_off else ())
        unit = Unit(lot[0].id, len(lot), size, dict.fromkeys(present, size), current, dict.fromkeys(held, size))
        if rule.moves or self._grid.closed or self._grid.tapes:
            unit = replace(unit, leaving=relocking.leaving(rule) - regained)
        if home:
            unit = replace(unit, shared=home)
        if back := rule.came_back:
            used = relocking.used_by_others(rule, lot[0])
            unit = replace(unit, awaited=likeliest(present, used, back, placer, self._grid))
        if not regained and (kept := placer.keeps(unit)) and not placer.has_extra_tape(kept):
            # It holds nothing if the rule has changed hands.
            self._purse.free_up(rule, set(reserved_at if home and held else kept) - held, size)
            return kept
        self._purse.free_up(rule, set(reserved_at) - held, size)
        if regained:
            unit = replace(unit, taken=self._former.of_others(lot[0], rule, regained))
        if kept_off:
            taken, awaited = {*unit.taken, *kept_off.taken}, {*unit.awaited, *kept_off.awaited}
            unit = replace(unit, barred=kept_off.barred, taken=taken, awaited=awaited, contested=kept_off.contested)
        left = [store for store in held if store in rule.avoid or store not in placer.stores]
        self._purse.refund_unmet(rule.account, lot, left)
        budget = self._purse.budgets[rule.account]
        try:
            chosen = placer.place(unit, budget)
        except KestrelError as refusal:
            self._shortfalls[rule.id], chosen = refusal.message, placer.salvage(unit)
        self._purse.refund_unmet(rule.account, lot, left, undo=True)
        if rule.avoid:  # Or all that has no room where it is would go on to the same store.
            placer.filling = Counter(placer.filling) + Counter(dict.fromkeys(set(chosen) - {*present, *current}, size))
        return chosen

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
        routes = self._routes(alike[0])
        for did, route in routes.items():
            for id_ in route.keys() & asked:
                choices[id_].add(route[id_])
                if self._purse.joinings.was_counted(id_, self._rules[id_].did, alike[0].id, did):
                    promised.setdefault(id_, set()).update(route[id_] or ())
        for id_ in self.by_file & choices.keys():  # A file that is in a whole dataset too has its copies there.
            outgrown = divided(self._rules[id_].moves)
            choices[id_] = {stores for stores in choices[id_] if outgrown.isdisjoint(stores or ())} or choices[id_]
        alone = self.by_file & choices.keys() if self._apart and len(alike) > 1 else ()
        if alone and len(self.rules_of(alike[0])) > 1:  # Each file's choices bear on its other rules.
            if others_asked := set(asked).difference(alone):
                self.apply(alike, others_asked)
            for file in alike:
                self.apply([file], set(alone))
            return
        for id_ in choices:
            self._former.give_back(alike, self._rules[id_])
        if self._apart and (moved := self._make_way(self._apart, alike, routes, choices)):
            asked, choices = asked - moved, {id_: chosen for id_, chosen in choices.items() if id_ not in moved}
        relocking = Relocking(alike, self._purse, self._grid.closed)
        others = self._apart.company(alike) if self._apart else None
        before = alike[0].locks
        for id_ in asked - choices.keys():
            self._former.note_release(alike, id_)
            relocking.release(id_)
            if others:
                others.unseat(id_)
        if self._apart and others:
            self._apply_apart(self._apart, others, relocking, routes, choices, promised)
        else:
            for id_, chosen in choices.items():
                self._apply(relocking, self._as_it_applies(id_, chosen), chosen, promised)
        relocking.finish()
        if self._apart and others:
            self._apart.conclude(others, before, alike[0].locks)

    def _make_way(
        self, apart: Apartness, alike: list[File], routes: Choices, choices: Mapping[int, Collection[Stores | None]]
    ) -> set[int]:
        """For the first of these rules that others keep from ending its drain. Returns those that have moved on."""
        locking = self._rules.keys() & {lock.rule for lock in alike[0].locks}
        if not (self._grid.closed and any(making_way.yields(self._rules[id_]) for id_ in locking)):
            return set()
        if making_way.is_being_made(self._grid, apart.rules, alike):
            return set()
        others, above = apart.company(alike), {id_: self._rules[id_] for route in routes.values() for id_ in route}
        for rule in (self._as_it_applies(*choice) for choice in choices.items()):
            if not (needed := self._needed(apart, others, rule, alike[0], routes)):
                continue
            if moved := making_way.Way(self._grid, rule, alike, others, above, self._placer, self._purse).clear(needed):
                for id_, stores in moved.items():
                    apart.settle(others, above[id_], stores)
                self._moved_on.update(moved)
                return set(moved)
        return set()

    def _needed(self, apart: Apartness, others: Company, rule: Rule, file: File, routes: Choices) -> Set[int]:
        """Others' stores, without one of which the rule has nowhere to go."""
        if not (seat := others.seats.get(rule.id)):
            return set()
        chosen, short = _chosen(rule, routes), any(lock.rule == rule.id and lock.store < 0 for lock in file.locks)
        states = MoveState if short else (MoveState.DUE, MoveState.MOVING)  # A file may join once the drain is over.
        if not (seat.had & self._grid.closed or rule.has_move(Reason.DRAIN, *states)):
            return set()
        found = apart.hindrance(others, rule, chosen, short=short)
        if not rule.each_file_alone:
            notes = apart.clashes[rule.id]
            tried = {store for key, stores in chosen.items() for store in stores if notes[key].get(store)}
            return tried & (found.barred | found.taken)
        placer = self._placer(rule).with_heirs()
        if not found.barred or placer.could_hold(rest := (placer.taking | seat.stores) - found.barred):
            return set()
        return {store for store in placer.taking & found.barred if placer.could_hold(rest | {store})}

    def _apply(
        self,
        relocking: Relocking,
        rule: Rule,
        chosen: Collection[Stores | None],
        promised: Mapping[int, Collection[int]],
        refused: Collection[int] = (),
    ) -> Collection[int]:
        """Returns the stores that it is to lock."""
        if rule.each_file_alone:
            return self._apply_file_by_file(relocking, rule, chosen, None, counted=rule.id in promised)
        stores = rule.stores if rule.stores is not None else {store for stores in chosen for store in stores or ()}
        placed = rule.stores is not None or all(len(stores or ()) == rule.terms.copies for stores in chosen)
        if refused:
            stores, placed = set(stores).difference(refused), False
        if tape_counts.has_extra(self._grid, rule, chosen):
            self._extra_tapes.add(rule.id)
        self._lock(relocking, relocking.files, rule, stores, promised.get(rule.id, ()), placed=placed)
        return stores

    def _apply_apart(
        self,
        apart: Apartness,
        others: Company,
        relocking: Relocking,
        routes: Choices,
        choices: Mapping[int, Collection[Stores | None]],
        promised: Mapping[int, Collection[int]],
    ) -> None:
        """Those with the least choice go first."""

        def freedom(rule: Rule) -> tuple[int, bool, int]:
            options = len(self._placer(rule).taking) if rule.each_file_alone else 0
            return options, bool(apart.party(rule).words.inherited), rule.id

        file = relocking.files[0]
        short = {lock.rule for lock in file.locks if lock.store < 0}
        asked = sorted((self._as_it_applies(*choice) for choice in choices.items()), key=freedom)
        undecided = {apart.party(rule).words: rule for rule in asked if rule.each_file_alone}
        for rule in asked:
            chosen = _chosen(rule, routes)
            found = apart.hindrance(others, rule, chosen, short=rule.id in short)
            if rule.each_file_alone:
                undecided.pop(apart.party(rule).words, None)
                kept_off = self._kept_off(apart, rule, found, undecided.values())
                stores: Collection[int] = self._apply_file_by_file(
                    relocking, rule, choices[rule.id], kept_off, counted=rule.id in promised
                )
            else:
                refused = apart.refused(rule, chosen, found, choice=self._has_choice(rule, found, relocking))
                if refused:
                    self._shortfalls[rule.id] = one_fewer(self._grid, refused).message
                stores = self._apply(relocking, rule, choices[rule.id], promised, refused)
                if (
                    not rule.shortfall
                    and rule.has_move(Reason.DRAIN)
                    and any(len(own) < rule.terms.copies for own in chosen.values())
                ):
                    apart.wake(rule)  # It was left short while it had no files, and its reason has lapsed.
            apart.settle(others, rule, stores, (store for own in chosen.values() for store in own))

    def _kept_off(self, apart: Apartness, rule: Rule, found: Hindrance, undecided: Iterable[Rule]) -> Unit:
        rivals = ((apart.party(one), self._placer(one).taking, one.terms.copies) for one in undecided)
        odds = company.odds(self._grid, apart.party(rule), rivals) | dict.fromkeys(found.shunned, 1.0)
        return Unit(0, 0, 0, awaited=found.followed, taken=found.taken, barred=found.barred, contested=odds)

    def _has_choice(self, rule: Rule, found: Hindrance, relocking: Relocking) -> bool:
        if not found.taken:
            return False
        placer = self._placer(rule)
        return placer.could_hold((placer.taking | relocking.locked_at(rule)) - found.taken - found.barred)

    async def record(self, tx: Tx) -> None:
        purse, placed = self._purse, self._arrivals.placed
        for rule, (store, size) in purse.refused.items():
            budget = purse.budgets[account := self._rules[rule].account]
            if budget.room(store) >= size:
                purse.weigh(account, [])
            self._shortfalls[rule] = budget.refusal(tx.grid.stores[store], size).message
            budget.unburden()
        # A revised rule has other placements and reservations, perhaps of another account.
        relied_on = {*(row[0] for row in placed), *(rule for rule, _ in purse.drawn), *self._shortfalls}
        relied_on.update(self._apart.relied_on if self._apart else (), self._moved_on)
        tx.stirred.update(self._moved_on)
        await rules.confirm_unchanged(tx, [self._rules[id_] for id_ in relied_on])
        await tx.for_all(SQL.note_shortfalls, sorted(self._shortfalls.items()))
        await piecemeal.unplace(tx, self._arrivals.unplaced)
        await placements.put(tx, placed)
        if self._apart:
            await self._apart.record(tx)
        await tape_counts.note_extra(tx, self._extra_tapes)
        await quotas.draw(tx, purse.drawn)
        if self._placers or placed:
            await planning.keep_grid(tx)
        await quotas.confirm(tx, purse.budgets, purse.charged, beside_held=True)
