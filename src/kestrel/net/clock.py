"""The time of day for server processes: the cluster's, so that one machine's wrong clock changes nothing.

It is the median of the clocks of the catalogue and of the machines that run processes, as heartbeats report it.
Between heartbeats it runs on `steady`.
"""

import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from functools import cache
from pathlib import Path
from typing import NamedTuple

TOLERANCE = 2.0  # Seconds. A machine whose clock is this close to the cluster's uses its own.
CONVINCING = 4  # Readings in a row. When the catalogue's clock leaps, the machines' votes are stale for one heartbeat.
LEAP = 60.0  # Seconds. A larger step ahead may be a mistake, which someone will put right.
LEAP_DOUBTED = 3600.0  # Seconds for which it ends no lifetime, grace period or upload.
_STEADY = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def steady() -> float:
    """A clock that nobody can set. Unlike `time.monotonic`, it goes on while the machine sleeps."""
    return time.clock_gettime(_STEADY)


@cache
def boot() -> str:
    """Readings of `steady` can be compared within one of these."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def median_skew(skews: Iterable[float]) -> float:
    """From how far each machine is ahead of the catalogue. The catalogue votes too, and breaks a tie."""
    votes = sorted([0.0, *skews])
    return min(votes[(len(votes) - 1) // 2], votes[len(votes) // 2], key=abs)


class Trust(NamedTuple):
    origin: float  # The latest that did not come of a leap, or has lasted.
    doubted_since: float | None = None  # When the origin leapt from that, by `steady`.


class Clock:
    def __init__(self) -> None:
        self._origin: float | None = None  # The cluster's time when `steady` read zero.
        self._contradicted = 0
        self.trust: Trust | None = None
        self.saved: Trust | None = None  # What this process last left in the catalogue for those that start later.

    def seconds(self) -> float:
        own = time.time()
        if self._origin is None:
            return own
        agreed = self._origin + steady()
        return own if abs(own - agreed) < TOLERANCE else agreed

    def now(self) -> datetime:
        return datetime.fromtimestamp(self.seconds(), UTC)

    def surely_reached(self) -> datetime:
        """No date after this has come, whatever the catalogue's clock says. What cannot be undone goes by both."""
        seconds = min(self.seconds(), self.trust.origin + steady()) if self.trust else self.seconds()
        return datetime.fromtimestamp(seconds + LEAP, UTC)

    def leap_since(self, stamp: datetime, now: datetime) -> timedelta:
        """How much of the time between these two readings of the catalogue's clock may never have passed.

        None of it if they agree with the trusted time, or are both from after the leap.
        """
        reached = self.surely_reached()
        if not stamp <= reached < now:
            return timedelta()
        return now - max(stamp, reached - timedelta(seconds=LEAP))

    def error(self) -> float:
        """Seconds by which this machine's own clock is wrong."""
        return abs(self.seconds() - time.time())

    def note(self, reading: float, asked: float, answered: float) -> None:
        """The cluster's time was `reading` at some moment between these two readings of `steady`."""
        least, most = reading - answered, reading - asked
        if self._origin is None:
            self._origin = time.time() - steady()
            self._contradicted = CONVINCING
        nearest = min(max(self._origin, least), most)
        self._contradicted += 1
        if abs(nearest - self._origin) < TOLERANCE or self._contradicted >= CONVINCING:
            self._origin, self._contradicted = nearest, 0
        trusted, since = self.trust or Trust(self._origin)
        if abs(self._origin - trusted) < LEAP:
            self.trust = Trust(self._origin if self._origin > trusted + TOLERANCE else trusted)
        elif since is None:
            self.trust = Trust(trusted, answered)
        elif answered - since > LEAP_DOUBTED:
            self.trust = Trust(self._origin)


clock = Clock()
