"""What a DID is, what it holds, what holds it, and which stores have it."""

import re
from collections.abc import AsyncIterator, Iterable
from functools import partial
from typing import Literal
from uuid import UUID

import msgspec

from kestrel.api import sources
from kestrel.api.call import Call
from kestrel.api.merging import MOST_MERGED, Merged
from kestrel.api.replies import lines_reply
from kestrel.api.rucio_forms import Named, Names, rucio_adler32, rucio_date, rucio_id
from kestrel.api.subjects import DESCRIPTIONS, ENTRIES, date_made
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import dids, listings, sharing
from kestrel.catalogue.names.listings import Presence, Relative
from kestrel.model.files import DidKind
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.net.server import Response

_GUID = re.compile(r"(-?[0-9a-fA-F]){32}")


class Depth(Input):
    dynamic_depth: Literal["FILE", "DATASET"] | None = None  # Totals are always up to date.


class Long(Input):
    long: bool = False  # Every field is always given.


class Deep(Input):
    deep: bool = False  # Counts are always exact.


class TreeQuery(Input):
    name: str
    recursive: bool = False


class DidInfo(msgspec.Struct):
    scope: str
    name: str
    type: str
    account: str
    open: bool | None
    monotonic: bool | None
    length: int
    bytes: int
    adler32: str | None
    md5: str | None
    created_at: str | None
    expired_at: str | None
    at_most: bool = False  # The container is too large to tell whether `length` and `bytes` count a file twice.


class Member(msgspec.Struct, gc=False):
    scope: str
    name: str
    type: str
    bytes: int | None
    adler32: str | None
    md5: str | None

    @classmethod
    def of(cls, one: Relative) -> "Member":
        return cls(one.scope, one.name, one.type, one.bytes, rucio_adler32(one.adler32), _hex(one.md5))


class Descendant(msgspec.Struct):
    scope: str
    name: str
    type: str
    parent: Named
    level: int


class FileInfo(msgspec.Struct, gc=False):
    scope: str
    name: str
    bytes: int
    adler32: str
    md5: str | None
    guid: str | None
    events: int | None


class FileInCollection(FileInfo, kw_only=True, gc=False):
    parent_scope: str
    parent_name: str


class DatasetReplica(msgspec.Struct):
    scope: str
    name: str
    rse: str
    rse_id: str
    state: Literal["AVAILABLE", "UNAVAILABLE"]  # Available if the store has every file.
    available_length: int
    available_bytes: int
    length: int
    bytes: int


def _hex(value: bytes | None) -> str | None:
    return value.hex() if value else None


def _file_columns(file: lookups.Listed) -> tuple[str, str, int, str, str | None, str | None, int | None]:
    return (
        file.scope,
        file.name,
        file.bytes,
        f"{file.adler32:08x}",
        _hex(file.md5),
        file.guid.hex if file.guid else None,
        file.events,
    )


def _dataset_replicas(grid: Grid, found: Iterable[Presence]) -> list[DatasetReplica]:
    return [
        DatasetReplica(
            *(one.scope, one.name, grid.stores[one.store].name, rucio_id(one.store)),
            "AVAILABLE" if one.available_length == one.length else "UNAVAILABLE",
            *(one.available_length, one.available_bytes, one.length, one.bytes),
        )
        for one in found
    ]


@route("GET", "/dids/{scope}/{name}", Who.USER, reply=DidInfo)
async def show_did(call: Call, scope: str, name: str, query: Depth) -> DidInfo | Response:
    """As in Rucio, /dids/GUID/guid lists the datasets that hold the file with that GUID. No scope is so long."""
    if name == "guid" and _GUID.fullmatch(scope):
        holders = await call.read(lambda tx: listings.datasets_with(tx, UUID(scope)))
        return lines_reply([Named(*did) for did in holders])
    one = await DESCRIPTIONS.one(call, Did(scope, name))
    expiry = await call.read(lambda tx: erasures.expiry_of(tx, [one.id]))
    groups = await call.read(lambda tx: sharing.files_beneath(tx, one.id)) if one.type == "CONTAINER" else []
    if groups:
        one = one._replace(length=sum(group.files for group in groups), bytes=sum(group.bytes for group in groups))
    return DidInfo(
        *(scope, name, one.type, one.account, one.open, one.monotonic, one.length, one.bytes),
        *(rucio_adler32(one.adler32), _hex(one.md5), date_made(one), rucio_date(expiry.get(one.id))),
        at_most=groups is None,
    )


