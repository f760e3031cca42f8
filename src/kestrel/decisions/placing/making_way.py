"""Moves a rule on, file by file, from a store that another rule needs in order to leave a draining one.

Invariant: the files never have fewer copies for it. A store that has their bytes is free only once the next has them.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import pairwise

from kestrel.decisions.deletion.sparing import stuck_rules
from kestrel.decisions.files.consequences import guards
from kestrel.decisions.files.locking import Purse, Relocking
from kestrel.decisions.placing.company import Company
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.model.files import File, Lock
from kestrel.model.grid import Grid
from kestrel.model.rules import Reason, Rule


def yields(rule: Rule) -> bool:
    """Whether a drain has made it choose stores file by file, blind to the rules that would choose later."""
    return rule.each_file_alone and not rule.terms.locked and rule.has_move(Reason.DRAIN)


def being_vacated(grid: Grid, rules: Mapping[int, Rule], alike: list[File]) -> frozenset[int]:
    """The open stores at which a rule keeps a copy until its next one is made. Two such may wait for each other."""
    left = {lock.store for lock in alike[0].locks if lock.leaving and not lock.at_stop and lock.rule in rules}
    return frozenset(store for store in left - grid.closed if any(guards(file, store) for file in alike))


def is_being_made(grid: Grid, rules: Mapping[int, Rule], alike: list[File]) -> bool:
    """Whether some store is about to come free. One that a rule keeps while it is stuck in a drain is not."""
    stuck = {id_ for id_ in stuck_rules(alike[0]) & rules.keys() if rules[id_].has_move(Reason.DRAIN)}
    return bool(being_vacated(grid, {id_: rules[id_] for id_ in rules.keys() - stuck} if stuck else rules, alike))


class Way:
    """For one rule, and files that have the same locks. `rules` are those that cover them."""

    def __init__(
        self,
        grid: Grid,
        rule: Rule,
        alike: list[File],
        others: Company,
        rules: Mapping[int, Rule],
        placer: Callable[[Rule], Placer],
        purse: Purse,
    ) -> None:
        self._grid, self._rule, self._files, self._others = grid, rule, alike, others
        self._rules, self._placer, self._purse = rules, placer, purse
        size = sum(file.bytes for file in alike)
        whole = set(alike[0].holders).intersection(*(file.holders for file in alike))
        self._unit = Unit(alike[0].id, len(alike), size, dict.fromkeys(whole, size))

    def clear(self, stores: Iterable[int]) -> dict[int, frozenset[int]]:
        """Frees one of the stores, or begins to. Returns the rules that have moved, each with its stores."""
        paths, seen = [[store] for store in sorted(stores)], set[int]()
        for path in paths:  # The shortest first.
            if not (sitting := self._at(path[-1])):
                if len(path) > 1 and self._ends_well(path) and self._is_affordable(path):
                    return self._move_along(path)
            elif path[-1] not in seen and all(self._may_leave(id_, path[-1]) for id_ in sitting):
                seen.add(path[-1])
                onward = set.intersection(*(self._instead_of(self._rules[id_], path[-1]) for id_ in sitting))
                paths += [[*path, store] for store in sorted(onward.difference(path))]
        return {}

    def _at(self, store: int) -> list[int]:
        return [id_ for id_, seat in self._others.seats.items() if store in seat.stores]

    def _may_leave(self, id_: int, store: int) -> bool:
        if id_ == self._rule.id or not (rule := self._rules.get(id_)) or not yields(rule):
            return False
        return Lock(id_, store, rule.account) in self._files[0].locks

    def _instead_of(self, rule: Rule, store: int) -> set[int]:
        placer, staying = self._placer(rule).with_heirs(), self._others.seats[rule.id].stores - {store}
        alike = self._grid.of_media(frozenset(placer.taking - staying), like={store})
        return {id_ for id_ in alike if placer.welcomes(self._unit, id_) and placer.could_hold(staying | {id_})}

    def _ends_well(self, path: list[int]) -> bool:
        """A copy that somebody is leaving stands for another. Only the rule's own can be had, in exchange for one."""
        leaving = {lock.rule for lock in self._files[0].locks if lock.store == path[-1]}
        return not leaving or (leaving == {self._rule.id} and all(map(self._unit.complete_at, path)))

    def _is_affordable(self, path: list[int]) -> bool:
        """The stores may share a limit."""
        new = [(self._rules[id_].account, to) for store, to in pairwise(path) for id_ in self._at(store)]
        if self._purse.reserved.get(self._rule.id, {}).get(path[0], 0) < self._unit.bytes:
            new.append((self._rule.account, path[0]))
        copies = Counter(account for account, _ in new)
        return all(self._purse.budgets[account].room(to) >= copies[account] * self._unit.bytes for account, to in new)

    def _move_along(self, path: list[int]) -> dict[int, frozenset[int]]:
        moved: dict[int, frozenset[int]] = {}
        for store, to in reversed(list(pairwise(path))):
            if not moved.keys().isdisjoint(sitting := self._at(store)):  # Each of its steps was judged alone.
                break
            relocking = Relocking(self._files, self._purse, self._grid.closed)
            for id_ in sitting:
                moved[id_] = self._others.seats[id_].stores - {store} | {to}
                relocking.apply(self._files, self._rules[id_], moved[id_])
            relocking.finish()
            if not self._unit.complete_at(to) and any(guards(file, store) for file in self._files):
                break
            self._let_go(store, sitting)
        return moved

    def _let_go(self, store: int, rules: Collection[int]) -> None:
        for file in self._files:
            file.locks = frozenset(lock for lock in file.locks if lock.store != store or lock.rule not in rules)
