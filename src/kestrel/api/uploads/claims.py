"""A client's claim to have written an upload. It is only a hint: Kestrel asks the store."""

import asyncio
import contextvars
import logging
from bisect import insort
from collections.abc import Awaitable
from itertools import takewhile
from operator import itemgetter
from weakref import WeakValueDictionary

from msgspec import Struct

from kestrel.api.call import Call
from kestrel.catalogue.names import dids
from kestrel.decisions.uploads.attempts import is_being_copied
from kestrel.decisions.uploads.uploading import open_at, record_of
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.runner.worker import SILENCE
from kestrel.storage.errors import StorageError
from kestrel.verification.uploads import UploadChecker

log = logging.getLogger(__name__)

PATIENCE = 4.0  # Seconds that a call waits for a store.
PATIENCE_AGAIN = 2.0  # If the work was under way already. Its client may have given up a call that waited longer.
SWEEP_EVERY = 0.1
CHECKS_AT_ONCE = 300  # Of one account at one store. The queues that they join are in order of arrival.


async def require_writer(call: Call, scope: str, file: File | None = None) -> None:
    if not call.caller.admin and not (file and file.owner == call.caller.id):
        dids.check_scope(await call.read(lambda tx: dids.scope_owners(tx, [scope])), scope, call.author)


async def _if_answered(question: Awaitable[bool]) -> bool:
    """False too if the store does not say."""
    try:
        return await asyncio.wait_for(question, PATIENCE)
    except (StorageError, Later, TimeoutError):
        return False


Outcome = File | KestrelError | None


class _Check(Struct):
    store: int
    began: float
    task: asyncio.Task[None]
    waiters: list[tuple[float, asyncio.Future[Outcome]]]  # Each with the time until which it waits.
    doubted: bool = False


class Claims:
    def __init__(self, context: Context) -> None:
        self._db, self._breakers = context.db, context.breakers
        self._checker = UploadChecker(context)
        self._loop = asyncio.get_running_loop()
        self._running: dict[tuple[int, int], _Check] = {}  # Oldest first.
        self._places: WeakValueDictionary[tuple[int, int], asyncio.Semaphore] = WeakValueDictionary()
        self._sweeper: asyncio.TimerHandle | None = None

    def check(self, file: File, replica: Replica, person: str) -> asyncio.Future[Outcome]:
        """The file afterwards, or why the upload failed, or None if the store has not said yet.

        A check outlives the call that gave up waiting for it, and a repeated call joins it.
        """
        waiter: asyncio.Future[Outcome] = self._loop.create_future()
        if self._db.grid.stores[replica.store].down or self._breakers.misses(replica.store):
            waiter.set_result(None)
            return waiter
        key, now = (file.id, replica.incarnation), self._loop.time()
        if check := self._running.get(key):
            until = now + PATIENCE_AGAIN
        else:
            task = self._loop.create_task(self._check(file, replica, person), context=contextvars.Context())
            check = self._running[key] = _Check(replica.store, now, task, [])
            copied = any(is_being_copied(record_of(one), file.seen_at) for one in open_at(file, replica.store))
            until = now + (PATIENCE_AGAIN if copied else PATIENCE)
        insort(check.waiters, (until, waiter), key=itemgetter(0))
        self._sweeper = self._sweeper or self._loop.call_later(SWEEP_EVERY, self._sweep)
        return waiter

    async def give_up(self, file: File, person: str) -> bool:
        """Gives up the open uploads, unless one has arrived or its store does not say. Returns whether it did."""
        return await _if_answered(self._checker.give_up(file, person))

    async def has_bytes(self, file: File, upload: Replica) -> bool:
        return not self._db.grid.stores[upload.store].down and await _if_answered(self._checker.has_bytes(file, upload))

    async def is_short(self, file: File, upload: Replica) -> bool:
        """Whether its store says that not all its bytes have come."""
        return not self._db.grid.stores[upload.store].down and await _if_answered(self._checker.is_short(file, upload))

    async def is_out_of_reach(self, file: File, upload: Replica) -> bool:
        """Whether its URLs are for a data server that does not answer, of a cluster that does."""
        if not record_of(upload).server or self._db.grid.stores[upload.store].down:
            return False
        return not await _if_answered(self._checker.answers(file, upload))

    async def clear_if_cut(self, file: File, upload: Replica) -> bool:
        return await _if_answered(self._checker.clear_if_cut(file, upload))

    async def _check(self, file: File, replica: Replica, person: str) -> None:
        outcome: Outcome = None
        try:
            async with self._places.setdefault((replica.store, file.owner), asyncio.Semaphore(CHECKS_AT_ONCE)):
                outcome = await self._checker.claimed(file, replica, person)
        except (StorageError, Later) as error:
            log.debug("the verifier will finish the upload of %s: %s", file.did, error)
        except KestrelError as refusal:
            outcome = refusal
        except Exception:
            log.exception("the check of %s failed, and is left to the verifier", file.did)
        for _, waiter in self._running.pop((file.id, replica.incarnation)).waiters:
            if not waiter.done():
                waiter.set_result(outcome)

    def _sweep(self) -> None:
        """One timer for all checks, since two for each would cost a good part of the call."""
        now = self._loop.time()
        for check in takewhile(lambda check: now - check.began >= SILENCE, self._running.values()):
            if not check.doubted:
                check.doubted = True
                self._breakers.doubt(check.store)
            while check.waiters and now >= check.waiters[0][0]:
                if not (waiter := check.waiters.pop(0)[1]).done():
                    waiter.set_result(None)
        self._sweeper = self._loop.call_later(SWEEP_EVERY, self._sweep) if self._running else None


def claims_on(call: Call, file: File) -> Claims:
    call.stand_aside()
    return call.shared(Claims, home_of(file.id))
