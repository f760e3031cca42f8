"""Keeps the copies within a store, of all cells' verifiers and reapers, to the slots that the movers leave them."""

import asyncio
import contextvars
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from kestrel.catalogue.queues import scratch_loans
from kestrel.model.errors import KestrelError
from kestrel.runner.context import Context

RENEW_EVERY = 0.5  # Seconds.


@dataclass(slots=True)
class _Loan:
    slots: int = 0
    until: float = 0
    wanted: int = 0
    running: int = 0
    queue: asyncio.Lock = field(default_factory=asyncio.Lock)
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    renewing: asyncio.Task[None] | None = None


class ScratchSlots:
    def __init__(self, context: Context) -> None:
        self._db, self._holder = context.db, secrets.randbits(63)
        self._loans: dict[int, _Loan] = {}

    @asynccontextmanager
    async def turn(self, store: int) -> AsyncIterator[None]:
        """Only for a store that has `scratch_slots`."""
        loan = self._loans.setdefault(store, _Loan())
        loan.wanted += 1
        if not loan.renewing or loan.renewing.done():
            loan.renewing = asyncio.create_task(self._keep(store, loan), context=contextvars.Context())
        try:
            async with loan.queue:
                while loan.running >= loan.slots or time.monotonic() > loan.until:
                    loan.changed.clear()
                    await loan.changed.wait()
                loan.running += 1
            try:
                yield
            finally:
                loan.running -= 1
                loan.changed.set()
        finally:
            loan.wanted -= 1

    async def _keep(self, store: int, loan: _Loan) -> None:
        while loan.wanted:
            asked, held = time.monotonic(), max(loan.slots, loan.running)
            with suppress(KestrelError):  # The loan then runs out, and no further copy begins.
                loan.slots = await self._db.cell(0).run(
                    partial(scratch_loans.renew, store=store, holder=self._holder, held=held)
                )
                loan.until = asked + scratch_loans.LIFE.total_seconds() / 2
                loan.changed.set()
            await asyncio.sleep(RENEW_EVERY)
            if not loan.wanted:
                loan.slots = 0
                with suppress(KestrelError):
                    await self._db.cell(0).run(partial(scratch_loans.repay, store=store, holder=self._holder))
