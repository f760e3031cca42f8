"""Finds a store that is a folder of another, where nothing in its URL leads to that folder."""

import re
from collections import deque
from collections.abc import Container

from kestrel.catalogue.people import scopes
from kestrel.decisions.store_habits import is_redirector
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.overlaps import Survey

# What one search of a store may cost, in listings. A site's own tree can have millions of folders.
BUDGET = 500
AT_A_CLUSTER, OF_A_FAILURE, ENTRIES_A_LISTING = 5, 100, 200
_OURS = re.compile(r"(.*\.)?[0-9a-f]+")  # The folders that `replica_path` and `dataset_folder` make in a scope's.


class Search(Survey):
    """Walks each store from the top, past Kestrel's own folders. It is slow, so it runs beside the plain survey."""

    async def _markers_at(self, store: Store, wanted: Container[str], folders: set[str]) -> set[str] | None:
        known = await self._context.db.read(scopes.everything)
        shown, unread, left = set(), deque([""]), float(BUDGET)
        async with self._turns:
            while unread and left > 0:
                folder = unread.popleft()
                left -= AT_A_CLUSTER if is_redirector(store) else 1
                try:
                    entries = await self._context.driver.list_folder(store, folder) or []
                except StorageError as error:
                    if not folder:
                        return None
                    left -= 0 if error.kind is Failure.DENIED else OF_A_FAILURE
                    continue
                left -= len(entries) / ENTRIES_A_LISTING
                for name in (entry.name for entry in entries if entry.bytes is None):
                    if name in wanted:
                        shown.add(folder + name)
                    elif not (name.startswith(".kestrel-") or (folder[:-1] in known and _OURS.fullmatch(name))):
                        unread.append(f"{folder}{name}/")
        return shown
