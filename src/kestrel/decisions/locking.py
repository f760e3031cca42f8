"""Brings a held file's locks in line with a rule, within the quota."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from kestrel.decisions.budget import Budget
from kestrel.model.files import File, Lock
from kestrel.model.rules import Rule

LOTS = 10_000  # So many draws spread a rule over its stores to within a few per cent of their weights.


class Purse:
    """Pays for new locks: first from the rule's reservation at that store, then from what the account has left."""

    def __init__(self, budgets: Mapping[int, Budget], reserved: dict[int, dict[int, int]]) -> None:
        self.budgets = budgets
        self.reserved = reserved  # By rule and store.
        self.drawn: dict[tuple[int, int], int] = defaultdict(int)  # From reservations, by rule and store.
        self.charged: set[tuple[int, int]] = set()  # Accounts and stores with new charges.
        self.refused: dict[int, tuple[int, int]] = {}  # By rule: a store and size that did not fit.

    def is_sure_to_pay(self, rule: Rule, store: int, size: int) -> bool:
        """Stores that are chosen file by file have just been chosen to fit the budget."""
        return rule.each_file_alone or self.reserved.get(rule.id, {}).get(store, 0) >= size

    def lots(self, rule: Rule, files: list[File]) -> list[list[File]]:
        """Files that may each go anywhere, in lots that share one choice. Only a huge rule has several in a lot."""
        most_bytes = sum(self.reserved.get(rule.id, {}).values()) // LOTS
        step = most_bytes // max(1, *[file.bytes for file in files]) or 1
        return [files[start : start + step] for start in range(0, len(files), step)]

    def pay(self, rule: Rule, store: int, size: int) -> bool:
        reserved = {} if rule.each_file_alone else self.reserved.get(rule.id, {})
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


def held_for(file: File, rule: Rule) -> set[int]:
    """The stores at which the rule's account already pays for this file."""
    return {lock.store for lock in file.locks if lock.rule == rule.id and lock.account == rule.account}


def apply_rule(alike: list[File], rule: Rule, stores: Collection[int], purse: Purse, *, placed: bool = True) -> None:
    """Locks files that have the same locks at `stores`. The rule's other locks stay until those copies are made.

    `placed` is false if stores could not be chosen for some dataset through which the rule covers the file.
    """
    file, size = alike[0], sum([each.bytes for each in alike])
    old = [lock for lock in file.locks if lock.rule == rule.id]
    paid = held_for(file, rule) if old else ()
    if len(alike) > 1 and not all(store in paid or purse.is_sure_to_pay(rule, store, size) for store in stores):
        for each in alike:  # Some may fit the quota where all do not.
            apply_rule([each], rule, stores, purse, placed=placed)
        return
    granted = [store for store in stores if store in paid or purse.pay(rule, store, size)]
    missing = max(len(stores), rule.terms.copies) - len(granted) or int(not placed)
    new = [Lock(rule.id, store, rule.account) for store in (*granted, *range(-missing, 0))]
    new += [
        Lock(rule.id, lock.store, lock.account, True) for lock in old if lock.store > 0 and lock.store not in granted
    ]
    _set_locks(alike, file.locks.difference(old).union(new))


def release(alike: list[File], rules: Collection[int]) -> None:
    if rules:
        _set_locks(alike, frozenset(lock for lock in alike[0].locks if lock.rule not in rules))


def _set_locks(alike: list[File], locks: frozenset[Lock]) -> None:
    for file in alike:
        file.locks = locks
