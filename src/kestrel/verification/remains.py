"""What the stores have of files that are listed as lost. The verifier reads it, and a write-off takes a last look."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from kestrel.catalogue.admin import draining
from kestrel.catalogue.copies import absences
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import lost_files
from kestrel.catalogue.names.dids import Author
from kestrel.decisions.ending import Remains
from kestrel.model.files import File, Replica
from kestrel.model.names import Did
from kestrel.model.settings import PATIENCE, READ_DIRECTLY
from kestrel.model.tasks import Later
from kestrel.runner.batcher import batched_reads, batched_writes
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts
from kestrel.storage.errors import OffMarker, StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.checks import fault_in, worth_reading
from kestrel.verification.looks import Looks
from kestrel.verification.md5s import Md5s
from kestrel.verification.tape import Localities

AT_ONCE = 50  # For each store.
SILENCE = 10.0  # Seconds after which a store is taken to be away.


class Sifter:
    """Each method raises if it cannot tell."""

    def __init__(self, context: Context) -> None:
        self._context, self._looks, self._locality = context, Looks(context), Localities(context)
        self._md5s = Md5s(context)
        self._note_rot = batched_writes(context.db, absences.note_rot)
        self._known_rotten = batched_reads(context.db, absences.known_rotten)

    async def promising(self, file: File, replica: Replica) -> Facts | None:
        """The store's word, unless that shows beyond doubt that it has no good bytes."""
        try:
            facts = await self._looks.facts(file, replica)
        except StorageError as error:  # Some stores never answer for a file that they have lost.
            await self._looks.unserved(file, replica, error)
            return None
        if self._context.db.grid.stores[replica.store].tape:
            return None if fault_in(file, facts) or await self._locality(file, replica) is Locality.LOST else facts
        return facts if worth_reading(file, facts) else None

    async def is_sound(self, file: File, replica: Replica, facts: Facts) -> bool:
        """Reads it. A fault is recorded, since a write-off cannot wait for the reading of a large file."""
        described = await self._described(file, replica, facts)
        fault = await self._looks.reading(file, replica)
        if not fault and replica.signed:
            fault = await self._md5s.fault(file, replica)
        if fault:
            await self._note_rot(described)
        return not fault

    async def is_ruled_out(self, file: File, replica: Replica, facts: Facts) -> bool:
        """By a late reading, since which its store shows no change.

        If the store's checksum is right, the bytes may be spoilt only on their way, so that must have lasted.
        """
        span = await self._known_rotten(await self._described(file, replica, facts))
        return span is not None and (bool(fault_in(file, facts)) or span >= self._context.db.grid[PATIENCE])

    async def _described(self, file: File, replica: Replica, facts: Facts) -> tuple[int, int, str]:
        node = await self._context.driver.describe(self._context.db.grid.stores[replica.store], file.path(replica))
        shown = f"{facts.bytes} {facts.adler32:08x} {node and node.modified}"
        return file.id, replica.incarnation, f"{shown} {replica.read_at}"  # A good reading ends a spell too.


class Listed(NamedTuple):
    """All that a write-off needs of the catalogue before it asks the stores."""

    lost: list[File]
    dead: set[int]  # Stores.


async def as_listed(tx: Tx, asked: Sequence[tuple[Sequence[Did], Author]]) -> list[Listed]:
    dead = await draining.dead_stores(tx)
    return [Listed(lost, dead) for lost in await lost_files.look_at(tx, asked)]


async def remains_of(context: Context, listed: Listed) -> dict[Replica, Remains]:
    """A store that is drained as dead is asked too, but its silence is believed."""
    sifter, (lost, dead) = Sifter(context), listed
    seen = {r: Remains.NONE_SOUND if r.store in dead else Remains.UNSEEN for file in lost for r in file.replicas}

    async def look(file: File, replica: Replica) -> None:
        try:
            facts = await sifter.promising(file, replica)
        except OffMarker:
            seen[replica] = Remains.UNREAD
            return
        if not facts:
            seen[replica] = Remains.NONE_SOUND
            return
        seen[replica] = Remains.UNREAD
        small = not context.db.grid.stores[replica.store].tape and file.bytes <= context.db.grid[READ_DIRECTLY]
        if small and await sifter.is_sound(file, replica, facts):
            seen[replica] = Remains.SOUND
        elif await sifter.is_ruled_out(file, replica, facts):
            seen[replica] = Remains.NONE_SOUND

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
    return seen
