"""The stage requests behind one recall.

A request whose answer is lost can never be ended. So the one that queues files at the drives pins them only for
seconds, and a second, which pins for longer, names only files that are in the buffer already.
"""

import logging
import time
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.stage_requests import Staging
from kestrel.runner.context import Context
from kestrel.runner.worker import outcome_of
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality, Recall
from kestrel.verification.stagings import FIRST_HOLD, Stagings, grown

log = logging.getLogger(__name__)

BRIEF_HOLD = 15  # Seconds.
LONGEST_SILENCE = 3600.0  # A store that keeps no states never tells of a file that came and went between two polls.


@dataclass(slots=True)
class _Asked:
    staging: Staging
    paths: set[str]
    used: list[str] = field(default_factory=list)  # Yet to be released.


class Pins:
    def __init__(self, context: Context, stagings: Stagings, store: int) -> None:
        self._context, self._stagings, self._store = context, stagings, store
        self.brief = BRIEF_HOLD  # It grows only if the store may drop files between two polls.
        self.must_ask = False  # Anew, for the files that are awaited.
        self._queue: _Asked | None = None
        self._kept: _Asked | None = None
        self._due: dict[str, float] = {}  # For each file in the buffer: when its pin may be half spent.
        self._polled_at = self._heard_at = self._failed_at = 0.0

    async def ask(self, awaited: Collection[str], note: Callable[[Tx, str], Awaitable[None]]) -> None:
        """Any earlier request is ended only after this one is made, so that no file loses its pin or its place."""
        paths, earlier, began = list(awaited), self._queue, time.monotonic()
        if self._due.keys() - (self._kept.paths if self._kept else ()):
            await self._pin()
        staging = await self._stagings.make(self._store, paths, self.brief, note) if paths else None
        self._queue = _Asked(staging, set(paths)) if staging else None
        self.must_ask, self._polled_at, self._heard_at = False, began, began
        if earlier:  # With no release first, or the room would go to files that are no longer awaited.
            await self._stagings.end(earlier.staging)

    async def poll(self, awaited: Collection[str]) -> dict[str, Recall] | None:
        """Those that are in the buffer now, or have failed. None if the store has forgotten the request."""
        assert self._queue
        tape, store, began = self._context.tape, self._context.db.grid.stores[self._store], time.monotonic()
        if (states := await tape.poll(store, self._queue.staging.id)) is None:
            return None
        ended = {path: one for path in awaited if (one := states.get(path)) and (one.on_disk or one.error)}
        arrived, gone = [path for path, one in ended.items() if one.on_disk], set[str]()
        if arrived and time.monotonic() - self._polled_at > self.brief / 2:
            gone = {path for path, at in (await tape.localities(store, arrived)).items() if at is Locality.TAPE}
        if ended:
            self._heard_at = began
        if gone or began - self._heard_at > LONGEST_SILENCE:
            self.brief, self.must_ask = min(FIRST_HOLD, grown(self.brief, 1)), True
        self.must_ask |= began - self._polled_at > FIRST_HOLD
        ended = {path: one for path, one in ended.items() if path in awaited and path not in gone}
        self._due |= {path: self._polled_at + self.brief / 2 for path in arrived if path in ended}
        self._polled_at = began
        return ended

    async def keep(self, ahead: float) -> None:
        """Pins the files in the buffer anew, if a pin could be half spent within so many seconds."""
        now, store = time.monotonic(), self._context.db.grid.stores[self._store]
        due = self._due and min(self._due.values()) < now + ahead and now - self._failed_at > BRIEF_HOLD / 4
        if due and not store.down and (why := await outcome_of(self._pin())):
            log.warning("A recall's pins could not be renewed: %s", why.reason)
            self._failed_at = time.monotonic()

    async def _pin(self) -> None:
        paths, earlier, began = list(self._due), self._kept, time.monotonic()
        staging = await self._stagings.make(self._store, paths, FIRST_HOLD)
        self._kept = _Asked(staging, set(paths), [path for path in paths if path not in self._due])
        self._due = dict.fromkeys(self._due, began + FIRST_HOLD / 2)
        await self._end(earlier)

    def done_with(self, path: str) -> None:
        self._due.pop(path, None)
        for asked in self._queue, self._kept:
            if asked and path in asked.paths:
                asked.used.append(path)

    async def release(self) -> bool:
        """Returns whether it released any. Those that it could not are tried again with the next."""
        return any([await self._release(asked) for asked in (self._queue, self._kept) if asked])

    async def _release(self, asked: _Asked) -> bool:
        if not (used := list(asked.used)):
            return False
        try:
            await self._context.tape.release(self._context.db.grid.stores[self._store], asked.staging.id, used)
        except StorageError:
            return False
        del asked.used[: len(used)]
        return True

    def leave_queued(self) -> None:
        if self._queue:
            self._stagings.leave(self._queue.staging)
            self._queue = None

    async def end(self) -> None:
        try:
            await self._end(self._queue)
        finally:
            await self._end(self._kept)

    async def _end(self, asked: _Asked | None) -> None:
        if asked:
            try:
                if self._store not in self._context.db.grid.down:
                    await self._release(asked)
            finally:
                await self._stagings.end(asked.staging)
