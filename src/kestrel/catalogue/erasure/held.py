"""Held copies: last copies that no rule wants, until their owner erases them, and those that stay while rules wait."""

from datetime import datetime
from fnmatch import fnmatchcase
from typing import NamedTuple

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, forecast, orders, recording, subjects
from kestrel.catalogue.names.dids import Author
from kestrel.decisions.deletion.ending import Cause, Giver, Order
from kestrel.model.events import Event

SQL = statements_beside(__file__)

PAGE = 2000


class HeldTotal(msgspec.Struct):
    account: str
    store: str
    files: int
    bytes: int


class HeldFile(msgspec.Struct):
    did: str
    store: str
    bytes: int
    created_at: datetime
    datasets: list[str]
    erasing: bool
    kept_by: str | None = None  # Why `erase` passes over it.
    threats: list[str] = []  # After an undo: what will erase it all the same.


HeldPage = tuple[dict[int, HeldFile], int | None]  # The files by id, and the id to go on after, if any.


class Selection(NamedTuple):
    account: int
    store: int | None = None  # Only the files that no other store has, since an erasure takes every copy.
    pattern: str = "*"  # For scope:name.


async def totals(tx: Tx, account: int | None) -> list[HeldTotal]:
    rows = await tx.rows(SQL.totals, account or 0, account or 2**31)
    return [HeldTotal(name, tx.grid.stores[store].name, files, size) for name, store, files, size in rows]


async def files_of(tx: Tx, account: int, after: int) -> list[int]:
    """A page of the registered files that the account owns, held or not."""
    return await tx.column(SQL.owned, account, after, PAGE)


async def page(tx: Tx, selection: Selection, after: int) -> HeldPage:
    """Looks at a page of the files that the account owns or keeps. Returns those whose held copy it pays for."""
    kept = await tx.column(SQL.kept, selection.account, after, PAGE)
    ids = sorted({*await files_of(tx, selection.account, after), *kept})[:PAGE]
    rows = await tx.rows(SQL.held, ids, selection.account, selection.store)
    found = {
        id_: HeldFile(did, tx.grid.stores[store].name, *rest)
        for id_, did, store, *rest, _ in rows
        if fnmatchcase(did, selection.pattern)
    }
    waiting = {row["id"] for row in rows if row["waits"]}
    for id_ in await orders.doomed(tx, [id_ for id_, file in found.items() if file.datasets and not file.erasing]):
        found[id_].erasing = True
    for id_, subject in (await subjects.load(tx, found)).items():
        # Under a rule, it has no lock yet, or the rule is stuck or waits for its copy.
        otherwise = "a rule that has yet to get its copy" if id_ in waiting else None
        rule = next((str(rule) for rule in subject.rules if not rule.draining), otherwise)
        found[id_].kept_by = rule if selection.account in subject.owners() else "its owner, who is another account"
    return found, ids[-1] if len(ids) == PAGE else None


async def erase(tx: Tx, selection: Selection, after: int, author: Author) -> HeldPage:
    """Erases a page. Such an erasure ends no rule, so it waits for one that a file gains meanwhile."""
    listed, last = await page(tx, selection, after)
    found = {id_: file for id_, file in listed.items() if not file.kept_by}
    await erasures.lapse(tx, await orders.cases(tx, await tx.column(SQL.take_withdrawn, list(found))))
    order = Order(Cause.HELD, selection.account, Giver(author.account))
    asked = await recording.give(
        tx,
        (
            recording.Record(id_, order, author.person, tx.grid.store_named(file.store).id)
            for id_, file in found.items()
        ),
    )
    tx.events += [Event("erasure.asked", id_, detail="as a held copy", actor=author.person) for id_ in asked]
    return {id_: msgspec.structs.replace(file, erasing=True) for id_, file in found.items()}, last


async def undo(tx: Tx, selection: Selection, after: int, author: Author) -> HeldPage:
    """Goes by the orders, since their files may no longer be held, or not there. Returns those that it cancelled."""
    rows = await tx.rows(SQL.ordered, selection.account, after, PAGE)
    found = {
        id_: HeldFile(did, tx.grid.stores[store].name if store in tx.grid.stores else "", size, made, datasets, False)
        for id_, cause, did, store, size, made, datasets in rows
        if cause == Cause.HELD and selection.store in (None, store) and did and fnmatchcase(did, selection.pattern)
    }
    own = (Cause.HELD, selection.account), (Cause.SCRATCH, selection.account)
    undone = await erasures.take_back(tx, found, lambda order: (order.cause, order.account) in own, author.person)
    for id_, threats in (await forecast.threats(tx, undone)).items():
        found[id_].erasing, found[id_].threats = bool(threats), forecast.in_words(found[id_].did, threats)
    tx.events += [Event("erasure.undone", id_, actor=author.person) for id_ in undone]
    return {id_: found[id_] for id_ in undone}, rows[-1][0] if len(rows) >= PAGE else None
