"""Keeps the readings of large files to what each store bears, and to its limit for all processes together."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager, suppress
from heapq import heappop, heappush
from itertools import count
from math import inf

from kestrel.catalogue.db.database import Database
from kestrel.decisions.traffic.reading_limit import LEAST, ReadingLimit
from kestrel.model.byte_scale import scaled
from kestrel.model.stores import Store
from kestrel.runner.shares import Turns
from kestrel.storage.errors import Failure, StorageError

IN_HAND_A_READING = 2  # Files for each slot. They are being read, or wait for that or for the catalogue.
LONGEST_CHOICE = 10.0  # Seconds. A file then joins the shortest queue, so that those with no choice do not starve it.
STRAINED = 1.3  # Times as long as at its best.
SCOUTS = 3
HUNG_AFTER = 15.0  # Seconds.
STREAM = scaled(100e6)  # Bytes a second. Only the order of the queue rests on it.
_OVERWHELMED = (Failure.TIMEOUT, Failure.BUSY, Failure.UNREACHABLE)


def _rank(size: int) -> float:
    """When it would end if it began now. So small files pass large ones, but only those that came a little earlier."""
    return time.monotonic() + size / STREAM


def _key(store: Store) -> str:
    return f"readings {store.id}"


class ReadingSlots:
    def __init__(self, db: Database) -> None:
        self._turns = Turns(db)
        self._limits: dict[int, ReadingLimit] = {}
        self.in_hand: Counter[int] = Counter()  # Files, by store.
        self._choosing: dict[int, list[tuple[float, int, asyncio.Future[None]]]] = defaultdict(list)
        self._ended_at: dict[int, float] = {}
        self._numbers = count()

    def is_crowded(self, store: Store) -> bool:
        """More should wait in their queue, where they hold up no work at other stores."""
        return self.in_hand[store.id] >= IN_HAND_A_READING * store.max_readings

    def is_strained(self, store: Store) -> bool:
        """Its readings are slow or wait, but do end. A few go on all the same, and show when that is over."""
        slow = self._limit(store).slowdown.factor > STRAINED and self.in_hand[store.id] >= SCOUTS
        return (slow or self.is_full(store)) and time.monotonic() - self._ended_at.get(store.id, -inf) < HUNG_AFTER

    def is_full(self, store: Store) -> bool:
        return self._room(store) <= 0

    async def choose(self, stores: Sequence[Store], size: int) -> Store:
        """The least busy. If all are full it waits for the first with room, so each gets as many as it can read."""
        rank = _rank(size)
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_CHOICE):
                while len(stores) > 1 and all(map(self.is_full, stores)):
                    called = asyncio.get_running_loop().create_future()
                    for store in stores:
                        heappush(self._choosing[store.id], (rank, next(self._numbers), called))
                    await called
        return min(stores, key=self._burden)

    def _burden(self, store: Store) -> tuple[bool, float]:
        limit, files = self._limit(store), self.in_hand[store.id]
        return (
            (True, files / limit.limit) if self._room(store) <= 0 else (False, (files + LEAST) * limit.slowdown.factor)
        )

    def _room(self, store: Store) -> int:
        return IN_HAND_A_READING * self._limit(store).limit - self.in_hand[store.id]

    def _limit(self, store: Store) -> ReadingLimit:
        limit = self._limits.get(store.id) or self._limits.setdefault(store.id, ReadingLimit(0))
        limit.most = max(1, store.max_readings)
        return limit

    @contextmanager
    def holding(self, store: Store) -> Iterator[None]:
        """From the choice of the store until the reading's end."""
        self.in_hand[store.id] += 1
        try:
            yield
        finally:
            self.in_hand[store.id] -= 1
            room, choosing = self._room(store), self._choosing[store.id]
            while choosing and (room > 0 or choosing[0][2].done()):
                if not (called := heappop(choosing)[2]).done():
                    called.set_result(None)
                    room -= 1

    def untimed_turn(self, store: Store, size: int) -> AbstractAsyncContextManager[None]:
        limit = self._limit(store)
        return self._turns.turn(_key(store), store.max_readings, own=lambda: limit.limit, rank=_rank(size))

    @asynccontextmanager
    async def turn(self, store: Store, size: int) -> AsyncIterator[None]:
        """Only the reading belongs inside, since it is timed."""
        key, limit = _key(store), self._limit(store)
        async with self.untimed_turn(store, size):
            began = time.monotonic()
            try:
                yield
            except StorageError as error:
                if error.kind in _OVERWHELMED:
                    limit.overwhelmed()
                raise
            self._ended_at[store.id] = time.monotonic()
            pressed = self._turns.wanted(key) > limit.limit or bool(self._choosing[store.id])
            limit.ended(size, time.monotonic() - began, pressed=pressed)
