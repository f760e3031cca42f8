"""How the catalogue's time stands to the time of day.

Every moment that Kestrel stores or reckons with is by the catalogue's clock, which leaves out outages and jumps of the
time of day. The few that are not have the type `WallTime`.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Annotated, NamedTuple

TIME_OF_DAY = "time of day"
WallTime = Annotated[datetime, TIME_OF_DAY]


class Gap(NamedTuple):
    """At that moment of the catalogue's, the time of day went on from `wall`."""

    moment: datetime
    wall: WallTime


class Timeline:
    def __init__(self, gaps: Iterable[Gap] = ()) -> None:
        """The oldest first. Before it, the two clocks were level."""
        self.gaps = list(gaps)
        self._moments = [gap.moment for gap in self.gaps]
        self._offsets = [timedelta(), *(gap.wall - gap.moment for gap in self.gaps)]

    def to_wall(self, moment: datetime) -> WallTime:
        """What the time of day was then. For a moment to come, what it will be if there is no further gap.

        A gap's own moment spans the gap. This gives its start, which is the safe date for tokens and the audit.
        """
        return _shifted(moment, self._offsets[bisect_left(self._moments, moment)])

    def shown(self, moment: datetime) -> WallTime:
        """Like `to_wall`, for people. Nothing is stamped within an outage, so a gap's own moment is from its end."""
        return _shifted(moment, self._offsets[bisect_right(self._moments, moment)])

    def from_wall(self, date: WallTime) -> datetime:
        """For one within a gap, the moment of that gap. For one that came twice, the second time."""
        index = len(self.gaps)
        while index and date <= self.gaps[index - 1].wall:
            index -= 1
        return min([_shifted(date, -self._offsets[index]), *self._moments[index : index + 1]])

    def before(self, now: datetime, age: timedelta) -> datetime:
        """The latest moment of something that is so old by another cell's clock, which ran on in this one's gaps."""
        return max(now - age, min(now, self.from_wall(self.to_wall(now) - age)))

    @property
    def lag(self) -> timedelta:
        """How far the catalogue's clock is behind the time of day, since the last gap."""
        return self._offsets[-1]

    def moves(self) -> list[timedelta]:
        """By how much the date of a moment to come may have changed since it was given."""
        return [self._offsets[-1] - offset for offset in self._offsets[:-1]]

    def age(self, then: datetime, now: datetime) -> timedelta:
        """The most time that can have passed. For evidence that goes stale, where a wait needs the least."""
        if not (crossed := range(bisect_left(self._moments, then), bisect_left(self._moments, now))):
            return now - then
        return sum((abs(self._offsets[index + 1] - self._offsets[index]) for index in crossed), now - then)


def _shifted(moment: datetime, by: timedelta) -> datetime:
    try:
        return moment + by
    except OverflowError:
        return (datetime.max if by > timedelta() else datetime.min).replace(tzinfo=UTC)


LEVEL = Timeline()
