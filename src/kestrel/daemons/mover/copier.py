"""Drives one copy: commits its path, has the destination pull the file, checks it there, and records the result."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial
from operator import attrgetter

from kestrel.catalogue.copies import replicas
from kestrel.catalogue.copies.replicas import Observation, Verdict
from kestrel.catalogue.queues import space, transfers
from kestrel.catalogue.queues.transfers import NoRoom, Request, Transfer
from kestrel.daemons.mover.flows import Backlog, Opened
from kestrel.daemons.mover.lanes import Copy, Lane
from kestrel.daemons.mover.ledger import Ledger, Mishap, Side
from kestrel.daemons.mover.scheduler import Scheduler
from kestrel.decisions.fairness import cost_of
from kestrel.decisions.pacing import Delay
from kestrel.decisions.routing import route
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.tasks import STUCK_AFTER, Later, Obstructed
from kestrel.model.units import format_size
from kestrel.runner.batcher import Batcher, BatchWork, batched_writes, on_free_files
from kestrel.runner.context import Context
from kestrel.runner.pace import Patience
from kestrel.runner.worker import outcome_of
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.checks import MISSING, fault_of

SMOOTHING = 0.2
AT_THE_DESK = Patience(0.04, 4)  # A copy takes up a place while it waits to begin and to be recorded.
WAIT_FOR_ROOM, LONGEST_WAIT_FOR_ROOM = 0.5, 30.0
SILENT = (Failure.UNREACHABLE, Failure.TIMEOUT)


class _Books:
    """Heavy work has transactions of its own, so that a small rule's are short."""

    def __init__(self, context: Context, delay: Delay) -> None:
        work: BatchWork[Request, Transfer | NoRoom | None] = on_free_files(
            lambda tx, requests: transfers.begin(tx, context.worker, requests), attrgetter("file")
        )

        async def begin(requests: list[Request]) -> Sequence[Transfer | NoRoom | Exception | None]:
            delay.began(began := time.monotonic())
            try:
                return await context.db.run(lambda tx: work(tx, requests))
            finally:
                delay.ended(began, time.monotonic())

        self.begin: Batcher[Request, Transfer | NoRoom | None] = Batcher(begin, AT_THE_DESK)
        record = on_free_files(replicas.record, attrgetter("file"))
        self.record = batched_writes(context.db, record, AT_THE_DESK)


