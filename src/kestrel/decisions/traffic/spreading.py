"""Whether a copy should wait for the file to reach another store, and come from there. So it crosses a dear link once.

Every wait is bounded, since that store may be slow or have a long queue.
"""

from itertools import islice

from kestrel.model.byte_scale import scaled
from kestrel.model.files import File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.links import Stall

PATIENCE, LEAST_RATE = 30.0, scaled(1e6)  # Another's copy gets so many seconds, and its bytes' time at this rate.
HEAD_START = 5.0  # Seconds for a store that is nearer the source to begin.
GATHERING = 1.0  # Seconds in which rules that are stated together get their locks.
MOST_LOCKS = 32  # That are looked at.


def arriving(grid: Grid, file: File, store: int, expression: str | None) -> list[int]:
    """The stores to which the file is on its way, and from which this one could then have it."""
    copies = (replica.store for replica in file.replicas if replica.state is ReplicaState.COPYING)
    return [id_ for id_ in copies if _could_serve(grid, file, id_, store, expression)]


def wanting(grid: Grid, file: File, store: int, expression: str | None) -> list[int]:
    """Likewise those at which a rule waits for it."""
    locked = {lock.store for lock in islice(file.locks, MOST_LOCKS) if not lock.leaving}.difference(file.holders)
    return [id_ for id_ in locked if _could_serve(grid, file, id_, store, expression)]


def _could_serve(grid: Grid, file: File, id_: int, store: int, expression: str | None) -> bool:
    if id_ == store or not (peer := grid.stores.get(id_)) or peer.tape or peer.sick:
        return False
    if grid.network.is_idle(file.sources, id_) or grid.network.stall(id_, store) >= Stall.REFUSED:
        return False
    is_open = peer.readable(file.seen_at) and peer.writable(file.seen_at)
    return is_open and id_ in grid.sources_for(expression or None) and not grid.network.is_cut(id_, store)


def look_again_in(waited: float) -> float:
    return min(10.0, max(0.1, waited / 4))
