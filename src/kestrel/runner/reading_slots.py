"""Keeps the readings of large files to what each store bears, and to its limit for all processes together."""

import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from kestrel.catalogue.db.database import Database
from kestrel.decisions.traffic.reading_limit import ReadingLimit
from kestrel.model.stores import Store
from kestrel.runner.shares import Turns
from kestrel.storage.errors import Failure, StorageError

_OVERWHELMED = (Failure.TIMEOUT, Failure.BUSY, Failure.UNREACHABLE)


class ReadingSlots:
    def __init__(self, db: Database) -> None:
        self._turns = Turns(db)
        self._limits: dict[int, ReadingLimit] = {}

    def is_crowded(self, store: Store) -> bool:
        """More should wait in their queue, where they hold up no work at other stores."""
        return self._turns.wanted(_key(store)) >= 2 * store.max_readings

    @asynccontextmanager
    async def turn(self, store: Store, size: int) -> AsyncIterator[None]:
        """Only the reading belongs inside, since it is timed."""
        key, limit = _key(store), self._limits.setdefault(store.id, ReadingLimit(store.max_readings))
        limit.most = store.max_readings
        async with self._turns.turn(key, store.max_readings, own=lambda: limit.limit):
            began = time.monotonic()
            try:
                yield
            except StorageError as error:
                if error.kind in _OVERWHELMED:
                    limit.overwhelmed()
                raise
            limit.ended(size, time.monotonic() - began, pressed=self._turns.wanted(key) > limit.limit)


def _key(store: Store) -> str:
    return f"readings {store.id}"
