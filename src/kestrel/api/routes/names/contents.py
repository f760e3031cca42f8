"""What a DID is, what it holds, what holds it, and which stores have it."""

import re
from collections.abc import AsyncIterator, Iterable
from functools import partial
from typing import Literal
from uuid import UUID

import msgspec

from kestrel.api.batching.merging import MOST_MERGED, Merged, without_refusals
from kestrel.api.batching.subjects import DESCRIPTIONS, ENTRIES, date_made
from kestrel.api.call import Call
from kestrel.api.reads import sources
from kestrel.api.replies import lines_reply
from kestrel.api.rucio_forms import Named, Names, rucio_adler32, rucio_date, rucio_id
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import listings, parts, sharing
from kestrel.catalogue.names.listings import Presence, Relative
from kestrel.model.cells import home_of
from kestrel.model.files import DidKind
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


def _dataset_replicas(found: Iterable[Presence]) -> list[DatasetReplica]:
    return [
        DatasetReplica(
            *(one.scope, one.name, one.store_name, rucio_id(one.store)),
            "AVAILABLE" if one.available_length == one.length else "UNAVAILABLE",
            *(one.available_length, one.available_bytes, one.length, one.bytes),
        )
        for one in found
    ]


@route("GET", "/dids/{scope}/{name}", Who.USER, reply=DidInfo)
async def show_did(call: Call, scope: str, name: str, query: Depth) -> DidInfo | Response:
    """As in Rucio, /dids/GUID/guid lists the datasets that hold the file with that GUID. No scope is so long."""
    if name == "guid" and _GUID.fullmatch(scope):
        holders = await listings.datasets_with(call.context.db, UUID(scope))
        return lines_reply([Named(*did) for did in holders])
    one = await DESCRIPTIONS.one(call, Did(scope, name))
    expiry = await call.read(lambda tx: erasures.expiry_of(tx, [one.id]), at=home_of(one.id))
    counts = await parts.read_at_rest(call.context.db, [one.id], _each_file_once) if one.type == "CONTAINER" else []
    if None not in counts and (groups := [group for some in counts for group in some or ()]):
        one = one._replace(length=sum(files for files, _ in groups), bytes=sum(size for _, size in groups))
    return DidInfo(
        *(scope, name, one.type, one.account, one.open, one.monotonic, one.length, one.bytes),
        *(rucio_adler32(one.adler32), _hex(one.md5), date_made(one), rucio_date(expiry.get(one.id))),
        at_most=None in counts,
    )


async def _each_file_once(tx: Tx, container: list[int]) -> list[tuple[int, int]] | None:
    """Counts of files and bytes that add up to this cell's. Nothing if it is the only one, and its totals are exact."""
    if (groups := await sharing.files_beneath(tx, container[0])) is None:
        return None
    if groups or not tx.grid.cells:
        return [(group.files, group.bytes) for group in groups]
    return [(one.length, one.bytes) for one in (await listings.describe(tx, container)).values()]


@route("GET", "/dids/{scope}/{name}/dids", Who.USER)
async def list_members(call: Call, scope: str, name: str) -> AsyncIterator[list[Member]]:
    entry = await ENTRIES.one(call, Did(scope, name))
    async for page in listings.members(call.context.db, entry.id, entry.kind):
        yield [Member.of(one) for one in page]


@route("GET", "/dids/{scope}/{name}/parents", Who.USER)
async def list_parents(call: Call, scope: str, name: str) -> AsyncIterator[list[Member]]:
    entry = await ENTRIES.one(call, Did(scope, name))
    yield [Member.of(one) for one in await call.read(lambda tx: listings.parents(tx, entry), at=home_of(entry.id))]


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
    partial(lookups.few_beneath, most=MOST_MERGED), writes=False, cell_of=home_of
)


_NAMED_FILES: Merged[list[int], list[lookups.Listed]] = Merged(lookups.without_replicas, writes=False, weigh=len)


async def _find(call: Call, names: Iterable[Did]) -> lookups.Found:
    """The files that are named get their counts of events too. Each is the caller's own, to give parents to."""
    found = await sources.find(call, names)
    files = await sources.at_their_cells(found.files, lambda own, at: _NAMED_FILES.one(call, [f.id for f in own], at))
    return found._replace(files=list(map(msgspec.structs.replace, files)))


@route("GET", "/dids/{scope}/{name}/files", Who.USER)
async def list_files(call: Call, scope: str, name: str, query: Long) -> AsyncIterator[list[FileInfo]]:
    """Every file beneath the DID, once."""
    found = await _find(call, [Did(scope, name)])
    whole = next(iter(found.collections), None) if len(found.parts or ()) <= 1 else None
    if whole is not None and (few := await _FEW_FILES.one(call, whole)) is not None:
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
    ids = {entry.id for entry in without_refusals(await ENTRIES.each(call, names))}
    return _dataset_replicas(await listings.presence(call.context.db, ids))


@route("GET", "/replicas/rse/{rse}", Who.USER)
async def list_datasets_at_store(call: Call, rse: str) -> AsyncIterator[list[DatasetReplica]]:
    grid = await call.current_grid()
    async for page in listings.presence_at(call.context.db, grid.store_named(rse).id):
        yield _dataset_replicas(page)
