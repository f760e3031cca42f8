"""Keeps a cluster from deleting anywhere once a restored one has claimed its stores. See journal/markers.md.

A successor relies on a store only once its notice lies there, so a deletion needs its own store's word that none does.
It cannot reach a store that its backup lacks, so the others are asked too, and a notice at any counts for all.
"""

import asyncio
import time
from contextvars import Context
from functools import partial
from math import inf

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import pausing
from kestrel.model.errors import KestrelError
from kestrel.model.markers import SEEN_FOR, notice_for, who_replaced
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store, StoreKind
from kestrel.net.clock import clock
from kestrel.storage.driver import Driver
from kestrel.storage.errors import Failure, StorageError

PATIENCE = 10.0  # Seconds that a store has for its answer, as for any request. So has one that counts as down.
LINGERS = 60.0  # Seconds after the last deletion, or after a store has gone down, for which slow rounds go on.
_MOST_SERVERS = 3  # Of a cluster. Its redirector would hold the request for a missing name, and remember it for hours.

_Place = tuple[int, str, str]  # A store, its marker, and a data server's root if it has those.


class Successors:
    def __init__(self, db: Database, driver: Driver) -> None:
        self._db, self._driver = db, driver
        self._noticed: set[_Place] = set()
        self._found_anything: set[_Place] = set()
        self._clear: set[tuple[int, str | None]] = set()  # Stores and markers whose last look found no notice.
        self._failures: dict[int, StorageError] = {}
        self._looks: dict[tuple[int, str | None], asyncio.Task[None]] = {}
        self._round: asyncio.Task[None] | None = None
        self._heard_at = -inf  # When the last round ended, or should have if this process was paused.
        self._wanted_at = -inf
        self._down: set[int] = set()
        self._outlasts_tokens = False  # A deletion that waits for a round is too late, so rounds must go on.

    def close(self) -> None:
        for task in filter(None, (self._round, *self._looks.values())):
            task.cancel()

    async def ask_ahead(self) -> None:
        """A store that is down may make a round take `PATIENCE`. So one begins then, and not with the next deletion."""
        known, self._down = self._down, set(self._db.grid.down)
        if self._down - known:
            self._wanted_at = time.monotonic()
            self._asking()

    async def require_none(self, store: Store, expires: float) -> None:
        """Before a deletion. While deletions go on, the stores are asked again before any has to wait for that."""
        self._wanted_at = time.monotonic()
        if self._wanted_at - self._heard_at > SEEN_FOR / 2:
            self._asking()
        while time.monotonic() - self._heard_at > SEEN_FOR:
            await asyncio.shield(self._asking())
            self._heed_notices()
            if clock.seconds() > expires:
                self._outlasts_tokens = True
                self._asking()
            _require_alive(expires)
        self._heed_notices()
        if (known := self._db.grid.stores.get(store.id)) and known.marker and not self._is_clear(known):
            await self._ask_again(known)
            _require_alive(expires)

    async def _ask_again(self, store: Store) -> None:
        """It may be new, or have come back since the last round."""
        await asyncio.shield(self._asking_one(store))
        self._heed_notices()
        if not self._is_clear(store):
            error = self._failures.get(store.id)
            message = str(error or f"{store.name} does not say whether another cluster has claimed it.")
            raise StorageError(message, store=store.id, kind=error.kind if error else Failure.TIMEOUT)

    def _is_clear(self, store: Store) -> bool:
        return (store.id, store.marker) in self._clear

    def _asking_one(self, store: Store) -> asyncio.Task[None]:
        if not (task := self._looks.get(key := (store.id, store.marker))) or task.done():
            task = self._looks[key] = asyncio.create_task(self._ask(store), context=Context())
        return task

    async def _ask(self, store: Store) -> None:
        self._failures.pop(store.id, None)
        looks = (self._look(store, (store.id, store.marker or "", server)) for server in _servers(store))
        answered = any(await asyncio.gather(*looks))
        (self._clear.add if answered else self._clear.discard)((store.id, store.marker))

    def _heed_notices(self) -> None:
        for id_, marker, _ in self._noticed:
            if (store := self._db.grid.stores.get(id_)) and store.marker == marker:
                raise StorageError(who_replaced(store), store=None, kind=Failure.BUSY)

    def _asking(self) -> asyncio.Task[None]:
        if not self._round or self._round.done():
            self._round = asyncio.create_task(self._ask_all(), context=Context())
        return self._round

    async def _ask_all(self) -> None:
        began = time.monotonic()
        asked = [
            store
            for store in self._db.grid.stores.values()
            if store.marker and store.in_use and not any(one.covers(clock.wall()) for one in store.downtimes)
        ]
        self._clear &= {(store.id, store.marker) for store in asked}
        await asyncio.gather(*map(self._ask, asked))
        self._heard_at = min(time.monotonic(), began + PATIENCE)
        slow = self._heard_at - began > min(SEEN_FOR, PATIENCE) / 2  # The next deletion would wait for its own.
        self._outlasts_tokens &= slow
        if slow and (self._outlasts_tokens or self._heard_at - self._wanted_at < LINGERS):
            self._round = asyncio.create_task(self._ask_all())

    async def _look(self, store: Store, place: _Place) -> bool:
        """Whether it says that it has no notice."""
        try:
            if not await self._shows_notice(store, place):
                self._noticed.discard(place)
                return True
            self._noticed.add(place)
            await grid_changes.note(self._db, partial(_stand_down, store=store))
        except StorageError as error:
            self._failures[store.id] = error
        except (KestrelError, TimeoutError):
            pass  # The next round tries again.
        return False

    async def _finds(self, store: Store, server: str, name: str) -> bool:
        end = time.monotonic() + PATIENCE
        while True:
            try:
                async with asyncio.timeout(end - time.monotonic()):
                    return bool(await self._driver.describe(store, name, server=server))
            except (StorageError, TimeoutError) as error:
                if time.monotonic() > end + 1:  # This process was paused, which is no silence of the store's.
                    end = time.monotonic() + PATIENCE
                elif isinstance(error, StorageError) and error.kind is Failure.BUSY and time.monotonic() < end - 1:
                    await asyncio.sleep(0.5)
                else:
                    raise

    async def _shows_notice(self, store: Store, place: _Place) -> bool:
        """A store that finds any name shows nothing by finding this one."""
        _, marker, server = place
        find = partial(self._finds, store, server)
        if not await find(notice_for(marker)):
            return False
        if place not in self._found_anything:
            self._noticed.add(place)  # Deletion waits for the other answers.
        if await find(f"{marker}-never-made"):
            self._found_anything.add(place)
            return False
        return await find(notice_for(marker))  # It may have come to its senses in between.


def _require_alive(expires: float) -> None:
    if clock.seconds() > expires:  # The store would refuse the token, and be blamed for that.
        raise StorageError("Its token expired while the stores were asked.", store=None, kind=Failure.BUSY)


def _servers(store: Store) -> list[str]:
    if store.kind is not StoreKind.XROOTD_CLUSTER or not store.marked_at:
        return [""]
    marked = sorted(store.marked_at, key=lambda url: (url in store.unmarked, url))
    return [url.rpartition("/")[0] + "/" for url in marked[:_MOST_SERVERS]]


async def _stand_down(tx: Tx, store: Store) -> None:
    """Unless the marker has changed meanwhile: the notice is then this cluster's own."""
    now = tx.grid.stores.get(store.id)
    if now and now.marker == store.marker and not tx.grid[DELETION_PAUSED]:
        await pausing.pause(tx, who_replaced(store))
