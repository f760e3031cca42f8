"""Whether this process has been frozen for long. It asks the catalogue's machine, since its own may have slept."""

import math
import time
from datetime import timedelta

from kestrel.model.timeline import WallTime

LONGEST_ABSENCE = timedelta(seconds=30)
CATCHING_UP = 1.0  # Seconds in which a process that has woken reads the calls that lay in its sockets.


class Presence:
    def __init__(self) -> None:
        self._last_beat: WallTime | None = None
        self._caught_up_at = -math.inf

    def note_beat(self, now: WallTime) -> None:
        if self._is_away(now):
            self._caught_up_at = time.monotonic() + CATCHING_UP
        self._last_beat = now

    def may_have_slept_on(self, read_at: float, now: WallTime) -> bool:
        """For a call that was read at that time, by this machine's monotonic clock."""
        return read_at < self._caught_up_at or self._is_away(now)

    def _is_away(self, now: WallTime) -> bool:
        return self._last_beat is not None and now - self._last_beat > LONGEST_ABSENCE
