"""Asks tape stores where files are, many files a request, and recalls single files."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from kestrel.catalogue.copies import files
from kestrel.catalogue.queues.stage_requests import Staging
from kestrel.model.byte_scale import scaled
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.settings import RELOCATE_AFTER
from kestrel.model.tasks import LONGEST_RETRY, Later, Recalling
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality, Recall
from kestrel.verification.stagings import FIRST_HOLD, Stagings, grown

MOST_OPEN = 500  # Requests at one store. dCache allows 5,000, and the movers need theirs.
REQUEST_FILES, MOST_FILES = 500, 2000  # In one request, and in all at one store.
GATHERING = 0.02  # Seconds in which the files of one task ask, which tend to share a cartridge.
LONGEST_TURN = 2.0  # Seconds for which a request waits to be made. Its task's other files are not read meanwhile.
SHORTEST_WAIT, LONGEST_WAIT = 0.5, 30.0  # Seconds between looks at a file. The longest is well within its pin.
LOOKS_A_SECOND = 100  # At the files that have waited for some time.
RETURNS_A_SECOND = 1000  # Of the files for which a store had no room. No drives bring as many.
SLOW_READING = scaled(10_000_000)  # Bytes a second.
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
    path: str
    since: float
    asked_at: float = 0
    polled_at: float = 0
    hold: int = 0  # Seconds for which it is to be pinned.
    lapses: int = 0  # Pins that ran out before it was used.
    failing: bool = False
    has_failed: bool = False  # The store has given up one of its recalls.
    error: str | None = None  # The store's, unless it has only forgotten the request, as in a restart.


def _is_still_there(file: File | None, replica: Replica) -> bool:
    if file and replica.state is ReplicaState.UPLOADING:  # It may have been moved to its final path.
        opened = file.at(replica.store, replica.state)
        return any(replica.incarnation in (one.incarnation, file.sealed(one).incarnation) for one in opened)
    return bool(file and file.still(replica))


class _Request:
    """Its files ask and leave one by one, and share their calls to the store."""

    def __init__(self, context: Context, staging: Staging, size: int) -> None:
        self._context, self.staging, self.left = context, staging, size
        self.state: Batcher[str, Recall | None] = Batcher(self._poll)
        self.release: Batcher[str, None] = Batcher(self._release)

    async def _poll(self, paths: list[str]) -> list[Recall | StorageError | None]:
        try:
            states = await self._context.tape.poll(self._context.db.grid.stores[self.staging.store], self.staging.id)
        except StorageError as error:
            return [error] * len(paths)
        return [(states or {}).get(path) for path in paths]

    async def _release(self, paths: list[str]) -> list[None]:
        store = self._context.db.grid.stores.get(self.staging.store)
        if self.left and store and not store.down:
            with suppress(StorageError):  # Their pins are short.
                await self._context.tape.release(store, self.staging.id, paths)
        return [None] * len(paths)


class SingleRecalls:
    """Each replica is in one request, however often its task comes back. A store allows only so many to be open.

    All of a process's recalls must go through one of these, since its sweep ends the requests that it does not know.
    A store's requests are made one at a time, since nobody can end those that a stopped process had not recorded.
    A recall ends once its file `has_work` no longer, since another process may have done that.
    """

    def __init__(self, context: Context, has_work: Callable[[File], object] = bool) -> None:
        self._context, self._has_work = context, has_work
        self.stagings = Stagings(context)
        self._locality = Localities(context)
        self._requests: dict[int, dict[int, _Request]] = defaultdict(dict)  # By store and incarnation.
        self._open_requests: Counter[int] = Counter()  # By store.
        self._asking: dict[int, dict[int, _Wanted]] = defaultdict(dict)  # Likewise, for the next request.
        self._wanted: dict[int, _Wanted] = {}  # By incarnation.
        self._turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._advanced_at: dict[int, float] = defaultdict(float)  # When a store last had a file that was done with.
        self._line_ends: dict[int, float] = defaultdict(float)  # When the last that was turned away comes back.
        self._owing_since: dict[int, float] = {}  # Since when a store has had requests, and brought no file.
        self.stalled: set[int] = set()  # The stores at which that has lasted too long, until they bring one.

    async def require_on_disk(self, file: File, replica: Replica, locality: Locality) -> None:
        """A file that has arrived keeps others out of the buffer, so its task comes back soon while files arrive."""
        now, open_ = time.monotonic(), self._requests[replica.store]
        if locality is not Locality.TAPE:
            if locality.readable and replica.incarnation in open_:
                self._owing_since[replica.store] = now
                self.stalled.discard(replica.store)
            return
        patience = self._context.db.grid[RELOCATE_AFTER]
        if not open_:
            self._owing_since[replica.store] = now
        elif patience is not None and now - self._owing_since[replica.store] > patience.total_seconds():
            self.stalled.add(replica.store)
        if replica.incarnation not in self._wanted and not self._has_room(replica.store):
            raise self._turned_away(replica.store, now)
        wanted = self._wanted.setdefault(replica.incarnation, _Wanted(file.id, replica, file.path(replica), since=now))
        wanted.asked_at = now
        if replica.incarnation in open_ and now - wanted.polled_at >= min(LONGEST_WAIT, (now - wanted.since) / 4):
            await self._follow(file, wanted, open_[replica.incarnation])
        if replica.incarnation not in open_:
            await self._join(file, wanted)
        if wanted.error:
            raise Later(f"Its bytes could not be recalled from tape: {wanted.error}.", blamed=replica.store)
        quiet = now - max(wanted.since, self._advanced_at[replica.store])
        crowded = min((now - wanted.since) / 4, len(self._wanted) / LOOKS_A_SECOND)
        delay = min(LONGEST_WAIT, max(SHORTEST_WAIT, quiet / 4, crowded))
        why = "Its bytes are being recalled from tape."
        raise Later(why) if wanted.failing else Recalling(why, delay=delay)

    def _turned_away(self, store: int, now: float) -> Recalling:
        """They come back one after another, however many they are, and cost nothing meanwhile."""
        self._line_ends[store] = end = min(max(self._line_ends[store], now) + 1 / RETURNS_A_SECOND, now + LONGEST_RETRY)
        return Recalling("Its recall from tape waits for its turn.", delay=max(SHORTEST_WAIT, end - now))

    def would_not_ask(self, replica: Replica) -> bool:
        """Whether its recall has begun, or cannot now."""
        open_ = self._requests.get(replica.store)
        return bool(open_ and (replica.incarnation in open_ or not self._has_room(replica.store)))

    def is_under_way(self, replica: Replica) -> bool:
        return replica.incarnation in self._requests[replica.store]

    def has_failed(self, replica: Replica) -> bool:
        return (wanted := self._wanted.get(replica.incarnation)) is not None and wanted.has_failed

    async def _follow(self, file: File, wanted: _Wanted, request: _Request) -> None:
        """It leaves a request that is forgotten or has failed it, or if it has left the buffer again."""
        recall, replica = await request.state(wanted.path), wanted.replica
        wanted.polled_at, wanted.failing = time.monotonic(), not recall or bool(recall.error)
        wanted.error = recall.error if recall else None
        wanted.has_failed |= bool(wanted.error)
        lapsed = recall is not None and recall.on_disk and await self._locality(file, replica) is Locality.TAPE
        if wanted.failing or lapsed:
            wanted.lapses += lapsed
            await self._leave(replica, wanted.path)

    async def _join(self, file: File, wanted: _Wanted) -> None:
        store, incarnation = wanted.replica.store, wanted.replica.incarnation
        open_, asking, turn = self._requests[store], self._asking[store], self._turns[store]
        wanted.hold = grown(FIRST_HOLD + file.bytes // SLOW_READING, wanted.lapses)
        if not self._has_room(store):
            return
        asking[incarnation] = wanted
        try:
            async with asyncio.timeout(LONGEST_TURN) as waiting, turn:
                waiting.reschedule(None)
                if incarnation not in open_ and self._has_room(store):
                    await asyncio.sleep(GATHERING)
                    company = {key: one for key, one in asking.items() if key not in open_}
                    most = self._context.tape.most_files(self._context.db.grid.stores[store]) or REQUEST_FILES
                    await self._make(store, [*({incarnation: wanted} | company).values()][: min(most, REQUEST_FILES)])
        except TimeoutError:
            raise Recalling("Its recall from tape waits for its turn.", delay=SHORTEST_WAIT) from None
        finally:
            asking.pop(incarnation, None)

    def _has_room(self, store: int) -> bool:
        open_ = self._requests[store]
        return len(open_) < MOST_FILES and self._open_requests[store] < MOST_OPEN

    async def _make(self, store: int, group: list[_Wanted]) -> None:
        paths = list(dict.fromkeys(one.path for one in group))
        staging = await self.stagings.make(store, paths, max(one.hold for one in group))
        request = _Request(self._context, staging, len(group))
        self._open_requests[store] += 1
        for one in group:
            self._requests[store][one.replica.incarnation] = request
            self._wanted[one.replica.incarnation] = one

    async def end(self, replica: Replica) -> None:
        if wanted := self._wanted.pop(replica.incarnation, None):
            self._advanced_at[replica.store] = time.monotonic()
            await self._leave(replica, wanted.path)

    async def _leave(self, replica: Replica, path: str) -> None:
        if request := self._requests[replica.store].pop(replica.incarnation, None):
            request.left -= 1
            self._open_requests[replica.store] -= not request.left
            await (request.release(path) if request.left else self.stagings.end(request.staging))

    async def end_needless(self) -> None:
        """Those whose work another process has seen to, and those that nothing here has asked about for long."""
        since = time.monotonic() - UNASKED_FOR
        needless = [one for one in self._wanted.values() if one.asked_at < since]
        if open_ := [one for key, one in self._wanted.items() if key in self._requests[one.replica.store]]:
            found = await self._context.db.peek(lambda tx: files.look(tx, [one.file for one in open_]))
            busy = {id_: file for id_, file in found.items() if self._has_work(file)}
            needless += [one for one in open_ if not _is_still_there(busy.get(one.file), one.replica)]
        await asyncio.gather(*(self.end(one.replica) for one in needless))
