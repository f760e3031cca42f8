"""A store that has lost its mount finds none of its files, and takes new ones that vanish when the mount is back."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from contextvars import Context
from dataclasses import dataclass, field
from functools import partial
from math import inf

from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.markers import SEEN_FOR
from kestrel.model.stores import Store
from kestrel.net.client import LINE
from kestrel.storage.webdav.session import Session

LONGEST_TURN = 0.1  # Seconds for which a caller waits for the shared connection. It then takes one of its own.


@dataclass(slots=True)
class _Line:
    number: int  # Below 0, since the session numbers its own from 1.
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    looked_at: float = 0  # When its last look began.
    connection: int | None = None  # On which that look saw the marker.


def _tell(askers: list[asyncio.Future[None]], look: asyncio.Task[None]) -> None:
    error = None if look.cancelled() else look.exception()
    for asker in askers:
        if asker.done() or look.cancelled():
            asker.cancel()
        elif error:
            asker.set_exception(error)
        else:
            asker.set_result(None)


@dataclass(slots=True)
class _AfterLook:
    look: Callable[[Store], Awaitable[None]]
    store: Store

    async def __aenter__(self) -> None:
        await self.look(self.store)

    async def __aexit__(self, *_: object) -> None:
        pass


class Mounts:
    def __init__(self, session: Session, require_marker: Callable[[Store], Awaitable[None]]) -> None:
        self._session, self._require_marker = session, require_marker
        self._next: dict[tuple[str, str | None], list[asyncio.Future[None]]] = {}  # Those whose look has not begun.
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._seen: dict[tuple[str, str | None], float] = {}  # When the last look that passed began.
        self._lines: defaultdict[tuple[str, str | None], _Line] = defaultdict(lambda: _Line(-1 - len(self._lines)))
        self._looks: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        for look in self._looks:
            look.cancel()

    async def require_lately(self, store: Store) -> None:
        """Before a deletion. A cluster whose markers a restored successor has removed must stop deleting."""
        began = time.monotonic()
        if store.marker and began - self._seen.get((store.url, store.marker), -inf) > SEEN_FOR:
            await self._next_look(store)
            self._seen[store.url, store.marker] = began

    def shown(self, store: Store) -> AbstractAsyncContextManager[None]:
        """Raises unless the store shows its marker, if it has one. Ask one thing at a time inside.

        The marker comes first: afterwards it would pass a mount that returned in between. Where each door has a mount
        of its own, the marker and what follows go over one connection, and so to one door.
        """
        if not store.marker:
            return nullcontext()
        return _AfterLook(self._next_look, store) if trust_in(store).mounts_as_one else self._at_one_door(store)

    @asynccontextmanager
    async def _at_one_door(self, store: Store) -> AsyncIterator[None]:
        """Callers take turns on one connection, and a look there serves all who were waiting when it began."""
        line, asked = self._lines[store.url, store.marker], time.monotonic()
        try:
            async with asyncio.timeout(LONGEST_TURN):
                await line.turn.acquire()
        except TimeoutError:
            pass
        else:
            outer = LINE.set(line.number)
            try:
                connection = self._session.http.connection_of_line(store.url)
                if line.looked_at <= asked or not connection or connection != line.connection:
                    line.connection, line.looked_at = None, time.monotonic()
                    await self._require_marker(store)
                    line.connection = self._session.http.connection_of_line(store.url)
                yield
            finally:
                LINE.reset(outer)
                line.turn.release()
            return
        async with self._session.one_connection(store):
            await self._require_marker(store)
            yield

    def _next_look(self, store: Store) -> asyncio.Future[None]:
        """It serves all who ask before it begins, and goes on if any of them is stopped."""
        if not (askers := self._next.setdefault((store.url, store.marker), [])):
            self._looks.add(look := asyncio.create_task(self._look(store), context=Context()))
            look.add_done_callback(self._looks.discard)
            look.add_done_callback(partial(_tell, askers))
        askers.append(asyncio.get_running_loop().create_future())
        return askers[-1]

    async def _look(self, store: Store) -> None:
        if pause := self._session.gathering():
            await asyncio.sleep(pause)
        async with self._turns[store.url]:
            del self._next[store.url, store.marker]
            await self._require_marker(store)
