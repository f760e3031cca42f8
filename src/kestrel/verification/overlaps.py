"""Finds one storage under two names, by the marker folders that show through both."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from urllib.parse import urlsplit

from kestrel.catalogue.grid import stores
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver
from kestrel.storage.errors import StorageError

EVERY = 3600.0  # Seconds. A host name can come to lead elsewhere with no change to the grid.
RETRY = 60.0
AT_ONCE = 16

Place = tuple[Store, str]  # A store, and a path under its root.


async def one_copy(driver: Driver, first: Place, second: Place) -> bool | None:
    """Whether the two are the same bytes, because one store is another name for a folder of the other.

    Then one path ends with the other, which never happens between two paths that Kestrel wrote. None if it cannot be
    told: only a marker that shows at its own store proves anything by not showing at the other.
    """
    answer: bool | None = False
    for (outer, long), (inner, short) in ((first, second), (second, first)):
        if outer.id != inner.id and f"/{long}".endswith(f"/{short}"):
            if inner.marker and await driver.has_folder(inner, inner.marker):
                return await driver.has_folder(outer, long.removesuffix(short) + inner.marker)
            answer = None
    return answer


class Survey:
    """Lists every store's root whenever a store is added, moved or switched on, and switches off second names."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._surveyed: set[tuple[int, str, str | None]] = set()
        self._next = 0.0
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def step(self) -> None:
        in_use = [s for s in self._context.db.grid.stores.values() if s.can_read or s.can_write or s.can_delete]
        known = {(store.id, store.url, store.marker) for store in in_use}
        if not known <= self._surveyed or time.monotonic() > self._next:
            found = await asyncio.gather(*map(self._root_of, in_use))
            roots = {store.id: names for store, names in zip(in_use, found, strict=True) if names is not None}
            twins = [*_twins(in_use, roots), *await self._nested(in_use, roots)]
            if twins:
                await self._context.db.run(partial(stores.switch_off_twins, twins=twins))
            known = {entry for entry in known if all(entry[0] != twin.id for twin, _ in twins)}
            self._next = time.monotonic() + (EVERY if len(roots) == len(in_use) else RETRY)
        self._surveyed = known

    async def _root_of(self, store: Store) -> set[str] | None:
        if not store.down:
            async with self._turns:
                with suppress(StorageError):
                    return {entry.name for entry in await self._context.driver.list_folder(store, "") or ()}
        return None

    async def _nested(self, in_use: Sequence[Store], roots: Mapping[int, set[str]]) -> list[tuple[Store, Store]]:
        """A store that is a folder of another mostly has that folder at the end of its URL."""
        tails = defaultdict(list)
        for store in in_use:
            parts = urlsplit(store.url).path.split("/")
            for start, part in enumerate(parts):
                if part and store.marker:
                    tails[part].append((store, "/".join(parts[start:]) + store.marker))
        found = []
        for outer in in_use:
            for inner, path in (tail for name in roots.get(outer.id, ()) for tail in tails.get(name, ())):
                with suppress(StorageError):
                    if inner is not outer and await self._context.driver.has_folder(outer, path):
                        found.append((inner, outer) if inner.id > outer.id else (outer, inner))
        return found


def _twins(in_use: Sequence[Store], roots: Mapping[int, set[str]]) -> Iterator[tuple[Store, Store]]:
    """Each store that is to give way, with the one whose root it shows: the later, unless one lacks its own marker."""
    owners = {store.marker: store for store in in_use if store.marker in roots.get(store.id, ())}
    for store in in_use:
        for other in (owners[name] for name in roots.get(store.id, ()) if name in owners):
            if other.id < store.id or store.marker not in owners:
                yield store, other
