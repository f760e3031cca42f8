"""Ends rings of crossings that wait for each other in different cells, which no server can see.

A crossing soon gives up waiting for a lock. Those that have given up try again one at a time, and with more patience.
So they cannot meet each other again, and in a ring with newcomers the newcomers yield. No promise rests on it.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress

from kestrel.catalogue.db.connections import Pool, for_everyone
from kestrel.catalogue.db.transaction import Gate

YIELDS_AFTER, INSISTS_FOR = 0.2, 1.0  # Seconds of waiting for a lock, without the right of way and with it.
LONGEST_QUEUE = 5.0  # Seconds. Those ahead may be waiting for what an absent cell has left prepared.
_TAKE = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '{}s'; SELECT pg_advisory_xact_lock({:d}, 0)"


class RightOfWay:
    """A lock in cell 0, on a connection of its own, so that no prepared branch can keep it."""

    def __init__(self) -> None:
        self._in_line = asyncio.Lock()

    @asynccontextmanager
    async def taken(self, first: Pool) -> AsyncIterator[float]:
        """Yields the work's patience. If the right cannot be had, the work goes on without."""
        held, patience = AsyncExitStack(), INSISTS_FOR
        try:
            async with asyncio.timeout(LONGEST_QUEUE), AsyncExitStack() as taking:
                await taking.enter_async_context(self._in_line)
                with for_everyone(queue=False):
                    connection = await taking.enter_async_context(first.borrow(2 * LONGEST_QUEUE))
                await connection.execute(_TAKE.format(LONGEST_QUEUE, Gate.RIGHT_OF_WAY))
                taking.push_async_callback(connection.execute, "ROLLBACK")
                held = taking.pop_all()
        except (ConnectionError, TimeoutError):
            patience = YIELDS_AFTER
        try:
            yield patience
        finally:
            with suppress(ConnectionError):
                await held.aclose()
