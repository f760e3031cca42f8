"""Tells the catalogue now and then which cached files were looked up, so that they are the last to be evicted."""

import asyncio
import contextlib
from functools import partial

from kestrel.catalogue.copies import space
from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.connections import for_everyone
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner.context import Context

GATHER_FOR = 1.0


class CacheUses:
    """A use is only a hint, so those beyond one transaction's worth a second are dropped."""

    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._files: set[int] = set()
        self._saving: asyncio.Task[None] | None = None

    def note(self, file: int) -> None:
        if len(self._files) < MOST_HELD:
            self._files.add(file)
        self._saving = self._saving or asyncio.create_task(self._save())

    async def _save(self) -> None:
        try:
            while self._files:
                await asyncio.sleep(GATHER_FOR)
                files, self._files = self._files, set()
                with contextlib.suppress(ServiceUnavailable), for_everyone():
                    await self._db.run(partial(space.note_uses, ids=files))
        finally:
            self._saving = None