@route("GET", "/dids/{scope}/{name}/dids", Who.USER)
async def list_members(call: Call, scope: str, name: str) -> AsyncIterator[list[Member]]:
    entry = await ENTRIES.one(call, Did(scope, name))
    async for page in listings.members(call.context.db, entry.id, entry.kind):
        yield [Member.of(one) for one in page]


@route("GET", "/dids/{scope}/{name}/parents", Who.USER)
async def list_parents(call: Call, scope: str, name: str) -> AsyncIterator[list[Member]]:
    entry = await ENTRIES.one(call, Did(scope, name))
    yield [Member.of(one) for one in await call.read(lambda tx: listings.parents(tx, entry))]


@route("GET", "/dids/{scope}", Who.USER)
async def list_tree(call: Call, scope: str, query: TreeQuery) -> AsyncIterator[list[Descendant]]:
    """The members of a collection and, if `recursive`, theirs. A collection that is reached twice is opened once."""
    top = await ENTRIES.one(call, Did(scope, query.name))
    waiting, opened = [(top.id, top.kind, Named(*top.did), 1)], {top.id}
    while waiting:
        id_, kind, parent, level = waiting.pop()
        async for page in listings.members(call.context.db, id_, kind):
            yield [Descendant(one.scope, one.name, one.type, parent, level) for one in page]
            for one in page if query.recursive and kind is DidKind.CONTAINER else ():
                if one.id not in opened:
                    opened.add(one.id)
                    waiting.append((one.id, DidKind(one.type.lower()), Named(one.scope, one.name), level + 1))


_FEW_FILES: Merged[int, list[lookups.Listed] | None] = Merged(
    partial(lookups.few_beneath, most=MOST_MERGED), writes=False
)


_NAMED_FILES: Merged[list[int], list[lookups.Listed]] = Merged(lookups.without_replicas, writes=False, weigh=len)


async def _find(call: Call, names: Iterable[Did]) -> lookups.Found:
    """The files that are named get their counts of events too. Each is the caller's own, to give parents to."""
    found = await sources.find(call, names)
    files = await _NAMED_FILES.one(call, [file.id for file in found.files]) if found.files else []
    return found._replace(files=list(map(msgspec.structs.replace, files)))


@route("GET", "/dids/{scope}/{name}/files", Who.USER)
async def list_files(call: Call, scope: str, name: str, query: Long) -> AsyncIterator[list[FileInfo]]:
    """Every file beneath the DID, once."""
    found = await _find(call, [Did(scope, name)])
    if found.collections and (few := await _FEW_FILES.one(call, *found.collections)) is not None:
        yield [FileInfo(*_file_columns(file)) for file in few]
        return
    async for _, page in lookups.pages(call.context.db, found, with_replicas=False):
        yield [FileInfo(*_file_columns(file)) for file in page]


@route("POST", "/dids/bulkfiles", Who.USER)
async def list_files_of_many(call: Call, body: Names) -> AsyncIterator[list[FileInCollection]]:
    found = await _find(call, (one.did for one in body.dids))
    async for _, page in lookups.pages(call.context.db, found, with_replicas=False):
        yield [
            FileInCollection(*_file_columns(file), parent_scope=parent.scope, parent_name=parent.name)
            for file in page
            for parent in file.parents or [Did(file.scope, file.name)]
        ]


@route("GET", "/replicas/{scope}/{name}/datasets", Who.USER, unbounded=True)
async def list_dataset_replicas(call: Call, scope: str, name: str, query: Deep) -> AsyncIterator[list[DatasetReplica]]:
    """How much of the dataset each store has. For a container: of each of its datasets."""
    yield await _presence(call, [Did(scope, name)])


@route("POST", "/replicas/datasets_bulk", Who.USER, unbounded=True)
async def list_replicas_of_datasets(call: Call, body: Names) -> AsyncIterator[list[DatasetReplica]]:
    yield await _presence(call, [one.did for one in body.dids])


async def _presence(call: Call, names: list[Did]) -> list[DatasetReplica]:
    async def work(tx: Tx) -> list[DatasetReplica]:
        entries = await dids.find(tx, names)
        return _dataset_replicas(tx.grid, await listings.presence(tx, [entries[name].id for name in names]))

    return await call.read(work)


@route("GET", "/replicas/rse/{rse}", Who.USER)
async def list_datasets_at_store(call: Call, rse: str) -> AsyncIterator[list[DatasetReplica]]:
    grid = await call.current_grid()
    async for page in listings.presence_at(call.context.db, grid.store_named(rse).id):
        yield _dataset_replicas(grid, page)


ONE_CELL_ONLY = True
