"""Copies at stores that no rule has chosen: on the way to one that is cut off, or to several distant tape stores.

Such a copy has a task of its rule, and from its start a lock that is `at_stop`. `consequences.tidy` drops that
once the file has arrived, and `give_way` if it cannot go on.
"""

from collections import Counter
from collections.abc import Collection, Hashable, Mapping
from functools import cache, partial

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.deletion.sparing import stuck_rules, waiting_rules
from kestrel.decisions.placing import hindrances, reaching
from kestrel.decisions.traffic import detours, giving_way
from kestrel.model.files import File, Lock, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.links import NEAR
from kestrel.model.settings import PAUSED_ACTIVITIES, RECALL_AFTER
from kestrel.model.tasks import Queue, Urgency
from kestrel.model.transfers import Ticket

MOST_QUEUED = 10_000  # Files of one rule at one stop.
EXPRESSIONS = """
    SELECT id, nullif(source_expression, ''), paused OR activity = ANY($2::text[]) FROM rules
    WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE"""
QUEUED = "SELECT unnest(files) FROM tasks WHERE rule = $1 AND store = $2 LIMIT $3"


class Detours:
    def __init__(
        self, grid: Grid, expressions: Mapping[int, str | None], free: Mapping[int, int], paused: Collection[int] = ()
    ) -> None:
        self._paused = paused
        self.begun = Counter[int]()  # By store: the bytes of the copies that have begun since it was read.
        self._shared: dict[Hashable, list[Lock]] = {}
        self._grid, self._expressions, self._free = grid, expressions, free
        self._next_stop = cache(partial(detours.next_stop, grid)) if expressions else None
        self._last_full = cache(partial(detours.last_full_stop, grid)) if expressions else None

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
        stopping = (locks for locks in {file.locks for file in files} if any(lock.at_stop for lock in locks))
        rules.update(lock.rule for locks in stopping for lock in locks)
        if not rules:
            return cls(tx.grid, {}, {})
        rows = await tx.rows(EXPRESSIONS, list(rules), list(tx.grid[PAUSED_ACTIVITIES]))
        free = await space.free_at(tx, list(tx.grid.stores))
        return cls(tx.grid, {id_: text for id_, text, _ in rows}, free, {id_ for id_, _, paused in rows if paused})

    def stops(self, file: File) -> list[Lock]:
        """Its locks that need a stop, each with the store to which the file goes next in the place of its own."""
        if not self._next_stop:
            return []
        unmet, found = _unmet(file), []
        wanting = frozenset(lock.store for lock in unmet)
        origins = frozenset(lock.store for lock in file.locks if not lock.at_stop)
        no_room = self._no_room(file)
        for lock in (lock for lock in unmet if lock.rule in self._expressions):
            way = file.seen_at, lock.store, file.sources, self._expressions[lock.rule]
            barred = no_room | self._would_clog(file, lock.store)
            if detours.is_cut_off(self._grid, *way) and (stop := self._next_stop(*way, wanting, barred, origins)):
                found.append(Lock(lock.rule, stop, lock.account))
        if found:
            return found
        begun = {replica.store for replica in file.replicas if replica.state is ReplicaState.COPYING} & self._grid.tapes
        unmet = [lock for lock in unmet if lock.store not in begun and self._takes(file, lock.store)]
        if (key := (frozenset(unmet), file.holders, no_room)) not in self._shared:
            self._shared[key] = self._for_tapes(file, unmet, no_room)
        return self._shared[key]

    def _no_room(self, file: File) -> frozenset[int]:
        full = (id_ for id_, free in self._free.items() if free < file.bytes)
        return frozenset(id_ for id_ in full if not file.at(id_, ReplicaState.COPYING))

    def _would_clog(self, file: File, goal: int) -> frozenset[int]:
        """The stops that it must leave to others, since it could not go on from there."""
        if not self._takes(file, goal):
            return frozenset(self._free)
        return frozenset(
            id_
            for id_, free in self._free.items()
            if self._grid.network.is_idle([id_], goal)
            and not file.at(id_, ReplicaState.COPYING)
            and giving_way.is_half_full(self._grid.stores[id_], free - self.begun[id_] - file.bytes)
        )

    def _is_full(self, file: File, id_: int) -> bool:
        """Of the file's own destination. A cache makes room when it is asked."""
        store = self._grid.stores[id_]
        fits = store.cache or id_ not in self._free or space.fits(file, store, self._free[id_])
        return store.is_full(file.seen_at) or not (fits or file.at(id_, ReplicaState.COPYING))

    def _takes(self, file: File, id_: int) -> bool:
        store = self._grid.stores.get(id_)
        return bool(store and not hindrances.at(store, file.seen_at) and not self._is_full(file, id_))

    def lack_of_room(self, file: File, rule: int | None, store: int) -> int | None:
        """The store that is too full for the file to go round: a stop, or the destination itself."""
        if not (self._last_full and rule and rule in self._expressions and store in self._grid.stores):
            return None
        way = file.seen_at, store, file.sources, self._expressions[rule]
        if not detours.is_cut_off(self._grid, *way):
            return None
        if self._is_full(file, store):
            return store
        no_room = self._no_room(file)
        return None if self._next_stop and self._next_stop(*way, (), no_room) else self._last_full(*way, no_room)

    def give_way(self, file: File, ticket: Ticket, *, stuck: bool, stalled: bool = False) -> None:
        """Frees the rule's stops of a file that can go on to none of its stores.

        `stuck` is said of the ticket, and `stalled` of the copies to its store.
        """
        stops = [lock.store for lock in file.locks if lock.at_stop and lock.rule == ticket.rule]
        if not (stops and (rule := ticket.rule) and rule in self._expressions):
            return
        if rule not in self._paused or ticket.urgency == Urgency.REPAIR:
            goals = {lock.store for lock in _unmet(file) if lock.rule == rule} & self._grid.stores.keys()
            others = goals - {ticket.store} if stalled else goals
            if not goals or not all(self._is_halted(file, rule, id_, stuck, stalled) for id_ in others):
                return
            if stalled:  # From any other stop it would come straight back.
                stops = [
                    id_ for id_ in stops if giving_way.is_half_full(self._grid.stores[id_], self._free.get(id_, 0))
                ]
            awaited = {full for id_ in goals if (full := self.lack_of_room(file, rule, id_))} - goals
            stops = [id_ for id_ in stops if giving_way.in_the_way(file, id_, self._grid, self._free, goals, awaited)]
        for stop in self._grid.stores.keys() & stops:
            if not self._is_anothers_source(file, rule, stop):
                giving_way.leave(file, rule, stop, self._expressions[rule], self._grid)

    def _is_anothers_source(self, file: File, rule: int, stop: int) -> bool:
        """The only one that it allows."""
        unmet = (waiting_rules(file) | stuck_rules(file)) - {rule, *self._paused}
        return any(self._grid.sources_for(self._expressions.get(id_)) & {*file.holders} == {stop} for id_ in unmet)

    def _is_halted(self, file: File, rule: int, id_: int, stuck: bool, stalled: bool) -> bool:
        """A short outage does not count, and nor does a lack of room until the rule is stuck over it."""
        grid, now = self._grid, file.seen_at
        if since := grid.stores[id_].sick_writing_since:
            return now - since > grid[RECALL_AFTER]
        if stalled and grid.network.is_idle(file.sources, id_):
            return True
        no_room = self._no_room(file) if stuck else frozenset()
        if self._takes(file, id_):
            no_room |= self._would_clog(file, id_)
        return bool(reaching.obstacle(grid, now, id_, file.sources, self._expressions[rule], no_room))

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
