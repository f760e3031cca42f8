"""The check, under the files' holds, that no move merges two copies into one. `decisions.company` has its terms.

A lock that would do so stays unplaced, so the old copy stays. The store is noted for the rule and the dataset, and the
rule is placed again. A note is only a preference: the check is made anew with every lock, and needs none.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from datetime import datetime
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import moves
from kestrel.catalogue.policy.former_locks import FormerLocks
from kestrel.decisions.placing import company, making_way, moving
from kestrel.decisions.placing.company import Company, Hindrance, Ids, Party, Seat
from kestrel.model.files import File, Lock
from kestrel.model.grid import Grid
from kestrel.model.rules import Moves, Reason, Rule, sources

LEAVING = Reason.REBALANCE, Reason.FULL, Reason.DRIFT  # From a store that stays open.


def some_move(grid: Grid, rules: Collection[Rule], files: Iterable[File]) -> bool:
    """Whether any of these rules may have to keep away from others. Without a move it costs next to nothing."""
    moved = [rule for rule in rules if rule.moves]
    if any(rule.came_back or rule.is_displaced for rule in moved):
        return True
    leaving = {(rule.id, store) for rule in moved for store in sources(rule.moves, *LEAVING)}
    if not (grid.closed or leaving):
        return False
    locks = (lock for locks in {file.locks for file in files} for lock in locks)
    if any(lock.store in grid.closed or (lock.rule, lock.store) in leaving for lock in locks):
        return True
    wishes = {(rule.terms.clauses, rule.terms.weight) for rule in rules} if grid.heirs else ()
    return any(
        grid.stores_for(clause, anyway=bool(weight) or len(clauses) > 1) != grid.index.matching(clause.expression)
        for clauses, weight in wishes
        for clause in clauses
    )


class Apartness:
    """For the files of one evaluation."""

    def __init__(
        self, grid: Grid, rules: Mapping[int, Rule], former: FormerLocks, clashes: dict[int, moves.Clashes]
    ) -> None:
        self._grid, self.rules, self._former, self.clashes = grid, dict(rules), former, clashes
        self._ids = {rule.uuid: id_ for id_, rule in rules.items()}
        self._parties: dict[int, Party] = {}
        self._noted: set[tuple[int, int, int]] = set()
        self._freed: set[tuple[int, int]] = set()  # Rules, each with a store whose notes may be true no longer.
        self._due: set[int] = set()
        self._left: dict[int, set[int]] = defaultdict(set)  # Stores, by rule.
        self._used: dict[int, set[int]] = defaultdict(set)
        self.relied_on: set[int] = set()  # The rules whose notes were believed.

    @classmethod
    async def read(
        cls, tx: Tx, asked: Mapping[int, Rule], files: Collection[File], former: FormerLocks, *, moving: bool
    ) -> "Apartness | None":
        """None if no rule on these files has anything to do with a move. `moving` is as `some_move` gives it."""
        if not (moving or tx.grid.heirs):
            return None
        locking = {lock.rule for locks in {file.locks for file in files} for lock in locks} - asked.keys()
        others = await moves.by_id(tx, locking, moved=not moving)
        if not (moving or any(rule.is_displaced for rule in others.values())):
            return None
        known = {**others, **asked}
        moved = [id_ for id_, rule in known.items() if rule.moves]
        datasets = set[int]().union(*{file.datasets for file in files})
        return cls(tx.grid, known, former, await moves.clashes(tx, moved, datasets))

    def party(self, rule: Rule) -> Party:
        if rule.id not in self._parties:
            self._parties[rule.id] = company.party_of(rule, self._grid)
        return self._parties[rule.id]

    def company(self, alike: list[File]) -> Company:
        """Of files that have the same locks, and had the same before an erasure."""
        locks: dict[int, list[Lock]] = defaultdict(list)
        for lock in alike[0].locks:
            if not lock.at_stop:
                locks[lock.rule].append(lock)
        former = self._former.of_all(alike[0])
        live = (locks.keys() & self.rules.keys()).union(self._ids[uuid] for uuid in former.keys() & self._ids.keys())
        seats = [self._seat(self.rules[id_], locks[id_], former.get(self.rules[id_].uuid, Ids())) for id_ in live]
        ended = (stores for uuid, stores in former.items() if uuid not in self._ids)
        seats += [Seat(-n, None, stores) for n, stores in enumerate(ended, 1)]
        made: dict[int, datetime | None] = {}
        for replica in (replica for file in alike for replica in file.available):
            earlier = made.setdefault(replica.store, replica.verified_at)
            made[replica.store] = earlier and replica.verified_at and min(earlier, replica.verified_at)
        found = Company(self._grid, seats, made)
        found.being_vacated = making_way.being_vacated(self._grid, self.rules, alike)
        return found

    def _seat(self, rule: Rule, locks: list[Lock], former: frozenset[int]) -> Seat:
        stores = frozenset(lock.store for lock in locks if lock.store > 0 and not lock.leaving)
        former = former if rule.came_back else frozenset()
        if min((lock.store for lock in locks), default=-1) < 0:  # It has yet to regain them.
            stores |= former
        return Seat(rule.id, self.party(rule), stores, former.union(lock.store for lock in locks if lock.store > 0))

    def hindrance(self, others: Company, rule: Rule, keys: Collection[int], *, short: bool) -> Hindrance:
        """`keys` are the datasets for which it has chosen, or 0. It is `short` if it has an unplaced lock."""
        seat, party = others.seats.get(rule.id), self.party(rule)
        current, had = (seat.stores, seat.had) if seat else ((), ())
        clashed = {store for key in keys for store in self.clashes[rule.id][key]}
        left = company.origin(self._grid, party, had, clashed, others.made, short=short)
        found = others.hindrance(rule.id, party, {*current, *had}, left)
        if evicted := found.barred.intersection(had) - left:
            return others.hindrance(rule.id, party, {*current, *had}, left | evicted)
        return found

    def refused(self, rule: Rule, chosen: Mapping[int, Collection[int]], found: Hindrance, *, choice: bool) -> set[int]:
        """Those of the chosen stores, by dataset, that it may not lock now. It has a `choice` if others would do."""
        refused, notes = set[int](), self.clashes[rule.id]
        for key, stores in chosen.items():
            untried = {store for store in found.taken.intersection(stores) if choice and not notes[key].get(store)}
            if found.taken.intersection(stores):
                self.relied_on.add(rule.id)
            if clashing := untried | found.barred.intersection(stores):
                refused |= clashing
                noted = clashing | (found.barred | found.taken).difference(stores)
                self._noted.update((rule.id, key, store) for store in noted - notes[key].keys())
                if not clashing <= notes[key].keys():
                    self._due.add(rule.id)
        return refused

    def settle(self, others: Company, rule: Rule, stores: Collection[int], chosen: Iterable[int] = ()) -> None:
        """The rule has locked these stores, of those `chosen`."""
        old = others.seats.get(rule.id)
        had = old.had if old else frozenset()
        others.seat(Seat(rule.id, self.party(rule), frozenset(stores), had))
        left, used = had & self._grid.closed, self.party(rule).words.inherited.intersection((*stores, *chosen))
        if left or used:
            self._left[rule.id] |= left
            self._used[rule.id] |= used

    def wake(self, rule: Rule) -> None:
        self._due.add(rule.id)

    def conclude(self, others: Company, before: frozenset[Lock], after: frozenset[Lock]) -> None:
        """Wakes the rules that a store has come free for, and those that must give way to a newcomer at an heir."""
        gone = [lock for lock in before - after if lock.store > 0 and not lock.leaving]
        free = {lock.store for lock in gone}.difference(lock.store for lock in after if not lock.leaving)
        freeing = {lock.rule for lock in gone if lock.store not in self._grid.closed}
        waiting = {lock.rule for lock in before & after if lock.store < 0} - freeing if freeing else set()
        for id_, seat in others.seats.items():
            if not (seat.party and any(map(self.rules[id_].has_move, (Reason.DRAIN, Reason.REBALANCE)))):
                continue
            if id_ in waiting:
                self._due.add(id_)
                self._freed.update((id_, store) for store in free)
            at_heirs = seat.stores & seat.party.words.inherited
            if at_heirs and others.hindrance(id_, seat.party, seat.stores, Ids()).barred & at_heirs:
                self._due.add(id_)

    async def record(self, tx: Tx) -> None:
        """A rule's moves and notes are written at its home."""
        if not (self._left or self._due or self._noted):
            return
        now = await tx.now()
        changed = {id_ for id_ in self._left if self._moves(self.rules[id_], now) != self.rules[id_].moves} | self._due
        for home, ids in (await parts.by_home(tx, changed.union(row[0] for row in self._noted), int)).items():
            anew = partial(self._moves, now=now if home is tx else await home.now())
            await moves.change(home, changed.intersection(ids), anew)
            await moves.forget_clashes_at(home, (row for row in self._freed if parts.is_home(home, row[0])))
            await moves.note_clashes(home, (row for row in self._noted if parts.is_home(home, row[0])))

    def _moves(self, rule: Rule, now: datetime) -> Moves:
        left, used = self._left.get(rule.id, ()), self._used.get(rule.id, ())
        record = moving.drained(rule.moves, rule.terms, self._grid, left, used, now)
        return moving.due(record) if rule.id in self._due else record
