"""Counts the transactions that a process leads in one of several cells, those that cross, and its claims."""

import math
import time

SPAN, CLAIMS_SPAN = 60.0, 2.0  # Seconds, over which a count fades.


class Tally:
    def __init__(self) -> None:
        self._commits = self._crossings = self.claims = 0.0
        self._faded_at = time.monotonic()

    def note(self, *, crossed: bool) -> None:
        self._commits += 1
        self._crossings += crossed

    def rates(self) -> tuple[float, float, float]:
        """Of commits, crossings and claims, each second. Every heartbeat asks."""
        then, self._faded_at = self._faded_at, time.monotonic()
        kept = math.exp((then - self._faded_at) / SPAN)
        self._commits, self._crossings = kept * self._commits, kept * self._crossings
        self.claims *= math.exp((then - self._faded_at) / CLAIMS_SPAN)
        return round(self._commits / SPAN, 4), round(self._crossings / SPAN, 4), round(self.claims / CLAIMS_SPAN, 4)