class Copier:
    def __init__(self, context: Context, scheduler: Scheduler, backlog: Backlog, ledger: Ledger) -> None:
        self._context, self._scheduler, self._backlog, self._ledger = context, scheduler, backlog, ledger
        self._quick, self._heavy = _Books(context, scheduler.delay), _Books(context, Delay())
        self._suspect = batched_writes(context.db, replicas.suspect)
        self._wanted: dict[int, dict[int, int]] = {}  # By cache: the files that did not fit, and their sizes.
        self._hopeless: set[int] = set()  # Caches with nothing more to evict.
        self.out_of_room = asyncio.Event()

    def start(self, copy: Copy) -> None:
        copy.task = asyncio.create_task(self._run(copy))

    async def _run(self, copy: Copy) -> None:
        later = await outcome_of(self._move(copy))
        self._scheduler.end(copy)
        self._backlog.finish(copy.opened, copy.file, later)
        for follower in copy.followers:
            self._backlog.make_ready(follower, copy.file)

    async def _move(self, copy: Copy) -> None:
        assert copy.lane
        books = self._heavy if copy.heavy else self._quick
        while transfer := await books.begin(Request(copy.opened.ticket, copy.file, copy.lane.source)):
            if isinstance(transfer, NoRoom):
                raise self._no_room(copy.opened, copy.file, transfer.bytes)
            file, replica, orphaned = transfer
            if not orphaned:
                return await self._copy(copy, file, replica, books)
            self._scheduler.at_desk(copy, False)
            try:
                fault = await fault_of(self._context, file, replica)
            except StorageError as error:
                self._ledger.failed(copy.lane, file.id, Mishap(str(error), Side.DESTINATION))
                if copy.opened.ticket.attempts >= STUCK_AFTER:  # It may lie on a dead server, which a new path avoids.
                    await books.record(Observation(file.id, replica, Verdict.FAULTY))
                raise
            await books.record(Observation(file.id, replica, Verdict.FAULTY if fault else Verdict.GOOD, "adopted"))

    async def _copy(self, copy: Copy, file: File, replica: Replica, books: _Books) -> None:
        flow, grid = copy.opened.flow, self._context.db.grid
        copy.opened.bytes_left -= file.bytes
        if len(sources := file.holders) > 1:
            current = route(grid, file.seen_at, replica.store, sources, flow.standing)
            if not current.tape:
                self._scheduler.choose_source(copy, current.sources, file.bytes)
        lane, began = copy.lane, time.monotonic()
        assert lane
        copy.owed = file.bytes
        lane.meter.owed += file.bytes
        source = file.at(lane.source, ReplicaState.AVAILABLE)[0]
        self._scheduler.at_desk(copy, False)
        try:
            async with asyncio.timeout(None) as copy.deadline:
                mishap = await self._pull(copy, lane, file, source, replica)
        except TimeoutError:
            mishap = Mishap("The copy was stopped.", None)
        copy.deadline = None
        self._scheduler.at_desk(copy, True)
        if mishap:
            self._ledger.failed(lane, file.id, mishap)
        else:
            self._measure(copy, lane, file, began)
        self._scheduler.free_slot(copy)
        if mishap:
            if not copy.unchecked:  # Else it stays open, and the next try checks it as an orphan.
                await books.record(Observation(file.id, replica, Verdict.FAULTY))
            if mishap.suspect:
                await self._suspect((file.id, lane.source))
            blamed = lane.store if mishap.side is Side.DESTINATION else lane.source
            raise Later(mishap.text, blamed=blamed) if mishap.side else Later(mishap.text, delay=0, blamed=blamed)
        arrival = Observation(file.id, replica, Verdict.GOOD, f"from {grid.stores[lane.source].name}")
        asked_at = time.monotonic()
        if not await books.record(arrival):
            raise Later("Another mover took this copy over.", delay=0.25)
        self._backlog.note_present(replica.store, file.id, asked_at)

    async def _pull(self, copy: Copy, lane: Lane, file: File, source: Replica, replica: Replica) -> Mishap | None:
        """Only our own check decides: a copy that is reported as failed may have landed, and the reverse."""
        stores = self._context.db.grid.stores
        origin, destination = stores[source.store], stores[replica.store]
        complaint = None
        try:
            progress = partial(self._progress, copy, lane, time.monotonic())
            await self._context.driver.copy(origin, file.path(source), destination, file.path(replica), progress)
        except StorageError as error:
            if error.store == origin.id:
                side = Side.FILE if error.kind is Failure.MISSING else Side.SOURCE
                return Mishap(str(error), side, suspect=True)
            if error.store == destination.id and error.kind in SILENT:
                return Mishap(str(error), Side.DESTINATION)
            complaint = error
        copy.unchecked = not complaint
        try:
            fault = await fault_of(self._context, file, replica)
        except StorageError as error:
            copy.unchecked &= error.kind in SILENT
            return Mishap(str(complaint or error), Side.DESTINATION)
        copy.unchecked = False
        if not fault:
            return None
        text = str(complaint or f"The copy from {origin.name} to {destination.name} is wrong: {fault}.")
        if complaint and complaint.store == destination.id:
            return Mishap(text, Side.DESTINATION)
        return await self._find_side(file, source, text, claimed_success=not complaint)

    async def _find_side(self, file: File, source: Replica, text: str, *, claimed_success: bool) -> Mishap:
        """Asks the source directly. If it serves us the right bytes, a wrong copy is the destination's fault."""
        grid = self._context.db.grid
        read = file.bytes <= grid[READ_DIRECTLY]
        try:
            fault = await fault_of(self._context, file, source, read=read)
        except StorageError:
            return Mishap(text, Side.SOURCE)
        if fault:
            text = f"The source at {grid.stores[source.store].name} is wrong: {fault}."
            return Mishap(text, Side.FILE if fault == MISSING else Side.SOURCE, suspect=True)
        if read and claimed_success:
            return Mishap(text, Side.DESTINATION)
        return Mishap(text, Side.EITHER, suspect=claimed_success)

    def _progress(self, copy: Copy, lane: Lane, began: float, done: int) -> None:
        copy.heard_at = _advance(copy, lane, done, files=0)
        self._ledger.advanced(lane, copy.heard_at)
        self._scheduler.judge_source(copy, lane, copy.heard_at - began, copy.heard_at)

    def _measure(self, copy: Copy, lane: Lane, file: File, began: float) -> None:
        now = _advance(copy, lane, file.bytes, files=1)
        pace = (now - began) / cost_of(file.bytes)
        lane.pace = pace if lane.pace is None else lane.pace + SMOOTHING * (pace - lane.pace)
        self._ledger.succeeded(lane, file.bytes, now)

    def _no_room(self, opened: Opened, file: int, size: int) -> Later:
        """The flow rests, so that a long backlog is not looked through again and again."""
        store = self._context.db.grid.stores[opened.ticket.store]
        opened.flow.resumes_at = time.monotonic() + WAIT_FOR_ROOM
        if store.cache and size <= (store.capacity or 0):
            self._wanted.setdefault(store.id, {})[file] = size
            self.out_of_room.set()
            if store.id not in self._hopeless:
                return Later(f"{store.name} is making room.", delay=WAIT_FOR_ROOM, blamed=store.id)
        reason = f"{store.name} is full: it has no room for {format_size(size)} more."
        return Obstructed(reason, delay=min(LONGEST_WAIT_FOR_ROOM, 1 + opened.ticket.attempts / 3), blamed=store.id)

    async def make_room(self) -> None:
        wanted, self._wanted = self._wanted, {}
        for store, sizes in wanted.items():
            hopeful = await self._context.db.run(partial(space.make_room, store=store, wanted=sum(sizes.values())))
            (self._hopeless.discard if hopeful else self._hopeless.add)(store)


def _advance(copy: Copy, lane: Lane, done: int, files: int) -> float:
    """Credits the lane with the copy's new bytes, and returns the time."""
    now, gain = time.monotonic(), min(copy.owed, max(0, done - copy.done))
    lane.window.advanced(now, cost_of(gain, files))
    lane.meter.carried(gain, now - lane.heard_at)
    lane.meter.owed -= gain
    for gate in (lane.inlet, lane.outlet):
        gate.reports += 1
        gate.gait.advanced(files, gain)
    copy.owed, copy.done, lane.heard_at = copy.owed - gain, done, now
    return now
