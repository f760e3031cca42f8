"""The members that a call wants attached, and their registration if it names a store."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec

from kestrel.api.batching.merging import without_refusals
from kestrel.api.batching.subjects import DESCRIPTIONS, ENTRIES, FILES
from kestrel.api.call import Call
from kestrel.api.routes.copies.rucio_uploads import Registration, RucioFile, add_replicas, confirm_listed
from kestrel.api.rucio_forms import Named
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names.dids import Entry
from kestrel.catalogue.names.listings import Description
from kestrel.model.errors import DataIdentifierNotFound, FileConsistencyMismatch, InvalidObject, ReplicaNotFound
from kestrel.model.files import DidKind, File, ReplicaState
from kestrel.model.names import Did, parse_adler32
from kestrel.model.stores import Store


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

    def as_file(self, known: File | None = None) -> RucioFile:
        """The size and checksum of a `known` file may be left out."""
        sums = {"bytes": known.bytes, "adler32": f"{known.adler32:08x}"} if known else {}
        given = {key: value for key, value in msgspec.structs.asdict(self).items() if value is not None}
        try:
            return msgspec.convert(sums | given, RucioFile, strict=False)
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

    Files are registered there as by `add_replicas`. They stay so if the attachment then fails.
    """
    unchecked, listed = defaultdict[str, list[RucioFile]](list), defaultdict[str, list[RucioFile]](list)
    parents: dict[Did, bool] = {}  # Whether it is to gain a file that is registered for it.
    for parent, store, members in groups:
        if store and members:
            files = await _to_register(call, parent, store, members)
            unchecked[store] += files.unchecked
            listed[store] += files.listed
            if parent and (files.unchecked or files.listed):
                parents[parent] = parents.get(parent) or files.joining
    for entry in without_refusals(await ENTRIES.each(call, parents)) if parents else ():
        entry.check_author(call.author)
        if parents[entry.did]:
            collections.check_open(entry)
    with call.leading_up():
        for store in unchecked:
            if unchecked[store]:
                await add_replicas(call, Registration(store, unchecked[store]))
            if listed[store]:
                await confirm_listed(call, await call.store(store), listed[store])


class _Files(NamedTuple):
    unchecked: list[RucioFile]
    listed: list[RucioFile]  # The store need not be asked about them.
    joining: bool  # Some are not in the parent yet.


async def _to_register(call: Call, parent: Did | None, name: str, members: list[NewMember]) -> _Files:
    """PanDA sends each call twice, to see the second refused. So a file that is there and attached must cost little."""
    store, entries = await call.store(name), await ENTRIES.each(call, [one.did for one in members])
    without_refusals(one for one in entries if not isinstance(one, DataIdentifierNotFound))
    known = {one.did: one for one in entries if isinstance(one, Entry)}
    ids = [one.id for one in known.values() if one.kind is DidKind.FILE]
    files = await FILES.together(call, ids) if ids else []
    there = {one.did: one for one in files if one and store.id in one.holders}
    dataset = (await ENTRIES.one(call, parent)).id if parent and there else None
    unchecked, listed, joining = [], [], False
    for one in members:
        if one.did in known and known[one.did].kind is not DidKind.FILE:
            continue  # Workflows name their store when they fill a container too.
        file = there.get(one.did)
        if not (one.adler32 or one.md5 or one.bytes is not None or one.pfn or one.meta):
            if one.did in known and not file:
                raise ReplicaNotFound(f"{store.name} has no replica of {one.did}. To register one, give its checksum.")
            continue
        attached = bool(file and dataset in file.datasets)
        joining |= not attached
        if file and not one.pfn and (attached or _is_anothers(call, file, store)):
            listed.append(one.as_file(file))
        else:
            unchecked.append(one.as_file(file if attached else None))
    return _Files(unchecked, listed, joining)


def _is_anothers(call: Call, file: File, store: Store) -> bool:
    return file.owner != call.caller.id and bool(file.at(store.id, ReplicaState.AVAILABLE))
