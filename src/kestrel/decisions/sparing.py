"""Which replicas may be deleted, and which copies may bear witness to that."""

from collections import Counter
from datetime import datetime

from kestrel.model.files import DISCARDED, DidState, File, Replica, ReplicaState
from kestrel.model.grid import Grid


def spare(file: File) -> list[Replica]:
    """The replicas of which any one may go, once its `keep_until` has passed and a witness is found.

    Invariant: never a locked replica, the last available one, or a possible source of an unfinished copy.
    """
    if file.state is DidState.PROVISIONAL:
        return []
    discarded = [replica for replica in file.replicas if replica.state in DISCARDED]
    if file.state is not DidState.REGISTERED:
        return discarded
    available = file.available
    if not available:
        return []
    if len(available) == 1:
        return discarded
    locked = {lock.store for lock in file.locks if lock.store > 0}
    if not locked <= {replica.store for replica in available} or len(available) <= _owed_to_stuck_rules(file):
        return discarded
    return discarded + [replica for replica in available if replica.store not in locked and not replica.cached_at]


def _owed_to_stuck_rules(file: File) -> int:
    """A rule that could not place all its copies spares as many as it asks for, wherever they are."""
    short = {lock.rule for lock in file.locks if lock.store < 0}
    asked = Counter(lock.rule for lock in file.locks if lock.rule in short and not lock.leaving) if short else {}
    return max(asked.values(), default=0)


def needs_witness(file: File) -> bool:
    return file.state is DidState.REGISTERED


def witnesses(file: File, doomed: Replica, grid: Grid) -> list[Replica]:
    """Other available copies whose stores can be asked, the likeliest to pass and to stay first."""
    locked = {lock.store for lock in file.locks}
    others = [
        replica
        for replica in file.replicas
        if replica.state is ReplicaState.AVAILABLE
        and replica.incarnation != doomed.incarnation
        and grid.stores[replica.store].readable(file.seen_at)
    ]
    return sorted(
        others,
        key=lambda replica: (
            grid.stores[replica.store].sick_reading_since is not None,
            replica.store not in locked,
            -replica.read_at.timestamp() if replica.read_at else 0,
        ),
    )


def settled_at(replica: Replica, grid: Grid) -> datetime:
    """Real stores answer before they sync, so a young copy proves nothing."""
    assert replica.verified_at
    return replica.verified_at + grid.stores[replica.store].settling
