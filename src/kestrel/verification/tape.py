"""Asks tape stores where files are, many files a request."""

from functools import partial

from kestrel.model.files import File, Replica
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
