"""How many whole files one process has a store read at once. See journal/reading-limit.md."""

from kestrel.decisions.traffic.slowdown import Slowdown

FIRST, LEAST = 32, 8
GROWS_UNDER, SHRINKS_OVER = 1.5, 2.0  # Times as long as a reading takes at that store's best.


class ReadingLimit:
    """Grows while more streams leave each its speed, and so settles at under twice what fills the disks.

    Each reading moves it a little, so that it doubles, or loses a quarter, in one round of them all.
    """

    def __init__(self, most: int) -> None:
        self.most = most
        self._limit = float(FIRST)
        self.slowdown = Slowdown()

    @property
    def limit(self) -> int:
        return min(self.most, int(self._limit))

    def ended(self, size: int, seconds: float, *, pressed: bool) -> None:
        """`pressed` says that other readings wait for the limit."""
        # A store that is slow with the fewest is not slow because of them.
        self.slowdown.note(size, seconds, forgiven=self._limit <= LEAST)
        if self.slowdown.factor > SHRINKS_OVER:
            self._move(-0.25)
        elif pressed and self.slowdown.factor < GROWS_UNDER:
            self._move(1)

    def overwhelmed(self) -> None:
        """A reading has timed out or was turned away."""
        self._move(-1)

    def _move(self, step: float) -> None:
        self._limit = max(LEAST, min(self.most, self._limit) + step)
