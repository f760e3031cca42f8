"""Which of a store's old replicas the scrubber checks, and which it has really read."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from kestrel.model.grid import Grid
from kestrel.model.settings import SCRUB_BYTES, SCRUB_EVERY, SCRUB_FILES
from kestrel.model.stores import Store


class Rounds(NamedTuple):
    """The days that the scrubber takes over all of a store's replicas, at its budgets. None for never."""

    checking: float | None
    reading: float | None


NEVER = Rounds(None, None)


def rounds(grid: Grid, store: Store, files: int, size: int) -> Rounds:
    if not (every := grid[SCRUB_EVERY]) or not store.can_read:
        return NEVER
    checking = max(every.total_seconds() / 86400, files / grid[SCRUB_FILES])
    return Rounds(checking, None if store.tape or not grid[SCRUB_BYTES] else max(checking, size / grid[SCRUB_BYTES]))


class Share(NamedTuple):
    """File ids."""

    to_read: list[int]
    to_check: list[int]


def share_out(replicas: Sequence[tuple[int, int]], files: float, size: float, chance: Random) -> Share:
    """Replicas are file ids with sizes, the longest unread first. Both allowances are kept on average.

    What only partly fits is taken with that probability, so that large files get their turn too. Checks leave no
    trace, so they are drawn at random, and no replica is passed over every time.
    """
    count = min(len(replicas), int(files + chance.random()))
    to_read = []
    for id_, bytes_ in replicas[:count]:
        if size <= 0:
            break
        if bytes_ * chance.random() <= size:
            to_read.append(id_)
        size -= bytes_
    read = set(to_read)
    return Share(to_read, chance.sample([id_ for id_, _ in replicas if id_ not in read], count - len(read)))
