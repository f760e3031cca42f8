"""Keeps the copies within a store, of all cells' verifiers and reapers, to the slots that the movers leave them."""

import asyncio
import contextvars
import logging
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial

from kestrel.catalogue.queues import scratch_loans
from kestrel.runner.context import Context
from kestrel.runner.wakeups import wait_for

log = logging.getLogger(__name__)

RENEW_EVERY = 0.5  # Seconds.
KEPT_IDLE = 3.0  # Seconds for which a loan outlasts its last copy, so that the next wave of work finds it there.


@dataclass(slots=True)
class _Loan:
    slots: int = 0
    until: float = 0
    used_at: float = 0
    wanted: int = 0
    running: int = 0
    queue: asyncio.Lock = field(default_factory=asyncio.Lock)
    changed: asyncio.Event = field(default_factory=asyncio.Event)

    def is_worth_keeping(self, now: float) -> bool:
        return bool(self.wanted or (self.slots and now - self.used_at < KEPT_IDLE))


class ScratchSlots:
    def __init__(self, context: Context) -> None:
        self._db, self._holder = context.db, secrets.randbits(63)
        self._loans: dict[int, _Loan] = {}
        self._new_store = asyncio.Event()
        self._renewing: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def turn(self, store: int) -> AsyncIterator[None]:
        """Only for a store that has `scratch_slots`."""
        loan = self._loans.get(store) or self._ask_for(store)
        loan.wanted += 1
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
            loan.used_at = time.monotonic()

    def _ask_for(self, store: int) -> _Loan:
        self._loans[store] = _Loan()
        self._new_store.set()
        if not self._renewing or self._renewing.done():
            self._renewing = asyncio.create_task(self._keep(), context=contextvars.Context())
        return self._loans[store]

    async def _keep(self) -> None:
        """One transaction serves all stores."""
        while self._loans:
            self._new_store.clear()
            asked, loans = time.monotonic(), self._loans
            idle = [store for store, loan in loans.items() if not loan.is_worth_keeping(asked)]
            for store in idle:
                del loans[store]
            held = {store: max(loan.slots, loan.running) for store, loan in loans.items()}
            renew = partial(scratch_loans.renew, holder=self._holder, held=held, repaid=idle)
            try:
                for store, slots in (await self._db.cell(0).run(renew)).items():
                    loans[store].slots, loans[store].until = slots, asked + scratch_loans.LIFE.total_seconds() / 2
                    loans[store].changed.set()
            except Exception as error:  # The loans then run out, and no further copy begins.
                log.warning("slots for copies within stores were not renewed: %s", error)
            await wait_for(self._new_store, RENEW_EVERY)
