"""Reads the orders to erase, and puts them to `decisions.ending`. It changes nothing."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from datetime import datetime
from typing import NamedTuple

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import subjects
from kestrel.decisions import ending, sparing
from kestrel.decisions.ending import Cause, Giver, Order, Subject, Verdict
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
    rows = await tx.for_all(SQL.orders, ((id_,) for id_ in ids))
    return {did: Order(Cause(cause), account, Giver(*giver), serial) for did, cause, account, serial, *giver in rows}


async def cases(tx: Tx, ids: Collection[int]) -> dict[int, Case]:
    orders = await of(tx, ids)
    found = await subjects.load(tx, orders)
    return {id_: Case(found.get(id_), order) for id_, order in orders.items()}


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


async def kept_for_undo(tx: Tx, replicas: Iterable[tuple[File, int]]) -> dict[tuple[int, int], datetime]:
    """Until when these spare replicas must stay, by file and store. Only those on tape cost a statement."""
    stores = tx.grid.stores
    asked = [(file, stores[store]) for file, store in replicas if stores[store].tape and file.available]
    erasures: dict[int, list[Undoable]] = defaultdict(list)
    for row in await tx.for_all(SQL.begun_above, {(file.id,) for file, _ in asked}):
        if row["stage"] != "final":
            ended = msgspec.convert(row["ended"], list[EndedRule])
            erasures[row["file"]].append(Undoable(row["stage"], row["due"], ended))
    return {
        (file.id, store.id): until
        for file, store in asked
        if (until := sparing.kept_for_undo(store, erasures[file.id], tx.grid, file.seen_at))
    }
