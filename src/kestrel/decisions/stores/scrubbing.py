"""Which of a store's old replicas the scrubber checks, and which it has really read."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple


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
