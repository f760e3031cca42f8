"""Finds one storage under two names, by the marker folders that show through both."""

import asyncio
import contextvars
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import combinations
from urllib.parse import urlsplit

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import markers, stores
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

EVERY = 3600.0  # Seconds. A host name can come to lead elsewhere with no change to the grid.
RETRY = 60.0
AT_ONCE = 16

Place = tuple[Store, str]  # A store, and a path under its root.
_Look = asyncio.Task[bool | None]
_looks: dict[object, _Look] = {}  # Under way, by driver and question.
_next_looks: dict[object, _Look] = {}  # Yet to begin.


def ends_with(long: str, short: str) -> bool:
    return f"/{long}".endswith(f"/{short}")


async def one_copy(driver: Driver, first: Place, second: Place) -> bool | None:
    """Whether the two are the same bytes, because one store is another name for a folder of the other.

    Then one path ends with the other, which never happens between two paths that Kestrel wrote. None if it cannot be
    told: only a marker that shows at its own store proves anything by not showing at the other, and only if the
    other has its mount. So it is asked for there both before and after a sign of that. Equal paths are tried both ways,
    since a door that caches folders may not yet show the newer marker.

    The answer is the same for all such paths of two stores, so one look serves all who ask before it begins.
    """
    ways = tuple(
        (outer.id, outer.url, outer.marker or long.partition("/")[0], long.removesuffix(short), inner.url, inner.marker)
        for (outer, long), (inner, short) in ((first, second), (second, first))
        if outer.id != inner.id and ends_with(long, short)
    )
    if not ways:
        return False
    if (key := (driver, ways)) not in _next_looks:
        look = _in_turn(key, _looks.get(key), partial(_look, driver, first, second))
        _next_looks[key] = asyncio.create_task(look, context=contextvars.Context())
    return await asyncio.shield(_next_looks[key])


async def _in_turn(key: object, earlier: _Look | None, look: Callable[[], Awaitable[bool | None]]) -> bool | None:
    try:
        await (asyncio.wait([earlier]) if earlier else asyncio.sleep(0))
    finally:
        _looks[key] = _next_looks.pop(key)
    try:
        return await look()
    finally:
        del _looks[key]


async def _look(driver: Driver, first: Place, second: Place) -> bool | None:
    unknown = apart = False
    for (outer, long), (inner, short) in ((first, second), (second, first)):
        if outer.id != inner.id and ends_with(long, short):
            if inner.marker and await driver.has_folder(inner, inner.marker):
                shows = partial(driver.has_folder, outer, long.removesuffix(short) + inner.marker)
                if await shows():
                    return True
                if await driver.exists(outer, outer.marker or long.partition("/")[0]):
                    if await shows():
                        return True
                    apart = True
            unknown = True
    return None if unknown and not apart else False


class Survey:
    """Looks at every store whenever one is added, moved or switched on.

    Of two that each show the other's marker at their roots, the later is a second name, and is only read. A marker
    that shows only one way may be a copy. Nothing tells that from a store within another, or from a door with an old
    listing. So the two stay in use, and count as one place.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._surveyed: set[tuple[int, str, str | None, bool]] = set()  # The last: for more than a twin may do.
        self._shown: dict[int, set[str]] = {}  # The paths of the markers at each store that has answered.
        self._next = self._next_retry = 0.0
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def step(self) -> None:
        in_use = [store for store in self._context.db.grid.stores.values() if store.in_use]
        known = {(store.id, store.url, store.marker, False) for store in in_use}
        known |= {(one.id, one.url, one.marker, True) for one in in_use if _is_open(one)}
        if not known <= self._surveyed or time.monotonic() > self._next:
            self._shown, self._next = {}, 0.0
            if twins := await self._find_twins(in_use):
                await grid_changes.note(self._context.db, partial(stores.switch_off_twins, twins=twins))
            known = {entry for entry in known if not (entry[3] and any(entry[0] == twin.id for twin, _ in twins))}
            self._next = time.monotonic() + EVERY
        elif time.monotonic() > self._next_retry and await self._find_twins(in_use):
            self._next = 0.0  # The other stores' listings are too old to act on.
        self._surveyed = known

    async def _find_twins(self, in_use: Sequence[Store]) -> list[tuple[Store, Store]]:
        """Asks the stores that have not answered yet. Gives nothing if none of them does now."""
        silent = [store for store in in_use if self._has_more_to_show(store) and not store.down]
        owners = {store.marker: store for store in in_use if store.marker}
        folders = _likely_folders(in_use) if silent else set()
        found = await asyncio.gather(*(self._markers_at(store, owners, folders) for store in silent))
        answers = {store.id: each for store, each in zip(silent, found, strict=True) if each is not None}
        self._shown |= answers
        changes = [(one, _news(one, answers.get(one.id, ()), owners), await self._gone(one)) for one in in_use]
        if changes := [change for change in changes if any(change[1:])]:
            await grid_changes.note(self._context.db, partial(markers.note_others, changes=changes))
        self._next_retry = time.monotonic() + RETRY
        return list(_twins(in_use, self._shown)) if answers else []

    def _has_more_to_show(self, store: Store) -> bool:
        return store.id not in self._shown

    async def _gone(self, store: Store) -> list[str]:
        """The other stores' markers that it has stopped showing, though it has its mount."""
        gone, driver, known = [], self._context.driver, self._context.db.grid.stores
        for path, other in store.shows.items() if store.marker and not store.down else ():
            now = path.rpartition(".kestrel-")[0] + (known[other].marker or "") if other in known else ""
            with suppress(StorageError):
                async with driver.mounted(store):
                    if not now or not (await driver.has_folder(store, path) or await driver.has_folder(store, now)):
                        gone.append(path)
        return gone

    async def _markers_at(self, store: Store, wanted: Collection[str], folders: set[str]) -> set[str] | None:
        """The paths of those at its root, and in as many of the folders as it has. None if it does not answer."""
        shown, unread = set[str](), [""]
        async with self._turns:
            try:
                while unread:
                    folder = unread.pop()
                    names = {entry.name for entry in await self._context.driver.list_folder(store, folder) or ()}
                    shown.update(folder + name for name in names if name in wanted)
                    unread += folders.intersection(f"{folder}{name}/" for name in names)
            except StorageError as error:
                log.warning("%s cannot be compared with the other stores: %s", store.name, error)
                return None
        return shown


def _is_open(store: Store) -> bool:
    return store.can_write or (store.can_delete and not store.draining)


def _likely_folders(in_use: Sequence[Store]) -> set[str]:
    """A store that is a folder of another mostly has that folder at the end of its URL. These lead there."""
    paths = [[part for part in urlsplit(store.url).path.split("/") if part] for store in in_use]
    return {
        "/".join(parts[start:end]) + "/" for parts in paths for start, end in combinations(range(len(parts) + 1), 2)
    }


def _news(store: Store, paths: Iterable[str], owners: Mapping[str, Store]) -> dict[str, int]:
    found = {path: owners[path.rpartition("/")[2]].id for path in paths if path not in store.shows}
    return {path: other for path, other in found.items() if other != store.id}


def _twins(in_use: Sequence[Store], shown: Mapping[int, set[str]]) -> Iterator[tuple[Store, Store]]:
    """Each store that is to give way, with its earlier twin."""
    owners = {store.marker: store for store in in_use}
    for store in filter(_is_open, in_use):
        for other in (owners[path] for path in shown.get(store.id, ()) if path in owners):
            if other.id < store.id and store.marker in shown.get(other.id, ()):
                yield store, other
