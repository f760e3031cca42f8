"""Grouped syncs: all who ask while one round is running share the next."""

import asyncio
import os
from collections.abc import Iterable
from contextlib import suppress


class Syncs:
    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self._paths: set[str] = set()
        self._next: asyncio.Task[None] | None = None

    async def durable(self, paths: Iterable[str]) -> None:
        self._paths.update(paths)
        self._next = self._next or asyncio.create_task(self._round())
        await asyncio.shield(self._next)

    async def _round(self) -> None:
        async with self._turn:
            paths, self._paths, self._next = self._paths, set(), None
            await asyncio.to_thread(_sync, paths)


def _sync(paths: set[str]) -> None:
    descriptors = []
    try:
        for path in paths:
            with suppress(FileNotFoundError):
                descriptors.append(os.open(path, os.O_RDONLY))
                # This starts the write-back, so that the first fsync's journal commit covers the whole group.
                os.posix_fadvise(descriptors[-1], 0, 0, os.POSIX_FADV_DONTNEED)
        for descriptor in descriptors:
            os.fsync(descriptor)
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
