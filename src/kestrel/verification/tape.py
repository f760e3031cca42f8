"""Asks tape stores where files are, many files a request, and recalls single files."""

import asyncio
import time
from functools import partial

from kestrel.catalogue.copies import files
from kestrel.catalogue.queues.stage_requests import Staging
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Later
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.stagings import Stagings

HOLD_SECONDS = 86400
UNASKED_FOR = 900.0  # Seconds, after which a recall's task has ended, or gone to another verifier.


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
    """One request for each replica, however often its task comes back. A store allows only so many to be open.

    All of a process's recalls must go through one of these, since its sweep ends the requests that it does not know.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.stagings = Stagings(context)
        self._requests: dict[int, Staging] = {}  # By incarnation.
        self._asked: dict[int, tuple[float, int, Replica]] = {}  # When, and for which file.

    async def require_on_disk(self, file: File, replica: Replica, locality: Locality) -> None:
        if locality is not Locality.TAPE:
            return
        tape, store, path = self._context.tape, self._context.db.grid.stores[replica.store], file.path(replica)
        self._asked[replica.incarnation] = time.monotonic(), file.id, replica
        if request := self._requests.get(replica.incarnation):
            recall = (await tape.poll(store, request.id) or {}).get(path)
            if not recall or recall.error or recall.on_disk:  # It is forgotten, has failed, or has left the buffer.
                await self.end(replica)
        if replica.incarnation not in self._requests:
            request = await self.stagings.make(store.id, [path], HOLD_SECONDS)
            if self._requests.setdefault(replica.incarnation, request) != request:  # Another task was quicker.
                await self.stagings.end(request)
        raise Later("Its bytes are being recalled from tape.")

    async def end(self, replica: Replica) -> None:
        if request := self._requests.pop(replica.incarnation, None):
            await self.stagings.end(request)

    async def end_needless(self) -> None:
        """Those whose replica another process has seen to, and those that nothing here has asked about for long."""
        since = time.monotonic() - UNASKED_FOR
        self._asked = {key: asked for key, asked in self._asked.items() if key in self._requests or asked[0] > since}
        if open_ := [self._asked[incarnation] for incarnation in self._requests if incarnation in self._asked]:
            found = await self._context.db.peek(lambda tx: files.look(tx, [id_ for _, id_, _ in open_]))
            needless = [one for at, id_, one in open_ if at < since or id_ not in found or not found[id_].still(one)]
            await asyncio.gather(*map(self.end, needless))
