"""What follows from a file's state: what it counts towards, and the work that it needs.

The catalogue compares these before and after each change. So no code adjusts a counter or queues work by hand, and
none can forget to.
"""

from collections.abc import Collection, Hashable, Iterable
from datetime import datetime
from itertools import count
from operator import attrgetter

from msgspec import Struct

from kestrel.decisions.deletion.sparing import spare
from kestrel.decisions.quota.payers import held_at, spare_among, unlocked
from kestrel.model.attempts import guard_rule
from kestrel.model.counts import Charge, Counter, CounterKey, LockStatus, Occupancy
from kestrel.model.files import DISCARDED, EVICTED, NOBODY, DidState, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.stores import Seal, Store
from kestrel.model.tasks import Job

_INCARNATION = attrgetter("incarnation")
_OCCUPANCY = {state: Occupancy.LEAVING if state in DISCARDED else Occupancy.ARRIVING for state in ReplicaState} | {
    ReplicaState.AVAILABLE: Occupancy.AVAILABLE
}


class Need(Struct, frozen=True, gc=False):
    job: Job
    store: int
    incarnation: int | None = None
    due: datetime | None = None
    rule: int | None = None
    account: int | None = None


def pattern(before: File, file: File) -> Hashable:
    """All that `tallies` and `needs` depend on. Files that change together mostly share it, and are judged once."""
    old, new = _traits(before.replicas), None
    if file.replicas is not before.replicas:
        place = dict(zip(map(_INCARNATION, before.replicas), count(), strict=False))
        new = (*_traits(file.replicas), *map(place.get, map(_INCARNATION, file.replicas)))
    payers = file.owner, before.keeper, file.keeper, before.written_off, file.written_off, before.counted
    return payers, before.state, file.state, before.locks, file.locks, before.datasets, file.datasets, new, *old


def _traits(replicas: Iterable[Replica]) -> list[Hashable]:
    traits: list[Hashable] = []
    for one in replicas:
        unwritten, attempt = not (one.read_at or one.verified_at), one.attempt
        stage = attempt and (attempt.stage, attempt.seal, attempt.guards, attempt.lends)
        traits.append(
            (one.store, one.state, one.keep_until, one.cached_at and (one.cached or one.cached_at), unwritten, stage)
        )
    return traits


def tallies(file: File) -> list[CounterKey]:
    """The totals to which the file adds itself and its bytes."""
    present = [replica.store for replica in file.replicas if replica.state is ReplicaState.AVAILABLE]
    supplied = set(present)
    lost = not present and file.state is DidState.REGISTERED
    keys = _stored(file)
    for dataset in file.datasets:
        keys.append((Counter.CONTENT, dataset, 0))
        keys += [(Counter.PRESENT, dataset, store) for store in present]
    unmet = LockStatus.STUCK if lost else LockStatus.REPLICATING
    for lock in file.locks:
        if lock.store < 0:
            keys.append((Counter.RULE, lock.rule, LockStatus.UNPLACED))
        elif lock.account != NOBODY:
            keys.append((Counter.RULE, lock.rule, LockStatus.OK if lock.store in supplied else unmet))
            keys += (Counter.USAGE, lock.account, lock.store), (Counter.CHARGED, lock.account, Charge.LOCKED)
    if lost and not file.forsaken:
        keys.append((Counter.LOST, file.owner, 0))
    held, fresh = unlocked(file)
    payer = file.keeper or file.owner
    for store in held_at(file, held, fresh):
        keys += (Counter.HELD, payer, store), (Counter.CHARGED, payer, Charge.HELD)
    for store in fresh:
        keys += (Counter.FRESH, file.owner, store), (Counter.CHARGED, file.owner, Charge.FRESH)
    return keys + [(Counter.SPARE, file.owner, store) for store in spare_among(file, fresh)]


def _stored(file: File) -> list[CounterKey]:
    """Every path that a client may write takes room. So does the one copy that will seal an upload at that store."""
    to_copy = set()
    keys: list[CounterKey] = []
    for replica in file.replicas:
        unpaid = replica.state in DISCARDED and not (replica.read_at or replica.verified_at)
        if replica.state is ReplicaState.UPLOADING and not (replica.attempt and replica.attempt.seal is Seal.MOVE):
            to_copy.add(replica.store)
        keys.append((Counter.STORED, replica.store, Occupancy.UNPAID if unpaid else _OCCUPANCY[replica.state]))
    return keys + [(Counter.STORED, store, Occupancy.RESERVED) for store in to_copy if not file.verified(store)]


