"""What collections hold, and which stores hold them."""

import builtins
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable, Sequence
from datetime import datetime
from operator import itemgetter
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.copies.lookups import PAGE
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import in_turn, interleaved
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.names.dids import Entry
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime
from kestrel.net.pacing import paced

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
    spread: bool = False  # These totals are only its home's, until they are `summed`.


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
    store_name: str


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


async def describe_at_home(tx: Tx, ids: Sequence[int]) -> dict[int, Description]:
    found = await describe(tx, ids)
    spread = await parts.listed(tx, (id_ for id_, one in found.items() if one.type != "FILE"))
    return found | {id_: found[id_]._replace(spread=True) for id_ in spread}


async def summed(db: Database, described: Iterable[Description]) -> dict[int, Description]:
    """With the totals of all their parts."""
    found = {one.id: one._replace(length=0, bytes=0) if one.spread else one for one in described}
    if spread := [id_ for id_, one in found.items() if one.spread]:
        for some in await parts.read_at_rest(db, spread, describe):
            for id_, part in some.items():
                one = found[id_]
                found[id_] = one._replace(length=one.length + part.length, bytes=one.bytes + part.bytes)
    return found


async def members(db: Database, id_: int, kind: DidKind) -> AsyncIterator[list[Relative]]:
    def listing(there: Database) -> AsyncIterator[list[asyncpg.Record]]:
        if kind is DidKind.CONTAINER:
            return keyed_pages(there, SQL.children, id_, there.grid.cell)
        return keyed_pages(there, SQL.files, id_)

    async for rows in read_ahead(in_turn(db, listing, await parts.where(db, [id_]))):
        yield [Relative(*row) for row in rows]


async def parents(tx: Tx, child: Entry) -> list[Relative]:
    return [Relative(*row) for row in await tx.rows(SQL.parents, child.id, bool(tx.grid.cells))]


async def parents_of_each(tx: Tx, children: list[int]) -> list[list[int]]:
    """In the order of `parents`."""
    found = dict(map(tuple, await tx.rows(SQL.parents_of_each, children, bool(tx.grid.cells))))
    return [found[child] for child in children]


async def datasets_with(db: Database, guid: UUID) -> list[Did]:
    answers = await db.everywhere(lambda there: there.read(lambda tx: tx.rows(SQL.datasets_with, guid)))
    if not any(answers.values()):
        raise DataIdentifierNotFound(f"No file has the GUID {guid.hex}.")
    return sorted({Did(*row) for rows in answers.values() for row in rows if row["name"]})


async def presence(db: Database, collections: Collection[int]) -> list[Presence]:
    """Of each dataset beneath the collections, at each store that has some of it."""
    answers = await parts.read_at_rest(db, collections, _presence_of_parts)
    if len(answers) == 1:
        return [one for one in answers[0] if one.store]
    wholes: dict[int, dict[int, Presence]] = defaultdict(dict)  # One row of each part.
    shares: dict[tuple[str, str, int, int], list[Presence]] = defaultdict(list)
    for part, rows in enumerate(answers):
        async for one in paced(rows):
            wholes[one.id][part] = one
            if one.store:
                shares[one.scope, one.name, one.id, one.store].append(one)
    return [
        here[0]._replace(
            available_length=sum(one.available_length for one in here),
            available_bytes=sum(one.available_bytes for one in here),
            length=sum(one.length for one in wholes[id_].values()),
            bytes=sum(one.bytes for one in wholes[id_].values()),
        )
        async for (_, _, id_, _), here in paced(sorted(shares.items()))
    ]


async def _presence_of_parts(tx: Tx, ids: list[int]) -> list[Presence]:
    rows = await tx.rows(SQL.presence, ids)
    return [Presence._make((*row, tx.grid.stores[row["part"]].name if row["part"] else "")) for row in rows]


async def presence_at(db: Database, store: int) -> AsyncIterator[list[Presence]]:
    name = db.grid.stores[store].name
    async for rows in interleaved(db, lambda at: keyed_pages(at, SQL.presence_at, store), itemgetter("id")):
        if db.grid.cells:  # A part that has nothing at the store counts too.
            yield [one for one in await presence(db, {row["id"] for row in rows}) if one.store == store]
        else:
            yield [Presence._make((*row, name)) for row in rows]
