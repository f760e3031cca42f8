"""Makes stage requests, and sees to it that each is ended. One that is forgotten can fill a tape store's buffer."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import stage_requests
from kestrel.catalogue.queues.stage_requests import Staging
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

SWEEP_EVERY = 5.0
STANDS_FOR = 120.0  # Seconds after the last try at its store. Work that still wants it comes back within a minute.
# Seconds for which files are pinned. A request whose answer is lost cannot be ended, so pins are short at first.
FIRST_HOLD, LONGEST_HOLD, HOLD_GROWTH = 120, 6 * 3600, 4


def grown(hold: int, times: int) -> int:
    return int(min(LONGEST_HOLD, hold * HOLD_GROWTH ** min(max(times, 0), 10)))


class Stagings:
    """Call `sweep` every SWEEP_EVERY."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._in_use: set[Staging] = set()
        self._unattended: set[Staging] = set()  # At the last sweep.
        self._unrecorded: set[Staging] = set()
        self._standing: dict[Staging, float] = {}  # Until when.
        self._endings: dict[int, asyncio.Task[None]] = {}  # By store, so that one that hangs holds up no other.

    async def make(
        self, store: int, paths: Sequence[str], hold: int, note: Callable[[Tx, str], Awaitable[None]] | None = None
    ) -> Staging:
        """`note` is run in the transaction that records it."""
        context = self._context
        standing = [earlier for earlier in self._standing if earlier.store == store]
        self._standing |= dict.fromkeys(standing, time.monotonic() + STANDS_FOR)
        staging = Staging(store, await context.tape.stage(context.db.grid.stores[store], paths, hold))

        async def record(tx: Tx) -> None:
            await stage_requests.add(tx, staging, context.worker)
            if note:
                await note(tx, staging.id)

        self._in_use.add(staging)
        try:
            await context.db.run(record)
        except BaseException:
            self._in_use.discard(staging)
            self._unrecorded.add(staging)
            raise
        self._standing = {earlier: until for earlier, until in self._standing.items() if earlier not in standing}
        return staging

    def leave(self, staging: Staging) -> None:
        """It is ended once the store has accepted another, so that its files keep their place, or none is tried."""
        self._in_use.discard(staging)
        self._standing[staging] = time.monotonic() + STANDS_FOR

    async def end(self, staging: Staging) -> None:
        """If it cannot be ended now, the sweeps go on trying."""
        try:
            await self._end(staging)
        except (StorageError, ServiceUnavailable) as error:
            log.warning("A stage request will be ended later: %s", error)
        finally:
            self._in_use.discard(staging)

    async def _end(self, staging: Staging, *, last_try: bool = False) -> None:
        if store := self._context.db.grid.stores.get(staging.store):
            if store.down:
                return
            try:
                await self._context.tape.forget(store, staging.id)
            except StorageError:
                if not last_try:
                    raise
        await self._context.db.run(lambda tx: stage_requests.drop(tx, [staging]))
        self._unrecorded.discard(staging)

    async def sweep(self) -> None:
        """Ends ours that are done with, and those of workers that are gone.

        Each must be found twice, since after an outage of the catalogue all workers seem to be gone.
        """
        context = self._context
        if not any(store.tape for store in context.db.grid.stores.values()):
            return
        earlier, self._unattended = self._unattended, set()
        found = await context.db.peek(lambda tx: stage_requests.unattended(tx, context.worker))
        found = dict.fromkeys(self._unrecorded, False) | found
        self._standing = {staging: until for staging, until in self._standing.items() if until > time.monotonic()}
        self._unattended = found.keys() - self._in_use - self._standing.keys()
        self._endings = {store: task for store, task in self._endings.items() if not task.done()}
        due = self._unattended & earlier
        for store in {staging.store for staging in due} - self._endings.keys():
            there = {staging: found[staging] for staging in due if staging.store == store}
            self._endings[store] = asyncio.create_task(self._end_all(there))

    async def _end_all(self, stagings: dict[Staging, bool]) -> None:
        endings = (self._end(staging, last_try=old) for staging, old in stagings.items())
        await asyncio.gather(*endings, return_exceptions=True)  # What fails is still on record.

    def close(self) -> None:
        for task in self._endings.values():
            task.cancel()
