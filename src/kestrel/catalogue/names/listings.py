"""What collections hold, and which stores hold them."""

import builtins
from collections.abc import AsyncIterator, Sequence
from datetime import datetime
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.copies.lookups import PAGE
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.dids import Entry
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)


class Description(NamedTuple):
    id: int
    scope: str
    name: str
    type: str
    account: str
    created_at: datetime
    created_in_rucio: WallTime | None
    open: bool | None
    monotonic: bool | None
    adler32: int | None
    md5: builtins.bytes | None
    guid: UUID | None
    length: int  # A container's is the sum over its datasets, so a file in two of them counts twice.
    bytes: int


class Relative(NamedTuple):
    id: int
    scope: str
    name: str
    type: str
    bytes: int | None
    adler32: int | None
    md5: builtins.bytes | None


class Presence(NamedTuple):
    """How much of a dataset is available at a store."""

    id: int
    scope: str
    name: str
    store: int
    available_length: int
    available_bytes: int
    length: int
    bytes: int


async def keyed_pages(db: Database, statement: str, *arguments: object) -> AsyncIterator[list[asyncpg.Record]]:
    """Each page is a short read. The statement's last parameters are the `id` to start after, and the page's size."""
    after = 0
    while True:
        rows = await db.read(lambda tx: tx.rows(statement, *arguments, after, PAGE))  # noqa: B023 - awaited at once.
        yield rows
        if len(rows) < PAGE:
            return
        after = rows[-1]["id"]


async def describe(tx: Tx, ids: Sequence[int]) -> dict[int, Description]:
    return {row["id"]: Description(*row) for row in await tx.rows(SQL.describe, ids)}


async def members(db: Database, id_: int, kind: DidKind) -> AsyncIterator[list[Relative]]:
    async for rows in read_ahead(keyed_pages(db, SQL.children if kind is DidKind.CONTAINER else SQL.files, id_)):
        yield [Relative(*row) for row in rows]


async def parents(tx: Tx, child: Entry) -> list[Relative]:
    return [Relative(*row) for row in await tx.rows(SQL.parents, child.id)]


async def datasets_with(tx: Tx, guid: UUID) -> list[Did]:
    if not (rows := await tx.rows(SQL.datasets_with, guid)):
        raise DataIdentifierNotFound(f"No file has the GUID {guid.hex}.")
    return [Did(*row) for row in rows if row["name"]]


async def presence(tx: Tx, collections: Sequence[int]) -> list[Presence]:
    """Of each dataset beneath the collections, at each store that has some of it."""
    return [Presence(*row) for row in await tx.rows(SQL.presence, collections)]


async def presence_at(db: Database, store: int) -> AsyncIterator[list[Presence]]:
    async for rows in keyed_pages(db, SQL.presence_at, store):
        yield [Presence(*row) for row in rows]
