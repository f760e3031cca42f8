"""When a dump was taken. Where that is uncertain, the answer is a span, and each use takes its safer end."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from kestrel.model.errors import InvalidObject

EASTMOST, WESTMOST = timedelta(hours=14), timedelta(hours=12)
OLDEST_BY_NAME = timedelta(days=2 * 365)
FIRST_YEAR = 2000
_IN_HEAD = re.compile(r"""^#\s*taken-at:\s*(\S[^\r\n]*)|<dump\b[^>]*\brecorded=["']([^"']+)""", re.I | re.M)
_EPOCH = re.compile(r"(?<!\d)(1\d{9}|2[1-9]\d{8})(?!\d)")  # One that begins with 20 could be a date and an hour.
_DATE = re.compile(r"(?<!\d)(20\d\d)-?(\d\d)-?(\d\d)(?:[-_T]?(\d\d)[-:]?(\d\d)[-:]?(\d\d)(Z)?)?(?!\d)")


class Span(NamedTuple):
    earliest: datetime
    latest: datetime


def taken_between(stated: datetime | None, head: str, name: str, received_at: datetime) -> Span:
    """If the operator and the file disagree, it may be either. The name is the last resort."""
    known = [span for span in (stated and Span(stated, stated), _in_head(head)) if span]
    if not known and (named := time_in_name(name, received_at)):
        if _EPOCH.search(name) and named.latest < received_at - OLDEST_BY_NAME:
            raise InvalidObject(
                f"Its name reads as {named.latest:%Y-%m-%d}, years ago, and may only have a number in it. "
                "Give the time at which the listing began, as in --taken-at 2027-01-05T12:00:00Z."
            )
        known = [named]
    if not known:
        raise InvalidObject(
            "Neither the dump nor its name says when it was taken. Give the time at which the listing began, "
            "as in --taken-at 2027-01-05T12:00:00Z."
        )
    earliest, latest = min(span.earliest for span in known), max(span.latest for span in known)
    require_plausible(earliest)
    return Span(min(earliest, received_at), min(latest, received_at))


def time_in_name(name: str, now: datetime) -> Span | None:
    """A job's number can look like a time. So it may be any that the name has, but for the unlikely ones."""
    readings = [_span(datetime.fromtimestamp(int(epoch), UTC)) for epoch in _EPOCH.findall(name)]
    for date in _DATE.finditer(name):
        year, month, day, hour, minute, second = (int(part or 0) for part in date.groups()[:6])
        with suppress(ValueError):
            moment = datetime(year, month, day, hour, minute, second, tzinfo=UTC if date[7] else None)
            readings.append(_span(moment, whole_day=date[4] is None))
    if likely := [span for span in readings if now - OLDEST_BY_NAME < span.latest and span.earliest < now + EASTMOST]:
        return Span(min(span.earliest for span in likely), max(span.latest for span in likely))
    return max(readings, default=None)


def require_plausible(taken_at: datetime) -> None:
    if taken_at.year < FIRST_YEAR:
        raise InvalidObject(f"A dump cannot have been taken at {taken_at.isoformat()}, before the year {FIRST_YEAR}.")


def _in_head(head: str) -> Span | None:
    if not (found := _IN_HEAD.search(head)):
        return None
    text = (found[1] or found[2]).strip(' \t,;"')
    try:
        return _span(datetime.fromisoformat(text.upper()), whole_day=len(text) <= len("2027-01-05"))
    except (ValueError, OverflowError):
        raise InvalidObject(f"The dump gives its time as {text[:60]!r}, not as 2027-01-05T12:00:00Z.") from None


def _span(moment: datetime, *, whole_day: bool = False) -> Span:
    if moment.tzinfo:
        return Span(moment, moment)
    moment = moment.replace(tzinfo=UTC)
    return Span(moment - EASTMOST, moment + WESTMOST + timedelta(days=whole_day))
