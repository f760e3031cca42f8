"""Finds a store that is a folder of another, where nothing in its URL leads to that folder."""

import re
import time
from collections import deque
from collections.abc import Collection

from kestrel.catalogue.people import scopes
from kestrel.decisions.store_habits import is_redirector
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.overlaps import Survey

# What one minute's search of a store may cost, in listings. A site's own tree can have millions of folders.
BUDGET = 500
AT_A_CLUSTER, OF_A_FAILURE, ENTRIES_A_LISTING = 5, 100, 200
WIDEST, DEEPEST = 10_000, 16  # With more folders in hand, it goes down first. Links can make a tree endless.
WHOLE_EVERY = 86400.0  # Seconds from one walk's end to the next. A folder may have been unmounted, or failing.
_OURS = re.compile(r"(.*\.)?[0-9a-f]+")  # The folders that `replica_path` and `dataset_folder` make in a scope's.


class Search(Survey):
    """Walks each store from the top, past Kestrel's own folders. It is slow, so it runs beside the plain survey.

    It goes through the whole tree for each new marker and once a day, and otherwise looks only near the top.
    """

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._walks: dict[int, tuple[set[str], deque[str]]] = {}  # By store: its URL and the markers, and what is left.
        self._walked_at: dict[int, float] = {}

    def _has_more_to_show(self, store: Store) -> bool:
        return super()._has_more_to_show(store) or bool(self._walks[store.id][1])

    async def _markers_at(self, store: Store, wanted: Collection[str], folders: set[str]) -> set[str] | None:
        known = await self._context.db.read(scopes.everything)
        sought, rest = self._walks.get(store.id, (set[str](), None))
        if not sought >= {store.url, *wanted} or not (
            rest or time.monotonic() - self._walked_at[store.id] < WHOLE_EVERY
        ):
            self._walks[store.id] = {store.url, *wanted}, deque([""])
        if self._walks[store.id][1]:
            self._walked_at[store.id] = time.monotonic()
        shown, unread, left = set(), self._walks[store.id][1] or deque([""]), float(BUDGET)
        async with self._turns:
            while unread and left > 0:
                folder = unread.pop() if len(unread) > WIDEST else unread.popleft()
                left -= AT_A_CLUSTER if is_redirector(store) else 1
                try:
                    entries = await self._context.driver.list_folder(store, folder) or []
                except StorageError as error:
                    if not folder:
                        unread.append(folder)
                        return None
                    left -= 0 if error.kind is Failure.DENIED else OF_A_FAILURE
                    continue
                left -= len(entries) / ENTRIES_A_LISTING
                for name in (entry.name for entry in entries if entry.bytes is None):
                    if name in wanted:
                        shown.add(folder + name)
                    elif not (name.startswith(".kestrel-") or (folder[:-1] in known and _OURS.fullmatch(name))):
                        unread += [f"{folder}{name}/"] if folder.count("/") < DEEPEST else []
        return shown
