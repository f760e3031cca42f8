"""Figures by day: what stores, accounts and scopes hold, and what links and activities have carried."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, date, datetime, time, timedelta
from typing import Literal

from msgspec import Struct

from kestrel.model.errors import RequestTooLarge
from kestrel.model.timeline import WallTime

Holder = Literal["store", "account", "scope"]
Carrier = Literal["link", "activity"]
ALL = ""  # In the place of a name: the sum over all.
ARROW = " > "  # Between the ends of a link.
MOST_FIGURES = 50_000


class Series(Struct, omit_defaults=True):
    """Each list has a figure for each of the report's days."""

    name: str
    files: list[int]
    bytes: list[int]
    failed: list[int] = []  # Attempts. Only traffic has them.


class Report(Struct):
    days: list[date]  # In UTC, up to today. Those from before the records began are left out.
    total: Series  # With those that are not listed.
    series: list[Series]
    more: bool  # Some are not listed.
    counted_at: WallTime | None = None  # Of today's usage, in the cell that counted longest ago.


def last_days(today: date, count: int, series: int) -> list[date]:
    if count * series > MOST_FIGURES:
        raise RequestTooLarge(f"A report has up to {MOST_FIGURES:,} figures. Ask for fewer days or a lower limit.")
    return [today - timedelta(days=ago) for ago in reversed(range(count))]


def start_of(day: date) -> WallTime:
    return datetime.combine(day, time(), UTC)


def end_of(day: date) -> WallTime:
    return start_of(day + timedelta(days=1))


def since(first: date, days: Sequence[date]) -> list[date]:
    """Today stays, even if a cell's clock is ahead."""
    return [day for day in days if day >= min(first, days[-1])]


def leaders(of_cells: Iterable[Mapping[str, int]]) -> list[str]:
    scores: Counter[str] = Counter()
    for own in of_cells:
        scores.update(own)
    return sorted(scores, key=lambda name: (-scores[name], name))


def summed(name: str, parts: Iterable[Series]) -> Series:
    columns = zip(*((one.files, one.bytes, one.failed) for one in parts), strict=True)
    return Series(name, *(list(map(sum, zip(*lists, strict=True))) for lists in columns))


def over_cells(of_cells: Iterable[Sequence[Series]]) -> list[Series]:
    """Each cell has the same names in the same order."""
    return [summed(parts[0].name, parts) for parts in zip(*of_cells, strict=True)]
