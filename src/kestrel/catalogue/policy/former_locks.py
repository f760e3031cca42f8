"""The locks of rules that an erasure has ended.

Invariant: each such lock is on its file or on record here, and the rule takes it again if it comes back. It is then
like any rule that is placed again: it stays where it can, and leaves no copy until it has the new ones.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping
from uuid import UUID

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import NOBODY, File, Lock
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

RULES_AT_ONCE = 500
LOCKS_AT_ONCE = 20_000

Record = dict[UUID, frozenset[int]]  # A file's stores, by rule.


async def keep(tx: Tx, rules: Collection[int]) -> None:
    """For taken rules that an erasure ends."""
    await tx.execute(SQL.begin, list(rules))


async def of(tx: Tx, files: Collection[int]) -> dict[int, Record]:
    found: dict[int, Record] = defaultdict(dict)
    for file, rule, stores in await tx.rows(SQL.of_files, list(files)) if files else ():
        found[file][rule] = frozenset(tx.grid.stores.keys() & stores)
    return found


async def forget(tx: Tx) -> bool:
    """Drops some records that no undo can want, and returns whether there may be more."""
    if not (due := await tx.column(SQL.take_due, RULES_AT_ONCE)):
        return False
    unwanted = list({*due} - {*await tx.column(SQL.keep_wanted, due)})
    if await tx.value(SQL.forget_locks, unwanted, LOCKS_AT_ONCE) < LOCKS_AT_ONCE:
        await tx.execute(SQL.forget_rules, unwanted)
    return True


class FormerLocks:
    """Those of the held files of one evaluation. Files that are passed together agree in their `likeness`."""

    def __init__(self, tx: Tx, was: Mapping[int, UUID], records: Mapping[int, Record], *, guessing: bool) -> None:
        self._tx, self._was, self._records, self._guessing = tx, was, records, guessing

    @classmethod
    async def read(cls, tx: Tx, files: Collection[File], live: Mapping[int, Rule], *, releasing: bool) -> "FormerLocks":
        back = [rule.came_back for rule in live.values() if rule.came_back]
        locks = frozenset[Lock]().union(*{file.locks for file in files}) if back or releasing else ()
        others = list({lock.rule for lock in locks} - live.keys())
        was = {row[0]: row[1] for row in await tx.rows(SQL.ended_by_erasure, others)} if others else {}
        records = await of(tx, [file.id for file in files] if back else ())
        return cls(tx, was, records, guessing=any(one.unrecorded for one in back))

    def likeness(self, file: File) -> Hashable:
        record = self._records.get(file.id)
        return frozenset(record.items()) if record else None, file.holders if self._guessing else None

    def note_release(self, alike: list[File], rule: int) -> None:
        if rule in self._was and (own := [lock.store for lock in alike[0].locks if lock.rule == rule]):
            stores = array_text([store for store in own if store > 0])
            self._tx.defer(SQL.note, ((file.id, self._was[rule], stores) for file in alike))

    def _lingering(self, file: File, rule: Rule) -> set[Lock]:
        return {lock for lock in file.locks if self._was.get(lock.rule) == rule.uuid}

    def stores(self, file: File, rule: Rule) -> frozenset[int]:
        """Where a rule that has come back had the file."""
        if lingering := self._lingering(file, rule):
            return frozenset(lock.store for lock in lingering if lock.store > 0)
        return self._records.get(file.id, {}).get(rule.uuid, frozenset())

    def of_others(self, file: File, rule: Rule, shared: Collection[int]) -> set[int]:
        """Where other rules had the file, but for those that had it at one of the `shared` stores."""
        had = self._records.get(file.id, {}).items()
        return set[int]().union(*(stores for uuid, stores in had if uuid != rule.uuid and stores.isdisjoint(shared)))

    def give_back(self, alike: list[File], rule: Rule) -> None:
        """The rule must be applied next. A lock that was released is nobody's to pay for, until the rule has quota."""
        first, grid = alike[0], self._tx.grid
        if not rule.came_back or any(lock.rule == rule.id for lock in first.locks):
            return
        if lingering := self._lingering(first, rule):
            regained = {Lock(rule.id, lock.store, lock.account, lock.leaving) for lock in lingering}
        else:
            stores = self.stores(first, rule)
            if rule.came_back.unrecorded:
                allowed = grid.index.matching(rule.terms.expression)
                stores |= {store for store in first.holders if store in allowed and grid.stores[store].tape}
            regained = {Lock(rule.id, store, NOBODY, leaving=True) for store in stores}
        locks = first.locks - lingering | regained
        for file in alike:
            file.locks = locks
