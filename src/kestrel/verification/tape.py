"""Asks tape stores where files are, many files a request, and recalls single files."""

import asyncio
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

from kestrel.catalogue.copies import files
from kestrel.catalogue.queues.stage_requests import Staging
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.tasks import Later
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.stagings import FIRST_HOLD, Stagings, grown

MOST_OPEN = 500  # Requests at one store. dCache allows 5,000, and the movers need theirs.
LONGEST_TURN = 2.0  # Seconds for which a request waits to be made. Its task's other files are not read meanwhile.
SHORTEST_WAIT, LONGEST_WAIT = 0.5, 30.0  # Seconds between looks at a file. The longest is well within its pin.
LOOKS_A_SECOND = 100  # At the files that one store is recalling.
SLOW_READING = 10_000_000  # Bytes a second.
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


@dataclass
class _Wanted:
    file: int
    replica: Replica
    since: float
    asked_at: float = 0
    polled_at: float = 0
    lapses: int = 0  # Pins that ran out before it was used.
    failing: bool = False
    has_failed: bool = False  # The store has given up one of its recalls.
    error: str | None = None  # The store's, unless it has only forgotten the request, as in a restart.


def _is_still_there(file: File | None, replica: Replica) -> bool:
    if file and replica.state is ReplicaState.UPLOADING:  # It may have been moved to its final path.
        opened = file.at(replica.store, replica.state)
        return any(replica.incarnation in (one.incarnation, file.sealed(one).incarnation) for one in opened)
    return bool(file and file.still(replica))


class SingleRecalls:
    """One request for each replica, however often its task comes back. A store allows only so many to be open.

    All of a process's recalls must go through one of these, since its sweep ends the requests that it does not know.
    A store's requests are made one at a time, since nobody can end those that a stopped process had not recorded.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.stagings = Stagings(context)
        self._locality = Localities(context)
        self._requests: dict[int, dict[int, Staging]] = defaultdict(dict)  # By store and incarnation.
        self._wanted: dict[int, _Wanted] = {}  # By incarnation.
        self._turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._advanced_at: dict[int, float] = defaultdict(float)  # When a store last had a file that was done with.

    async def require_on_disk(self, file: File, replica: Replica, locality: Locality) -> None:
        """A file that has arrived keeps others out of the buffer, so its task comes back soon while files arrive."""
        if locality is not Locality.TAPE:
            return
        now, open_ = time.monotonic(), self._requests[replica.store]
        wanted = self._wanted.setdefault(replica.incarnation, _Wanted(file.id, replica, since=now))
        wanted.asked_at = now
        if replica.incarnation in open_ and now - wanted.polled_at >= min(LONGEST_WAIT, (now - wanted.since) / 4):
            await self._follow(file, wanted, open_[replica.incarnation])
        if replica.incarnation not in open_:
            await self._make(file, wanted)
        if wanted.error:
            raise Later(f"Its bytes could not be recalled from tape: {wanted.error}.", blamed=replica.store)
        quiet = now - max(wanted.since, self._advanced_at[replica.store])
        delay = min(LONGEST_WAIT, max(SHORTEST_WAIT, quiet / 4, len(open_) / LOOKS_A_SECOND))
        raise Later("Its bytes are being recalled from tape.", delay=None if wanted.failing else delay)

    def has_failed(self, replica: Replica) -> bool:
        return (wanted := self._wanted.get(replica.incarnation)) is not None and wanted.has_failed

    async def _follow(self, file: File, wanted: _Wanted, request: Staging) -> None:
        """Ends a request that is forgotten, has failed, or whose file has left the buffer again."""
        store, replica = self._context.db.grid.stores[request.store], wanted.replica
        recall = (await self._context.tape.poll(store, request.id) or {}).get(file.path(replica))
        wanted.polled_at, wanted.failing = time.monotonic(), not recall or bool(recall.error)
        wanted.error = recall.error if recall else None
        wanted.has_failed |= bool(wanted.error)
        lapsed = recall is not None and recall.on_disk and await self._locality(file, replica) is Locality.TAPE
        if wanted.failing or lapsed:
            wanted.lapses += lapsed
            await self._end_request(replica)

    async def _make(self, file: File, wanted: _Wanted) -> None:
        store, incarnation = wanted.replica.store, wanted.replica.incarnation
        open_, turn = self._requests[store], self._turns[store]
        try:
            async with asyncio.timeout(LONGEST_TURN):
                await turn.acquire()
        except TimeoutError:
            raise Later("Its recall from tape waits for its turn.", delay=SHORTEST_WAIT) from None
        try:
            if incarnation in open_:  # Another task was quicker.
                return
            if len(open_) >= MOST_OPEN:
                raise Later("Its recall from tape waits for others to end.", delay=LONGEST_WAIT)
            hold = grown(FIRST_HOLD + file.bytes // SLOW_READING, wanted.lapses)
            open_[incarnation] = await self.stagings.make(store, [file.path(wanted.replica)], hold)
            self._wanted[incarnation] = wanted
        finally:
            turn.release()

    async def end(self, replica: Replica) -> None:
        if self._wanted.pop(replica.incarnation, None):
            self._advanced_at[replica.store] = time.monotonic()
        await self._end_request(replica)

    async def _end_request(self, replica: Replica) -> None:
        if request := self._requests[replica.store].pop(replica.incarnation, None):
            await self.stagings.end(request)

    async def end_needless(self) -> None:
        """Those whose replica another process has seen to, and those that nothing here has asked about for long."""
        since = time.monotonic() - UNASKED_FOR
        needless = [one for one in self._wanted.values() if one.asked_at < since]
        if open_ := [one for key, one in self._wanted.items() if key in self._requests[one.replica.store]]:
            found = await self._context.db.peek(lambda tx: files.look(tx, [one.file for one in open_]))
            needless += [one for one in open_ if not _is_still_there(found.get(one.file), one.replica)]
        await asyncio.gather(*(self.end(one.replica) for one in needless))
