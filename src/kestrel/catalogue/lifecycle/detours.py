"""Copies at stores that no rule has chosen: on the way to one that is cut off, or to several distant tape stores.

Such a copy has a task of its rule, and from its start a lock that is `at_stop`. `consequences.tidy` drops that.
"""

from collections.abc import Collection, Hashable, Mapping
from functools import cache, partial

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions import detours
from kestrel.model.files import File, Lock, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.links import NEAR
from kestrel.model.tasks import Queue

MOST_QUEUED = 10_000  # Files of one rule at one stop.
EXPRESSIONS = (
    "SELECT id, nullif(source_expression, ''), paused FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE"
)
QUEUED = "SELECT unnest(files) FROM tasks WHERE rule = $1 AND store = $2 LIMIT $3"


class Detours:
    def __init__(
        self, grid: Grid, expressions: Mapping[int, str | None], free: Mapping[int, int], paused: Collection[int] = ()
    ) -> None:
        self._paused = paused
        self._shared: dict[Hashable, list[Lock]] = {}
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
        rules.update(_for_distant_tapes(tx.grid, files))
        if not rules:
            return cls(tx.grid, {}, {})
        rows, free = await tx.rows(EXPRESSIONS, list(rules)), await space.free_at(tx, list(tx.grid.stores))
        return cls(tx.grid, {id_: text for id_, text, _ in rows}, free, {id_ for id_, _, paused in rows if paused})

    def stops(self, file: File) -> list[Lock]:
        """Its locks that need a stop, each with the store to which the file goes next in the place of its own."""
        if not self._next_stop:
            return []
        unmet, found = _unmet(file), []
        wanting = frozenset(lock.store for lock in unmet)
        origins = frozenset(lock.store for lock in file.locks if not lock.at_stop)
        full = (id_ for id_, free in self._free.items() if free < file.bytes)
        no_room = frozenset(id_ for id_ in full if not file.at(id_, ReplicaState.COPYING))
        for lock in (lock for lock in unmet if lock.rule in self._expressions):
            way = file.seen_at, lock.store, file.sources, self._expressions[lock.rule]
            if detours.is_cut_off(self._grid, *way) and (stop := self._next_stop(*way, wanting, no_room, origins)):
                found.append(Lock(lock.rule, stop, lock.account))
        if found:
            return found
        begun = {replica.store for replica in file.replicas if replica.state is ReplicaState.COPYING} & self._grid.tapes
        unmet = [lock for lock in unmet if lock.store not in begun]
        if (key := (frozenset(unmet), file.holders, no_room)) not in self._shared:
            self._shared[key] = self._for_tapes(file, unmet, no_room)
        return self._shared[key]

    def _for_tapes(self, file: File, unmet: list[Lock], no_room: frozenset[int]) -> list[Lock]:
        unmet = [lock for lock in unmet if lock.rule not in self._paused and lock.store in self._grid.stores]
        # Where several rules want it at one store, those go by the stop that allow the same sources as the oldest.
        first = {lock.store: lock for lock in sorted(unmet, key=lambda lock: -lock.rule)}
        wanting = {
            store: self._expressions.get(lock.rule)
            for store, lock in first.items()
            if lock.rule in self._expressions or store not in self._grid.tapes
        }
        stops = detours.shared_stops(self._grid, file.seen_at, wanting, file.holders, no_room)
        return [
            Lock(lock.rule, stops[lock.store], lock.account)
            for lock in unmet
            if lock.store in stops and self._expressions.get(lock.rule, "") == wanting[lock.store]
        ]


def _for_distant_tapes(grid: Grid, files: Collection[File]) -> set[int]:
    """The rules that wait for a file at two or more tape stores which are far from all its disks."""
    if len(grid.tapes) < 2:
        return set()
    rules = set[int]()
    taped = {locks for locks in {file.locks for file in files} if len({one.store for one in locks} & grid.tapes) > 1}
    for file in (file for file in files if file.locks in taped) if taped else ():
        disks, waiting = set(file.holders) - grid.tapes, (lock for lock in _unmet(file) if lock.store in grid.tapes)
        far = [lock for lock in waiting if disks and all(grid.network[id_, lock.store].cost > NEAR for id_ in disks)]
        rules.update(lock.rule for lock in far if len(far) > 1)
    return rules


def _unmet(file: File) -> list[Lock]:
    there = {one.store for one in file.replicas if one.state in (ReplicaState.AVAILABLE, ReplicaState.ARCHIVING)}
    return [lock for lock in file.locks if lock.store > 0 and not lock.leaving and lock.store not in there]


async def not_yet_queued(tx: Tx, wanted: Mapping[Queue, Mapping[int, int]]) -> dict[Queue, dict[int, int]]:
    new = {}
    for queue, sizes in wanted.items():
        if len(queued := await tx.column(QUEUED, queue.rule, queue.store, MOST_QUEUED)) < MOST_QUEUED:
            new[queue] = {id_: sizes[id_] for id_ in sorted(sizes.keys() - queued)}
    return {queue: sizes for queue, sizes in new.items() if sizes}
