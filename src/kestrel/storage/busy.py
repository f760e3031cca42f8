"""A store that answers 429, or S3's SlowDown, is busy, not broken. Requests are spaced out, and repeated."""

import asyncio
import math
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.errors import Failure, StorageError

PATIENCE = 120.0  # Seconds for which one request is repeated.
_FIRST_RATE = 200.0  # Requests a second. dCache allows an address 250.
_SLOWEST, _UNLIMITED = 2.0, 5000.0
_CUT = 0.7
_GAIN = 0.1  # For each request, so that a rate in full use grows by a tenth each second.
_CUT_EVERY = 1.0  # The refusals of one burst count once.
_SLACK = 0.02  # Seconds of unused turns that are made up for, since timers run late.
_LONGEST_WAIT = 60.0
_at_most = ContextVar[float | None]("patience", default=None)


@contextmanager
def waiting_at_most(seconds: float | None) -> Iterator[None]:
    """For work that could turn to another store."""
    earlier = _at_most.set(seconds)
    try:
        yield
    finally:
        _at_most.reset(earlier)


def _seconds(retry_after: str) -> float:
    return min(int(retry_after) if retry_after.isdecimal() and len(retry_after) < 10 else 1, _LONGEST_WAIT)


class _Pace:
    def __init__(self) -> None:
        self.rate = _FIRST_RATE
        self._cut_at = time.monotonic()
        self._next = -math.inf
        self._queue = asyncio.Lock()

    async def turn(self) -> None:
        async with self._queue:
            if (wait := self._next - time.monotonic()) > 0:
                await asyncio.sleep(wait)
            self._next = max(self._next, time.monotonic() - _SLACK) + 1 / self.rate
            self.rate += _GAIN

    def rest(self, seconds: float) -> None:
        self._next = max(self._next, time.monotonic() + seconds)

    def cut(self) -> None:
        if (now := time.monotonic()) - self._cut_at >= _CUT_EVERY:
            self.rate, self._cut_at = max(_SLOWEST, self.rate * _CUT), now


class Busy:
    """With no `patience` nothing waits, and each refusal raises at once."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self.paces: dict[int, _Pace] = {}  # Only of stores that have refused lately, so the others pay nothing.

    async def turn(self, store: Store) -> None:
        if pace := self.paces.get(store.id):
            try:
                async with asyncio.timeout(_at_most.get()):
                    await pace.turn()
            except TimeoutError:
                raise StorageError(f"{store.name} is too busy.", store=store.id, kind=Failure.BUSY) from None
            if pace.rate > _UNLIMITED:
                self.paces.pop(store.id, None)

    def slow_down(self, store: Store, retry_after: str = "") -> None:
        """`retry_after` is for a refusal that nobody sits out. No request then has its turn sooner."""
        if store.id in self.paces:
            self.paces[store.id].cut()
        elif self._patience:
            self.paces[store.id] = _Pace()
        if retry_after and (pace := self.paces.get(store.id)):
            pace.rest(_seconds(retry_after))

    async def sit_out(self, store: Store, retry_after: str, give_up: float | None) -> float:
        """Call it after a refusal. Returns when the request may be sent again, with the `give_up` for the next."""
        self.slow_down(store)
        now = clock.seconds()
        give_up = min(give_up or math.inf, now + min(self._patience, _at_most.get() or math.inf))
        wait = _seconds(retry_after) + random.uniform(0.05, 0.5)
        if now + wait >= give_up:
            said = "asks us to slow down" if store.keys else "answers 429"
            raise StorageError(f"{store.name} is too busy: it {said}.", store=store.id, kind=Failure.BUSY)
        await asyncio.sleep(wait)
        return give_up
