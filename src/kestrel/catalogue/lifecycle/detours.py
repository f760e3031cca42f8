"""Copies at stores that no rule has chosen, on the way to one that its sources cannot reach.

Such a copy has a task of its rule, and no lock. It stays for as long as `sparing.is_needed_source` says so.
"""

from collections.abc import Collection, Mapping
from functools import cache, partial

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions import detours
from kestrel.model.files import File, Lock, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.tasks import Queue

MOST_QUEUED = 10_000  # Files of one rule at one stop.
EXPRESSIONS = "SELECT id, nullif(source_expression, '') FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE"
QUEUED = "SELECT unnest(files) FROM tasks WHERE rule = $1 AND store = $2 LIMIT $3"


class Detours:
    def __init__(self, grid: Grid, expressions: Mapping[int, str | None], free: Mapping[int, int]) -> None:
        self._grid, self._expressions, self._free = grid, expressions, free
        self._next_stop = cache(partial(detours.next_stop, grid)) if expressions else None

    @classmethod
    async def read(cls, tx: Tx, files: Collection[File]) -> "Detours":
        network = tx.grid.network
        rules = {
            lock.rule
            for file in (files if network.has_cuts else ())
            for lock in _unmet(file)
            if any(network.is_cut(source, lock.store) for source in file.sources)
        }
        if not rules:
            return cls(tx.grid, {}, {})
        expressions = dict(map(tuple, await tx.rows(EXPRESSIONS, list(rules))))
        return cls(tx.grid, expressions, await space.free_at(tx, list(tx.grid.stores)))

    def stops(self, file: File) -> list[Lock]:
        """Its locks that are cut off, each with the store to which the file goes next in the place of its own."""
        if not self._next_stop:
            return []
        unmet, found = _unmet(file), []
        wanting = frozenset(lock.store for lock in unmet)
        origins = frozenset(lock.store for lock in file.locks)
        full = (id_ for id_, free in self._free.items() if free < file.bytes)
        no_room = frozenset(id_ for id_ in full if not file.at(id_, ReplicaState.COPYING))
        for lock in (lock for lock in unmet if lock.rule in self._expressions):
            way = file.seen_at, lock.store, file.sources, self._expressions[lock.rule]
            if detours.is_cut_off(self._grid, *way) and (stop := self._next_stop(*way, wanting, no_room, origins)):
                found.append(Lock(lock.rule, stop, lock.account))
        return found


def _unmet(file: File) -> list[Lock]:
    there = {one.store for one in file.replicas if one.state in (ReplicaState.AVAILABLE, ReplicaState.ARCHIVING)}
    return [lock for lock in file.locks if lock.store > 0 and not lock.leaving and lock.store not in there]


async def not_yet_queued(tx: Tx, wanted: Mapping[Queue, Mapping[int, int]]) -> dict[Queue, dict[int, int]]:
    new = {}
    for queue, sizes in wanted.items():
        if len(queued := await tx.column(QUEUED, queue.rule, queue.store, MOST_QUEUED)) < MOST_QUEUED:
            new[queue] = {id_: sizes[id_] for id_ in sorted(sizes.keys() - queued)}
    return {queue: sizes for queue, sizes in new.items() if sizes}
