"""Tells a reading that is slow, or waits in a store's queue, from one whose process was paused.

Either ends long after it began. But a paused process may find an old answer waiting in its socket.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from kestrel.decisions.deletion import dooming
from kestrel.model.files import File
from kestrel.runner.context import Context
from kestrel.runner.worker import looker

LOOKS = 4  # In the time for which a witness's check counts.

T = TypeVar("T")


class LongReadings:
    def __init__(self, context: Context) -> None:
        self._db, self._look = context.db, looker(context)

    async def follow(self, file: File, reading: Callable[[], Awaitable[T]]) -> tuple[T, File]:
        """Its result, and the file as it was last seen while the reading was under way, with no pause before."""
        file = await self._look(file.id) or file
        working, longest = asyncio.ensure_future(reading()), dooming.WITNESS_VALIDITY
        try:
            while not (await asyncio.wait([working], timeout=longest.total_seconds() / LOOKS))[0]:
                later = await self._look(file.id)
                if not later or self._db.grid.timeline.age(file.seen_at, later.seen_at) > longest:
                    break
                file = later
            return await working, file
        finally:
            working.cancel()
