"""Ends that Rucio gives as dates, and that Kestrel takes as lifetimes."""

from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime

SAME_TIME = timedelta(minutes=1)


def seconds_until(date: str) -> float:
    return max(0.0, (parsedate_to_datetime(date) - datetime.now(UTC)).total_seconds())


def spelt_like(date: str | None, *others: str) -> str:
    """A date is given back a little later than it was meant. All that have passed are alike."""
    known = (one for one in others if date and one)
    alike = (one for one in known if abs(seconds_until(one) - seconds_until(date or one)) < SAME_TIME.total_seconds())
    return next(alike, date or "")
