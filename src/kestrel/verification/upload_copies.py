"""Copies a finished upload to a path that no client has had a token for. Only that copy is ever listed.

A client's token outlives the check of its upload, and at real stores it can rename, extend or hide what it wrote.
"""

import asyncio

from kestrel.catalogue.lifecycle import uploads
from kestrel.catalogue.lifecycle.uploads import Finding
from kestrel.decisions import upload_copies
from kestrel.decisions.transitions import was_pending
from kestrel.model.files import DidState, File, Replica
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.tasks import LONGEST_RETRY, Later
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.runner.worker import looker
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.checks import MISSING, fault_of
from kestrel.verification.md5s import Md5s
from kestrel.verification.scratch import Scratches
from kestrel.verification.tape import Localities, SingleRecalls

LOOKS, PAUSE = 15, 0.2  # At an upload that another process is copying.
LARGEST_CARRIED = 100_000_000  # Bytes that may pass through an API process. More is left to the verifier.
NO_ROOM = "the store has no room for Kestrel's copy of it, and an upload needs its size twice for a while"


def leave_if_large(file: File) -> None:
    if file.bytes > LARGEST_CARRIED:
        raise Later("Its bytes must be read, which is the verifier's work.")


class UploadCopies:
    def __init__(self, context: Context, recalls: SingleRecalls | None = None) -> None:
        self._context = context
        self._look = looker(context)
        self._md5s = Md5s(context)
        self._note_whole = batched_writes(context.db, uploads.note_whole)
        self._scratches = Scratches(context)
        self._locality = Localities(context)
        self._recalls = recalls or SingleRecalls(context)

    async def finding(self, file: File, upload: Replica, *, by_verifier: bool) -> Finding:
        """For an upload of which its store says the right size and checksum. Raises if it must be tried again.

        Only the verifier, which will come back to it, may have it recalled from tape or carry many bytes.
        """
        try:
            return await self._in_turn(file, upload, by_verifier)
        except (Later, StorageError):
            if not upload_copies.tries(file, upload.store):
                await self._note_whole((file.id, upload))
            raise

    async def _in_turn(self, file: File, upload: Replica, by_verifier: bool) -> Finding:
        latest: File | None = file
        for look in range(LOOKS):
            if not latest or not upload_copies.is_wanted(latest, upload):
                return Finding(file.id, upload, None)
            if obstacle := self._obstacle(latest, upload):
                await self._recalls.end(upload)  # Its pin would keep others out of the buffer.
                raise obstacle
            if not look and self._context.db.grid.stores[upload.store].tape:
                await self._require_on_disk(latest, upload, by_verifier)
            its_turn = upload_copies.may_begin(latest, upload)
            if its_turn and (finding := await self._from_disk(latest, upload, by_verifier)):
                return finding
            await asyncio.sleep(PAUSE)
            latest = await self._look(file.id)
        raise Later("Another process is copying it within the store.", delay=2)

    def _obstacle(self, file: File, upload: Replica) -> Later | None:
        if rest := upload_copies.rest(file, upload.store).total_seconds():
            return Later("Its copy within the store will be made again.", delay=min(rest, LONGEST_RETRY))
        if (store := self._context.db.grid.stores[upload.store]).in_downtime(file.seen_at):
            return Later(f"It must be copied within {store.name}, which is in downtime.", delay=5)
        if not upload_copies.may_write(store, file.seen_at):
            return Later(f"It must be copied within {store.name}, which is not open for writing.", blamed=store.id)
        return None

    async def _require_on_disk(self, file: File, upload: Replica, by_verifier: bool) -> None:
        """A try at what has left the buffer would fail, and lengthen the rest."""
        try:
            locality = await self._locality(file, upload)
        except StorageError:  # The copy may work all the same.
            return
        if by_verifier:
            await self._recalls.require_on_disk(file, upload, locality)
        elif locality is Locality.TAPE:
            raise Later("It must be recalled from tape, which is the verifier's work.")

    async def _from_disk(self, file: File, upload: Replica, by_verifier: bool) -> Finding | None:
        try:
            finding = await self._copy(file, upload, by_verifier)
        except StorageError as error:
            # Uploads that wait for room keep it from each other. So one fails, unless something rests on its bytes.
            if error.kind is Failure.FULL and (file.available or not was_pending(upload)):
                return Finding(file.id, upload, NO_ROOM, in_the_way=True)
            if by_verifier and self._context.db.grid.stores[upload.store].tape:  # It may have left the buffer.
                await self._recalls.require_on_disk(file, upload, await self._locality(file, upload))
            raise
        await self._recalls.end(upload)
        return finding

    async def _copy(self, file: File, upload: Replica, by_verifier: bool) -> Finding | None:
        """None if another process came first."""
        # The writer of a new file's only upload gave the MD5 itself. Any other may have asked only for a path.
        first = file.state is DidState.PROVISIONAL and sum(one.signed for one in file.replicas) <= 1
        trusted = first and file.bytes > self._context.db.grid[READ_DIRECTLY]
        relay = len(upload_copies.tries(file, upload.store)) % 2 == 1  # Not every store can pull from itself.
        if not by_verifier and (relay or not trusted):
            leave_if_large(file)
        if not trusted and (fault := await self._md5s.fault(file, upload)):
            return Finding(file.id, upload, fault, sure=False)
        if not (written := await self._write(file, upload, relay)):
            return None
        copy, wrong = written
        if not wrong:
            return Finding(file.id, upload, None, copy=copy)
        if not by_verifier:
            leave_if_large(file)
        # A bad copy may be the fault of the write, so only the bytes themselves condemn an upload.
        if (fault := await fault_of(self._context, file, upload, read=True)) not in (None, MISSING):
            return Finding(file.id, upload, fault, sure=False)
        raise Later(f"Its copy within the store is wrong: {wrong}.", blamed=upload.store)

    async def _write(self, file: File, upload: Replica, relay: bool) -> tuple[Replica, str | None] | None:
        try:
            return await self._scratches.copy_upload(file, upload, relay=relay)
        except StorageError as error:
            if relay or not file.available or error.kind not in (Failure.OTHER, Failure.DENIED):
                raise
        # With a witness elsewhere a failed try is deleted at once, and the next would not know of it.
        return await self._scratches.copy_upload(file, upload, relay=True)
