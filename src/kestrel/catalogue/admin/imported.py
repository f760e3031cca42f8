"""What an import last took from Rucio, so that a repeat can tell Rucio's changes from an operator's."""

from collections.abc import Mapping
from typing import Any, NamedTuple
from uuid import UUID

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import descriptions, dids, metadata, metadata_blocks
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.names.metadata_blocks import Record
from kestrel.model.errors import KestrelError, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.metadata import as_text, encoded
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime

PAGE = "SELECT thing, value FROM imported_values WHERE thing > $1 ORDER BY thing LIMIT 1000"
NOTE = """INSERT INTO imported_values SELECT * FROM unnest($1::text[], $2::text[])
    ON CONFLICT (thing) DO UPDATE SET value = excluded.value"""
NOTE_DIDS = """INSERT INTO imported_dids AS old
    SELECT did, at, taken::jsonb FROM unnest($1::bigint[], $2::timestamptz[], $3::text[]) new (did, at, taken)
    ON CONFLICT (did) DO UPDATE SET metadata = excluded.metadata"""


class Description(NamedTuple):
    metadata: Mapping[str, Any]
    created_at: WallTime | None
    guid: UUID | None = None


class Refusal(msgspec.Struct):
    did: str
    key: str
    reason: str


async def page(tx: Tx, after: str) -> list[tuple[str, str]]:
    return [(row["thing"], row["value"]) for row in await tx.rows(PAGE, after)]


async def note(tx: Tx, taken: Mapping[str, str]) -> None:
    await tx.for_all(NOTE, sorted(taken.items()))


async def describe(tx: Tx, theirs: Mapping[Did, Description], author: Author) -> list[Refusal]:
    """Takes a key only if its value here is still what an import last took. Names that are not here are passed over."""
    found = await dids.find_part(tx, theirs)
    ids = [entry.id for entry in found.values()]
    await metadata_blocks.hold(tx, files := {entry.id for entry in found.values() if entry.kind is DidKind.FILE})
    ours, taken = await metadata.of(tx, ids), await metadata_blocks.taken(tx, ids)
    changes: dict[int, dict[str, str]] = {id_: {} for id_ in ids}
    refusals, notes, records = [], [], {}
    async for did, entry in tx.paced(found.items()):
        own, last = ours[entry.id], dict(taken.get(entry.id, {}))
        for key, value in theirs[did].metadata.items():
            try:
                if value is not None and own.get(key) != value:
                    _check_unchanged(own.get(key), last.get(key), value)
                    metadata.check_count(len(own) + (key not in own))
                    changes[entry.id][key], own[key] = encoded(key, value), value
                last[key] = value
            except KestrelError as refusal:
                refusals.append(Refusal(str(did), key, refusal.message))
        if entry.id in files:
            records[entry.id] = Record(theirs[did].created_at, last)
        elif last != taken.get(entry.id):
            notes.append((entry.id, theirs[did].created_at, msgspec.json.encode(last).decode()))
    await metadata.put_unseen(tx, {id_: own for id_, own in changes.items() if id_ not in files}, author)
    await metadata_blocks.pack(tx, files, of_files := {id_: changes[id_] for id_ in files}, records)
    metadata.note_changes(tx, of_files, author)
    await tx.for_all(NOTE_DIDS, sorted(notes))
    await descriptions.give_guids(tx, {one.id: guid for did, one in found.items() if (guid := theirs[did].guid)})
    return refusals


def _check_unchanged(ours: object, taken: object, theirs: object) -> None:
    if ours != taken:
        here = "not set" if ours is None else as_text(ours)[:100]
        raise UnsupportedOperation(f"It is {as_text(theirs)[:100]} in Rucio, and {here} in Kestrel. Change either.")
