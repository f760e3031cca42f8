"""A mover's part of the record of recalls, by which each file is recalled for one store only."""

import time
from collections import Counter
from collections.abc import Collection
from functools import partial

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import recalls
from kestrel.model.files import File
from kestrel.model.links import Ends
from kestrel.runner.context import Context

SWEEP_EVERY = 30.0


class RecallClaims:
    def __init__(self, context: Context) -> None:
        self._db, self._me = context.db, context.worker
        self._held: Counter[tuple[int, int]] = Counter()  # By file and store, as are the next two: requests.
        self._staged: set[tuple[int, int]] = set()
        self._ended: set[tuple[int, int]] = set()
        self._swept_at = time.monotonic()

    async def take(
        self, link: Ends, alone: Collection[File], shared: Collection[File], peers: Collection[int]
    ) -> set[int]:
        """Returns those of the `shared` that are left to the `peers`. All must be dropped later, even if it fails."""

        async def claim(tx: Tx) -> set[int]:
            ours = (
                await recalls.claim(tx, self._me, link, {one.id: one.bytes for one in shared}, peers)
                if shared
                else set()
            )
            await recalls.note(tx, self._me, link, {one.id: one.bytes for one in alone})
            latest = await files.look(tx, ours)  # Another's recall may just have ended.
            return {one.id for one in shared if one.id not in latest or latest[one.id].holders != one.holders}

        self._held.update((one.id, link[1]) for one in (*alone, *shared))
        return await self._db.run(claim) if alone or shared else set()

    def staged(self, file: int, store: int) -> None:
        self._staged.add((file, store))

    def drop(self, file: int, store: int) -> None:
        self._held[file, store] -= 1
        if not self._held[file, store]:
            del self._held[file, store]
            self._ended.add((file, store))

    async def save(self) -> None:
        self._ended -= self._held.keys()
        staged, ended = set(self._staged), set(self._ended)
        if staged or ended:
            await self._db.run(partial(recalls.update, worker=self._me, staged=staged - ended, ended=ended))
            self._staged -= staged
            self._ended -= ended
        if time.monotonic() - self._swept_at > SWEEP_EVERY:
            self._swept_at = time.monotonic()
            if any(store.tape for store in self._db.grid.stores.values()):
                self._ended |= await self._db.peek(partial(recalls.sweep, worker=self._me))
