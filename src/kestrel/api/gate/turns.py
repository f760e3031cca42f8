"""A fair queue for anything of which a process has only so much."""

import asyncio
from collections import Counter, deque
from collections.abc import Hashable
from typing import NamedTuple


class Turn(NamedTuple):
    party: Hashable  # An account, or the address of someone who has not signed in.
    purpose: Hashable = None
    weight: int = 1


class Turns:
    """A party gets more only while it holds less than half of what is free, so it leaves most to those who come later.

    Alone it gets a third. Beyond that it may have one turn for each other purpose, while a quarter is free: an
    account's slow searches should not stop its other calls. Those who wait are served in rotation.
    """

    def __init__(self, capacity: int) -> None:
        self._free, self._reserve = capacity, capacity // 4
        self._held: Counter[Hashable] = Counter()  # By party, and by party and purpose.
        self._waiting: dict[tuple[Hashable, Hashable], deque[tuple[Turn, asyncio.Future[None]]]] = {}

    def take_if_free(self, turn: Turn) -> bool:
        if granted := turn[:2] not in self._waiting and self._is_due(*turn[:2]):
            self._count(turn, turn.weight)
        return granted

    async def take(self, turn: Turn) -> bool:
        """Returns whether it had to wait."""
        if self.take_if_free(turn):
            return False
        granted = asyncio.get_running_loop().create_future()
        self._waiting.setdefault(turn[:2], deque()).append((turn, granted))
        self._grant()  # Those ahead of it may have given up.
        try:
            await granted
        except asyncio.CancelledError:
            if not granted.cancelled():
                self.give_back(turn)
            raise
        return True

    def give_back(self, turn: Turn) -> None:
        self._count(turn, -turn.weight)
        self._grant()

    @property
    def starving(self) -> int:
        """How many parties wait, and hold nothing."""
        return len({party for party, _ in self._waiting if not self._held[party]})

    def _is_due(self, party: Hashable, purpose: Hashable) -> bool:
        return 2 * self._held[party] < self._free or (self._free > self._reserve and not self._held[party, purpose])

    def _grant(self) -> None:
        while self._free > 0 and (due := next((key for key in self._waiting if self._is_due(*key)), None)):
            queue = self._waiting.pop(due)
            turn, granted = queue.popleft()
            if queue:
                self._waiting[due] = queue
            if not granted.cancelled():
                self._count(turn, turn.weight)
                granted.set_result(None)

    def _count(self, turn: Turn, change: int) -> None:
        self._free -= change
        for key in (turn.party, turn[:2]):
            self._held[key] += change
            if not self._held[key]:
                del self._held[key]
