"""When "not found" is believed. A store that has lost its mount says it of everything."""

import asyncio
import random
from datetime import timedelta
from functools import partial

from kestrel.catalogue.copies import absences
from kestrel.catalogue.lifecycle import lost_files
from kestrel.decisions.store_kinds import trust_in
from kestrel.model.files import File, Replica
from kestrel.model.settings import PATIENCE
from kestrel.model.stores import Store
from kestrel.model.tasks import LONGEST_RETRY, Later
from kestrel.runner.batcher import Batcher, batched_writes
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import MISSING, fault_of

NEIGHBOURS = 10  # Replicas that are asked for at a store that has no marker, as one that was never writable.
MAY_BE_AWAY = "It is not found, but a data server may be away."


def next_look(lasted: timedelta, left: timedelta) -> float:
    """Seconds until a trouble that may pass is looked at again."""
    return min(LONGEST_RETRY, left.total_seconds(), max(1, lasted.total_seconds() / 4))


class Absences:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._soundness: dict[int, Batcher[int, None]] = {}
        self._note = batched_writes(context.db, absences.note)

    async def second_opinion(self, file: File, replica: Replica) -> str | None:
        """The fault of a replica that was just not found. Raises unless its store looks sound."""
        await self.require_mount(file, replica)
        return await fault_of(self._context, file, replica)

    async def final_opinion(self, file: File, replica: Replica) -> str | None:
        """The same for a new replica that should be there by now.

        A file that has no other copy is given up with it, and its bytes are then deleted with no witness. So where a
        data server may be away, it must stay missing for `verify.patience`.
        """
        fault, grid = await self.second_opinion(file, replica), self._context.db.grid
        if fault == MISSING and not file.available and not trust_in(grid.stores[replica.store]).knows_absence:
            lasted = await self._note((file.id, replica.incarnation))
            if (left := grid[PATIENCE] - lasted) > timedelta():
                raise Later(MAY_BE_AWAY, delay=next_look(lasted, left))
        return fault

    async def require_mount(self, file: File, replica: Replica) -> None:
        """The replica must be asked for again afterwards, since the mount may only just have come back."""
        if replica.store not in self._soundness:
            self._soundness[replica.store] = Batcher(partial(self._judge, replica.store))
        await self._soundness[replica.store](file.id)

    async def _judge(self, store: int, askers: list[int]) -> list[Exception | None]:
        """One look at the marker serves all who heard "not found" before it began."""
        try:
            await _require_sound(self._context, self._context.db.grid.stores[store], random.choice(askers))
        except (Later, StorageError) as obstacle:
            return [obstacle] * len(askers)
        return [None] * len(askers)


async def _require_sound(context: Context, store: Store, missing: int) -> None:
    if store.marker:
        return await context.driver.require_mount(store)
    paths = await context.db.read(lambda tx: lost_files.neighbours(tx, store, missing, NEIGHBOURS))
    if not any(await asyncio.gather(*(context.driver.describe(store, path) for path in paths))):
        raise Later(f"{store.name} shows none of its other files, so it may have lost its mount.", blamed=store.id)
