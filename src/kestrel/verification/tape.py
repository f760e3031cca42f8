"""Asks tape stores where files are, many files a request, and recalls single files."""

from contextlib import suppress
from functools import partial

from kestrel.model.files import File, Replica
from kestrel.model.tasks import Later
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality


class Localities:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._batchers: dict[int, Batcher[str, Locality]] = {}

    async def __call__(self, file: File, replica: Replica) -> Locality:
        if replica.store not in self._batchers:
            self._batchers[replica.store] = Batcher(partial(self._ask, replica.store))
        return await self._batchers[replica.store](file.path(replica))

    async def _ask(self, store: int, paths: list[str]) -> list[Locality | StorageError]:
        try:
            found = await self._context.tape.localities(self._context.db.grid.stores[store], paths)
        except StorageError as error:
            return [error] * len(paths)
        return [found[path] for path in paths]


class SingleRecalls:
    """One request for each replica, however often its task comes back. A store allows only so many to be open."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._requests: dict[int, str] = {}  # By incarnation.

    async def require_on_disk(self, file: File, replica: Replica, locality: Locality) -> None:
        if locality is not Locality.TAPE:
            return
        tape, store, path = self._context.tape, self._context.db.grid.stores[replica.store], file.path(replica)
        if request := self._requests.get(replica.incarnation):
            recall = (await tape.poll(store, request) or {}).get(path)
            if not recall or recall.error or recall.on_disk:  # It is forgotten, has failed, or has left the buffer.
                await self.end(replica)
        if replica.incarnation not in self._requests:
            self._requests[replica.incarnation] = await tape.stage(store, [path])
        raise Later("Its bytes are being recalled from tape.")

    async def end(self, replica: Replica) -> None:
        if request := self._requests.pop(replica.incarnation, None):
            with suppress(StorageError):  # It then runs out by itself.
                await self._context.tape.forget(self._context.db.grid.stores[replica.store], request)
