"""Ends that Rucio gives as dates, and that Kestrel takes as lifetimes."""

from bisect import bisect
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime

SAME_TIME = timedelta(minutes=1)


def seconds_until(date: str) -> float:
    return max(0.0, (parsedate_to_datetime(date) - datetime.now(UTC)).total_seconds())


def later(one: str, other: str) -> str:
    """Empty text is for no end, which is the latest."""
    return one and other and max(one, other, key=parsedate_to_datetime)


def spelt_like(date: str | None, moves: Sequence[float], *others: str) -> str:
    """A date is given back a little later than it was meant, or moved by outages. All that have passed are alike."""
    margin = SAME_TIME.total_seconds()

    def is_like(ours: str, other: str) -> bool:
        moved = (parsedate_to_datetime(ours) - parsedate_to_datetime(other)).total_seconds()
        by_outages = bisect(moves, moved - margin) < bisect(moves, moved + margin)
        return by_outages or abs(seconds_until(ours) - seconds_until(other)) < margin

    return next((one for one in others if date and one and is_like(date, one)), date or "")
