"""Brings held files' locks in line with their rules, within the quota."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

from msgspec import structs

from kestrel.decisions.files.consequences import guards
from kestrel.decisions.files.narrowing import sorted_out
from kestrel.decisions.quota.budget import Budget
from kestrel.decisions.quota.payers import unlocked_for
from kestrel.decisions.quota.reservations import Joinings
from kestrel.model.files import File, Lock
from kestrel.model.rules import Rule

LOTS = 10_000  # So many draws spread a rule over its stores to within a few per cent of their weights.


class Holding(NamedTuple):
    """The stores at which an account pays for a file without a lock."""

    stores: list[int]
    locked: bool  # It has a lock on the file elsewhere.


@lru_cache(64)
def _in_brief(locks: frozenset[Lock]) -> tuple[frozenset[Lock], frozenset[int]]:
    """The locks that stand for all, and the accounts that pay. A popular dataset's files all have the same many."""
    return sorted_out(locks)[1], frozenset([lock.account for lock in locks if lock.store > 0])


class Purse:
    """Pays for new locks: first from the rule's reservation at that store, then from what the account has left.

    The reservation pays only at the stores `promised`, where it was made for the files in question.
    """

    def __init__(self, budgets: Mapping[int, Budget], reserved: dict[int, dict[int, int]], joinings: Joinings) -> None:
        self.budgets, self.joinings = budgets, joinings
        self.reserved = reserved  # By rule and store.
        self.drawn: dict[tuple[int, int], int] = defaultdict(int)  # From reservations, by rule and store.
        self.charged: set[tuple[int, int]] = set()  # Accounts and stores with new charges.
        self.refused: dict[int, tuple[int, int]] = {}  # By rule: a store and size that did not fit.
        self._holdings: dict[int, dict[int, Holding]] = defaultdict(dict)  # By account and file, each worked out once.
        self._claimed: dict[int, Counter[int]] = defaultdict(Counter)  # Held bytes taken over, by account and store.

    def _held_among(self, account: int, files: list[File]) -> list[tuple[File, Holding]]:
        """Those for which the account pays somewhere without a lock, if that could matter."""
        if not any(limit.held and limit.bytes < math.inf for limit in self.budgets[account].limits):
            return []
        known, own = self._holdings[account], [file for file in files if account in (file.owner, file.keeper)]
        for file in own:
            if file.id not in known:
                samples, payers = _in_brief(file.locks)
                known[file.id] = Holding(unlocked_for(structs.replace(file, locks=samples), account), account in payers)
        return [(file, holding) for file in own if (holding := known[file.id]).stores]

    def weigh(self, account: int, files: list[File]) -> None:
        """Has what the account holds count against locks on these files, but for the files themselves."""
        taken, claimed = defaultdict[int, int](int), defaultdict(int, self._claimed[account])
        for file, (stores, locked) in self._held_among(account, files):
            for store in stores:
                (claimed if locked else taken)[store] += file.bytes
        self.budgets[account].weigh(taken, claimed)

    def take_over(self, account: int, files: list[File]) -> None:
        """They have gained a lock."""
        for file, holding in self._held_among(account, files):
            self._holdings[account][file.id] = Holding([], True)
            self._claimed[account].update(dict.fromkeys(holding.stores, file.bytes))

    def refund_unmet(self, account: int, files: list[File], stores: Iterable[int], *, undo: bool = False) -> None:
        """For locks that leave these stores. Those that keep no bytes go in this very transaction."""
        for store in stores:
            size = sum([file.bytes for file in files if not guards(file, store)])
            self.budgets[account].charge(store, size if undo else -size)

    def treats_alike(self, rule: Rule, stores: Collection[int], files: list[File], promised: Collection[int]) -> bool:
        """Whether it is sure to pay for all these files at the stores, or for none.

        Stores that are chosen file by file have just been chosen to fit the budget.
        """
        if rule.each_file_alone or not stores or len(files) == 1:
            return True
        reserved = {store: size for store, size in self.reserved.get(rule.id, {}).items() if store in promised}
        budget = self.budgets[rule.account]
        sizes = [file.bytes for file in files]
        size, least = sum(sizes), min(sizes)
        beyond = {store: size - reserved.get(store, 0) for store in stores if reserved.get(store, 0) < size}
        if all(budget.room(store) >= sum(beyond.values()) for store in beyond):  # They may share a limit.
            return True
        return all(reserved.get(store, 0) + max(0, budget.room(store)) < least for store in stores)

    def lots(self, rule: Rule, files: list[File]) -> list[list[File]]:
        """Files that may each go anywhere, in lots that share one choice. Only a huge rule has several in a lot."""
        most_bytes = sum(self.reserved.get(rule.id, {}).values()) // LOTS
        step = most_bytes // max(1, *[file.bytes for file in files]) or 1
        return [files[start : start + step] for start in range(0, len(files), step)]

    def pay(self, rule: Rule, store: int, size: int, promised: Collection[int]) -> bool:
        reserved = self.reserved.get(rule.id, {}) if store in promised else {}
        draw = min(size, reserved.get(store, 0))
        if draw < size:
            budget = self.budgets[rule.account]
            if budget.room(store) < size - draw:
                self.refused[rule.id] = store, size
                return False
            budget.charge(store, size - draw)
            self.charged.add((rule.account, store))
        if draw:
            reserved[store] -= draw
            self.drawn[rule.id, store] += draw
        return True

    def free_up(self, rule: Rule, stores: Iterable[int], size: int) -> None:
        """A file that goes alone takes back its share of the reservations, to spend there or at any other store."""
        reserved = self.reserved.get(rule.id, {})
        for store in stores:
            if share := min(size, reserved.get(store, 0)):
                reserved[store] -= share
                self.drawn[rule.id, store] += share
                self.budgets[rule.account].charge(store, -share)


