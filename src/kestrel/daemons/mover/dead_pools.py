"""Tells a store that serves nothing from one that has lost a pool. Only the first is sick, and slows its links."""

import asyncio

from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import Failure, StorageError

PROMPTLY = 3.0  # Seconds.


def _has_pools(store: Store) -> bool:
    return is_redirector(store) or not trust_in(store).asks_its_disks


class DeadPools:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._served: dict[int, tuple[str, int]] = {}  # By store: the path and size of the last file that came from it.

    def note_served(self, file: File, source: Replica) -> None:
        if file.bytes:
            self._served[source.store] = file.path(source), file.bytes

    async def lacks_only(self, file: File, source: Replica) -> bool:
        """Whether its store serves another file now, and not this one. At tape, asking could start a recall."""
        store, other = self._context.db.grid.stores.get(source.store), self._served.get(source.store)
        if not (store and other) or store.tape or store.down or not _has_pools(store):
            return False
        this = file.path(source), file.bytes
        return (
            other != this
            and await self._serves(store.id, *other) is True
            and await self._serves(store.id, *this) is False
        )

    async def _serves(self, store: int, path: str, size: int) -> bool | None:
        """None if it is too busy to say."""
        try:
            async with asyncio.timeout(PROMPTLY):
                return bool(await self._context.driver.sample(self._context.db.grid.stores[store], path, size))
        except TimeoutError:
            return False
        except StorageError as error:
            return None if error.kind is Failure.BUSY else False
