"""Samples the listed replicas that have yet to settle, since a power cut may be too short to show as an outage.

This only finds a loss sooner: each replica is checked anyhow once it has settled.
"""

import asyncio
import random
from collections import defaultdict, deque
from contextlib import suppress
from datetime import datetime
from functools import partial

from kestrel.catalogue.audit import probes
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.files.consequences import may_lose_new_replicas
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import size_of
from kestrel.verification.returns import NOTICED_WITHIN

EVERY = 5.0  # Seconds.
AT_ONCE, MOST_KEPT = 20, 1000


class UnseenCuts:
    def __init__(self, context: Context) -> None:
        self._context = context
        # By store, so that a busy one crowds out no other: files, and when each was listed.
        self._young: dict[int, deque[tuple[int, datetime]]] = defaultdict(lambda: deque(maxlen=MOST_KEPT))
        self._read_to: str | None = None
        self._found_at: dict[int, datetime] = {}  # By store.

    async def step(self) -> None:
        stores = self._context.db.grid.stores.values()
        if exposed := [one.id for one in stores if may_lose_new_replicas(one)]:
            sample = await self._context.db.peek(partial(self._sample, stores=exposed))
            await asyncio.gather(*(self._look(*one) for one in sample))

    async def _sample(self, tx: Tx, stores: list[int]) -> list[tuple[File, Replica]]:
        listed, self._read_to = await probes.latest_listed(tx, stores, AT_ONCE, self._read_to)
        for store, id_, at in listed:
            self._young[store].append((id_, at))
        now = await tx.now()
        for store, young in list(self._young.items()):
            while young and (store not in stores or young[0][1] + tx.grid.stores[store].settling < now):
                young.popleft()
            if not young:
                del self._young[store]
        chosen = [
            (id_, store)
            for store, young in self._young.items()
            for id_, _ in random.sample(young, min(len(young), max(1, AT_ONCE // len(self._young))))
        ]
        found = await files.look(tx, {id_ for id_, _ in chosen})
        return [
            (file, replica)
            for id_, store in chosen
            if (file := found.get(id_))
            for replica in file.at(store, ReplicaState.AVAILABLE)
            if replica.verified_at and file.seen_at < replica.verified_at + tx.grid.stores[store].settling
        ]

    async def _look(self, file: File, replica: Replica) -> None:
        store = self._context.db.grid.stores[replica.store]
        with suppress(StorageError):
            if store.down or not store.readable(file.seen_at):
                return
            if await size_of(self._context, file, replica) != file.bytes:
                await self.found_damaged(file, replica)

    async def found_damaged(self, file: File, replica: Replica) -> None:
        """Has all replicas read that the same power cut may have reached. Only that condemns any."""
        store, now = self._context.db.grid.stores[replica.store], file.seen_at
        if store.id not in self._found_at or now > self._found_at[store.id] + NOTICED_WITHIN:
            self._found_at[store.id] = now
            start = (replica.verified_at or now) - store.settling - NOTICED_WITHIN
            await self._context.db.run(partial(probes.add_unsettled, store=store.id, start=start, end=now), long=True)
