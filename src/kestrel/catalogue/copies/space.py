"""Room at stores. A replica counts from the moment its path is recorded until its deletion is confirmed.

Repeated and failed uploads do not, since they cost no quota and could otherwise fill a store with no byte sent.
"""

from collections.abc import Collection, Iterable
from datetime import timedelta

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.sparing import spare
from kestrel.model.events import Event
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

EVICTED_AT_ONCE = 500
PUT_BACK_AFTER = timedelta(minutes=10)
OVERDRAFT = 0.01  # Of a store's capacity.
USE_PRECISION = timedelta(seconds=10)  # A popular file's last use is not written for each read.


async def hold_room(tx: Tx, stores: Iterable[int]) -> dict[int, int]:
    """The free bytes of those stores that have a capacity. No other copy to them begins until this transaction ends."""
    capacities = {id_: size for id_ in stores if (size := tx.grid.stores[id_].limit) is not None}
    if not capacities:
        return {}
    await tx.lock(Gate.SPACE, capacities)
    return {id_: capacities[id_] - used for id_, used in await tx.rows(SQL.used, list(capacities))}


def fits(file: File, store: Store, room: int) -> bool:
    """A bad replica keeps its room until it is replaced. So its replacement may overdraw, or neither could move."""
    if file.bytes <= max(room, 0):
        return True
    return room >= -OVERDRAFT * (store.limit or 0) and bool(file.at(store.id, ReplicaState.BAD))


async def written(tx: Tx, stores: Collection[int]) -> dict[int, int]:
    """The bytes at each store, without those that are only on their way."""
    return dict(map(tuple, await tx.rows(SQL.written, list(stores)))) if stores else {}


async def outlook(tx: Tx, store: int) -> tuple[int, int]:
    """For a store that has a capacity: its free bytes, and those queued for deletion that wait for no other store."""
    [(used, going)] = await tx.rows(SQL.outlook, store, list(_unreadable(tx) - {store}))
    return (tx.grid.stores[store].limit or 0) - used, going


async def make_room(tx: Tx, store: int, wanted: int) -> bool:
    """Gives up a cache's least recently used replicas until `wanted` bytes are free or about to be.

    Returns whether room is on its way. What is being deleted counts as free, so slow deletes do not empty the cache.
    Replicas that could not be deleted now, for lack of a witness, are passed over.
    """
    capacity = tx.grid.stores[store].limit
    if capacity is None or not await tx.try_lock(Gate.EVICTION, store):
        return True
    free, going = await outlook(tx, store)
    short = wanted - free - going
    if short <= 0:
        return True
    if tx.grid[DELETION_PAUSED]:
        return False
    oldest = await tx.column(SQL.least_used, store, EVICTED_AT_ONCE)
    seen, closed = await files.look(tx, oldest), _unreadable(tx)
    chosen, passed_over = [], []
    for file in (seen[id_] for id_ in oldest if id_ in seen):
        if (others := set(file.holders) - {store}) and others <= closed:
            passed_over.append(file)
        elif short > 0:
            chosen.append(file.id)
            short -= file.bytes
    # If they fill the page, they go to the back, so that the next call sees those behind them.
    blocking = passed_over if short > 0 and len(oldest) == EVICTED_AT_ONCE else []
    put_back = {f.id for f in blocking for r in f.available if r.store == store and _unused_for(PUT_BACK_AFTER, f, r)}
    async with files.hold(tx, put_back.union(chosen)) as held:
        for file in held.values():
            for replica in file.at(store, ReplicaState.AVAILABLE):
                if replica.cached_at and file.id in put_back:
                    file.change(replica, cached_at=file.seen_at)
                elif replica.cached_at and file.change(replica, cached_at=None) in spare(file):
                    tx.events.append(Event("replica.evicted", file.id, store=store))
    return bool(chosen or put_back or going)


def _unreadable(tx: Tx) -> set[int]:
    """The stores whose copies can bear no witness now."""
    return {store.id for store in tx.grid.stores.values() if store.down or not store.readable(clock.now())}


async def release_from_former_caches(tx: Tx, share: Share = WHOLE) -> bool:
    """Leaves to the reaper what stores kept while they were caches. Returns whether there may be more."""
    plain = [store.id for store in tx.grid.stores.values() if not store.cache]
    ids = [id_ for (id_,) in await share.take(tx, SQL.cached_at, plain, EVICTED_AT_ONCE)]
    async with files.hold(tx, ids) as held:
        for file in held.values():
            for replica in file.replicas:
                if replica.cached_at and not tx.grid.stores[replica.store].cache:
                    file.change(replica, cached_at=None)
    return len(ids) == EVICTED_AT_ONCE


def stale_use(file: File, replica: Replica) -> bool:
    return _unused_for(USE_PRECISION, file, replica)


def _unused_for(time: timedelta, file: File, replica: Replica) -> bool:
    return replica.cached_at is not None and file.seen_at - replica.cached_at > time


async def note_uses(tx: Tx, ids: Collection[int]) -> None:
    """Somebody has asked where to read these files, so their cached replicas are the last to go."""
    async with files.hold(tx, ids) as held:
        for file in held.values():
            for replica in file.replicas:
                if stale_use(file, replica):
                    file.change(replica, cached_at=file.seen_at)
