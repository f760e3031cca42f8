"""A process's part of what the processes of all cells share by turns. Only a catalogue of several cells needs it."""

import asyncio
import contextvars
import secrets
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import count

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.queues import shares
from kestrel.decisions.traffic.dividing import Need
from kestrel.model.errors import KestrelError

RENEW_EVERY, LOOK_EVERY = 0.5, 0.05  # Seconds. One that waits for its first unit asks at each look, for a while.
TRUSTED_FOR = 2 / 3 * shares.LIFE.total_seconds()
LINGERS = 10.0  # Seconds for which it keeps some of what nobody wants, so that the next use need not wait.


class Shares:
    """Keys are any text, and amounts any whole numbers: slots, files, or bytes a second."""

    def __init__(self, db: Database) -> None:
        self._db, self._holder = db, secrets.randbits(63)
        self._granted: dict[str, int] = {}
        self._since: dict[str, tuple[bool, float]] = {}  # Whether it has some or waits for it, and since when.
        self._lately: dict[str, tuple[int, float]] = {}  # The whole, and when it was last needed.
        self._asked_at = 0.0
        self.listed = False

    def __getitem__(self, key: str) -> int:
        """What it may use now. That lapses if it cannot be renewed, sooner than cell 0 gives it to another."""
        return self._granted.get(key, 0) if time.monotonic() - self._asked_at < TRUSTED_FOR else 0

    async def renew(self, present: Mapping[str, Need]) -> None:
        """Call it at every look, with all that is wanted or in use. It asks only when that is due."""
        now = time.monotonic()
        self._lately |= {key: (need.whole, now) for key, need in present.items()}
        self._lately = {key: last for key, last in self._lately.items() if now - last[1] < LINGERS}
        self._granted = {key: size for key, size in self._granted.items() if key in self._lately}
        states = {key: key in self._granted for key, need in present.items() if need.wanted}
        self._since = {key: old for key, old in self._since.items() if states.get(key) == old[0]}
        self._since = {key: (has, now) for key, has in states.items()} | self._since
        eager = any(not has and now - since < RENEW_EVERY for has, since in self._since.values())
        if not (self._lately or self.listed) or (now - self._asked_at < RENEW_EVERY and not eager):
            return
        needs = {}
        for key, (whole, _) in self._lately.items():
            need, (has, since) = present.get(key, Need(whole, 0, 0)), self._since.get(key, (False, now))
            waited = round(since - now - 0.01 if has else now - since, 2)
            needs[key] = need._replace(held=max(need.held, self._granted.get(key, 0)), waited=waited)
        self._granted = await shares.exchange(self._db.cell(0), self._holder, needs)
        self._asked_at, self.listed = now, bool(needs)


@dataclass(slots=True)
class _Line:
    whole: int = 0
    own: Callable[[], int] | None = None
    wanted: int = 0
    running: int = 0
    waiting: list[tuple[float, int, asyncio.Future[None]]] = field(default_factory=list)  # A heap.

    @property
    def need(self) -> Need:
        return Need(self.whole, min(self.wanted, self.own()) if self.own else self.wanted, self.running)

    def hand_out(self, granted: int) -> None:
        """All that is free at once. A lock would pass on one in each turn of the loop, and a busy loop has few."""
        most = min(granted, self.own()) if self.own else granted
        while self.waiting and self.running < most:
            if not (turn := heappop(self.waiting)[2]).done():
                self.running += 1
                turn.set_result(None)


class Turns:
    """Semaphores for all cells together."""

    def __init__(self, db: Database) -> None:
        self._shares = Shares(db)
        self._lines: dict[str, _Line] = {}
        self._renewing: asyncio.Task[None] | None = None
        self._numbers = count()

    def wanted(self, key: str) -> int:
        """Those that have their turns, and those that wait."""
        return self._lines[key].wanted if key in self._lines else 0

    @asynccontextmanager
    async def turn(
        self, key: str, whole: int, *, own: Callable[[], int] | None = None, rank: float = 0
    ) -> AsyncIterator[None]:
        """`own` is a further limit, for this process. Of those that wait, the lowest `rank` goes first."""
        line = self._lines.get(key) or self._lines.setdefault(key, _Line())
        line.whole, line.own, line.wanted = whole, own, line.wanted + 1
        if not self._renewing or self._renewing.done():
            self._renewing = asyncio.create_task(self._keep(), context=contextvars.Context())
        heappush(line.waiting, (rank, next(self._numbers), turn := asyncio.get_running_loop().create_future()))
        try:
            line.hand_out(self._shares[key])
            await turn
            yield
        finally:
            line.wanted -= 1
            if not (turn.cancel() or turn.cancelled()):
                line.running -= 1
                line.hand_out(self._shares[key])
            if not line.wanted:
                del self._lines[key]

    async def _keep(self) -> None:
        leaving = True
        while self._lines or leaving:
            leaving = False
            with suppress(KestrelError):  # The shares then lapse, and no further turn begins.
                await self._shares.renew({key: line.need for key, line in self._lines.items()})
                leaving = self._shares.listed
            for key, line in self._lines.items():
                line.hand_out(self._shares[key])
            await asyncio.sleep(LOOK_EVERY)
