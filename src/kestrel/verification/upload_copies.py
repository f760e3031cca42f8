"""Copies a finished upload to a path that no client has had a token for. Only that copy is ever listed.

A client's token outlives the check of its upload, and at real stores it can rename, extend or hide what it wrote.
"""

import asyncio

from kestrel.catalogue.lifecycle.uploads import Finding
from kestrel.decisions import upload_copies
from kestrel.model.files import DidState, File, Replica
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.tasks import LONGEST_RETRY, Later
from kestrel.runner.context import Context
from kestrel.runner.worker import looker
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.checks import MISSING, fault_of
from kestrel.verification.md5s import Md5s
from kestrel.verification.scratch import Scratches
from kestrel.verification.tape import Localities, SingleRecalls

LOOKS, PAUSE = 15, 0.2  # At an upload that another process is copying.


class UploadCopies:
    def __init__(self, context: Context, recalls: SingleRecalls | None = None) -> None:
        self._context = context
        self._look = looker(context)
        self._md5s = Md5s(context)
        self._scratches = Scratches(context)
        self._locality = Localities(context)
        self._recalls = recalls or SingleRecalls(context)

    async def finding(self, file: File, upload: Replica, *, recall: bool) -> Finding:
        """For an upload of which its store says the right size and checksum. Raises if it must be tried again.

        Only a caller that will come back to it may have it recalled from tape.
        """
        latest: File | None = file
        for _ in range(LOOKS):
            if not latest or not latest.still(upload) or latest.verified(upload.store):
                return Finding(file.id, upload, None)
            if rest := upload_copies.rest(latest, upload.store).total_seconds():
                raise Later("Its copy within the store will be made again.", delay=min(rest, LONGEST_RETRY))
            if upload_copies.may_begin(latest, upload) and (finding := await self._from_disk(latest, upload, recall)):
                return finding
            await asyncio.sleep(PAUSE)
            latest = await self._look(file.id)
        raise Later("Another process is copying it within the store.", delay=2)

    async def _from_disk(self, file: File, upload: Replica, recall: bool) -> Finding | None:
        try:
            finding = await self._copy(file, upload)
        except StorageError:
            if recall and self._context.db.grid.stores[upload.store].tape:  # It may have left the buffer.
                await self._recalls.require_on_disk(file, upload, await self._locality(file, upload))
            raise
        await self._recalls.end(upload)
        return finding

    async def _copy(self, file: File, upload: Replica) -> Finding | None:
        """None if another process came first."""
        # The writer of a new file's only upload gave the MD5 itself. Any other may have asked only for a path.
        first = file.state is DidState.PROVISIONAL and sum(one.signed for one in file.replicas) <= 1
        trusted = first and file.bytes > self._context.db.grid[READ_DIRECTLY]
        if not trusted and (fault := await self._md5s.fault(file, upload)):
            return Finding(file.id, upload, fault, sure=False)
        if not (copy := await self._write(file, upload)):
            return None
        try:
            if not (wrong := await fault_of(self._context, file, copy)):
                return Finding(file.id, upload, None, copy=copy)
        except StorageError:
            await self._scratches.release(file, copy)
            raise
        await self._scratches.release(file, copy)
        # A bad copy may be the fault of the write, so only the bytes themselves condemn an upload.
        if (fault := await fault_of(self._context, file, upload, read=True)) not in (None, MISSING):
            return Finding(file.id, upload, fault, sure=False)
        raise Later(f"Its copy within the store is wrong: {wrong}.", blamed=upload.store)

    async def _write(self, file: File, upload: Replica) -> Replica | None:
        """Not every store can pull from itself, so every second try is relayed."""
        relay = len(upload_copies.tries(file, upload.store)) % 2 == 1
        try:
            return await self._scratches.copy_upload(file, upload, relay=relay)
        except StorageError as error:
            if relay or not file.available or error.kind not in (Failure.OTHER, Failure.DENIED):
                raise
        # With a witness elsewhere a failed try is deleted at once, and the next would not know of it.
        return await self._scratches.copy_upload(file, upload, relay=True)
