"""Has a store sync a sealed upload before its check, so that it need not settle. See journal/synced-uploads.md.

Invariant: a path gets one sync, and is never listed if that may have been sent and is not known to have succeeded.
Its bytes are copied to a new path instead.

A sync opens the file for writing. Invariant: no path that is listed, or may have been confirmed, is touched by one.
Nothing is listed during a syncer's turn, and it makes sure of that turn once more when it has the file open.
"""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from kestrel.catalogue.lifecycle.upload_steps import Step
from kestrel.decisions.files import transitions
from kestrel.decisions.stores.store_habits import is_asked_to_sync
from kestrel.decisions.uploads import attempts, uploading
from kestrel.decisions.uploads.uploading import record_of
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.runner.worker import looker
from kestrel.storage.errors import Spoilt, StorageError

log = logging.getLogger(__name__)

ANOTHERS_TURN = "Another process is syncing it."


async def try_to_sync(
    context: Context, file: File, replica: Replica, allowed: Callable[[], Awaitable[bool]], server: str = ""
) -> bool:
    """Whether it did. If not, the file is saved in one of the slower ways. Raises Spoilt if it must be written anew."""
    store = context.db.grid.stores[replica.store]
    try:
        return await context.driver.sync(store, file.path(replica), file.bytes, allowed, server)
    except StorageError as error:
        log.warning("%s is not synced: %s", file.did, error)
        if isinstance(error, Spoilt):
            raise
        return False


class Syncer:
    def __init__(self, context: Context, advance: Callable[[Step], Awaitable[File | None]]) -> None:
        self._context, self._advance, self._look = context, advance, looker(context)

    async def sync(self, file: File, upload: Replica, *, may_write: bool = True) -> bool:
        """Whether its final path is synced, now or from before. Call it before each check of that path.

        Raises Later while it is another's turn, and if the path has been given up.
        """
        attempt = record_of(upload)
        if attempt.syncer and not attempts.is_being_synced(attempt, file.seen_at):
            raise await self._give_up_path(file, upload, attempt.syncer, "Its sync has had no result.")
        if attempt.syncer:
            raise Later(ANOTHERS_TURN, delay=1)
        if attempt.synced == attempt.final or not (may_write and self._is_wanted(file, upload)):
            return attempt.synced == attempt.final
        begun = attempts.SyncBegun(attempt.final, 1 + secrets.randbits(62))
        after = await self._advance(Step(file.id, upload, begun))
        if not self._has_turn(after, upload, begun):
            if after and (now := after.still(upload)) and record_of(now).synced == attempt.final:
                return True
            raise Later(ANOTHERS_TURN, delay=1)
        renewing = asyncio.create_task(self._renew(Step(file.id, upload, attempts.SyncGoesOn(begun.syncer))))
        try:
            allowed = partial(self._is_allowed, file, upload, begun)
            synced = await try_to_sync(self._context, file, file.sealed(upload), allowed, attempt.server)
        except Spoilt as error:
            raise await self._give_up_path(file, upload, begun.syncer, str(error)) from None
        finally:
            renewing.cancel()
        await self._advance(Step(file.id, upload, attempts.SyncEnded(begun.syncer, synced)))
        return synced

    async def _give_up_path(self, file: File, upload: Replica, syncer: int, why: str) -> Later:
        await self._advance(Step(file.id, upload, attempts.SyncSpoilt(syncer, transitions.new_incarnation(file))))
        return Later(f"{why} It will be copied to a new path.", blamed=upload.store)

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
        """If that fails the path may be given up, which costs a copy."""
        with suppress(Exception):
            while True:
                await asyncio.sleep(attempts.SYNC_LEASE.total_seconds() / 3)
                await self._advance(step)
