"""Runs one kind of the auditor's work at each store that needs it, side by side, so a hung store holds up no other."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial

from kestrel.catalogue.audit import chores, dumps
from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import aside, steps, workers
from kestrel.catalogue.queues.aside import Share
from kestrel.catalogue.queues.steps import Step
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.runner.process import together
from kestrel.runner.retrying import retry_set_aside
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

SHORTEST_REST, LONGEST_REST = 0.25, 60.0


class Chore:
    def __init__(
        self, context: Context, due: Work[list[int]], work: Callable[[Context, Store], Awaitable[None]], *, at_once: int
    ) -> None:
        self._context, self._due, self._work, self._at_once = context, due, work, at_once
        self._name = work.__name__
        self._running: dict[int, asyncio.Task[None]] = {}
        self._rests: dict[int, tuple[float, float]] = {}  # By store: how long, and until when.
        self._room = asyncio.Semaphore(at_once)
        self._step = Step(f'The auditor\'s chore "{self._name}"', "store", self._try, limit=None)
        self._wake = context.wakeups.listen(dumps.QUEUE)

    async def run(self) -> None:
        try:
            start = partial(self._context.db.peek, self._start)
            await together(
                self._context.repeat(start, every=0.5, woken_by=self._wake, dozes=True, slackens=True),
                retry_set_aside(self._context, self._step),
            )
        finally:
            for running in self._running.values():
                running.cancel()

    async def _start(self, tx: Tx) -> None:
        if tx.grid.cell:  # Dumps and dark files are cell 0's.
            return
        worker = self._context.worker
        await chores.keep_only(tx, self._name, list(self._running), worker)
        if due := await self._due(tx):
            await workers.forget_silent(tx)
        for (id_,) in await aside.besides(tx, self._step.name, [(id_,) for id_ in due]):
            resting = time.monotonic() < self._rests.get(id_, (0, 0))[1]
            if resting or id_ in self._running or id_ not in tx.grid.stores or len(self._running) >= self._at_once:
                continue
            if await chores.take(tx, self._name, id_, worker):
                self._running[id_] = asyncio.create_task(self._attempt(id_))

    async def _attempt(self, store: int) -> None:
        rest = min(LONGEST_REST, 2 * self._rests.get(store, (SHORTEST_REST, 0))[0])
        try:
            if not await steps.attempt(self._context.db, self._step, Share(self._step.name, "store", (store,))):
                rest = SHORTEST_REST
        except ServiceUnavailable as error:
            log.warning("could not %s, and will try again: %s", self._name, error)
        finally:
            self._rests[store] = rest, time.monotonic() + rest
            del self._running[store]
            self._wake.set()

    async def _try(self, db: Database, share: Share) -> bool:
        """Returns whether it must rest. A store's own failures are shown with the store, so they set nothing aside."""
        async with self._room:
            if share.asked is not None and share.item[0] not in await db.peek(self._due):
                return False
            if not (store := db.grid.stores.get(share.item[0])):
                return False
            try:
                await self._work(self._context, store)
            except ServiceUnavailable:
                raise
            except (KestrelError, StorageError) as error:
                log.warning("could not %s at %s, and will try again: %s", self._name, store.name, error)
                return True
        return False
