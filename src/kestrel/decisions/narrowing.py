"""Leaves out the locks that a change of replicas cannot touch, so that a popular file's copies cost no more."""

from collections import defaultdict
from functools import lru_cache

from msgspec import structs

from kestrel.model.files import File, Lock, ReplicaState

FEW = 16  # Locks. Narrowing them would cost more than it saves.


def narrowed(before: File, file: File) -> tuple[File, File]:
    """Two files whose `tallies` and `needs` differ from each other just as these do."""
    if len(file.locks) <= FEW or file.locks != before.locks or not (before.available and file.available):
        return before, file
    by_store, locks = _sorted_out(file.locks)
    changed = {store for store, _ in _supplies(before) ^ _supplies(file)}
    locks = locks.union(*(by_store.get(store, ()) for store in changed))
    return structs.replace(before, locks=locks), structs.replace(file, locks=locks)


def _supplies(file: File) -> set[tuple[int, ReplicaState]]:
    return {(r.store, r.state) for r in file.replicas if r.state in (ReplicaState.AVAILABLE, ReplicaState.ARCHIVING)}


@lru_cache(64)
def _sorted_out(locks: frozenset[Lock]) -> tuple[dict[int, list[Lock]], frozenset[Lock]]:
    """The locks by store, and those that always count: one of each sort, and those of the hungriest stuck rule."""
    by_store, by_rule = defaultdict(list), defaultdict(list)
    for lock in locks:
        by_store[lock.store].append(lock)
        if not lock.leaving:
            by_rule[lock.rule].append(lock)
    stuck = [by_rule[lock.rule] for lock in locks if lock.store < 0]
    samples = {(lock.store, lock.leaving): lock for lock in locks if lock.store > 0}
    return by_store, frozenset([*samples.values(), *max(stuck, key=len, default=[])])
