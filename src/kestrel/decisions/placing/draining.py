"""What a drain does about a file that is still at its store."""

import math
from collections.abc import Collection, Mapping
from datetime import datetime
from enum import StrEnum
from typing import NamedTuple

from kestrel.decisions.deletion.sparing import awaits_replacement, spare, staying
from kestrel.model.files import DISCARDED, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.stores import Store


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


def for_last_copies(
    source: Store, destination: str, grid: Grid, free: Mapping[int, int], now: datetime
) -> dict[str, float]:
    """Ever wider expressions, each with the largest file for which it has room. The last takes any.

    They enter scratch space, change their medium, or go to a cache that could never evict them, only if nothing else
    has room.
    """
    open_to = [
        one for id_ in grid.index.matching(destination) if (one := grid.stores[id_]).takes_rules and not one.draining
    ]
    scratch = () if source.id in grid.scratch_stores else grid.scratch_stores
    drawbacks = {store.name: (store.id in scratch, store.tape != source.tape, store.cache) for store in open_to}
    rooms = {store.name: -1 if store.is_full(now) else free.get(store.id, math.inf) for store in open_to}
    choices = {}
    for worst in sorted(set(drawbacks.values()))[:-1]:
        worse = sorted(name for name, own in drawbacks.items() if own > worst)
        choices[f"({destination})\\({'|'.join(worse)})"] = max(rooms[name] for name in rooms.keys() - worse)
    return choices | {destination: math.inf}


def with_room_for(file: File, choices: Mapping[str, float]) -> list[str]:
    return [words for words, room in choices.items() if file.bytes <= room]


def has_set_out(file: File, rule: int) -> bool:
    """Whether its copy for that rule has its room already."""
    chosen = {lock.store for lock in file.locks if lock.rule == rule}
    return any(replica.store in chosen and replica.state not in DISCARDED for replica in file.replicas)


def is_at(file: File, store: int) -> bool:
    return any(replica.store == store for replica in file.replicas)


def kept_unlocked(file: File, store: int) -> list[Replica]:
    """What a cache keeps there, or is still given time to gain a lock. Without that mark it is the reaper's."""
    return [replica for replica in file.at(store, ReplicaState.AVAILABLE) if replica.cached or replica.keep_until]


def stop_locks(file: File, store: int) -> set[Lock]:
    """No rule would ever move these. Without them the copy stays only while it is needed as a source."""
    return {lock for lock in file.locks if lock.at_stop and lock.store == store}


def forgettable(file: File, store: int) -> list[Replica]:
    """What is unlisted there and only awaits deletion. The remains of a lost file are not, until it is written off."""
    unneeded = file.replicas if file.written_off else spare(file)
    return [replica for replica in unneeded if replica.store == store and replica.state in DISCARDED]


def unfinished(file: File, store: int) -> list[Replica]:
    """What is being written there, or waits for tape."""
    return [r for r in file.replicas if r.store == store and r.state not in (ReplicaState.AVAILABLE, *DISCARDED)]


def remainder(file: File, store: int, grid: Grid, moves: Collection[int]) -> Remainder:
    """`moves` are the drain's own rules."""
    kept = not file.lost and any(awaits_replacement(file, r) for r in file.replicas if r.store == store)
    if not (kept or file.at(store, ReplicaState.AVAILABLE)):
        if unfinished(file, store):
            return Remainder(Cause.WRITING)
        return Remainder(Cause.LOST if file.lost else Cause.DELETING)
    if here := [lock.rule for lock in file.locks if lock.store == store]:
        short = {lock.rule for lock in file.locks if lock.store < 0}
        return Remainder(Cause.RULE, min(short.intersection(here) or here))
    if all(grid.stores[replica.store].draining for replica in staying(file) or file.available):
        copying = [lock.rule for lock in file.locks if lock.store > 0 and lock.rule not in moves]
        return Remainder(Cause.RULE, min(copying)) if copying else Remainder(Cause.LAST_COPY)
    unmet = [lock.rule for lock in file.locks if lock.store not in file.holders and lock.rule not in moves]
    if unmet and not any(replica.store == store for replica in spare(file)):
        return Remainder(Cause.RULE, min(unmet))
    return Remainder(Cause.DELETING)
