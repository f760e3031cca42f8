"""A server process's two clocks. Between heartbeats both run on `steady`, so its machine's own changes nothing.

`now` is the catalogue's time, by which everything is stamped and every wait ends. `seconds` and `wall` give the time of
day, for tokens and downtimes: the median of the clocks of the catalogue's machine and of those that run processes.
"""

import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta, timezone

from kestrel.model.timeline import LEVEL, WallTime

TOLERANCE = 2.0  # Seconds. A machine whose clock is this close to the cluster's uses its own.
CONVINCING = 4  # Readings in a row. When the catalogue's clock leaps, the machines' votes are stale for one heartbeat.
_STEADY = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def steady() -> float:
    """A clock that nobody can set. Unlike `time.monotonic`, it goes on while the machine sleeps."""
    return time.clock_gettime(_STEADY)


def median_skew(skews: Iterable[float]) -> float:
    """From how far each machine is ahead of the catalogue's. That one votes too, and breaks a tie."""
    votes = sorted([0.0, *skews])
    return min(votes[(len(votes) - 1) // 2], votes[len(votes) // 2], key=abs)


class CellClock:
    """The time of one cell of the catalogue."""

    def __init__(self, zone: timezone = UTC) -> None:
        self.zone = zone
        self.timeline = LEVEL  # That of the newest grid.
        self._catalogues_origin: float | None = None

    def now(self) -> datetime:
        origin = self._catalogues_origin
        return datetime.fromtimestamp(self.seconds() if origin is None else origin + steady(), self.zone)

    def seconds(self) -> float:
        return clock.seconds()

    def wall(self) -> WallTime:
        return datetime.fromtimestamp(self.seconds(), UTC)

    def wall_ahead(self) -> timedelta:
        return self.wall() - self.now()

    def note_catalogue(self, reading: datetime, asked: float, answered: float) -> None:
        """Its time was `reading` at some moment between these two readings of `steady`."""
        least, most = reading.timestamp() - answered, reading.timestamp() - asked
        self._catalogues_origin = min(max(self._catalogues_origin or most, least), most)


class Clock(CellClock):
    """That of the process's own cell. A moment from another cell has a time zone with no offset, named after it."""

    def __init__(self) -> None:
        super().__init__()
        self._origin: float | None = None  # The cluster's time of day when `steady` read zero.
        self._contradicted = 0
        self.others: dict[str | None, CellClock] = {}  # By the name of the zone.

    def beside(self, cell: int) -> CellClock:
        """For a cell that is not the process's own."""
        if (name := f"cell {cell}") not in self.others:
            self.others[name] = CellClock(timezone(timedelta(), name))
        return self.others[name]

    def of(self, cell: int) -> CellClock:
        return self.others.get(f"cell {cell}", self) if self.others else self

    def to_wall(self, moment: datetime) -> WallTime:
        """As answers show it, by the clock of the cell that it came from."""
        if moment.tzinfo is UTC:
            return self.timeline.shown(moment)
        return self.others.get(moment.tzname(), self).timeline.shown(moment).astimezone(UTC)

    def seconds(self) -> float:
        own = time.time()
        if self._origin is None:
            return own
        agreed = self._origin + steady()
        return own if abs(own - agreed) < TOLERANCE else agreed

    def error(self) -> float:
        """Seconds by which this machine's own clock is wrong."""
        return abs(self.seconds() - time.time())

    def note(self, reading: float, asked: float, answered: float) -> None:
        """The cluster's time of day was `reading` at some moment between these two readings of `steady`."""
        if self._origin is None:
            self._origin = time.time() - steady()
            self._contradicted = CONVINCING
        nearest = min(max(self._origin, reading - answered), reading - asked)
        self._contradicted += 1
        if abs(nearest - self._origin) < TOLERANCE or self._contradicted >= CONVINCING:
            self._origin, self._contradicted = nearest, 0


clock = Clock()
