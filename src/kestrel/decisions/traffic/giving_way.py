"""When a copy that cannot go on from its stop gives up its room there. Its file then crosses the first link again."""

from collections.abc import Collection, Mapping
from datetime import timedelta

from kestrel.decisions.placing import hindrances
from kestrel.decisions.placing.placement import HEADROOM
from kestrel.decisions.traffic import detours
from kestrel.model.files import GAVE_WAY, File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.stores import Store

LONGEST_STAY = timedelta(minutes=15)  # A larger file may be waiting for its room, unseen in another cell.


def is_half_full(stop: Store, free: int) -> bool:
    """Files for a store that stalls may fill that much. Only their copies show when it takes some again."""
    return 2 * free < (stop.limit or 0)


def in_the_way(
    file: File, stop: int, grid: Grid, free: Mapping[int, int], goals: Collection[int], awaited: Collection[int]
) -> bool:
    """`awaited` are the full stops at which it needs room.

    Files at full stops may wait for each other in a ring. Every ring has a step down to a lower id, and only there do
    they give way at once. If all did, they would all come back.
    """
    if stop not in free or not (copies := file.at(stop, ReplicaState.AVAILABLE)):
        return False
    if file.seen_at - (copies[0].verified_at or file.seen_at) > LONGEST_STAY:
        return True
    if any(grid.stores[id_].cache and not hindrances.at(grid.stores[id_], file.seen_at) for id_ in goals):
        return False  # Only a try shows whether a cache can make room, so it would come straight back.
    crowded = free[stop] < max(file.bytes, HEADROOM * (grid.stores[stop].limit or 0))
    return crowded and (not awaited or min(awaited) < stop)


def leave(file: File, rule: int, stop: int, expression: str | None, grid: Grid) -> None:
    """Invariant: only if the file can be brought there again from a copy that is at no stop.

    The copy stays listed until a witness has passed. Without its mark it would be kept as the rule's source.
    """
    now, lasting = file.seen_at, {lock.store for lock in file.locks if not lock.at_stop}
    origins = set(file.holders) - ({lock.store for lock in file.locks} - lasting) - {stop}
    way = grid, now, stop, origins, expression
    if not detours.usable_sources(grid, now, origins, expression) or not grid.stores[stop].open_for_deletion(now):
        return
    if detours.is_cut_off(*way) and not detours.next_stop(*way):
        return
    if any(one.state is ReplicaState.COPYING and one.store not in grid.down for one in file.replicas):
        return
    file.locks -= {lock for lock in file.locks if lock.at_stop and (lock.rule, lock.store) == (rule, stop)}
    if not any(lock.store == stop for lock in file.locks):
        for replica in file.at(stop, ReplicaState.AVAILABLE):
            file.change(replica, cached_at=GAVE_WAY)
