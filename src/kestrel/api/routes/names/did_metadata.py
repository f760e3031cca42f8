"""Shows and changes the metadata of DIDs."""

from collections import defaultdict
from collections.abc import AsyncIterator
from datetime import datetime
from functools import partial
from typing import Annotated, Any, Literal

import msgspec

from kestrel.api.batching.merging import Merged, without_refusals
from kestrel.api.batching.subjects import DESCRIPTIONS, PARENTS, date_made
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.inputs import refuse_options
from kestrel.api.rucio_forms import Names, rucio_adler32, rucio_date
from kestrel.api.table import Input, Who, nothing, route
from kestrel.api.uploads.rucio_repeats import hide_unfinished
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import descriptions, dids, homes, listings, metadata, reads
from kestrel.catalogue.names.dids import Author
from kestrel.model.cells import home_of
from kestrel.model.errors import DataIdentifierNotFound, InvalidObject
from kestrel.model.metadata import NEVER_INHERITED, as_text
from kestrel.model.names import Did
from kestrel.model.units import lifetime_of, parse_flag

PAGE = 100  # One DID may have a great deal of metadata.
FEW_FILES = 500

Plugin = Literal["DID_COLUMN", "JSON", "ALL"]
Metadata = dict[str, Any]


class PluginChoice(Input):
    plugin: Plugin = "DID_COLUMN"


class ManyNames(Names):
    plugin: Plugin = "DID_COLUMN"
    inherit: bool = False


class Key(Input):
    key: str


class Value(Input):
    value: Any
    recursive: bool = False


class Values(Input):
    meta: Metadata
    recursive: bool = False


class NamedValues(Input):
    scope: str
    name: str
    meta: Metadata


class ManyValues(Input):
    dids: Annotated[list[NamedValues], msgspec.Meta(max_length=1000)]
    recursive: bool = False


def _columns(one: listings.Description) -> Metadata:
    return {
        "scope": one.scope,
        "name": one.name,
        "did_type": one.type,
        "account": one.account,
        "is_open": one.open,
        "monotonic": one.monotonic,
        "length": one.length,
        "bytes": one.bytes,
        "adler32": rucio_adler32(one.adler32),
        "md5": one.md5.hex() if one.md5 else None,
        "guid": one.guid.hex if one.guid else None,
        "created_at": date_made(one),
    }


async def _own(tx: Tx, ids: list[int]) -> list[tuple[Metadata, datetime | None]]:
    values, expiry = await metadata.of(tx, ids), await erasures.expiry_of(tx, ids)
    return [(values[id_], expiry.get(id_)) for id_ in ids]


_OWN: Merged[int, tuple[Metadata, datetime | None]] = Merged(_own, writes=False, cell_of=home_of)


_EVENTS: Merged[int, int | None] = Merged(metadata.events_in, writes=False, cell_of=home_of)
_READS: Merged[int, reads.Reads] = Merged(reads.of, writes=False, cell_of=home_of)


async def _reads_of(call: Call, described: list[listings.Description]) -> dict[int, Metadata]:
    ids = [one.id for one in described if one.type == "DATASET"]
    found = zip(ids, await _READS.together(call, ids), strict=True) if ids else ()
    return {id_: {"access_cnt": one.reads, "accessed_at": rucio_date(one.read_at)} for id_, one in found}


async def _events_in(call: Call, described: list[listings.Description]) -> dict[int, int | None]:
    """A large or spread collection is added up in a read of its own, and a vast one not at all."""
    wanted = [one for one in described if one.type != "FILE" and 0 < one.length <= metadata.MOST_ADDED_UP]
    small = [one.id for one in wanted if one.length <= FEW_FILES and not one.spread]
    totals = dict(zip(small, await _EVENTS.together(call, small), strict=True)) if small else {}
    for id_ in [one.id for one in wanted if one.id not in totals]:
        count = (await metadata.events_in_parts(call.context.db, [id_])).get(id_)
        totals[id_] = None if count is None else int(count)
    return totals


async def _shown(call: Call, described: list[listings.Description], plugin: Plugin) -> list[Metadata]:
    """Rucio keeps some free keys, such as `project`, in columns, so only the plugin JSON leaves anything out."""
    own = await _OWN.together(call, [one.id for one in described])
    if plugin == "JSON":
        return [values for values, _ in own]
    events, read = await _events_in(call, described), await _reads_of(call, described)
    return [
        {"events": events.get(one.id)}
        | ({"updated_at": date_made(one)} if one.type == "FILE" else {})  # Its bytes never change.
        | read.get(one.id, {})
        | values
        | _columns(one)
        | {"expired_at": rucio_date(expiry)}
        for one, (values, expiry) in zip(described, own, strict=True)
    ]


