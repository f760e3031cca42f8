"""Leaves out the locks and replicas that a change of replicas cannot touch, so that a popular file's cost no more."""

from collections import defaultdict
from functools import lru_cache
from itertools import islice

from msgspec import structs

from kestrel.model.files import File, Lock, ReplicaState

FEW = 16  # Locks. Narrowing them would cost more than it saves.


def narrowed(before: File, file: File) -> tuple[File, File]:
    """Two files whose `tallies` and `needs` differ from each other just as these do."""
    if len(file.locks) <= FEW or file.locks != before.locks:
        return before, file
    by_store, locks = sorted_out(file.locks)
    if any(lock.at_stop for lock in locks if lock.leaving):
        return before, file
    if stores := _stores_that_matter(before, file, by_store):
        before, file = (_only_at(one, stores) for one in (before, file))
        locks = frozenset([lock for lock in locks if lock.store in stores])
    elif not (before.available and file.available):
        return before, file
    changed = {store for store, _ in _supplies(before) ^ _supplies(file)}
    locks = locks.union(*(by_store.get(store, ()) for store in changed))
    return structs.replace(before, locks=locks), structs.replace(file, locks=locks)


def _stores_that_matter(before: File, file: File, locks: dict[int, list[Lock]]) -> set[int] | None:
    """Those whose replicas have changed, and two more at which the file is locked and stays available.

    Given those two, no stuck rule and no copy without a lock, what follows at one store does not depend on any other.
    """
    if min(locks) < 0 or (before.state, before.owner, before.datasets) != (file.state, file.owner, file.datasets):
        return None
    if not locks.keys() >= {*before.holders, *file.holders}:
        return None
    old, new = ({id(replica): replica for replica in one.replicas} for one in (before, file))
    changed = {(old.get(key) or new[key]).store for key in old.keys() ^ new.keys()}
    sound = (r.store for r in file.replicas if r.state is ReplicaState.AVAILABLE and r.store in locks)
    anchors = list(islice((store for store in sound if store not in changed), 2))
    return changed.union(anchors) if len(anchors) == 2 else None


def _only_at(file: File, stores: set[int]) -> File:
    return structs.replace(file, replicas=tuple([replica for replica in file.replicas if replica.store in stores]))


def _supplies(file: File) -> set[tuple[int, ReplicaState]]:
    return {(r.store, r.state) for r in file.replicas if r.state in (ReplicaState.AVAILABLE, ReplicaState.ARCHIVING)}


@lru_cache(64)
def sorted_out(locks: frozenset[Lock]) -> tuple[dict[int, list[Lock]], frozenset[Lock]]:
    """The locks by store, and those that always count: one of each sort, and those of the hungriest stuck rule."""
    by_store, by_rule = defaultdict(list), defaultdict(list)
    for lock in locks:
        by_store[lock.store].append(lock)
        if not lock.leaving:
            by_rule[lock.rule].append(lock)
    stuck = [by_rule[lock.rule] for lock in locks if lock.store < 0]
    samples = {(lock.store, lock.leaving, lock.at_stop): lock for lock in locks}
    return by_store, frozenset([*samples.values(), *max(stuck, key=len, default=[])])
