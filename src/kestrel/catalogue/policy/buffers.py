"""Keeps count of the copies that wait for a tape store that is down, or fails to archive them, for each rule.

Such a copy has no task of its rule's, and finding the rules is too slow for whoever asks about one.
"""

from collections.abc import AsyncIterator, Collection
from datetime import datetime
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.model.files import ReplicaState

SQL = statements_beside(__file__)

TASKS_AT_ONCE, FILES_AT_ONCE = 200, 1000
COUNTING = 101  # Among the singletons.
NOT_ARCHIVED = "has twice failed to write them to tape."  # After its name.

Place = tuple[int, int]  # A file and a store.


class Waiting(NamedTuple):
    rule: int
    store: int
    files: int
    bytes: int
    failing_since: datetime | None  # None if the store is down.


async def note_failures(tx: Tx, failures: list[tuple[int, int, int]]) -> list[None]:
    """Each is a file, a store and an incarnation that will not reach tape. It may be told any number of times."""
    await tx.for_all(SQL.note_failures, sorted({failure[:2]: failure for failure in failures}.values()))
    return [None] * len(failures)


async def recount(db: Database) -> None:
    down, tasks, known = await db.peek(_to_count)
    totals: dict[tuple[int, int], Waiting] = {}
    async for part in _parts(db, down, tasks):
        if old := totals.get(key := (part.rule, part.store)):
            since = min(filter(None, (old.failing_since, part.failing_since)), default=None)
            part = Waiting(*key, old.files + part.files, old.bytes + part.bytes, since)
        totals[key] = part
    if (rows := sorted(totals.values())) != known:
        await db.run(partial(_save, rows=rows))


async def _to_count(tx: Tx) -> tuple[list[int], list[int], list[Waiting]]:
    tapes = [id_ for id_ in tx.grid.down if tx.grid.stores[id_].tape]
    return tapes, await tx.column(SQL.tasks, tapes) if tapes else [], [Waiting(*row) for row in await tx.rows(SQL.all)]


async def _parts(db: Database, down: list[int], tasks: list[int]) -> AsyncIterator[Waiting]:
    for start in range(0, len(tasks), TASKS_AT_ONCE):
        for part in await db.peek(partial(_waiting, tasks=tasks[start : start + TASKS_AT_ONCE])):
            yield part
    after: Place | None = (0, 0)
    while after:
        parts, ended, after = await db.peek(partial(_unarchived, after=after))
        if ended:
            await db.run(partial(_forget, places=ended))
        for part in parts:
            if part.store not in down:
                yield part


async def _waiting(tx: Tx, tasks: list[int]) -> list[Waiting]:
    return [Waiting(*row) for row in await tx.rows(SQL.waiting, tasks)]


async def _unarchived(tx: Tx, after: Place) -> tuple[list[Waiting], list[Place], Place | None]:
    """Those that have failed twice and could be copied elsewhere, those that no rule waits for, and the page's end."""
    rows = await tx.rows(SQL.unarchived, *after, FILES_AT_ONCE)
    seen, parts, ended = await files.look(tx, [row["file"] for row in rows]), [], []
    for id_, store, since, again in rows:
        file = seen.get(id_)
        rules = {lock.rule for lock in file.locks if lock.store == store and not lock.leaving} if file else ()
        if not (file and rules) or store in file.holders:
            ended.append((id_, store))
        elif again and file.holders and file.at(store, ReplicaState.ARCHIVING):
            parts += [Waiting(rule, store, 1, file.bytes, since) for rule in rules]
    return parts, ended, (rows[-1]["file"], rows[-1]["store"]) if len(rows) == FILES_AT_ONCE else None


async def _forget(tx: Tx, places: list[Place]) -> None:
    await tx.for_all(SQL.forget, places)


async def _save(tx: Tx, rows: list[Waiting]) -> None:
    await tx.lock(Gate.SINGLETON, [COUNTING])
    old = set(map(tuple, await tx.rows(SQL.clear)))
    await tx.for_all(SQL.add, rows)
    tx.stirred.update(rule for rule, *_ in old.symmetric_difference(rows))


async def at(tx: Tx, stores: Collection[int]) -> list[tuple[int, int]]:
    """The rules that wait at any of these stores, each with the store."""
    return list(map(tuple, await tx.rows(SQL.at, list(stores)))) if stores else []


async def failing(tx: Tx) -> list[tuple[int, int, datetime]]:
    """The rules whose files a store keeps failing to archive, each with the store and the first failure."""
    return list(map(tuple, await tx.rows(SQL.failing)))
