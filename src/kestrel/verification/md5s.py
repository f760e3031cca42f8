"""A small edit can leave the adler32 as it was, and stores give no MD5. So a client's bytes are read for theirs."""

import hashlib

from kestrel.catalogue.lifecycle import uploads
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.runner.batcher import batched_reads
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT
from kestrel.storage.driver import Sums
from kestrel.verification.checks import vouched

OTHER_MD5 = "its bytes have another MD5 than the file's"


class Md5s:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.wanted = batched_reads(context.db, uploads.md5s, PROMPT)

    async def sums_for(self, file: File, store: Store) -> Sums | None:
        """For a write at a store that must be told them."""
        return Sums(file.bytes, file.adler32, await self.wanted(file.id)) if is_s3(store) else None

    async def fault(self, file: File, replica: Replica) -> str | None:
        if not (wanted := await self.wanted(file.id)) or await vouched(self._context, file, replica, wanted):
            return None
        md5 = hashlib.md5(usedforsecurity=False)
        async for chunk in self._context.driver.get(self._context.db.grid.stores[replica.store], file.path(replica)):
            md5.update(chunk)
        return None if md5.digest() == wanted else OTHER_MD5
