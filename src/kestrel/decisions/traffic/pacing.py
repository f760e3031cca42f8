"""How many copies a link, a store and a mover may have in hand, and whether a slow link is worth using."""

import math
from enum import Enum, auto

FIRST_LIMIT = 32
GENTLE_LIMIT = 4  # After a store has been sick.
FLOOR = 8  # Only failures take a limit below this.
EPOCH = 0.25  # Seconds, at least, between changes.
HOLD = 6  # Epochs between experiments.
GAIN, LOSS = 1.15, 0.9
PROMPT = 0.75  # Seconds. Copies that end so soon have met no queue that is worth avoiding.
LONGEST_REST = 10.0
METER_MEMORY = 30.0
FEW_PACKETS = 16_000  # Bytes.
MEASURED = 1.0  # Seconds for which a link must have been busy.
FIRST_SLOTS = 64
RESERVE = 4
PATIENCE = 4


class _Move(Enum):
    GROW = auto()
    SHRINK = auto()
    HOLD = auto()


class Window:
    """Doubles while that raises throughput. Then it tries a smaller limit now and then, and undoes that if it costs.

    It also doubles while most copies are prompt. Those go in waves, so an epoch's throughput says little about them.
    """

    def __init__(self, now: float, limit: int = FIRST_LIMIT) -> None:
        self.limit = limit
        self.pressed = False  # Work has waited for the limit in this epoch.
        self.resumes_at = 0.0
        self._move, self._held = _Move.GROW, 0
        self._rate = self._work = self._rest = 0.0
        self._reports, self._prompt, self._failures, self._since = 0, 0, 0, now

    def restart_epoch(self, now: float) -> None:
        self._work, self._reports, self._failures, self._since, self.pressed = 0.0, 0, 0, now, False
        self._prompt = 0

    def advanced(self, now: float, work: float, *, prompt: bool = False) -> None:
        """A copy has finished or reported progress. An epoch lasts until each slot has been heard about once."""
        self._work += work
        self._reports += 1
        self._prompt += prompt
        self._rest = 0.0
        if self._reports >= self.limit and now - self._since >= EPOCH:
            if self.pressed:
                self._adjust(self._work / (now - self._since))
            self.restart_epoch(now)

    def _adjust(self, rate: float) -> None:
        gained = self._move is _Move.GROW and rate > self._rate * GAIN
        lost = self._move is _Move.SHRINK and rate < self._rate * LOSS
        self._held += 1
        prompt = 2 * self._prompt > self._reports and not self._failures
        if gained or lost or prompt or self.limit < FLOOR or (self._held > HOLD and self.limit == FLOOR):
            self._move, self._held, self.limit = _Move.GROW, 0, 2 * self.limit
        elif self._held > HOLD:
            self._move, self._held, self.limit = _Move.SHRINK, 0, max(FLOOR, self.limit * 3 // 4)
        else:
            self._move = _Move.HOLD
        self._rate = rate

    def failed(self, now: float) -> None:
        """Halves the limit if most copies fail. A link that fails even one at a time rests, for longer each time."""
        self._failures += 1
        if self._failures <= self._reports or 2 * self._failures < self.limit:
            return
        if self.limit == 1 and now >= self.resumes_at:
            self._rest = min(LONGEST_REST, max(0.1, 2 * self._rest))
            self.resumes_at = now + self._rest
        self.limit, self._move, self._rate = max(1, self.limit // 2), _Move.GROW, 0.0
        self.restart_epoch(now)


class Meter:
    """The bytes that a link has yet to carry, and its recent rate while it was busy."""

    def __init__(self) -> None:
        self.owed = 0
        self._bytes = self._seconds = 0.0

    def carried(self, size: int, seconds: float) -> None:
        fading = math.exp(-seconds / METER_MEMORY)
        self._bytes, self._seconds = self._bytes * fading + size, self._seconds * fading + seconds

    @property
    def is_telling(self) -> bool:
        """A few packets take a round trip or two on any link, so they show its delay and not its rate."""
        return self._bytes > FEW_PACKETS

    def time_for(self, size: float) -> float | None:
        """Seconds until it has carried that much more, if it has been measured for long enough."""
        return (self.owed + size) * self._seconds / self._bytes if self._seconds > MEASURED and self._bytes else None


class Ramp:
    """A store's slots come into use gradually, since each new one costs it handshakes. One that stalls gets no more."""

    def __init__(self) -> None:
        self.limit: float = FIRST_SLOTS
        self._earned = 0.0

    def adjust(self, active: float, reports: int) -> None:
        """Call it every EPOCH, with the number of times that copies have finished or reported progress since."""
        self._earned = min(self.limit, self._earned + reports)
        if 2 * active > self.limit:
            step = min(self._earned, self.limit / 4)
            self.limit, self._earned = self.limit + step, self._earned - step
        else:
            self.limit = max(FIRST_SLOTS, self.limit * 0.99)


class Delay:
    """How much longer ordinary work takes than it would on idle machines."""

    def __init__(self) -> None:
        self._least = self._least_lately = math.inf
        self._open: list[float] = []  # When each unfinished transaction began.

    def began(self, now: float) -> None:
        self._open.append(now)

    def ended(self, began: float, now: float) -> None:
        """Only the first call for each counts."""
        if began in self._open:
            self._open.remove(began)
            self._least_lately = min(self._least_lately, now - began)

    def take(self, now: float) -> float:
        """Since the last call. It goes by the quickest, as one slow transaction is chance and no sign of a queue."""
        lately, self._least_lately = self._least_lately, math.inf
        if lately == math.inf:
            return max(0, now - self._open[0] - self._least) if self._open else 0
        self._least = min(self._least * 1.0005, lately)  # It creeps up, in case the catalogue has moved further away.
        return lately - self._least


def restrained(limit: float, least: int, most: int, *, in_the_way: bool, overloaded: bool) -> float:
    """The next bound on heavy work that awaits the catalogue. Only the mover's own overload takes it below `least`."""
    if overloaded:
        limit = max(FLOOR, limit / 2)
    elif limit < least:
        limit = min(least, limit * 1.25)
    else:
        limit = max(least, limit / 2) if in_the_way else limit * 1.1
    return min(most, limit)


def fits(held: float, in_use: float, cap: int) -> bool:
    """Whether one who holds so many of a store's slots may take another. Some stay free for newcomers."""
    return held < RESERVE * (cap - in_use)


def worth_using(pace: float, best_pace: float, rounds: float) -> bool:
    """A slow link helps only if its copy would end before the best link had done its `rounds` of the backlog."""
    return pace <= best_pace * (PATIENCE + rounds)
