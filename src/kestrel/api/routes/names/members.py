"""The members that a call wants attached, and their registration if it names a store."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec

from kestrel.api.batching.merging import without_refusals
from kestrel.api.batching.subjects import DESCRIPTIONS, ENTRIES, FILES
from kestrel.api.call import Call
from kestrel.api.routes.copies.rucio_uploads import Registration, RucioFile, add_replicas
from kestrel.api.rucio_forms import Named
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names.dids import Entry
from kestrel.catalogue.names.listings import Description
from kestrel.model.errors import DataIdentifierNotFound, FileConsistencyMismatch, InvalidObject, ReplicaNotFound
from kestrel.model.files import DidKind
from kestrel.model.guids import parse_guid
from kestrel.model.names import Did, parse_adler32


class NewMember(Named, gc=False):
    """What it says of a file must be true, or a job would attach another's output in place of its own."""

    bytes: int | str | None = None
    adler32: str | None = None
    md5: str | None = None
    # As in Rucio, these count only where a store is named.
    pfn: str | None = None
    meta: dict[str, Any] | None = None
    state: str | None = None

    def fits(self, file: Description) -> bool:
        return (
            self.bytes in (None, file.bytes, str(file.bytes))
            and (not self.adler32 or parse_adler32(self.adler32) == file.adler32)
            and (not (self.md5 and file.md5) or self.md5.lower() == file.md5.hex())
        )

    def as_file(self) -> RucioFile:
        given = {key: value for key, value in msgspec.structs.asdict(self).items() if value is not None}
        try:
            return msgspec.convert(given, RucioFile, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidObject(f"{self.did} cannot be registered: {error}.") from None


async def check_described(call: Call, members: Iterable[NewMember]) -> None:
    described = [one for one in members if one.bytes is not None or one.adler32 or one.md5]
    found = await DESCRIPTIONS.each(call, [one.did for one in described]) if described else []
    for one, file in zip(described, found, strict=True):
        if isinstance(file, Description) and file.adler32 is not None and not one.fits(file):
            raise FileConsistencyMismatch(
                f"{one.did} has another size or checksum than was given. Nothing was attached."
            )


async def register(call: Call, groups: Iterable[tuple[Did | None, str | None, list[NewMember]]]) -> None:
    """Each group has a parent, unless that is yet to be made, a store or none, and members.

    Files that the store lacks are registered there as by `add_replicas`. They stay so if the attachment then fails.
    """
    by_store: dict[str, list[RucioFile]] = defaultdict(list)
    parents = set[Did]()
    for parent, store, members in groups:
        if store and members and (new := await _to_register(call, parent, store, members)):
            by_store[store] += new
            parents |= {parent} if parent else set()
    for entry in without_refusals(await ENTRIES.each(call, parents)) if parents else ():
        entry.check_author(call.author)
        collections.check_open(entry)
    with call.leading_up():
        for store, files in by_store.items():
            await add_replicas(call, Registration(store, files))


async def _to_register(call: Call, parent: Did | None, name: str, members: list[NewMember]) -> list[RucioFile]:
    """Not those that are there and attached. PanDA sends each call twice, to see the second refused."""
    store, entries = await call.store(name), await ENTRIES.each(call, [one.did for one in members])
    without_refusals(one for one in entries if not isinstance(one, DataIdentifierNotFound))
    known = {one.did: one for one in entries if isinstance(one, Entry)}
    ids = [one.id for one in known.values() if one.kind is DidKind.FILE]
    files = await FILES.together(call, ids) if ids else []
    there = {one.did: one.datasets for one in files if one and store.id in one.holders}
    dataset = (await ENTRIES.one(call, parent)).id if parent and there else None
    done = [one for one in members if dataset in there.get(one.did, ())]
    new, settled = [], {one.did for one in done} - await _with_other_guids(call, done)
    for one in members:
        if one.did in known and known[one.did].kind is not DidKind.FILE:
            continue  # Workflows name their store when they fill a container too.
        if one.did in settled:
            continue
        if one.adler32 or one.md5 or one.bytes is not None or one.pfn or one.meta:
            new.append(one.as_file())
        elif one.did in known and one.did not in there:
            raise ReplicaNotFound(f"{store.name} has no replica of {one.did}. To register one, give its checksum.")
    return new


async def _with_other_guids(call: Call, members: list[NewMember]) -> set[Did]:
    """Those that state a GUID which their files do not have."""
    stated = [(one.did, parse_guid(guid)) for one in members if (guid := (one.meta or {}).get("guid"))]
    found = await DESCRIPTIONS.each(call, [did for did, _ in stated]) if stated else []
    pairs = zip(stated, found, strict=True)
    return {did for (did, guid), file in pairs if isinstance(file, Description) and file.guid != guid}