class Relocking:
    """Changes the locks of files that have the same ones, at a cost that is linear in their rules."""

    def __init__(self, alike: list[File], purse: Purse, draining: Collection[int]) -> None:
        self.files, self._purse, self._draining = alike, purse, draining
        self._old: dict[int, list[Lock]] = defaultdict(list)
        for lock in alike[0].locks:
            self._old[lock.rule].append(lock)
        self._for_all: dict[int, list[Lock]] = {}  # The new locks of each rule that treated the files alike.
        self._for_one: dict[int, dict[int, list[Lock]]] = defaultdict(dict)  # Those of the others, by file and rule.
        self._unalike: dict[int, list[Lock]] = {}  # Those others. A file keeps their old locks until its turn.

    def _own(self, rule: Rule) -> list[Lock]:
        return [lock for lock in self._old.get(rule.id, ()) if not lock.at_stop]

    def paid_at(self, rule: Rule) -> set[int]:
        """The stores at which the rule's account already pays for the files."""
        return {lock.store for lock in self._old.get(rule.id, ()) if lock.account == rule.account and lock.store > 0}

    def locked_at(self, rule: Rule) -> set[int]:
        """Under any account."""
        return {lock.store for lock in self._own(rule) if lock.store > 0}

    def leaving(self, rule: Rule) -> set[int]:
        return {lock.store for lock in self._own(rule) if lock.leaving}

    def weigh(self, rule: Rule, files: list[File]) -> None:
        """Held bytes count against new locks, unless a drain or a handover forces those on the rule."""
        if any(lock.store in self._draining or lock.account != rule.account for lock in self._own(rule)):
            self._purse.budgets[rule.account].unburden()
        else:
            self._purse.weigh(rule.account, files)

    def locks_of(self, file: File) -> list[Lock]:
        """As they stand so far."""
        return list(chain.from_iterable((self._old | self._for_all | self._for_one.get(file.id, {})).values()))

    def used_by_others(self, rule: Rule, file: File) -> set[int]:
        """The stores at which other rules lock the file, as far as they have been applied."""
        return {lock.store for lock in self.locks_of(file) if lock.rule != rule.id}

    def apply(
        self,
        files: list[File],
        rule: Rule,
        stores: Collection[int],
        promised: Collection[int] = (),
        *,
        placed: bool = True,
    ) -> None:
        """Locks some or all of the files at `stores`. The rule's other locks stay until those copies are made.

        `placed` is false if stores could not be chosen for some dataset through which the rule covers the files.
        """
        paid = self.paid_at(rule)
        unpaid, left = [store for store in stores if store not in paid], paid.difference(stores)
        regained = rule.came_back and all(guards(file, store) for file in files for store in unpaid)  # By an undo.
        if unpaid and not regained and not rule.each_file_alone:  # Those were weighed before their stores were chosen.
            self.weigh(rule, files)
        self._purse.refund_unmet(rule.account, files, left)
        old = [lock for lock in self._old.get(rule.id, ()) if lock.store > 0]
        if not self._purse.treats_alike(rule, unpaid, files, promised):
            self._purse.refund_unmet(rule.account, files, left, undo=True)
            self.apply(files[: len(files) // 2], rule, stores, promised, placed=placed)
            self.apply(files[len(files) // 2 :], rule, stores, promised, placed=placed)
            return
        size = sum([file.bytes for file in files])
        granted = [store for store in stores if store in paid or self._purse.pay(rule, store, size, promised)]
        self._purse.budgets[rule.account].unburden()
        if not paid.issuperset(granted):
            self._purse.take_over(rule.account, files)
        missing = max(len(stores), rule.terms.copies) - len(granted) or int(not placed)
        new = [Lock(rule.id, store, rule.account) for store in (*granted, *range(-missing, 0))]
        new += [Lock(rule.id, one.store, self._payer(rule, one, size), True) for one in old if one.store not in granted]
        if len(files) == len(self.files):
            self._for_all[rule.id] = new
        else:
            self._unalike[rule.id] = []
            for file in files:
                self._for_one[file.id][rule.id] = new

    def _payer(self, rule: Rule, leaving: Lock, size: int) -> int:
        """A copy that a rule has yet to leave changes hands with it. The plan has reserved the quota."""
        passes = leaving.account != rule.account and not leaving.at_stop
        return (
            rule.account if passes and self._purse.pay(rule, leaving.store, size, [leaving.store]) else leaving.account
        )

    def release(self, rule: int) -> None:
        self._for_all[rule] = []

    def finish(self) -> None:
        shared = frozenset(chain.from_iterable((self._old | self._for_all | self._unalike).values()))
        for file in self.files:
            own = self._for_one.get(file.id)
            file.locks = shared.union(*own.values()) if own else shared
