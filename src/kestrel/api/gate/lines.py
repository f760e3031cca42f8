"""Lets in only as many calls as can be done promptly. The others wait outside, at no cost, or are refused.

Calls that are let in beyond that add no goodput. They slow every turn of the loop and every transaction, until batches
overrun, tokens must be checked again, and clients hang up, each of which makes more work. See journal/lines.md.
"""

import asyncio
import math
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass
from typing import NamedTuple

NARROWEST = 50  # Calls. So many are let in however slow they are, so it takes a crowd to be refused.
USUAL_WIDTH = 400
BURST = 3.0  # Seconds. What clears within that is no overload.
SWAMPED_FOR = 2.0  # After the latest refusal.
_GAIN = 0.5  # By at most this share a line widens or narrows, in the time that a call takes.


class Aims(NamedTuple):
    """In seconds."""

    inside: float  # At the usual width. A narrower line aims at more, so lines that slow each other all get a share.
    waiting: float  # A swamped line refuses at once what it could not let in by then.
    longest: float = BURST  # Any line does so for this. Only a queue that stands still for as long is refused later.
    narrowest: int = NARROWEST


@dataclass(slots=True, eq=False)
class Place:
    line: "Line"
    party: Hashable
    since: float  # When it began to wait, and then when it was let in.
    inside: bool = False
    verdict: asyncio.Future[bool] | None = None  # While it waits. It is told whether it was let in.
    moved_at: float = -math.inf  # When the one before it was let in.


class Line:
    """For calls of one kind. It widens while they are quicker than its aim, and narrows while they are slower.

    Waiting parties are let in by rotation. One that has less than its share inside need not wait for the others' calls.
    A call that could not be let in soon enough is refused as it arrives, so one that waits is served. The line is then
    swamped, as it is if its waits stay long: it keeps few waiting, and refuses the rest.
    """

    def __init__(self, aims: Aims) -> None:
        self._aims, self.width = aims, float(aims.narrowest)
        self.distance = 0.0  # Seconds that a far catalogue may add.
        self.inside = 0
        self._usual = 0.0  # Seconds that a call has lately stayed inside.
        self._held: dict[Hashable, int] = {}
        self._queues: dict[tuple[Hashable, bool], deque[Place]] = {}  # By party, and by whether they are patient.
        self._swamped_until, self._slow_since = -math.inf, math.inf
        self._excused_at = -math.inf

    def is_swamped(self, now: float) -> bool:
        return now < self._swamped_until

    def enter(self, party: Hashable, now: float) -> Place | None:
        """None if it is full."""
        if self.inside >= self.width and not self._is_owed(party):
            return None
        self._let_in(place := Place(self, party, now))
        return place

    def turns_away(self, party: Hashable, now: float) -> bool:
        """Whether a further call of that party would wait too long. The caller must then refuse it."""
        own, parties = len(self._queues.get((party, False), ())), len(self._queues)
        refused = now < self._swamped_until and own * parties / self.width * self._aim() >= self._aims.waiting / 2
        if refused := refused or self._wait_behind((own + 1) * parties) > self._aims.longest:
            self._swamped_until = now + SWAMPED_FOR
        return refused

    def join(self, party: Hashable, now: float, *, patient: bool) -> Place | None:
        """A place to wait in, or None for a refusal. A `patient` call waits for as long as it takes."""
        if not patient and self.turns_away(party, now):
            return None
        if not self._queues:
            self._slow_since = math.inf
        place = Place(self, party, now, verdict=asyncio.get_running_loop().create_future())
        self._queues.setdefault((party, patient), deque()).append(place)
        return place

    def leave(self, place: Place, now: float, *, timed: bool = True) -> None:
        """Unless it is `timed`, its stay says nothing of how long the work takes."""
        if not place.inside:
            if (verdict := place.verdict) and not verdict.done():
                verdict.set_result(True)  # Whatever of its call still waits goes on without a place.
            return
        if timed and place.since > self._excused_at:
            took, aim = now - place.since, self._aim()
            # One stall says little of the next calls.
            self._usual += (min(took, 2 * self._usual + aim) - self._usual) / (self.width if took > self._usual else 10)
            if took > aim:
                self.width = max(self._aims.narrowest, self.width - _GAIN * (1 - aim / took))
            elif self.width < 2 * self.inside:
                self.width += _GAIN * (1 - took / aim)
        place.inside = False
        self.inside -= 1
        if held := self._held.pop(place.party) - 1:
            self._held[place.party] = held
        while self._queues and self.inside < self.width:
            self._call_up(next(iter(self._queues)), now)
        for patient in (False, True) if self._queues else ():
            while (place.party, patient) in self._queues and self._is_owed(place.party):
                self._call_up((place.party, patient), now)

    def review(self, now: float) -> None:
        """Finds out whether its waits stay long, and if so refuses those who have long waited in vain."""
        overdue, longest = now - self._aims.waiting, self._aims.longest
        slow = {key: queue for key, queue in self._queues.items() if not key[1] and queue[0].since < overdue}
        self._slow_since = min(self._slow_since, overdue) if slow else math.inf
        if now - self._slow_since >= longest:
            self._swamped_until = now + SWAMPED_FOR
            for key, queue in slow.items():
                while queue and max(queue[0].since, queue[0].moved_at) <= now - longest:
                    self._decide(queue.popleft(), False)
                if not queue:
                    del self._queues[key]

    def excuse(self, now: float) -> None:
        """Its waits so far say nothing of the load, nor do the stays of those who are inside."""
        self._slow_since, self._usual, self._excused_at = math.inf, 0.0, now

    def _wait_behind(self, calls: int) -> float:
        """In seconds. A line whose calls are quick widens as they pass."""
        rounds, growth = calls / self.width, _GAIN * (1 - self._usual / self._aim())
        if growth > 0:
            rounds = math.log1p(growth * rounds) / math.log1p(growth)
        return rounds * self._usual - self.distance

    def _is_owed(self, party: Hashable) -> bool:
        """Shares may take it to twice its width, and parties' first calls to three times."""
        if held := self._held.get(party):
            return (held + 1) * len(self._held) <= self.width and self.inside < 2 * self.width
        return self.inside < 3 * self.width

    def _call_up(self, key: tuple[Hashable, bool], now: float) -> None:
        following = (queue := self._queues.pop(key)).popleft()
        if queue:
            self._queues[key], queue[0].moved_at = queue, now
        following.since = now
        self._decide(following, True)

    def _aim(self) -> float:
        return self.distance + self._aims.inside * math.sqrt(USUAL_WIDTH / self.width)

    def _decide(self, place: Place, let_in: bool) -> None:
        verdict, place.verdict = place.verdict, None
        if verdict and not verdict.done():
            verdict.set_result(let_in)
            if let_in:
                self._let_in(place)

    def _let_in(self, place: Place) -> None:
        place.inside = True
        self.inside += 1
        self._held[place.party] = self._held.get(place.party, 0) + 1
