"""How a new downtime joins those that a store has."""

from collections.abc import Iterable
from datetime import datetime

from kestrel.model.stores import Downtime


def _overlap(first: Downtime, second: Downtime) -> bool:
    return not first.over(second.start) and not second.over(first.start)


def schedule(planned: Iterable[Downtime], new: Downtime, now: datetime) -> tuple[Downtime, ...]:
    """It corrects those that it overlaps, but one that is running is cut short only by one that is running too."""
    kept = [one for one in planned if not one.over(now)]
    for running in (one for one in kept if one.covers(now) and _overlap(one, new) and not new.covers(now)):
        new = Downtime(running.start, running.end and new.end and max(running.end, new.end))
    return tuple(sorted([new, *(one for one in kept if not _overlap(one, new))], key=lambda one: one.start))
