"""Reads the orders to erase, and puts them to `decisions.ending`. It changes nothing."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from datetime import datetime
from typing import NamedTuple
from uuid import UUID

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import subjects
from kestrel.catalogue.policy import former_locks
from kestrel.decisions.deletion import ending, sparing
from kestrel.decisions.deletion.ending import Cause, Giver, Order, Subject, Verdict
from kestrel.model.erasure import EndedRule, Undoable
from kestrel.model.files import File

SQL = statements_beside(__file__)


class Case(NamedTuple):
    subject: Subject | None  # None if it has ended in some other way.
    order: Order

    @property
    def verdict(self) -> Verdict:
        return ending.judge_standing(self.subject, self.order) if self.subject else Verdict("it is gone already")


async def of(tx: Tx, ids: Collection[int]) -> dict[int, Order]:
    """For those of these DIDs that have one."""
    return dict(await _read(tx, ids, (), ()))


async def has_begun(tx: Tx, did: int) -> bool:
    return bool(await tx.value(SQL.has_begun, did))


async def to_come(tx: Tx, did: int) -> set[int]:
    """The serials of its orders that have yet to end their rules."""
    return set(await tx.column(SQL.to_come, did))


async def of_rules(tx: Tx, ids: Collection[int]) -> dict[int, Order]:
    """For those of these rules that say "delete after"."""
    return dict(await _read(tx, (), ids, ()))


async def queued(tx: Tx, ids: Collection[int]) -> list[tuple[int, Order]]:
    return await _read(tx, (), (), ids)


async def _read(tx: Tx, *ids: Collection[int]) -> list[tuple[int, Order]]:
    rows = await tx.rows(SQL.orders, *map(list, ids)) if any(ids) else ()
    return [(key, Order(Cause(cause), account, Giver(*giver), serial)) for key, cause, account, serial, *giver in rows]


async def cases(tx: Tx, ids: Collection[int], *, ask_homes: bool = False) -> dict[int, Case]:
    orders = await of(tx, ids)
    found = await subjects.load(tx, orders, ask_homes=ask_homes)
    return {id_: Case(found.get(id_), order) for id_, order in orders.items()}


async def in_force(tx: Tx, found: Mapping[int, Subject]) -> dict[int, dict[UUID | float, Order]]:
    """For each, the orders that have force: those of its rules by id, and the others by serial."""
    erasing = await tx.rows(SQL.erasing_rules, list(found))
    by_rule = await of_rules(tx, [id_ for id_, _, _ in erasing])
    given = [(id_, order.serial, order) for id_, order in await _read(tx, found, (), found)]
    given += [(on, uuid, by_rule[id_]) for id_, on, uuid in erasing if id_ in by_rule]
    standing: dict[int, dict[UUID | float, Order]] = {id_: {} for id_ in found}
    for on, key, order in given:
        if not Case(found[on], order).verdict.void:
            standing[on][key] = order
    return standing


async def doomed(tx: Tx, file_ids: Collection[int]) -> set[int]:
    """The files that an erasure will take once its window is over, unless something changes."""
    if not (begun := await tx.for_all(SQL.begun_above, ((id_,) for id_ in file_ids))):
        return set()
    found = await cases(tx, {row["did"] for row in begun})
    clear = {id_: case.order for id_, case in found.items() if case.verdict.clear}
    threatened = await subjects.load(tx, {row["file"] for row in begun})
    emptying = {
        row["file"]: found[row["did"]].order for row in begun if row["stage"] == "final" and row["did"] in found
    }
    return {id_ for id_, file in threatened.items() if ending.is_doomed(file, clear, emptying.get(id_))}


async def kept_for_undo(tx: Tx, replicas: Iterable[tuple[File, int]]) -> dict[int, dict[int, datetime]]:
    """Until when these spare replicas must stay, by file and store. Those on disk seldom need looking up."""
    stores = tx.grid.stores
    asked = [(file, stores[store]) for file, store in replicas if len(file.available) > 1]
    if not all(store.tape for _, store in asked) and not await tx.value(SQL.any_with_sources):
        asked = [(file, store) for file, store in asked if store.tape]
    erasures: dict[int, list[Undoable]] = defaultdict(list)
    begun = await tx.for_all(SQL.begun_above, {(file.id,) for file, _ in asked})
    had = await former_locks.of(tx, {row["file"] for row in begun})
    for row in begun:
        ended = msgspec.convert(row["ended"], list[EndedRule])
        erasures[row["file"]].append(Undoable(row["stage"], row["due"], ended, had[row["file"]]))
    kept: dict[int, dict[int, datetime]] = {}
    for file, store in asked:
        if until := sparing.kept_for_undo(file, store, erasures[file.id], tx.grid):
            kept.setdefault(file.id, {})[store.id] = until
    return kept
