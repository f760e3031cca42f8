"""Free keys and values on files, datasets and containers."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from decimal import Decimal
from itertools import chain
from typing import Any

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.names import metadata_blocks, parts
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.model.errors import KeyNotFound, RequestTooLarge
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.metadata import MOST_KEYS, encoded

SQL = statements_beside(__file__)

MOST_ADDED_UP = 250_000  # Files whose events are added up for an answer. That takes about two seconds.
# Of the DID `d`: its own count, or else the sum over the files beneath it, each once.
EVENTS = """coalesce((SELECT number FROM metadata_at(d.id, 'events') LIMIT 1), (
    SELECT sum(number) FROM (
        SELECT DISTINCT file FROM beneath(d.id) b,
            LATERAL (SELECT file FROM members(b.did) OFFSET 0) c) f,
        LATERAL (SELECT number FROM metadata_at(f.file, 'events') LIMIT 1) m
    WHERE d.kind <> 'file' AND (SELECT key_in_use('events'))))"""


async def of(tx: Tx, ids: Collection[int], keys: Collection[str] | None = None) -> dict[int, dict[str, Any]]:
    found: dict[int, dict[str, Any]] = defaultdict(dict)
    rows = tx.rows(SQL.of, list(ids)) if keys is None else tx.rows(SQL.of_keys, list(ids), list(keys))
    for id_, key, value in await rows:
        found[id_][key] = value
    return found


async def removed(tx: Tx, files: Collection[int]) -> set[tuple[int, str]]:
    """The keys that each has had, and that were taken off it."""
    return {(id_, key) for id_, key in await tx.rows(SQL.removed, list(files))}


async def events_in(tx: Tx, ids: list[int]) -> list[int | None]:
    rows = await tx.rows(f"SELECT id, {EVENTS} FROM dids_of($1::bigint[]) d", ids)
    totals = {id_: int(total) for id_, total in rows if total is not None}
    return list(map(totals.get, ids))


async def events_in_parts(db: Database, ids: Collection[int]) -> dict[int, Decimal]:
    """Like `events_in`, for collections that may be spread. Those with no count are left out."""
    own = "(SELECT number FROM metadata WHERE did = d.id AND key || '' = 'events')"
    statement = f"SELECT id, {own}, {EVENTS} FROM dids_of($1::bigint[]) d"
    rows = list(chain(*await parts.read_at_rest(db, ids, lambda tx, some: tx.rows(statement, some))))
    totals: dict[int, Decimal] = {}
    for id_, _, count in rows:
        if count is not None:
            totals[id_] = totals.get(id_, 0) + count
    return totals | {id_: stated for id_, stated, _ in rows if stated is not None}


async def keys_in_use(tx: Tx, keys: Collection[str]) -> set[str]:
    """Those of `keys` that some DID has."""
    return set(await tx.column(SQL.in_use, list(keys)) if keys else ())


async def some_keys(tx: Tx, most: int) -> list[str]:
    return await tx.column(SQL.some_keys, most)


def check_count(keys: int) -> None:
    if keys > MOST_KEYS:
        raise RequestTooLarge(f"A DID may have {MOST_KEYS} metadata keys. Nothing was changed.")


async def reserve(tx: Tx, keys: Mapping[int, Collection[str]]) -> None:
    """Before `put` for each of several DIDs. Their names are in another order than their blocks."""
    await tx.lock(Gate.METADATA, keys)
    await metadata_blocks.reserve(tx, keys)


async def put(tx: Tx, entry: Entry, values: Mapping[str, object], author: Author) -> None:
    """None removes a key. Subscriptions then look at the collection again."""
    entry.check_author(author)
    if not values:
        return
    rows = [(entry.id, key, encoded(key, values[key])) for key in sorted(values)]
    await tx.lock(Gate.METADATA, [entry.id])
    before = await tx.value(SQL.count, entry.id)
    is_file = entry.kind is DidKind.FILE
    packed = await metadata_blocks.loosen(tx, {entry.id: values}) if is_file else {}
    await tx.for_all(SQL.put, (row for row in rows if row[2] != "null"))
    if unset := [key for key, value in values.items() if value is None]:
        await tx.execute(SQL.remove, entry.id, unset, is_file, [key for key in unset if (entry.id, key) in packed])
    if (after := await tx.value(SQL.count, entry.id)) > before:
        check_count(after)
    await _offer(tx, entry.id, anew=False)
    tx.events.append(_change(entry.id, {key: value for _, key, value in rows}, author))


async def put_unseen(tx: Tx, values: Mapping[int, Mapping[str, str]], author: Author) -> None:
    """Sets values that `encoded` has passed, on many DIDs. Subscriptions are not told."""
    await metadata_blocks.loosen(tx, values)
    await tx.for_all(SQL.put, sorted((id_, *pair) for id_, own in values.items() for pair in own.items()))
    note_changes(tx, values, author)


def note_changes(tx: Tx, values: Mapping[int, Mapping[str, str]], author: Author) -> None:
    tx.events += [_change(id_, own, author) for id_, own in values.items() if own]


def _change(id_: int, values: Mapping[str, str], author: Author) -> Event:
    detail = ", ".join(f"{key}={value}" for key, value in values.items())
    return Event("metadata.changed", id_, detail=detail[:1000], actor=author.person)


async def remove(tx: Tx, entry: Entry, key: str, author: Author) -> None:
    entry.check_author(author)
    if key not in (await of(tx, [entry.id]))[entry.id]:
        raise KeyNotFound(f"{entry.did} has no metadata key {key[:120]!r}.")
    await put(tx, entry, {key: None}, author)


async def offer_anew(tx: Tx, entry: Entry, author: Author) -> None:
    """Subscriptions treat the collection as if it had just been made."""
    entry.check_author(author)
    await _offer(tx, entry.id, anew=True)


async def _offer(tx: Tx, id_: int, *, anew: bool) -> None:
    if await tx.value(SQL.offer, id_, anew):
        await hearing.require_subscriptions(tx)
