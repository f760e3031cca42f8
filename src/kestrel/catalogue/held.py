"""Held copies: last copies that no rule wants. They stay until their owner erases them."""

from datetime import datetime
from fnmatch import fnmatchcase
from typing import NamedTuple

import msgspec

from kestrel.catalogue.statements import statements_beside
from kestrel.catalogue.transaction import Tx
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


class Selection(NamedTuple):
    account: int
    store: int | None = None
    pattern: str = "*"  # For scope:name.


async def totals(tx: Tx, account: int | None) -> list[HeldTotal]:
    rows = await tx.rows(SQL.totals, account or 0, account or 2**31)
    return [HeldTotal(name, tx.grid.stores[store].name, files, size) for name, store, files, size in rows]


async def page(tx: Tx, selection: Selection, after: int) -> tuple[dict[int, HeldFile], int | None]:
    """Looks at a page of the account's files. Returns the held ones by id, and the id to go on after, if any."""
    ids = await tx.column(SQL.owned, selection.account, after, PAGE)
    found = {
        id_: HeldFile(did, tx.grid.stores[store].name, *rest)
        for id_, did, store, *rest in await tx.rows(SQL.held, ids)
        if selection.store in (None, store) and fnmatchcase(did, selection.pattern)
    }
    return found, ids[-1] if len(ids) == PAGE else None


async def erase(tx: Tx, ids: list[int], account: int, person: str) -> None:
    """Such an erasure ends no rule, so a file that gains one meanwhile stays."""
    asked = await tx.column(SQL.erase, ids, account, person)
    tx.events += [Event("erasure.asked", id_, detail="as a held copy", actor=person) for id_ in asked]


async def undo(tx: Tx, ids: list[int], person: str) -> set[int]:
    """Returns the files whose erasure was cancelled."""
    undone = await tx.column(SQL.undo, ids)
    tx.events += [Event("erasure.undone", id_, actor=person) for id_ in undone]
    return set(undone)
