"""The locks of rules that an erasure has ended.

Invariant: each such lock is on its file or on record here. A rule that comes back returns to those stores where it can,
and none of its copies of a file goes until it is met for that file.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping, Sequence
from uuid import UUID

import asyncpg
from msgspec.structs import replace

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rule_rows
from kestrel.decisions.deletion.sparing import stuck_rules, waiting_rules
from kestrel.model.files import File, Lock
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

RULES_AT_ONCE = 500
LOCKS_AT_ONCE = 20_000

Record = dict[UUID, frozenset[int]]  # A file's stores, by rule.


async def keep(tx: Tx, ids: Collection[int]) -> None:
    """For taken rules that an erasure ends."""
    await tx.execute(SQL.begin, list(ids))


async def of(tx: Tx, files: Collection[int], *, awaited: bool = False) -> dict[int, Record]:
    """With `awaited`, only of the rules that may yet return to them. Some of the stores may have been removed."""
    found: dict[int, Record] = defaultdict(dict)
    for file, rule, stores in await tx.rows(SQL.of_files, list(files), awaited) if files else ():
        found[file][rule] = frozenset(stores)
    return found


async def still_needed(tx: Tx, unmet: Mapping[int, Collection[int]]) -> dict[int, frozenset[int]]:
    return {file: frozenset[int]().union(*had.values()) for file, had in (await needed_by(tx, unmet)).items()}


async def needed_by(tx: Tx, unmet: Mapping[int, Collection[int]]) -> dict[int, dict[int, frozenset[int]]]:
    """For each file, where each of its unmet rules that has come back had it. With no record, that is any tape."""
    back = {
        row["id"]: rule_rows.from_row(row) for row in await tx.rows(SQL.came_back, list(set().union(*unmet.values())))
    }
    records = await of(tx, unmet if back else ())

    def had(file: int, rule: Rule) -> frozenset[int]:
        unrecorded = rule.came_back and rule.came_back.unrecorded
        allowed = tx.grid.index.matching(rule.terms.expression) if unrecorded else ()
        return frozenset(id_ for id_ in allowed if tx.grid.stores[id_].tape).union(records[file].get(rule.uuid, ()))

    return {file: {id_: had(file, back[id_]) for id_ in ids if id_ in back} for file, ids in unmet.items()}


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

    def __init__(self, tx: Tx, ended: Sequence[asyncpg.Record], records: Mapping[int, Record]) -> None:
        self._tx, self._records = tx, records
        self._was: dict[int, UUID] = {id_: was for id_, was, _ in ended}
        self._uuids = set(self._was.values())
        self._released: dict[int, Record] = defaultdict(dict)  # In this evaluation, and so not on record yet.
        self._had_come_back = {id_ for id_, _, back in ended if back}

    @classmethod
    async def read(
        cls, tx: Tx, files: Collection[File], live: Mapping[int, Rule], *, releasing: bool, moving: bool
    ) -> "FormerLocks":
        back = any(rule.came_back for rule in live.values())
        locks = frozenset[Lock]().union(*{file.locks for file in files}) if back or releasing or moving else ()
        others = list({lock.rule for lock in locks} - live.keys())
        ended = await tx.rows(SQL.ended_by_erasure, others) if others else []
        return cls(tx, ended, await of(tx, [file.id for file in files] if back or moving else (), awaited=not back))

    def of_all(self, file: File) -> Record:
        """Where each rule that an erasure has ended had the file, be its locks released yet or not."""
        lingering: dict[UUID, set[int]] = defaultdict(set)
        for lock in file.locks:
            if (uuid := self._was.get(lock.rule)) and lock.store > 0 and not lock.at_stop:
                lingering[uuid].add(lock.store)
        return self._records.get(file.id, {}) | {uuid: frozenset(stores) for uuid, stores in lingering.items()}

    def likeness(self, file: File) -> Hashable:
        record = self._records.get(file.id)
        return frozenset(record.items()) if record else None

    def note_release(self, alike: list[File], rule: int) -> None:
        if rule in self._was and (
            own := [lock.store for lock in alike[0].locks if lock.rule == rule and not lock.at_stop]
        ):
            stores = array_text([store for store in own if store > 0])
            for file in alike:
                self._released[file.id][self._was[rule]] = frozenset(store for store in own if store > 0)
                unmet = rule in self._had_come_back and rule in waiting_rules(file) | stuck_rules(file)
                self._tx.defer(SQL.note, [(file.id, self._was[rule], stores, unmet)])

    def _lingering(self, file: File, rule: Rule) -> set[Lock]:
        locks = file.locks if rule.uuid in self._uuids else ()
        return {lock for lock in locks if self._was.get(lock.rule) == rule.uuid and not lock.at_stop}

    def stores(self, file: File, rule: Rule) -> frozenset[int]:
        """Where a rule that has come back had the file."""
        lingering = frozenset(lock.store for lock in self._lingering(file, rule) if lock.store > 0)
        return lingering or self._records.get(file.id, {}).get(rule.uuid, frozenset())

    def of_others(self, file: File, rule: Rule, shared: Collection[int]) -> set[int]:
        """Where other rules had the file, but for those that had it at one of the `shared` stores."""
        had = (self._records.get(file.id, {}) | self._released.get(file.id, {})).items()
        return set[int]().union(*(stores for uuid, stores in had if uuid != rule.uuid and stores.isdisjoint(shared)))

    def give_back(self, alike: list[File], rule: Rule) -> None:
        """Hands the rule the locks that its ended self still has. It must be applied next."""
        if lingering := self._lingering(alike[0], rule):
            locks = alike[0].locks - lingering | {replace(lock, rule=rule.id) for lock in lingering}
            for file in alike:
                file.locks = locks

    def to_regain(self, file: File, rule: Rule) -> frozenset[int]:
        """Its stores on record, until it has chosen all its stores for the file again."""
        own = (lock.store for lock in file.locks if lock.rule == rule.id)
        return self.stores(file, rule) if rule.came_back and min(own, default=-1) < 0 else frozenset()
