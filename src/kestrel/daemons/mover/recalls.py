"""Brings files back from tape before they are copied. A request holds one rule's files, which tend to share tapes."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict

from kestrel.catalogue.lifecycle import replicas, transfers
from kestrel.daemons.mover.reviews import files_left
from kestrel.decisions import pacing
from kestrel.decisions.fairness import FairQueue, cost_of, path_of
from kestrel.decisions.routing import Obstacle
from kestrel.decisions.scheduling.flows import Backlog, Flow, OpenTask
from kestrel.decisions.store_habits import habits_of
from kestrel.model.files import ReplicaState
from kestrel.model.settings import RECALLS_AT_ONCE
from kestrel.model.tasks import Later
from kestrel.model.transfers import WHOLE, Ticket
from kestrel.runner.context import Context
from kestrel.runner.wakeups import wait_for
from kestrel.runner.worker import looker, outcome_of
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

REQUEST_FILES = 500
HOLD_SECONDS = 6 * 3600
FIRST_POLL, LONGEST_POLL = 0.1, 30.0
LONGEST_BLINDNESS = 3600.0  # Seconds for which polls may fail before that is told as the files' failure.
LONGEST_OUTAGE, OUTAGE_LOOK = 900.0, 0.5
ENDINGS = 5  # Tries at ending a request, which the store would otherwise count against us until it expires.
WITHDRAWN = Later("Its recall was withdrawn.", delay=0)


def least_pause(age: float) -> float:
    """Between polls at a store that looks up each file. So files that are on disk already are not kept waiting."""
    return min(LONGEST_POLL, max(1.0, age / 4))


class Recalls:
    """Admits requests fairly, while each tape store has room for more."""

    def __init__(self, context: Context, backlog: Backlog) -> None:
        self._context, self._backlog, self._breakers = context, backlog, context.breakers
        self._look = looker(context)
        self._queues: dict[int, FairQueue[Flow]] = defaultdict(FairQueue)
        self._open: dict[int, Counter[int]] = defaultdict(Counter)  # Files, by tape store and account.
        self._running: set[asyncio.Task[None]] = set()
        self.wake = asyncio.Event()

    def offer(self, flow: Flow) -> None:
        if flow.standing and flow.route.tape:
            self._queues[flow.route.sources[0]].add(path_of(flow.standing, flow))
            self.wake.set()

    async def admit(self) -> None:
        most = self._context.db.grid[RECALLS_AT_ONCE]
        for store, queue in self._queues.items():
            counts, passed_over = self._open[store], []
            while queue and counts.total() < most:
                flow = queue.head()
                if not (flow.waiting and flow.standing and _recalls_from(flow, store)):
                    queue.pop()
                elif not pacing.fits(counts[flow.standing.account], counts.total(), most):
                    passed_over.append(path_of(flow.standing, flow))
                    queue.pop()
                else:
                    tickets = self._backlog.take(flow, min(REQUEST_FILES, most // 8))
                    queue.charge(sum(cost_of(ticket.bytes, ticket.size) for ticket in tickets))
                    self._start(store, flow.standing.account, flow, tickets)
            for path in passed_over:
                queue.add(path)

    def _start(self, store: int, account: int, flow: Flow, tickets: list[Ticket]) -> None:
        size = sum(ticket.size for ticket in tickets)

        def ended(task: asyncio.Task[None]) -> None:
            self._running.discard(task)
            self._open[store] -= Counter({account: size})
            self.wake.set()

        self._open[store][account] += size
        self._running.add(task := asyncio.create_task(self._recall(store, flow, tickets)))
        task.add_done_callback(ended)

    async def _recall(self, store: int, flow: Flow, tickets: list[Ticket]) -> None:
        request = _Request(self._context, self._backlog, flow, store)
        later = await outcome_of(self._prepare(request, flow, tickets))
        if tickets:  # They could not be opened.
            await asyncio.sleep(1)
        if later := later or await outcome_of(request.follow()):
            self._breakers.doubt(store)
        request.abandon(later or WITHDRAWN)
        unended = await outcome_of(request.end())
        self._backlog.hand_back(flow, tickets)
        if unended:
            self._running.add(task := asyncio.create_task(_end_later(request)))
            task.add_done_callback(self._running.discard)

    async def _prepare(self, request: "_Request", flow: Flow, tickets: list[Ticket]) -> None:
        """Files that are no longer wanted, or that have reached a disk meanwhile, are not recalled."""
        left = await self._context.db.run(lambda tx: files_left(tx, self._backlog, [(flow, t) for t in tickets]))
        ids = [id_ for ids in left.values() for id_ in ids]
        found = dict(zip(ids, await asyncio.gather(*map(self._look, ids)), strict=True))
        while tickets:
            ticket = tickets.pop()
            if opened := self._backlog.open(flow, ticket, left[ticket.id]):
                for id_ in left[ticket.id]:
                    file = found[id_]
                    there = file.at(request.store, ReplicaState.AVAILABLE) if file and file.bytes else []
                    request.add(opened, id_, file.path(there[0]) if file and there else None)

    def close(self) -> None:
        for task in self._running:
            task.cancel()


async def _end_later(request: "_Request") -> None:
    for attempt in range(ENDINGS):
        await asyncio.sleep(4**attempt)
        if not await outcome_of(request.end()):
            return


def _recalls_from(flow: Flow, store: int) -> bool:
    return flow.alive and flow.route.tape and flow.route.sources == (store,)


class _Request:
    """One stage request. Each file is copied as soon as it is on disk and then released, as the buffer may be small."""

    def __init__(self, context: Context, backlog: Backlog, flow: Flow, store: int) -> None:
        self._context, self._backlog, self._flow, self.store = context, backlog, flow, store
        self._id: str | None = None
        self._awaited: dict[str, list[tuple[OpenTask, int]]] = defaultdict(list)  # By path.
        self._staged: dict[int, str] = {}  # The paths of the files that are on disk and not yet copied.
        self._used: list[str] = []
        self._failing_since: float | None = None
        self._changed = asyncio.Event()

    def add(self, opened: OpenTask, file: int, path: str | None) -> None:
        """Without a path there is nothing to wait for."""
        opened.on_finish, opened.recalled_at = self._finished, self.store
        if path:
            self._awaited[path].append((opened, file))
        else:
            self._backlog.make_ready(opened, file)

    def _finished(self, file: int) -> None:
        if path := self._staged.pop(file, None):
            self._used.append(path)
            self._changed.set()

    async def follow(self) -> None:
        """For as long as it takes. A failed call is only made again, so the files keep their place in the queue."""
        if not self._awaited:
            return
        slow = habits_of(self._context.db.grid.stores[self.store]).slow_tape_api
        id_ = await self._stage()
        began, pause = time.monotonic(), FIRST_POLL
        while self._staged or (self._awaited and await self._still_wanted()):
            self._changed.clear()
            self._backlog.note_use(self._flow)
            released = await self._release(id_)
            arrived = bool(self._awaited) and await self._poll(id_)
            pause = FIRST_POLL if arrived or released else min(LONGEST_POLL, pause * 1.3)
            least = least_pause(time.monotonic() - began) if slow else FIRST_POLL
            await asyncio.sleep(least)
            await wait_for(self._changed, max(0, pause - least))

    async def _still_wanted(self) -> bool:
        """It sits out a short outage of either end."""
        give_up, flow = time.monotonic() + LONGEST_OUTAGE, self._flow
        while flow.alive and flow.route.obstacle is Obstacle.CLOSED and time.monotonic() < give_up:
            if not any(end in self._backlog.grid.down for end in (self.store, flow.key.store)):
                break
            self._backlog.note_use(flow)
            await asyncio.sleep(OUTAGE_LOOK)
        return _recalls_from(flow, self.store)

    async def _release(self, id_: str) -> bool:
        """Returns whether it released any. Those that it could not are tried again with the next."""
        if not (used := list(self._used)):
            return False
        try:
            await self._context.tape.release(self._context.db.grid.stores[self.store], id_, used)
        except StorageError:
            return False
        del self._used[: len(used)]
        return True

    async def _stage(self) -> str:
        tape, stores = self._context.tape, self._context.db.grid.stores
        id_ = self._id = await tape.stage(stores[self.store], list(self._awaited), HOLD_SECONDS)
        tasks = {opened.ticket.id for waiters in self._awaited.values() for opened, _ in waiters}
        for store, earlier in await self._context.db.run(lambda tx: transfers.note_recall(tx, tasks, self.store, id_)):
            # At a shared store, the earlier request may be another mover's, for its own portion of these tasks.
            if store in stores and not stores[store].down and self._backlog.stores.get(self._flow.key.store) == WHOLE:
                with contextlib.suppress(StorageError):  # Its holds then run out by themselves.
                    await tape.forget(stores[store], earlier)
        return id_

    async def _poll(self, id_: str) -> bool:
        store = self._context.db.grid.stores[self.store]
        try:
            states = await self._context.tape.poll(store, id_)
        except StorageError as failure:
            self._note_failed_poll(failure)
            return False
        self._failing_since = None
        if states is None:
            raise Later(f"{store.name} has forgotten the recall.", delay=1)
        ended = [path for path in self._awaited if path in states and (states[path].on_disk or states[path].error)]
        failed = []
        for path in ended:
            for opened, file in self._awaited.pop(path):
                if error := states[path].error:
                    failed.append((file, store.id))
                    self._backlog.finish(
                        opened, file, Later(f"{store.name} cannot recall it: {error}", blamed=store.id)
                    )
                else:
                    self._staged[file] = path
                    self._backlog.make_ready(opened, file)
        if failed:
            await self._context.db.run(lambda tx: replicas.suspect(tx, failed))
        return bool(ended)

    def _note_failed_poll(self, error: StorageError) -> None:
        self._context.breakers.doubt(self.store)
        if self._failing_since is None:
            self._failing_since = time.monotonic()
            log.warning("A recall goes on, though it cannot be followed now: %s", error)
        elif time.monotonic() - self._failing_since > LONGEST_BLINDNESS and not self._staged:
            self._id = None  # So that the rule shows the error. The request stands until a new one has been accepted.
            raise error

    def abandon(self, why: Later) -> None:
        while self._awaited:
            for opened, file in self._awaited.popitem()[1]:
                self._backlog.finish(opened, file, why)

    async def end(self) -> None:
        store = self._context.db.grid.stores[self.store]
        if self._id and not store.down:
            await self._release(self._id)
            await self._context.tape.forget(store, self._id)
