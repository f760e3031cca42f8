"""Keeps connections that ask for nothing from using up the process's descriptors."""

import resource
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

_SHORT_FROM = 0.75  # Of the limit. The rest is for the process's own connections and files.
_CLOSED_AT_ONCE = 8  # One in so many, since finding them takes a look at all.


class Idle(NamedTuple):
    since: float
    address: str
    close: Callable[[], object]


def run_short(newest: int) -> bool:
    """A new descriptor gets the lowest number that is free."""
    return newest > _SHORT_FROM * resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def make_room(idle: Iterable[Idle]) -> None:
    """Closes the longest idle of the addresses that have the most."""
    newer: Counter[str] = Counter()
    ranked = []
    for one in sorted(idle, key=lambda one: -one.since):
        ranked.append((newer[one.address], one))
        newer[one.address] += 1
    ranked.sort(key=lambda pair: pair[0])
    for _, one in ranked[-1 - len(ranked) // _CLOSED_AT_ONCE :]:
        one.close()
