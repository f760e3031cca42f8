"""A last look at what the stores have of files that are listed as lost, before they are written off."""

import asyncio
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress

from kestrel.catalogue.admin import draining
from kestrel.decisions.ending import Remains
from kestrel.model.files import File, Replica
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.absences import Absences
from kestrel.verification.checks import facts_of, fault_of, worth_reading
from kestrel.verification.tape import Localities

AT_ONCE = 50  # For each store.
SILENCE = 10.0  # Seconds after which a store is taken to be away.


async def remains_of(context: Context, lost: Collection[File]) -> dict[int, Remains]:
    """The best that each may have."""
    localities, absences = Localities(context), Absences(context)
    dead = await context.db.read(draining.dead_stores)
    seen = {(file.id, r.incarnation): Remains.UNSEEN for file in lost for r in file.replicas if r.store not in dead}

    async def look(file: File, replica: Replica) -> None:
        key, tape = (file.id, replica.incarnation), context.db.grid.stores[replica.store].tape
        if not (facts := await facts_of(context, file, replica, from_disk=False)):
            await absences.require_mount(file, replica)
            facts = await facts_of(context, file, replica, from_disk=False)
        if not worth_reading(file, facts):
            seen[key] = Remains.NONE_SOUND
            return
        seen[key] = Remains.UNREAD
        if tape and await localities(file, replica) is Locality.LOST:
            seen[key] = Remains.NONE_SOUND
        elif not tape and file.bytes <= context.db.grid[READ_DIRECTLY]:
            seen[key] = Remains.NONE_SOUND if await fault_of(context, file, replica, read=True) else Remains.SOUND

    async def work_through(queue: list[tuple[File, Replica]]) -> None:
        with suppress(TimeoutError):
            while queue:
                with suppress(StorageError, Later):
                    async with asyncio.timeout(SILENCE):
                        await look(*queue.pop())

    by_store = defaultdict(list)
    for file in lost:
        for replica in file.replicas:
            by_store[replica.store].append((file, replica))
    await asyncio.gather(*(work_through(queue) for queue in by_store.values() for _ in range(AT_ONCE)))
    found: dict[int, Remains] = {}
    for (id_, _), remains in seen.items():
        found[id_] = max(remains, found.get(id_, remains))
    return found
