"""What happened to a file or collection, who did it, and why."""

from collections.abc import AsyncIterator, Sequence
from datetime import datetime, timedelta
from functools import partial

import asyncpg
import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.settings import AUDIT_GRACE

SQL = statements_beside(__file__)

PAGE = 1000
EVENTS_A_PAGE = 10_000
FORGOTTEN_AT_ONCE = 20_000

Place = tuple[int, int]  # A file, and the last of its events that has been read.


class Happening(msgspec.Struct):
    """An event, with names in the place of ids."""

    id: int
    at: datetime
    kind: str
    did: str | None
    rule: str | None
    store: str | None
    actor: str
    detail: str | None


async def describe(tx: Tx, rows: Sequence[asyncpg.Record]) -> list[Happening]:
    names = dict(map(tuple, await tx.rows(SQL.names, list({row["did"] for row in rows} - {None}))))
    return [
        Happening(
            *(row["id"], row["at"], row["kind"], names.get(row["did"]), row["rule"] and row["rule"].hex),
            *(_store_name(tx, row["store"]), row["actor"], row["detail"]),
        )
        for row in rows
    ]


def _store_name(tx: Tx, id_: int | None) -> str | None:
    if id_ is None:
        return None
    return tx.grid.stores[id_].name if id_ in tx.grid.stores else f"removed store {id_}"


async def pages(db: Database, did: Did, *, with_files: bool) -> AsyncIterator[list[Happening]]:
    """Its own events in order. For a collection, those of each collection and file now beneath it follow."""
    if not (subject := await db.read(lambda tx: tx.row(SQL.subject, *did))):
        raise DataIdentifierNotFound(f"There is no file, dataset or container {did}, and none was erased.")
    id_, kind = subject
    for member in await db.read(lambda tx: tx.column(SQL.beneath, id_)) if with_files else [id_]:
        statement, after = SQL.of_file if kind == DidKind.FILE else SQL.own, 0
        while found := await db.read(partial(_page, statement=statement, did=member, after=after)):
            yield found
            after = found[-1].id
        place: Place | None = (0, 0) if with_files and kind != DidKind.FILE else None
        while place is not None:
            found, place = await db.read(partial(_page_of_files, dataset=member, after=place))
            yield found  # Even if it is empty, so that the reader can be told to wait.


async def _page(tx: Tx, statement: str, did: int, after: int) -> list[Happening]:
    return await describe(tx, await tx.rows(statement, did, after, PAGE))


async def _page_of_files(tx: Tx, dataset: int, after: Place) -> tuple[list[Happening], Place | None]:
    ids = await tx.column(SQL.files, dataset, after[0] - 1, PAGE)
    rows = await tx.rows(SQL.of_files, ids, *after, EVENTS_A_PAGE)
    if len(rows) == EVENTS_A_PAGE:
        return await describe(tx, rows), (rows[-1]["did"], rows[-1]["id"])
    return await describe(tx, rows), (ids[-1] + 1, 0) if len(ids) == PAGE else None


async def forget_findings(db: Database, age: timedelta) -> bool:
    """Trims the audit's settled findings, once no dump that is still to be judged is likely to be older than they.

    Memberships that have ended go too, by when the events that they lead to have gone.
    """

    async def forget(statement: str, tx: Tx) -> bool:
        return len(await tx.rows(statement, max(age, 4 * tx.grid[AUDIT_GRACE]), FORGOTTEN_AT_ONCE)) == FORGOTTEN_AT_ONCE

    statements = SQL.forget_losses, SQL.forget_dark_files, SQL.forget_parents
    return any([await db.run(partial(forget, one), long=True) for one in statements])
