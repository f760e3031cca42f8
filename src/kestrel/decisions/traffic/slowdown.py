"""How much longer a store takes over its files than it has at its best."""

from dataclasses import dataclass

MEMORY = 16  # Files that a mean stands for.
SLACK = 0.25  # Seconds. A delay that is much shorter is no sign of a queue, however quick the store has been.


@dataclass(slots=True)
class _Pace:
    """Seconds a byte, of files of like size. Among all sizes, round trips would make small files look like a jam."""

    lately: float
    best: float
    seen: int = 0


class Slowdown:
    def __init__(self) -> None:
        self.factor = 1.0
        self._paces: dict[int, _Pace] = {}

    def note(self, size: int, seconds: float, *, forgiven: float = 0) -> None:
        """`forgiven` is the part of its slowness that is from now on taken for its nature."""
        taken = seconds / max(size, 1)
        pace = self._paces.setdefault(size.bit_length(), _Pace(taken, taken))
        pace.seen += 1
        pace.lately += (taken - pace.lately) / min(pace.seen, MEMORY)
        forgiven = 1 if pace.seen <= MEMORY // 2 else forgiven  # One quick file is no measure.
        pace.best = min(pace.lately, pace.best + forgiven * (pace.lately - pace.best))
        self.factor += ((seconds + SLACK) / (pace.best * size + SLACK) - self.factor) / MEMORY