async def _inherited(call: Call, described: list[listings.Description]) -> list[Metadata]:
    """The free keys of all that each lies in. A nearer collection's value wins, and of two as near the older one's."""
    parents: dict[int, list[int]] = {}
    level = [one.id for one in described]
    while level:
        parents.update(zip(level, await PARENTS.together(call, level), strict=True))
        level = list({parent for id_ in level for parent in parents[id_]} - parents.keys())
    above = list(set[int]().union(*parents.values()))
    own = dict(zip(above, await _OWN.together(call, above), strict=True)) if above else {}

    def gathered(child: int) -> Metadata:
        values: Metadata = {}
        seen, level = set[int](), parents[child]
        while level:
            for id_ in level:
                values = own[id_][0] | values
            seen.update(level)
            level = list(dict.fromkeys(parent for id_ in level for parent in parents[id_] if parent not in seen))
        return {key: value for key, value in values.items() if key not in NEVER_INHERITED}

    return [gathered(one.id) for one in described]


@route("GET", "/dids/{scope}/{name}/meta", Who.USER)
async def show_metadata(call: Call, scope: str, name: str, query: PluginChoice) -> Metadata:
    described = await DESCRIPTIONS.one(call, did := Did(scope, name))
    await hide_unfinished(call, described.id, did)
    return (await _shown(call, [described], query.plugin))[0]


@route("POST", "/dids/bulkmeta", Who.USER)
async def show_metadata_of_many(call: Call, body: ManyNames) -> AsyncIterator[list[Metadata]]:
    """As in Rucio, unknown names are passed over. It is an error only if no name is known."""
    outcomes = await DESCRIPTIONS.each(call, dict.fromkeys(one.did for one in body.dids))
    known = [one for one in outcomes if not isinstance(one, DataIdentifierNotFound)]
    described = without_refusals(known or outcomes)
    for start in range(0, len(described), PAGE):
        page = described[start : start + PAGE]
        shown = await _shown(call, page, body.plugin)
        if body.inherit:
            shown = [above | own for above, own in zip(await _inherited(call, page), shown, strict=True)]
        yield [values | {"scope": one.scope, "name": one.name} for one, values in zip(page, shown, strict=True)]


def _is_set(flag: object) -> bool:
    """Command lines send text."""
    return flag not in (None, 0, "0") and (flag in (1, "1") or parse_flag(as_text(flag)))


def _without_orders(values: Metadata) -> Metadata:
    own = {key: values[key] for key in values.keys() - {"lifetime", "is_new", "guid"}}
    metadata.check_count(sum(value is not None for value in own.values()))
    return own


async def change_metadata(tx: Tx, did: Did, values: Metadata, author: Author) -> None:
    """Two of Rucio's keys are orders: `lifetime` schedules an erasure, and `is_new` wakes the subscriptions."""
    own = _without_orders(values)
    tx = await homes.of(tx, did)
    entry = (await dids.find_part(tx, [did]))[did]
    await metadata.put(tx, entry, own, author)
    if "guid" in values:
        await descriptions.set_guid(tx, entry, values["guid"], author)
    if _is_set(values.get("is_new")):
        await metadata.offer_anew(tx, entry, author)
    if "lifetime" in values:
        try:
            seconds = msgspec.convert(values["lifetime"], float | None, strict=False)
        except msgspec.ValidationError:
            raise InvalidObject("A lifetime is a number of seconds, or null.") from None
        await erasures.set_lifetime(tx, entry, lifetime_of(seconds), author)


@route("POST", "/dids/{scope}/{name}/meta/{key}", Who.OWNER, status=201, adds=nothing)
async def set_metadata_key(call: Call, scope: str, name: str, key: str, body: Value) -> None:
    await set_metadata(call, scope, name, Values({key: body.value}, body.recursive))


@route("POST", "/dids/{scope}/{name}/meta", Who.OWNER, status=201, adds=nothing)
async def set_metadata(call: Call, scope: str, name: str, body: Values) -> None:
    await set_metadata_of_many(call, ManyValues([NamedValues(scope, name, body.meta)], body.recursive))


async def change_many(tx: Tx, changes: list[NamedValues], author: Author) -> None:
    keys: dict[Did, set[str]] = defaultdict(set)
    for one in changes:
        keys[Did(one.scope, one.name)].update(_without_orders(one.meta))
    if len(keys) > 1:
        for home, own in (await homes.split(tx, keys, lambda did: did)).items():
            entries = await dids.find_part(home, own)
            for did in own:
                entries[did].check_author(author)
            await metadata.reserve(home, {entries[did].id: keys[did] for did in own})
    for one in sorted(changes, key=lambda one: (one.scope, one.name)):
        await change_metadata(tx, Did(one.scope, one.name), one.meta, author)


@route("POST", "/dids/bulkdidsmeta", Who.OWNER, status=201, adds=nothing)
async def set_metadata_of_many(call: Call, body: ManyValues) -> None:
    refuse_options(body, "recursive")
    for one in body.dids:  # Too many are refused before the directory is asked.
        _without_orders(one.meta)

    work = partial(change_many, changes=body.dids, author=call.author)
    await name_cells.write(call, [Did(one.scope, one.name) for one in body.dids], work)


@route("DELETE", "/dids/{scope}/{name}/meta", Who.OWNER)
async def remove_metadata_key(call: Call, scope: str, name: str, query: Key) -> None:
    did = Did(scope, name)

    async def work(tx: Tx) -> None:
        await metadata.remove(tx, (await dids.find_part(tx, [did]))[did], query.key, call.author)

    await name_cells.write(call, [did], work)
