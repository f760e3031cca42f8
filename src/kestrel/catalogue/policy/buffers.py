"""Keeps count of the copies that wait in the buffer of a tape store that is down, for each rule that wants them.

Such a copy has no task of its rule's, and finding the rules is too slow for whoever asks about one.
"""

from collections import Counter
from collections.abc import Collection
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx

SQL = statements_beside(__file__)

TASKS_AT_ONCE = 200
COUNTING = 101  # Among the singletons.

Rows = list[tuple[int, int, int, int]]  # Rule, store, files and bytes.


async def recount(db: Database) -> None:
    tasks, known = await db.peek(_to_count)
    files, sizes = Counter[tuple[int, int]](), Counter[tuple[int, int]]()
    for start in range(0, len(tasks), TASKS_AT_ONCE):
        for rule, store, count, size in await db.peek(partial(_waiting, tasks=tasks[start : start + TASKS_AT_ONCE])):
            files[rule, store] += count
            sizes[rule, store] += size
    if (rows := sorted((*key, files[key], sizes[key]) for key in files)) != known:
        await db.run(partial(_save, rows=rows))


async def _to_count(tx: Tx) -> tuple[list[int], Rows]:
    tapes = [id_ for id_ in tx.grid.down if tx.grid.stores[id_].tape]
    return await tx.column(SQL.tasks, tapes) if tapes else [], list(map(tuple, await tx.rows(SQL.all)))


async def _waiting(tx: Tx, tasks: list[int]) -> Rows:
    return list(map(tuple, await tx.rows(SQL.waiting, tasks)))


async def _save(tx: Tx, rows: Rows) -> None:
    await tx.lock(Gate.SINGLETON, [COUNTING])
    old = set(map(tuple, await tx.rows(SQL.clear)))
    await tx.for_all(SQL.add, rows)
    tx.stirred.update(rule for rule, *_ in old.symmetric_difference(rows))


async def at(tx: Tx, stores: Collection[int]) -> list[tuple[int, int]]:
    """The rules that wait at any of these stores, each with the store."""
    return list(map(tuple, await tx.rows(SQL.at, list(stores)))) if stores else []
