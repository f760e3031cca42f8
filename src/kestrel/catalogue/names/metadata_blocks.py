"""Keeps files' metadata at rest in a row for each key and 64 neighbouring ids. See journal/packed-metadata.md.

Single changes are made in `metadata`, and packed later. Whoever adds to a block holds its gate alone. Whoever changes
one of its files' loose rows shares the gate, and first takes that key out of the block. So no key is in both.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from datetime import timedelta
from typing import Any, NamedTuple

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

BITS = 6
IDS = 1 << BITS
RESTS_AFTER = timedelta(seconds=30)
AT_ONCE = 16  # Blocks.


class Value(NamedTuple):
    text: str  # As JSON.
    imported: bool = False  # An import last found just this, so no record of that is kept.


class Record(NamedTuple):
    """What an import has found of a file."""

    created_at: WallTime | None
    taken: Mapping[str, Any]


Values = dict[tuple[int, str], Value]  # By file and key.


def _blocks(ids: Iterable[int]) -> set[int]:
    return {id_ >> BITS for id_ in ids}


async def _read(tx: Tx, blocks: Collection[int], keys: Collection[str] | None = None) -> Values:
    return {
        ((block << BITS) + n, key): Value(texts[place - 1], bool(imported >> n & 1))
        for block, key, imported, places, texts in await tx.rows(SQL.rows, list(blocks), keys and list(keys))
        for n, place in enumerate(places)
        if place
    }


async def _write(tx: Tx, before: Values, after: Values) -> None:
    changed = {(id_ >> BITS, key) for (id_, key), _ in before.items() ^ after.items()}
    rows: dict[tuple[int, str], dict[int, Value]] = defaultdict(dict)
    for (id_, key), value in after.items():
        if (id_ >> BITS, key) in changed:
            rows[id_ >> BITS, key][id_ % IDS] = value
    await tx.for_all(SQL.drop, changed - rows.keys())
    await tx.for_all(SQL.put, [(*row, *_packed(rows[row])) for row in sorted(rows)])


def _packed(values: Mapping[int, Value]) -> tuple[int, bytes, str]:
    texts, places, imported = dict[str, int](), bytearray(IDS), 0
    for n, value in values.items():
        places[n] = texts.setdefault(value.text, len(texts) + 1)
        imported |= value.imported << n
    return int.from_bytes(imported.to_bytes(8), signed=True), bytes(places), f"[{','.join(texts)}]"


async def taken(tx: Tx, ids: Collection[int]) -> dict[int, dict[str, Any]]:
    """Each DID's metadata as an import last found it."""
    found: dict[int, dict[str, Any]] = defaultdict(dict)
    for id_, key, value in await tx.rows(SQL.taken, list(ids)):
        found[id_][key] = value
    return found


async def _take_out(tx: Tx, ids: Collection[int], keys: Mapping[int, Collection[str]] | None) -> Values:
    await tx.lock(Gate.METADATA_BLOCK, blocks := _blocks(ids), shared=True)
    had = await _read(tx, blocks, {key for own in keys.values() for key in own} if keys else None)
    gone = {at: value for at, value in had.items() if at[0] in ids and (keys is None or at[1] in keys[at[0]])}
    await _write(tx, had, {at: value for at, value in had.items() if at not in gone})
    return gone


async def reserve(tx: Tx, keys: Mapping[int, Collection[str]]) -> None:
    """Takes, in one sorted step, the locks that loosening these keys file by file would take in any order."""
    await tx.lock(Gate.METADATA_BLOCK, blocks := _blocks(keys), shared=True)
    await tx.execute(SQL.reserve, list(blocks), list({key for own in keys.values() for key in own}))


async def loosen(tx: Tx, keys: Mapping[int, Collection[str]]) -> Values:
    """Before these keys of these files are set or removed in `metadata`. Returns their values, which are now gone."""
    if not (keys := {id_: own for id_, own in keys.items() if own}):
        return {}
    records, gone = defaultdict(list), await _take_out(tx, keys, keys)
    for (id_, key), value in gone.items():
        if value.imported:
            records[id_].append(f'"{key}":{value.text}')
    await tx.for_all(SQL.keep_records, sorted((id_, f"{{{','.join(pairs)}}}") for id_, pairs in records.items()))
    tx.defer(SQL.queue, ((block,) for block in _blocks(keys)))
    return gone


async def forget(tx: Tx, files: Collection[int]) -> None:
    """All the keys of files that have been erased."""
    if files:
        await _take_out(tx, set(files), None)
        await tx.execute(SQL.forget, list(files))


async def hold(tx: Tx, files: Iterable[int]) -> None:
    """Nobody else changes their metadata from here on."""
    await tx.lock_alone(Gate.METADATA_BLOCK, _blocks(files))


async def pack(
    tx: Tx, ids: Iterable[int], values: Mapping[int, Mapping[str, str]] = {}, records: Mapping[int, Record] = {}
) -> None:
    """Packs all that is loose of the files in these ids' blocks, and on top of it any new values and records."""
    if not (blocks := sorted(_blocks(ids))):
        return
    await tx.lock_alone(Gate.METADATA_BLOCK, blocks)
    had = await _read(tx, blocks)
    new = {(id_, key): text for id_, key, text in await tx.rows(SQL.take_loose, blocks)}
    new |= {(id_, key): text for id_, own in values.items() for key, text in own.items()}
    found = [(id_, Record(*rest)) for id_, *rest in await tx.rows(SQL.take_records, blocks)] + list(records.items())
    seen = {at: msgspec.json.decode(had[at].text) for at in new if at in had and had[at].imported}
    seen |= {(id_, key): value for id_, record in found for key, value in record.taken.items()}
    now = had | {at: Value(text) for at, text in new.items()}
    differing: dict[int, dict[str, Any]] = defaultdict(dict)
    async for (id_, key), theirs in tx.paced(seen.items()):
        ours = now.get((id_, key))
        same = ours is not None and msgspec.json.decode(ours.text) == theirs
        if ours:
            now[id_, key] = Value(ours.text, same)
        if not same and theirs is not None:
            differing[id_][key] = theirs
    await _write(tx, had, now)
    await tx.for_all(SQL.keep_records, [(id_, msgspec.json.encode(own).decode()) for id_, own in differing.items()])
    dates = {id_: record.created_at for id_, record in reversed(found) if record.created_at}  # The first one stays.
    await tx.for_all(SQL.put_dates, dates.items())
    await tx.execute(SQL.pack_unchecked, blocks)


async def pack_due(tx: Tx) -> bool:
    """The expirer's step. Returns whether there may be more."""
    blocks = await tx.column(SQL.take_due, RESTS_AFTER, AT_ONCE)
    await pack(tx, (block << BITS for block in blocks))
    return len(blocks) == AT_ONCE


async def pack_between(tx: Tx, after: int, last: int) -> None:
    await pack(tx, (block << BITS for block in await tx.column(SQL.loose_between, after, last)))
