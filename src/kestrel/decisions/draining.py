"""What a drain does about a file that is still at its store."""

from collections.abc import Collection
from enum import StrEnum
from typing import NamedTuple

from kestrel.decisions.sparing import awaits_replacement, spare
from kestrel.model.files import DISCARDED, File, Replica, ReplicaState
from kestrel.model.grid import Grid


class Cause(StrEnum):
    RULE = "rule"  # A rule locks it there, or needs it as a source.
    LAST_COPY = "last copy"  # No rule wants it, and no store that stays has it.
    ERASING = "erasing"  # A last copy that its owner is erasing.
    DELETING = "deleting"
    WRITING = "writing"  # An upload or copy that began before the drain.
    LOST = "lost"  # Discarded bytes, kept because the file has no good copy.


class Remainder(NamedTuple):
    cause: Cause
    rule: int = 0


def pins(expression: str, store: int, grid: Grid) -> bool:
    """Whether it allows this store, and none that stays."""
    allowed = grid.index.matching(expression)
    return store in allowed and all(grid.stores[id_].draining for id_ in allowed)


def is_at(file: File, store: int) -> bool:
    return any(replica.store == store for replica in file.replicas)


def kept_unlocked(file: File, store: int) -> list[Replica]:
    """What a cache keeps there, or is still given time to gain a lock. Without that mark it is the reaper's."""
    return [replica for replica in file.at(store, ReplicaState.AVAILABLE) if replica.cached_at or replica.keep_until]


def forgettable(file: File, store: int) -> list[Replica]:
    """What is unlisted there and only awaits deletion. The remains of a lost file are not."""
    return [replica for replica in spare(file) if replica.store == store and replica.state in DISCARDED]


def remainder(file: File, store: int, grid: Grid, moves: Collection[int]) -> Remainder:
    """`moves` are the drain's own rules."""
    kept = not file.lost and any(awaits_replacement(file, r) for r in file.replicas if r.store == store)
    if not (kept or file.at(store, ReplicaState.AVAILABLE)):
        if any(replica.store == store and replica.state not in DISCARDED for replica in file.replicas):
            return Remainder(Cause.WRITING)
        return Remainder(Cause.LOST if file.lost else Cause.DELETING)
    if here := [lock.rule for lock in file.locks if lock.store == store]:
        short = {lock.rule for lock in file.locks if lock.store < 0}
        return Remainder(Cause.RULE, min(short.intersection(here) or here))
    if all(grid.stores[holder].draining for holder in file.holders):
        copying = [lock.rule for lock in file.locks if lock.store > 0 and lock.rule not in moves]
        return Remainder(Cause.RULE, min(copying)) if copying else Remainder(Cause.LAST_COPY)
    unmet = [lock.rule for lock in file.locks if lock.store not in file.holders and lock.rule not in moves]
    if unmet and not any(replica.store == store for replica in spare(file)):
        return Remainder(Cause.RULE, min(unmet))
    return Remainder(Cause.DELETING)
