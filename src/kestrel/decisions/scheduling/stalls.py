"""When a destination is taken not to be using what is recalled for it at one tape store.

Those requests then give back their pins and their part of `transfer.recalls`, and one file at a time is recalled as a
trial, until one of them gets on there. The tape store may be what is at fault, so no other is judged by it.
"""

from dataclasses import dataclass

PATIENCE = 30.0  # Seconds.
GROWTH, REMEMBERED = 4, 6 * 3600.0  # Of a longer patience.
LONGEST_TRIAL = 600.0  # Then another begins beside it, since its tape may be what is slow.
SHORTEST_PAUSE, LONGEST_PAUSE = 2.0, 45.0  # Between trials. A breaker that none has tested for a minute resets.

Link = tuple[int, int]  # A tape store and a destination.


@dataclass(slots=True)
class Stall:
    since: float  # The first fruitless try.
    next_trial: float = 0.0
    waited: float = 0.0  # Seconds that the last trial's file has been on disk.


class Stalls:
    def __init__(self) -> None:
        self.at: dict[Link, Stall] = {}
        self._learnt: dict[Link, tuple[float, float]] = {}  # A longer patience, and until when it holds.

    def patience(self, link: Link, now: float) -> float:
        seconds, until = self._learnt.get(link, (0.0, 0.0))
        return max(PATIENCE, seconds if now < until else 0)

    def end(self, link: Link, now: float) -> None:
        """A store whose queue is always long must be waited for, or only trials would ever reach it."""
        waited = self.at.pop(link).waited
        self._learnt[link] = min(2 * waited, GROWTH * self.patience(link, now)), now + REMEMBERED

    def begin_trial(self, link: Link, now: float) -> None:
        self.at[link].next_trial, self.at[link].waited = now + LONGEST_TRIAL, 0.0

    def end_trial(self, link: Link, now: float) -> None:
        if stall := self.at.get(link):
            stall.next_trial = now + min(LONGEST_PAUSE, max(SHORTEST_PAUSE, (now - stall.since) / 4))
