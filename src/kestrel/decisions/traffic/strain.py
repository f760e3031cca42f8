"""How many of a store's slots a backlog may fill. See journal/busy-disks.md.

A store's disks or its link may be full before its slots are, and then its uploads, witnesses and small rules all wait.
A destination is timed by the checks of large copies, which go to its disks. A link is timed by its bulk copies.
"""

import math

from kestrel.decisions.traffic.slowdown import Slowdown
from kestrel.model.byte_scale import scaled

TELLING = scaled(32e6)  # Bytes. A smaller file times only the round trips.
GROWS_UNDER, SHRINKS_OVER = 1.2, 1.3
GROWTH, SHRINKING = 0.02, 0.8  # In a second: a part of the store's slots, and a factor.
AT_A_STORE, ON_A_LINK = 1 / 6, 1 / 16  # The least part of the slots. No backlog starves.
FORGIVEN = 0.0005  # For each file at that floor, so that a store which has become slow gets its slots back.
STALE_AFTER = 60.0  # Seconds with no timing, after which there is no limit.


class Strain:
    def __init__(self, least: float = AT_A_STORE) -> None:
        self._slowdown, self._part, self._least = Slowdown(), 1.0, least
        self._noted_at = self._pressed_at = -math.inf

    def timed(self, size: int, seconds: float, now: float) -> None:
        if size < TELLING:
            return
        if now - self._noted_at > STALE_AFTER:
            self._slowdown.factor = self._part = 1.0
        self._slowdown.note(size, seconds, forgiven=FORGIVEN if self._part <= self._least else 0)
        passed, self._noted_at = min(1.0, now - self._noted_at), now
        if self._slowdown.factor > SHRINKS_OVER:
            self._part = max(self._least, self._part * SHRINKING**passed)
        elif self._slowdown.factor < GROWS_UNDER and now - self._pressed_at < 1:
            self._part = min(1.0, self._part + GROWTH * passed)

    def is_high(self, now: float) -> bool:
        return self._slowdown.factor > SHRINKS_OVER and now - self._noted_at <= STALE_AFTER

    def bars(self, held: float, slots: int, now: float) -> bool:
        """Whether a backlog that holds so many must wait."""
        if self._part == 1 or held < self._part * slots or now - self._noted_at > STALE_AFTER:
            return False
        self._pressed_at = now
        return True
