"""How many whole files one process has a store read at once. See journal/reading-limit.md."""

from dataclasses import dataclass

FIRST, LEAST = 32, 8
GROWS_UNDER, SHRINKS_OVER = 2.0, 3.0  # Times as long as a reading takes at that store's best.
MEMORY = 16  # Readings that a mean stands for.


@dataclass(slots=True)
class _Pace:
    """Seconds a byte, of files of like size. Among all sizes, round trips would make small files look like a jam."""

    lately: float
    best: float
    seen: int = 0


class ReadingLimit:
    """Grows while more streams leave each its speed, and so settles at two or three times what fills the disks.

    Each reading moves it a little, so that it doubles, or loses a quarter, in one round of them all.
    """

    def __init__(self, most: int) -> None:
        self.most = most
        self._limit = float(FIRST)
        self._paces: dict[int, _Pace] = {}
        self._slowdown = 1.0

    @property
    def limit(self) -> int:
        return min(self.most, int(self._limit))

    def ended(self, size: int, seconds: float, *, pressed: bool) -> None:
        """`pressed` says that other readings wait for the limit."""
        taken = max(seconds, 1e-6) / max(size, 1)
        pace = self._paces.setdefault(size.bit_length(), _Pace(taken, taken))
        pace.seen += 1
        pace.lately += (taken - pace.lately) / min(pace.seen, MEMORY)
        # One quick reading is no measure. And a store that is slow with the fewest is not slow because of them.
        relearn = pace.seen <= MEMORY // 2 or self._limit <= LEAST
        pace.best = pace.lately if relearn else min(pace.best, pace.lately)
        self._slowdown += (taken / pace.best - self._slowdown) / MEMORY
        if self._slowdown > SHRINKS_OVER:
            self._move(-0.25)
        elif pressed and self._slowdown < GROWS_UNDER:
            self._move(1)

    def overwhelmed(self) -> None:
        """A reading has timed out or was turned away."""
        self._move(-1)

    def _move(self, step: float) -> None:
        self._limit = max(LEAST, min(self.most, self._limit) + step)
