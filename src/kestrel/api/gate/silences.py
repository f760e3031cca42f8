"""While one of several cells is silent, the calls that need it must not use up the room of the others."""

import asyncio
import time

from kestrel.api.gate.outages import is_held
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database, not_answering
from kestrel.model.settings import API_CALLS_AT_ONCE
from kestrel.net.server import Request
from kestrel.runner.context import Context

WAITING_SHARE, FAILOVER_SHARE = 0.1, 0.25  # Of the room.
LOOK_EVERY = 0.1


class Silences:
    def __init__(self, context: Context) -> None:
        self._waiting = 0

    async def outwait(self, request: Request, db: Database) -> None:
        """Raises a 503 at once, but in a failover, and for a few clients that would give up if they were refused."""
        give_up = time.monotonic() + database.PATIENCE
        share = FAILOVER_SHARE if db.may_be_failing_over else WAITING_SHARE
        if self._waiting < share * db.grid[API_CALLS_AT_ONCE]:
            self._waiting += 1
            try:
                while db.silent and is_held(request, db) and request.awaited and time.monotonic() < give_up:
                    await asyncio.sleep(LOOK_EVERY)
            finally:
                self._waiting -= 1
        if db.silent:
            raise not_answering(db.grid.cell)
