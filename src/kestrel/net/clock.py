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
HAND_OVER = 15.0  # Seconds for which writes wait for a primary whose clock has gone back to be replaced or put right.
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


class Skips:
    """The stretches of time that the catalogue's clock has leapt over, as when a slow one is put right or replaced."""

    def __init__(self) -> None:
        self._origin: float | None = None  # The catalogue's time when `steady` read zero.
        self._skipped: list[tuple[float, float]] = []

    def note(self, reading: float, asked: float, answered: float) -> None:
        before = reading - answered if self._origin is None else self._origin
        self._origin = min(max(before, reading - answered), reading - asked)
        self._skipped = [(start, min(end, reading)) for start, end in self._skipped if start < reading]
        if self._origin - before > LEAP:
            self._skipped.append((before + answered, reading))

    def between(self, stamp: float, now: float) -> float:
        skipped = self._skipped
        if self._origin is not None and now > (expected := self._origin + steady()) + LEAP:
            skipped = [*skipped, (expected, now)]  # No heartbeat has shown it yet.
        return sum(max(0.0, min(end, now) - max(start, stamp)) for start, end in skipped)


class Clock:
    def __init__(self) -> None:
        self._origin: float | None = None  # The cluster's time when `steady` read zero.
        self._contradicted = 0
        self._skips = Skips()
        self._behind_since: float | None = None  # When the catalogue's clock began to `lag`, by `steady`.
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

        That is what this process saw it skip, or a leap that is still doubted, which may be from before its start.
        """
        reached, seen = (
            self.surely_reached(),
            timedelta(seconds=self._skips.between(stamp.timestamp(), now.timestamp())),
        )
        if not stamp <= reached < now:
            return seen
        return max(seen, now - max(stamp, reached - timedelta(seconds=LEAP)))

    def lag(self, reading: datetime) -> timedelta:
        """By how much this fresh reading of the catalogue's clock is behind the trusted time, if that is a leap."""
        behind = self.trust.origin + steady() - reading.timestamp() if self.trust else 0.0
        return timedelta(seconds=behind if behind > LEAP else 0.0)

    def caught_up(self, reading: datetime) -> datetime:
        """The moment from which a lifetime runs that is given at this reading."""
        return reading + self.lag(reading)

    def corrected(self, reading: datetime) -> datetime:
        """Without a leap either way."""
        return self.caught_up(reading) if self.lag(reading) else min(reading, self.surely_reached())

    def least_for_writes(self) -> float | None:
        """What the catalogue's clock must have reached. One that stays behind may be right, so it is then let be."""
        if not self.trust or (self._behind_since is not None and steady() - self._behind_since > HAND_OVER):
            return None
        return self.trust.origin + steady() - LEAP

    def error(self) -> float:
        """Seconds by which this machine's own clock is wrong."""
        return abs(self.seconds() - time.time())

    def note(self, reading: float, asked: float, answered: float) -> None:
        """The cluster's time was `reading` at some moment between these two readings of `steady`."""
        least, most = reading - answered, reading - asked
        if self._origin is None:
            self._origin = time.time() - steady()
            self._contradicted = CONVINCING
        nearest, leapt = min(max(self._origin, least), most), False
        self._contradicted += 1
        if abs(nearest - self._origin) < TOLERANCE or self._contradicted >= CONVINCING:
            leapt = abs(nearest - self._origin) > LEAP and self._contradicted == CONVINCING  # Not at the first reading.
            self._origin, self._contradicted = nearest, 0
        trusted, since = self.trust or Trust(self._origin)
        if abs(self._origin - trusted) < LEAP:
            self.trust = Trust(self._origin if self._origin > trusted + TOLERANCE else trusted)
        elif since is None or leapt:
            self.trust = Trust(trusted, answered)
        elif answered - since > LEAP_DOUBTED:
            self.trust = Trust(self._origin)

    def note_catalogue(self, reading: datetime, asked: float, answered: float) -> None:
        """Like `note`, for the catalogue's own clock."""
        self._skips.note(reading.timestamp(), asked, answered)
        if not self.lag(reading):
            self._behind_since = None
        elif self._behind_since is None:
            self._behind_since = answered


clock = Clock()
