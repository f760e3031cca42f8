"""What is done about copies that do not fit: a cache gives up old replicas, and any other store is reported as full."""

import time
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.copies import misfits, space
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import health
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.tasks import NO_ROOM, STUCK_AFTER, Later, Obstructed
from kestrel.model.transfers import Ticket
from kestrel.model.units import format_size
from kestrel.net.clock import clock
from kestrel.runner.batcher import Batcher, batched_writes
from kestrel.runner.context import Context

WAIT, LONGEST_WAIT = 0.5, 30.0
NOTICEABLY = 1.01  # Each change to a store has every process load them all again.
HEARD_WITHIN = 630.0  # Seconds. By default a redirector asks its servers for their free space every 10 minutes.


class _Note(NamedTuple):
    at: float
    bytes: int


class Room:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._askers: dict[tuple[int, bool], Batcher[tuple[int, int], bool]] = {}  # By cache, and whether it refused.
        self._tight_until: dict[int, float] = {}  # Caches whose disks are full before their books are.
        # By cache and file: what was last evicted on a redirector's word.
        self._evicted: dict[tuple[int, int], _Note] = {}
        self._refusing: set[int] = set()  # Stores that are to be marked as full.
        self._marked: set[int] = set()

    async def ask(self, ticket: Ticket, file: int, size: int) -> Later:
        store = self._db.grid.stores[ticket.store]
        if store.cache and size <= (store.limit or 0) and await self._evicts(store.id, file, size, refused=False):
            return Later(f"{store.name} is making room.", delay=WAIT, blamed=store.id)
        reason = f"{store.name} {NO_ROOM} {format_size(size)} more."
        if store.cache and self._db.grid[DELETION_PAUSED]:
            reason += " It evicts nothing while deletion is paused."
        return Obstructed(reason, delay=min(LONGEST_WAIT, 1 + ticket.attempts / 3), blamed=store.id)

    async def refused(self, ticket: Ticket, file: int, size: int, *, lagging: bool = False) -> bool:
        """The store itself says that it has no room. Returns whether some is being made.

        Once may be a matter of one of its servers. If it is `lagging`, it says so for a while after room was made.
        """
        store, now = self._db.grid.stores[ticket.store], time.monotonic()
        known = store.sick_writing_since or now < self._tight_until.get(store.id, 0)
        if ticket.attempts + 1 < STUCK_AFTER and not known:
            return False
        if store.cache:
            self._tight_until[store.id] = now + health.FULL_FOR.total_seconds()
            if await (self._gives_way_slowly if lagging else self._gives_way)(store.id, file, size):
                return True
        if not store.is_full(clock.now() + health.FULL_FOR / 2):
            self._refusing.add(store.id)
        return False

    async def _gives_way_slowly(self, store: int, file: int, size: int) -> bool:
        """Each round evicts twice as much, since the servers may be far below the free space that it wants."""
        now, last = time.monotonic(), self._evicted.get((store, file))
        if last and now - last.at < HEARD_WITHIN:
            return True
        if not await self._gives_way(store, file, size := 2 * last.bytes if last else size):
            return False
        self._evicted[store, file] = _Note(now, size)
        return True

    async def _gives_way(self, store: int, file: int, size: int) -> bool:
        """A file that did not fit when nothing more could go needs more to go than could then, or its size."""
        if (stayed := await self._db.run(partial(misfits.renew, store=store, file=file))) is not None:
            held = (await self._db.peek(partial(space.written, stores=[store])))[store]
            below = max(stayed, held - size + 1)
            if not await self._db.peek(partial(space.can_shrink_below, store=store, size=below)):
                return False
        if await self._evicts(store, file, size, refused=True):
            if stayed is not None:
                await self._db.run(partial(misfits.forget, store=store, file=file))
            return True
        written = await self._db.peek(partial(space.written, stores=[store]))
        await self._db.run(partial(misfits.note, store=store, file=file, stayed=written[store]))
        return False

    async def forget(self) -> None:
        now = time.monotonic()
        self._evicted = {key: note for key, note in self._evicted.items() if now - note.at < 2 * HEARD_WITHIN}

    async def _evicts(self, store: int, file: int, size: int, *, refused: bool) -> bool:
        """Whether room is on its way. No answer is remembered, since any lock may end."""

        async def make(tx: Tx, wanted: list[tuple[int, int]]) -> list[bool]:
            sizes = dict(wanted)
            hopeful = await space.make_room(tx, store, list(sizes.values()), refused=refused)
            return [sizes[file] in hopeful for file, _ in wanted]

        if (store, refused) not in self._askers:
            self._askers[store, refused] = batched_writes(self._db, make)
        return await self._askers[store, refused]((file, size))

    async def mark_full(self) -> None:
        for store in list(self._refusing):
            held = await self._db.peek(partial(space.written, stores=[store]))
            await self._db.run(partial(health.mark_full, id_=store, held=held[store]))
            await self._db.refresh_grid()
            self._refusing.remove(store)
            self._marked.add(store)
        await self._follow_marked()

    async def _follow_marked(self) -> None:
        """The copies that filled a store may be recorded only after it has refused others."""
        stores = self._db.grid.stores
        self._marked = {id_ for id_ in self._marked if id_ in stores and stores[id_].is_full(clock.now())}
        holdings = await self._db.peek(partial(space.written, stores=self._marked)) if self._marked else {}
        for id_, held in holdings.items():
            if held > NOTICEABLY * (stores[id_].full_with or 0):
                await self._db.run(partial(health.raise_full_mark, id_=id_, held=held))
