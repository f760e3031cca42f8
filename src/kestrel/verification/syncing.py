"""Has a store sync a sealed upload before its check, so that it need not settle. See journal/synced-uploads.md.

A sync opens the file for writing. Invariant: no path that is listed, or may have been confirmed, is touched by one.
An attempt has one syncer at a time, and only that one's check counts. It makes sure of its turn once more when it has
the file open, and from then on the store lets no check pass.
"""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from kestrel.catalogue.lifecycle.upload_steps import Step
from kestrel.decisions.files import transitions
from kestrel.decisions.stores.store_habits import is_asked_to_sync
from kestrel.decisions.uploads import attempts, uploading
from kestrel.decisions.uploads.uploading import record_of
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.runner.worker import looker
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

T = TypeVar("T")


class Turn(NamedTuple):
    syncer: int = 0
    synced: bool = False

    def verified(self, by_check: attempts.Verified) -> attempts.Verified:
        return replace(by_check, synced=by_check.synced or self.synced, syncer=self.syncer)


async def try_to_sync(
    context: Context, file: File, replica: Replica, allowed: Callable[[], Awaitable[bool]], server: str = ""
) -> bool:
    """Whether it did. A file that was not synced is none the worse, and is saved in one of the slower ways."""
    store = context.db.grid.stores[replica.store]
    try:
        return await context.driver.sync(store, file.path(replica), file.bytes, allowed, server)
    except StorageError as error:
        log.warning("%s is not synced: %s", file.did, error)
        return False


class Syncer:
    def __init__(self, context: Context, advance: Callable[[Step], Awaitable[File | None]]) -> None:
        self._context, self._advance, self._look = context, advance, looker(context)

    async def before(
        self, check: Callable[[], Awaitable[T]], file: File, upload: Replica, *, may_write: bool = True
    ) -> tuple[T, Turn]:
        """Syncs its final path if that is of use, and then checks it. Raises Later while it is another's turn."""
        if not ((may_write and self._is_wanted(file, upload)) or record_of(upload).syncer):
            return await check(), Turn()
        begun = attempts.SyncBegun(record_of(upload).final, 1 + secrets.randbits(62))
        if not self._has_turn(await self._advance(Step(file.id, upload, begun)), upload, begun):
            raise Later("Another process is syncing it.", delay=1)
        renewing = asyncio.create_task(self._renew(Step(file.id, upload, attempts.SyncGoesOn(begun.syncer))))
        try:
            allowed, server = partial(self._is_allowed, file, upload, begun), record_of(upload).server
            wanted = may_write and self._is_wanted(file, upload)
            synced = wanted and await try_to_sync(self._context, file, file.sealed(upload), allowed, server)
            return await check(), Turn(begun.syncer, synced)
        except (StorageError, Later):
            renewing.cancel()
            await self._advance(Step(file.id, upload, attempts.SyncEnded(begun.syncer)))
            raise
        finally:
            renewing.cancel()

    def _is_wanted(self, file: File, upload: Replica) -> bool:
        """One that was open at a restore may have been confirmed since."""
        store = self._context.db.grid.stores[upload.store]
        if not is_asked_to_sync(store) or transitions.needs_no_settling(file, store):
            return False
        return uploading.may_write(store, file.seen_at) and not record_of(upload).restored

    def _has_turn(self, file: File | None, upload: Replica, begun: attempts.SyncBegun) -> Replica | None:
        now = file.still(upload) if file else None
        return now if now and (record_of(now).final, record_of(now).syncer) == (begun.final, begun.syncer) else None

    async def _is_allowed(self, file: File, upload: Replica, begun: attempts.SyncBegun) -> bool:
        latest = await self._look(file.id)
        return bool(latest and (now := self._has_turn(latest, upload, begun)) and self._is_wanted(latest, now))

    async def _renew(self, step: Step) -> None:
        """If that fails the turn passes on, which costs only time."""
        with suppress(Exception):
            while True:
                await asyncio.sleep(attempts.SYNC_LEASE.total_seconds() / 3)
                await self._advance(step)
