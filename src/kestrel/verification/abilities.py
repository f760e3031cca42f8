"""Tries whether each store can seal uploads by a move and sync them, so that no operator has to ask for that."""

import asyncio
import logging
import random
import time
from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.decisions.stores.store_habits import needs_trial
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

AGAIN_AFTER = 3600.0  # Seconds. A site may change its configuration.
FIRST_RETRY, AFTER_LAPSE = 2.0, 60.0
AT_ONCE = 16


class Trials:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._due: dict[int, tuple[object, float]] = {}  # By store: what was tried, and when it is again.
        self._failures: dict[int, int] = {}

    async def step(self) -> None:
        known = self._context.db.grid.stores.values()
        await asyncio.gather(*map(self._try, [store for store in known if self._is_due(store)][:AT_ONCE]))

    def _is_due(self, store: Store) -> bool:
        if store.sick or not (needs_trial(store) and store.marker and store.writable(clock.now()) and store.can_delete):
            return False
        now = time.monotonic()
        if store.id not in self._due and store.abilities.tried:
            self._note(store, random.uniform(0, AGAIN_AFTER))
        subject, due = self._due.get(store.id, (None, now))
        return subject != _subject(store) or due <= now

    async def _try(self, store: Store) -> None:
        try:
            found = await self._context.driver.abilities(store)
        except StorageError as error:
            log.info("%s could not be tried for sealing by a move: %s", store.name, error)
            failures = self._failures[store.id] = self._failures.get(store.id, -1) + 1
            self._note(store, min(AGAIN_AFTER, FIRST_RETRY * 2 ** min(failures, 20)))
            return
        if found != store.abilities:
            await grid_changes.note(self._context.db, partial(stores.note_abilities, tried=store, found=found))
        self._failures.pop(store.id, None)
        lapsed = store.syncs_on_request and not found.syncs_on_request  # It may only have been restarted.
        self._note(store, AFTER_LAPSE if lapsed else AGAIN_AFTER)

    def _note(self, store: Store, rest: float) -> None:
        """A tape store is tried less often, since it may archive what is written."""
        self._due[store.id] = _subject(store), time.monotonic() + rest * (24 if store.tape and rest > 60 else 1)


def _subject(store: Store) -> object:
    return store.dialect, store.sync, frozenset(store.marked_at) - frozenset(store.unmarked)
