"""Reads the source of a failing copy to its end. Nothing less shows that the fault is at the other end."""

import asyncio
from contextlib import suppress

from kestrel.model.files import File, Replica
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_in

WAITED_FOR = 2.0  # Seconds. A longer reading goes on, and serves the task's later tries.
MOST_KEPT = 100_000  # Forgetting one only has it read again.


class SourceReadings:
    """The bytes pass through this process, so it reads one file of each store at a time."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._sound: set[tuple[int, int]] = set()  # Tasks, and their sources' incarnations.
        self._readings: dict[int, asyncio.Task[None]] = {}  # The latest, by store.

    def close(self) -> None:
        for reading in self._readings.values():
            reading.cancel()

    async def is_sound(self, task: int, file: File, source: Replica) -> bool:
        """False also while that is not known."""
        latest = self._readings.get(source.store)
        if (task, source.incarnation) not in self._sound and (not latest or latest.done()):
            self._readings[source.store] = reading = asyncio.create_task(self._read(task, file, source))
            await asyncio.wait([reading], timeout=WAITED_FOR)
        return (task, source.incarnation) in self._sound

    async def _read(self, task: int, file: File, source: Replica) -> None:
        store = self._context.db.grid.stores.get(source.store)
        with suppress(StorageError):
            if store and not fault_in(file, await self._context.driver.read_facts(store, file.path(source))):
                if len(self._sound) > MOST_KEPT:
                    self._sound.clear()
                self._sound.add((task, source.incarnation))
