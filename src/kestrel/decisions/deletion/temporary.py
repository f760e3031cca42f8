"""When a copy may go on the strength of the recall that made it. See journal/carousels.md."""

from datetime import datetime, timedelta

from kestrel.model.files import File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.settings import RESTORED_AT

LONGEST = timedelta(days=7)


def is_recent(left_at: datetime, now: datetime, grid: Grid) -> bool:
    """A restore may have brought back the record of one that had since been relied on."""
    restored = (date := grid[RESTORED_AT]) and grid.timeline.from_wall(date)
    return timedelta() <= grid.timeline.age(left_at, now) <= LONGEST and not (restored and left_at <= restored)


def relied_on(before: File, file: File, grid: Grid) -> set[int]:
    """The disks whose copies this change may have used: to meet a new lock, or as the witness of a deletion.

    Any replica that is given up counts, whatever vouched for it, and so does the copy's own end.
    """
    if grid.tapes.isdisjoint(holders := before.holders):
        return set()
    disks = set(holders) - grid.tapes
    if disks and file.replicas is not before.replicas:
        states = {one.incarnation: one.state for one in file.replicas}
        for one in before.replicas:
            state = states.get(one.incarnation)
            if state is not one.state and (one.state is ReplicaState.AVAILABLE or state is ReplicaState.DELETING):
                return disks
    return disks.intersection(lock.store for lock in file.locks - before.locks) if disks else disks
