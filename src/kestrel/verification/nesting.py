"""Finds a store that is a folder of another, where nothing in its URL leads to that folder."""

import asyncio
import logging
import re
import time
from collections import deque
from collections.abc import Collection, Container, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.catalogue.people import scopes
from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.decisions.stores.store_kinds import may_hold, may_share_a_site
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.overlaps import Survey

log = logging.getLogger(__name__)

# What one minute's search of a store may cost, in listings. A site's own tree can have millions of folders.
BUDGET = 500
AT_A_CLUSTER, OF_A_FAILURE, ENTRIES_A_LISTING = 5, 100, 200
WIDEST = 10_000  # With more folders in hand, it goes down first.
SUSPECT_DEPTH = 16  # From here on, a folder that lists the same as one above it is taken for a loop of links.
WHOLE_EVERY = 86400.0  # Seconds from one walk's end to the next. A folder may have been unmounted, or failing.
_OF_THE_FILE_SYSTEM = "/lost+found/"  # At each mount point, and closed to all but root, so no store serves from it.
_OURS = re.compile(r"(.*\.)?[0-9a-f]+")  # The folders that `replica_path` and `dataset_folder` make in a scope's.


class _Folder(NamedTuple):
    path: str
    above: tuple[int, ...] = ()  # A hash of each listing on the way to it.


@dataclass
class _Walk:
    sought: set[str]  # The store's URL, and the markers.
    thorough: bool  # It is to end a doubt, and so passes over no folder that could be a site's.
    unread: deque[_Folder] = field(default_factory=lambda: deque([_Folder("")]))
    failed: list[_Folder] = field(default_factory=list)
    missed: set[int] = field(default_factory=set)  # Stores that did not show their own markers while it went on.
    found: set[str] = field(default_factory=set)  # Markers.
    at: float = field(default_factory=time.monotonic)  # Its last step.


class Search(Survey):
    """Walks each store from the top, past Kestrel's own folders. It is slow, so it runs beside the plain survey.

    It goes through the whole tree for each new marker, for each that was away meanwhile, and once a day.
    Otherwise it looks only near the top, and at the folders that have failed.
    A new store is one place with each that it may lie within or hold, until the walks of both have ended.
    Those also go into folders that are only named as Kestrel's are, and do not end while one is denied.
    """

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._walks: dict[int, _Walk] = {}  # By store.

    def _has_more_to_show(self, store: Store) -> bool:
        walk = self._walks.get(store.id)
        return super()._has_more_to_show(store) or not walk or bool(walk.unread or walk.failed)

    async def _find_twins(self, in_use: Sequence[Store]) -> list[tuple[Store, Store]]:
        """Only a marker that shows at its own store, before and after, proves anything by not showing at another."""
        began, walking = time.monotonic(), any(self._has_more_to_show(one) and not one.down for one in in_use)
        awaited = {id_ for walk in self._walks.values() for id_ in walk.missed}
        asked = [store for store in in_use if store.marker and (walking or store.id in awaited)]
        away = await self._away(asked)
        twins = await super()._find_twins(in_use)
        away |= await self._away(asked) if walking else {}
        for store in in_use:
            if walk := self._walks.get(store.id):
                if walk.at >= began:  # Other sites' wait for the daily walk. Among many, one is always returning.
                    walk.missed.update(id_ for id_, other in away.items() if may_share_a_site(store, other))
                if not walk.unread and walk.missed - away.keys():
                    del self._walks[store.id]
        present = {store.id: store for store in in_use if store.marker and store.id not in away}
        pairs = ((one, present[id_]) for one in present.values() for id_ in one.unsearched if id_ in present)
        if settled := [pair for pair in pairs if self._has_told(*pair) and self._has_told(*pair[::-1])]:
            await grid_changes.note(self._context.db, partial(stores.note_searched, pairs=settled))
        return twins

    def _has_told(self, outer: Store, inner: Store) -> bool:
        """Whether the one lies within the other. A find counts once it is on record."""
        if outer.overlaps(inner) or not may_hold(outer, inner):
            return True
        if not (walk := self._walks.get(outer.id)) or walk.unread or walk.failed or not walk.thorough:
            return False
        sought = walk.sought >= {outer.url, outer.marker, inner.marker} and not walk.missed & {outer.id, inner.id}
        return sought and inner.marker not in walk.found

    def _may_hold_a_new_store(self, store: Store) -> bool:
        others = (one for one in self._context.db.grid.stores.values() if one.in_use and not store.overlaps(one))
        return any(store.may_overlap(one) and may_hold(store, one) for one in others)

    async def _away(self, asked: Sequence[Store]) -> dict[int, Store]:
        async def shows(store: Store) -> bool:
            with suppress(StorageError):
                async with self._turns:
                    return not store.down and await self._context.driver.has_folder(store, store.marker or "")
            return False

        shown = await asyncio.gather(*map(shows, asked))
        return {store.id: store for store, there in zip(asked, shown, strict=True) if not there}

    async def _markers_at(self, store: Store, wanted: Collection[str], folders: set[str]) -> set[str] | None:
        known = await self._context.db.read(scopes.everything)
        walk, sought = self._walks.get(store.id), {store.url, *wanted}
        doubted = self._may_hold_a_new_store(store)
        serves = walk and walk.sought >= sought and walk.thorough >= doubted
        if not (walk and serves and (walk.unread or time.monotonic() - walk.at < WHOLE_EVERY)):
            walk = self._walks[store.id] = _Walk(sought, doubted)
        walk.thorough = doubted
        if not walk.unread and walk.failed:
            unread, walk.failed = deque(walk.failed), []
            shown = await self._walk(store, wanted, known, unread, walk.failed)
            walk.failed[:0] = unread
            return shown
        if walk.unread:
            walk.at = time.monotonic()
        return await self._walk(store, wanted, known, walk.unread or deque([_Folder("")]), walk.failed)

    async def _walk(
        self,
        store: Store,
        wanted: Collection[str],
        known: Container[str],
        unread: deque[_Folder],
        failed: list[_Folder],
    ) -> set[str] | None:
        shown, left, thorough = set(), float(BUDGET), self._walks[store.id].thorough
        async with self._turns:
            while unread and left > 0:
                path, above = folder = unread.pop() if len(unread) > WIDEST else unread.popleft()
                left -= AT_A_CLUSTER if is_redirector(store) else 1
                try:
                    entries = await self._context.driver.list_folder(store, path) or []
                except StorageError as error:
                    if not path:
                        unread.append(folder)
                        return None
                    if error.kind is not Failure.DENIED:
                        left -= OF_A_FAILURE
                        failed.append(folder)
                    elif thorough and not f"/{path}".endswith(_OF_THE_FILE_SYSTEM):
                        log.warning("%s denies the listing of %s, where another store may lie", store.name, path)
                        failed.append(folder)
                    continue
                left -= len(entries) / ENTRIES_A_LISTING
                listing = hash(frozenset(entries))
                looping = len(above) >= SUSPECT_DEPTH and listing in above
                for name in (entry.name for entry in entries if entry.bytes is None):
                    if name in wanted:
                        shown.add(path + name)
                        self._walks[store.id].found.add(name)
                    elif looping or name.startswith(".kestrel-"):
                        continue
                    elif thorough or not (path[:-1] in known and _OURS.fullmatch(name)):
                        unread.append(_Folder(f"{path}{name}/", (*above, listing)))
        return shown
