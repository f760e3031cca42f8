"""Takes a pending upload to another store, if its own has no room for the copy that would seal it."""

from contextlib import suppress

from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.decisions.uploads import saving
from kestrel.model.files import File, Replica
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_of
from kestrel.verification.md5s import Md5s
from kestrel.verification.scratch import Scratches

MOST_TRIES = 10  # They come ever further apart. What failed ones have left stays until the file is listed.


class Refuges:
    def __init__(self, context: Context) -> None:
        self._context, self._scratches, self._md5s = context, Scratches(context), Md5s(context)
        self._record = batched_writes(context.db, replicas.record)

    async def seek(self, file: File, upload: Replica) -> None:
        """Once the file is listed there, nothing rests on the upload. It can then fail, and give its room back."""
        if file.settling or sum(one.store != upload.store for one in file.replicas) >= MOST_TRIES:
            return
        with suppress(StorageError):
            for store in saving.refuges(file, upload, self._context.db.grid):
                if copy := await self._scratches.carry(file, upload, store.id):
                    if not (await fault_of(self._context, file, copy, read=True) or await self._md5s.fault(file, copy)):
                        why = "the store of its upload had no room to seal it"
                        await self._record(Observation(file.id, copy, Verdict.READ, why))
                    return
