"""A carousel's copy only passes through. It never takes the place of one on tape, during its turn or after it."""

from collections.abc import Container

from kestrel.model.files import GAVE_WAY, File, ReplicaState
from kestrel.model.grid import Grid


def has_unlocked_tape(file: File, grid: Grid) -> bool:
    locked = {lock.store for lock in file.locks}
    return any(one.store in grid.tapes and one.store not in locked for one in file.available)


def met_rules(file: File) -> set[int]:
    """Those that have a copy of it at one of their own stores."""
    present = {replica.store for replica in file.available}
    return {lock.rule for lock in file.locks if lock.store in present and not lock.at_stop}


def give_way(before: File, file: File, carousels: Container[int]) -> None:
    """Marks the copies that these rules have just released, so that the one on tape is the one that stays."""
    released = {lock.store for lock in before.locks if lock.rule in carousels} - {lock.store for lock in file.locks}
    for store in released:
        for replica in file.at(store, ReplicaState.AVAILABLE):
            file.change(replica, cached_at=GAVE_WAY)
