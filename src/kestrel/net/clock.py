"""A server process's two clocks. Between heartbeats both run on `steady`, so its machine's own changes nothing.

`now` is the catalogue's time, by which everything is stamped and every wait ends. `seconds` and `wall` give the time of
day, for tokens and downtimes: the median of the clocks of the catalogue's machine and of those that run processes.
"""

import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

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


class Clock:
    def __init__(self) -> None:
        self._origin: float | None = None  # The cluster's time of day when `steady` read zero.
        self._catalogues_origin: float | None = None
        self._contradicted = 0
        self.timeline = LEVEL  # That of the newest grid.

    def now(self) -> datetime:
        origin = self._catalogues_origin
        return self.wall() if origin is None else datetime.fromtimestamp(origin + steady(), UTC)

    def seconds(self) -> float:
        own = time.time()
        if self._origin is None:
            return own
        agreed = self._origin + steady()
        return own if abs(own - agreed) < TOLERANCE else agreed

    def wall(self) -> WallTime:
        return datetime.fromtimestamp(self.seconds(), UTC)

    def wall_ahead(self) -> timedelta:
        return self.wall() - self.now()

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

    def note_catalogue(self, reading: datetime, asked: float, answered: float) -> None:
        """Like `note`, for the catalogue's time."""
        least, most = reading.timestamp() - answered, reading.timestamp() - asked
        self._catalogues_origin = min(max(self._catalogues_origin or most, least), most)


clock = Clock()