def needs(file: File) -> set[Need]:
    found = {Need(Job.REAP, replica.store, replica.incarnation, replica.keep_until) for replica in spare(file)}
    has_source = False
    supplied = set()
    attempted = set()
    for replica in file.replicas:
        if replica.state is ReplicaState.AVAILABLE:
            has_source = True
            supplied.add(replica.store)
        elif replica.state is ReplicaState.ARCHIVING:
            supplied.add(replica.store)
            found.add(Need(Job.ARCHIVE, replica.store, replica.incarnation))
        elif replica.state is ReplicaState.UPLOADING:
            found.add(Need(Job.UPLOAD, replica.store, replica.incarnation))
        elif replica.state is ReplicaState.COPYING:
            attempted.add(replica.store)
    unsaved = [] if has_source else file.unsaved
    supplied.update([one.store for one in unsaved])
    if has_source or unsaved:
        for lock in file.locks:
            if lock.store > 0 and not lock.leaving and lock.store not in supplied:
                found.add(Need(Job.COPY, lock.store, rule=lock.rule, account=lock.account))
                attempted.discard(lock.store)
    for store in {store for one in unsaved if one.attempt for store in one.attempt.guards} - supplied:
        found.add(Need(Job.COPY, store, rule=guard_rule(file.owner), account=file.owner))
        attempted.discard(store)
    if not has_source and file.state is DidState.REGISTERED:
        # Rescued bytes may fail to reach tape. The need ends while they try, so that it would then arise again.
        remains = {replica.store for replica in file.replicas if replica.state in DISCARDED}
        found.update(Need(Job.RESCUE, store) for store in remains - supplied)
    if attempted:  # No rule's task will come to these attempts, should their mover die.
        found.update(Need(Job.COPY, store) for store in attempted)
    return found


def may_lose_new_replicas(store: Store) -> bool:
    return bool(store.settling) and not (store.tape or store.syncs_when_summing)


def to_recheck(before: File, file: File, grid: Grid) -> list[Store]:
    """Where this change lists bytes that a power cut may yet take. A registration's lay there already."""
    return [
        store
        for replica in file.available
        if may_lose_new_replicas(store := grid.stores[replica.store])
        and not before.still(replica)
        and (replica.read_at or any(one.incarnation == replica.incarnation for one in before.replicas))
    ]


def is_repair(before: File, file: File, need: Need, dead: Collection[int]) -> bool:
    """Whether the copy saves an upload or makes up for a lost one, be it at that store or at another."""
    if before.lost or file.unsaved or before.at(need.store, ReplicaState.AVAILABLE):
        return True
    bad = {replica.store for replica in before.replicas if replica.state is ReplicaState.BAD}
    if not (bad or dead):
        return False
    had = {lock.store for lock in before.locks if lock.rule == need.rule}
    return not had.isdisjoint(dead) or bool(had and bad.difference(before.holders))


def guards(file: File, store: int) -> bool:
    """Whether a lock there keeps any bytes. One that does not goes as soon as its rule has moved."""
    return bool(file.at(store, ReplicaState.AVAILABLE) or file.at(store, ReplicaState.BAD))


def _is_on_its_way(file: File, stop: Lock) -> bool:
    """Whether the stop has or is getting a copy, and some store of its rule still lacks one."""
    wanted = {lock.store for lock in file.locks if lock.rule == stop.rule and lock.store > 0 and not lock.leaving}
    there = file.verified(stop.store) or file.at(stop.store, ReplicaState.COPYING)
    return bool(there and wanted.difference(file.holders))


def tidy(before: File, file: File, grid: Grid, purging: Collection[int] = ()) -> None:
    """Completes a change: drops the locks that have been replaced, and marks what has gained or lost its locks.

    A cache keeps what a rule releases, unless that is in `purging`. Any other unlocked copy there counts as evicted.
    """
    if leaving := [lock for lock in file.locks if lock.leaving]:
        present = {replica.store for replica in file.available}
        waiting = {lock.rule for lock in file.locks if not lock.leaving and lock.store not in present}
        file.locks -= {
            lock
            for lock in leaving
            if lock.rule not in waiting
            or not (_is_on_its_way(file, lock) if lock.at_stop else guards(file, lock.store))
        }
    for replica in file.replicas:
        marked = replica.keep_until or replica.cached_at
        if not (marked or grid.stores[replica.store].cache) or replica.state is not ReplicaState.AVAILABLE:
            continue
        if any(lock.store == replica.store for lock in file.locks):
            file.change(replica, keep_until=None, cached_at=None)
        elif grid.stores[replica.store].cache and any(
            lock.store == replica.store and lock.rule not in purging and not lock.at_stop for lock in before.locks
        ):
            file.change(replica, cached_at=file.seen_at)
        elif grid.stores[replica.store].cache and not replica.cached_at:
            file.change(replica, cached_at=EVICTED)
