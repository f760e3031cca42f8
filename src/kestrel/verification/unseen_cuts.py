"""Samples the listed replicas that have yet to settle, since a power cut may be too short to show as an outage."""

import asyncio
import random
from contextlib import suppress
from datetime import datetime
from functools import partial

from kestrel.catalogue.audit import probes
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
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
        self._young: set[tuple[int, int]] = set()  # Files and stores.
        self._found_at: dict[int, datetime] = {}  # By store.

    async def step(self) -> None:
        stores = self._context.db.grid.stores.values()
        if exposed := [one.id for one in stores if one.settling and not (one.tape or one.syncs)]:
            sample = await self._context.db.peek(partial(self._sample, stores=exposed))
            await asyncio.gather(*(self._look(*one) for one in sample))

    async def _sample(self, tx: Tx, stores: list[int]) -> list[tuple[File, Replica]]:
        known = list(self._young.union(await probes.latest_listed(tx, stores, AT_ONCE)))
        random.shuffle(known)
        found = await files.look(tx, {id_ for id_, _ in known[:AT_ONCE]})
        sample = [
            (file, replica)
            for id_, store in known[:AT_ONCE]
            if (file := found.get(id_))
            for replica in file.at(store, ReplicaState.AVAILABLE)
            if replica.verified_at and file.seen_at < replica.verified_at + tx.grid.stores[store].settling
        ]
        self._young = {*known[AT_ONCE:MOST_KEPT], *((file.id, replica.store) for file, replica in sample)}
        return sample

    async def _look(self, file: File, replica: Replica) -> None:
        """One that is missing or short has all its store's young replicas checked. Only that condemns any."""
        store, now = self._context.db.grid.stores[replica.store], file.seen_at
        with suppress(StorageError):
            if store.down or not store.readable(now) or await size_of(self._context, file, replica) == file.bytes:
                return
            if store.id not in self._found_at or now > self._found_at[store.id] + NOTICED_WITHIN:
                self._found_at[store.id] = now
                check = partial(probes.add_unsettled, store=store.id, start=now - store.settling - NOTICED_WITHIN)
                await self._context.db.run(partial(check, end=now), long=True)
