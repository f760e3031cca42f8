"""Reads how long copies are kept: "for thirty days", "until 2027-12-31", "forever", "delete after 180 days"."""

import re
from datetime import UTC, date, datetime, time, timedelta
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.sentences.words import Words
from kestrel.model.units import lifetime_of, parse_duration, parse_moment

DATA = (
    *(f"{article} {noun}" for article in ("this", "the") for noun in ("dataset", "container", "file", "data")),
    *("these files", "the files", "its files", "each file", "every file", "all files", "everything"),
)
ONE, SEVERAL = ("it",), ("them",)  # Either may stand for copies, and only the data's end erases.
_KEPT = tuple(f"{lead} {verb}".strip() for lead in ("", "to be") for verb in ("kept", "retained"))
_EXPIRING = tuple(
    f"{verb} {when}"
    for verb in ("expiring", "expires", "expire", "that expires", "that expire")
    for when in ("in", "after")
)
OF_A_NOUN = (*_KEPT, *_EXPIRING)  # Even after a comma, these may describe only the copies that were named last.
_FOREVER = ("forever", "for ever", "permanently", "indefinitely")
_DATE = re.compile(r"\d{4}-\d\d-\d\d")


class Span(NamedTuple):
    length: timedelta  # FOREVER if it has no end.
    erases: bool = False
    date: datetime | None = None  # If it was given as one.
    pronoun: str | None = None  # By which it says what ends.
    of_the_data: bool = False  # It names that as what it erases.
    of_contents: bool = False  # And by words that mean more than a container itself.


FOREVER = timedelta.max


def read_span(words: Words, now: datetime) -> Span | None:
    if verb := words.take(*_EXPIRING):  # Its number may point to one clause, as a pronoun's does.
        return Span(_duration(words), pronoun="it" if "expires" in verb else "them" if "that" in verb else None)
    if words.take(*_KEPT) and not words.at(*_FOREVER, "for", "until"):
        raise words.unexpected('"for", "until" or "forever"')
    if words.take(*_FOREVER):
        return Span(FOREVER)
    if words.take("for", "with a lifetime of", "lifetime of", "lifetime"):
        return Span(_duration(words))
    if words.take("until"):
        last = _last_moment(words.take_any("a date such as 2027-12-31"), now)
        return Span(last - now, date=last)
    return None


def read_erasure(words: Words) -> Span | None:
    if not words.take("delete", "then delete"):
        return None
    itself = bool(words.take("this container", "the container"))
    named = itself or bool(words.take(*DATA))
    pronoun = None if named else words.take(*ONE, *SEVERAL)
    if not words.take("after"):
        raise words.unexpected('"after"')
    return Span(_duration(words), erases=True, pronoun=pronoun, of_the_data=named, of_contents=named and not itself)


def _duration(words: Words) -> timedelta:
    wanted = "a duration such as 180 days"
    amount = words.take_any(wanted) if (number := words.number()) is None else str(number)
    unit = words.take_any(wanted) if words and not amount[-1].isalpha() else ""
    if unit == ",":
        raise InvalidObject(f"A unit must follow {amount[:100]!r}. Write numbers without commas, as in 1000 days.")
    return parse_duration(f"{amount} {unit}".strip())


def _last_moment(text: str, now: datetime) -> datetime:
    """A day counts whole, since keeping copies a day too long does less harm than the opposite."""
    try:
        last = datetime.combine(date.fromisoformat(text), time(23, 59, 59), UTC) if _DATE.fullmatch(text) else None
        last = last or parse_moment(text)
    except (ValueError, InvalidObject):
        last = None
    if last is None:
        raise InvalidObject(f"{text[:100]!r} is not a date: write it as 2027-12-31, or 2027-12-31T12:00:00Z.")
    if last <= now:
        raise InvalidObject(f"{text} has passed.")
    lifetime_of((last - now).total_seconds())
    return last
