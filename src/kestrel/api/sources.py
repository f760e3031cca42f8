"""Where a reader can get a file, best first."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Iterable
from datetime import UTC, datetime
from functools import lru_cache
from operator import attrgetter

from msgspec import Struct

from kestrel.api.cache_uses import CacheUses
from kestrel.api.call import Call
from kestrel.api.merging import Merged
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.copies.lookups import Listed
from kestrel.decisions.reading import Viewpoints
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.grid import Grid
from kestrel.model.names import Did, replica_path
from kestrel.model.settings import API_URL_LIFE
from kestrel.model.stores import Store
from kestrel.storage.tokens import url_of

AVAILABLE = "available"
# Files worked on before other calls get a turn: about a millisecond's worth.
FILES_A_TURN = 125
SIGNED_A_TURN = 10
_ORDER = attrgetter("order")
_UNAVAILABLE = 1e9  # Added to a rank.
_BY_NAME: Merged[list[Did], lookups.Found] = Merged(lookups.by_name, writes=False, weigh=len)


class Source(Struct, gc=False):
    store: Store
    state: str  # A ReplicaState, or lookups.HIDDEN.
    path: str
    url: str  # Unsigned.
    order: float


async def find(call: Call, names: Iterable[Did]) -> lookups.Found:
    """As in Rucio, unknown names are passed over. It is an error only if no name is known."""
    wanted = list(dict.fromkeys(names))
    found = await _BY_NAME.one(call, wanted)
    if wanted and not (found.files or found.collections):
        raise DataIdentifierNotFound(f"There is no file, dataset or container {wanted[0]}.")
    return found


@lru_cache(maxsize=2)
def _viewpoints(grid: Grid) -> Viewpoints:
    return Viewpoints(grid.stores)


class Chooser:
    """Picks and orders replicas for one reader."""

    def __init__(
        self,
        call: Call,
        where: str | None,
        site: str | None,
        *,
        all_states: bool = False,
        switched_off_too: bool = False,
        signed_for: float | None = None,
    ) -> None:
        self._call, self._where, self._site = call, where, site
        self._all_states, self._switched_off_too, self._signed_for = all_states, switched_off_too, signed_for

    async def pages(self, found: lookups.Found) -> AsyncIterator[list[tuple[Listed, list[Source]]]]:
        async for grid, files in lookups.pages(self._call.context.db, found, with_replicas=True):
            step = SIGNED_A_TURN if self._signed_for else FILES_A_TURN
            for start in range(0, len(files), step):
                yield self.choose(grid, files[start : start + step])
                await asyncio.sleep(0)

    def choose(self, grid: Grid, files: list[Listed]) -> list[tuple[Listed, list[Source]]]:
        allowed = grid.index.everything
        if self._where:
            allowed = grid.index.matching(self._where) or grid.index.checked(self._where)
        rank, now = _viewpoints(grid).ranks(self._site), datetime.now(UTC)
        chosen = []
        for file in files:
            sources = []
            for id_, state, incarnation, path in file.replicas:
                if id_ not in allowed:
                    continue
                store = grid.stores[id_]
                if state == AVAILABLE and (store.in_downtime(now) or not (store.can_read or self._switched_off_too)):
                    state = lookups.HIDDEN
                if store.cache and state == AVAILABLE:
                    self._call.shared(CacheUses).note(file.id)
                if state == AVAILABLE or self._all_states:
                    # Stores that are as good take turns at being first, which spreads the readers of a popular file.
                    order = rank[id_] + random.random() + (0 if state == AVAILABLE else _UNAVAILABLE)
                    if path:
                        sources.append(Source(store, state, path, url_of(store, path), order))
                    else:  # Our own paths need no escaping.
                        path = replica_path(file.scope, file.name, file.id, incarnation)
                        sources.append(Source(store, state, path, store.url + path, order))
            sources.sort(key=_ORDER)
            chosen.append((file, sources))
        return chosen

    def url(self, source: Source) -> str:
        """Only an available replica is ever signed for."""
        if not self._signed_for or source.state != AVAILABLE:
            return source.url
        return signed_for_reading(self._call, source.store, source.path, self._signed_for)


def signed_for_reading(call: Call, store: Store, path: str, seconds: float) -> str:
    expires = time.time() + min(seconds, call.grid[API_URL_LIFE].total_seconds())
    return call.context.signer().signed_url(store, "read", path, expires)
