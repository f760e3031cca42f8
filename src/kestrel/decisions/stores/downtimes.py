"""How a new downtime joins those that a store has."""

from collections.abc import Iterable
from datetime import datetime

from kestrel.model.stores import Downtime


def schedule(planned: Iterable[Downtime], new: Downtime, now: datetime) -> tuple[Downtime, ...]:
    kept = [one for one in planned if not one.over(now) and not _corrects(new, one, now)]
    return tuple(sorted([new, *kept], key=lambda one: one.start))


def _corrects(new: Downtime, old: Downtime, now: datetime) -> bool:
    """Planning ahead never ends the running one, and an outage today never calls off next month's."""
    overlap = not new.over(old.start) and not old.over(new.start)
    return overlap and new.covers(now) == old.covers(now)
