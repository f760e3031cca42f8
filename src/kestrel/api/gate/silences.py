"""While one of several cells is silent, the calls that need it must not use up the room of the others."""

import asyncio
import time

from kestrel.api.gate.outages import would_rather_wait
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database, not_answering
from kestrel.model.settings import API_CALLS_AT_ONCE
from kestrel.net.server import Request
from kestrel.runner.context import Context

WAITING_SHARE = 0.1  # Of the room.
LOOK_EVERY = 0.1


class Silences:
    def __init__(self, context: Context) -> None:
        self._waiting = 0

    async def outwait(self, request: Request, db: Database) -> None:
        """Raises a 503 at once, but for a few clients that would give up if they were refused."""
        give_up = time.monotonic() + database.PATIENCE
        if would_rather_wait(request) and self._waiting < WAITING_SHARE * db.grid[API_CALLS_AT_ONCE]:
            self._waiting += 1
            try:
                while db.silent and request.awaited and time.monotonic() < give_up:
                    await asyncio.sleep(LOOK_EVERY)
            finally:
                self._waiting -= 1
        if db.silent:
            raise not_answering(db.grid.cell)
