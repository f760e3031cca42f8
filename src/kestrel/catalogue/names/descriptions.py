"""What a registration says of its files beside their sizes and checksums."""

from collections.abc import Mapping
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import dids, metadata
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.guids import parse_guid
from kestrel.model.metadata import encoded
from kestrel.model.names import Did

SQL = statements_beside(__file__)


class Stated(NamedTuple):
    guid: UUID | None
    values: Mapping[str, str]  # As `encoded` gives them.


def stated(meta: Mapping[str, object]) -> Stated:
    """Raises for whatever could not be kept, so call it before anything is registered."""
    given = {key: value for key, value in meta.items() if value is not None}
    if orders := given.keys() & {"lifetime", "is_new"}:
        raise UnsupportedOperation(f"A registration cannot set {min(orders)!r}. Set it afterwards.")
    guid = given.pop("guid", None)
    metadata.check_count(len(given))
    return Stated(parse_guid(guid) if guid else None, {key: encoded(key, given[key]) for key in sorted(given)})


async def fill_in(tx: Tx, wanted: Mapping[Did, Stated], author: Author) -> None:
    """Sets what each file has never had. So a repeat, or registering another replica, undoes no later change."""
    found = await dids.find_part(tx, wanted)
    await tx.lock(Gate.METADATA, ids := sorted(entry.id for entry in found.values()))
    known, removed, new = await metadata.of(tx, ids), await metadata.removed(tx, ids), {}
    for did, entry in found.items():
        absent = ((key, value) for key, value in wanted[did].values.items() if key not in known[entry.id])
        if lacking := {key: value for key, value in absent if (entry.id, key) not in removed}:
            entry.check_author(author)
            metadata.check_count(len(known[entry.id]) + len(lacking))
            new[entry.id] = lacking
    await metadata.put_unseen(tx, new, author)


async def give_guids(tx: Tx, guids: Mapping[int, UUID]) -> bool:
    """To those of the files that have none. Returns whether all now have the ones given."""
    await tx.for_all(SQL.give_guids, sorted(guids.items()))
    return not guids or all(guids[id_] == guid for id_, guid in await tx.rows(SQL.guids, list(guids)))


async def set_guid(tx: Tx, entry: Entry, value: object, author: Author) -> None:
    entry.check_author(author)
    if entry.kind is not DidKind.FILE:
        raise UnsupportedOperation(f"{entry.did} is a {entry.kind}, and only a file has a GUID.")
    if not await give_guids(tx, {entry.id: parse_guid(value)}):
        raise UnsupportedOperation(f"{entry.did} has another GUID, and that never changes.")
