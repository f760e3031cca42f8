"""Drives one copy: commits its path, has the destination pull the file, checks it there, and records the result."""

import asyncio
import random
import time
from collections.abc import Iterable
from datetime import datetime
from functools import partial

from kestrel.catalogue.lifecycle import replicas, transfers
from kestrel.catalogue.lifecycle.transfers import Capped, Ending, NoRoom
from kestrel.daemons.mover import room, strays
from kestrel.daemons.mover.archive_hints import ArchiveHints
from kestrel.daemons.mover.dead_pools import DeadPools
from kestrel.daemons.mover.outcomes import Mishap, Outcomes, Side, counts_for
from kestrel.daemons.mover.source_readings import SourceReadings
from kestrel.daemons.mover.writer import Writer
from kestrel.decisions.files.transitions import SENT_WITHIN
from kestrel.decisions.scheduling import headway
from kestrel.decisions.scheduling.lanes import Copy
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.decisions.stores.store_habits import habits_of, is_asked_to_sync
from kestrel.decisions.traffic.routing import Obstacle
from kestrel.decisions.uploads import saving
from kestrel.model.files import File, Replica
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.tasks import LONGEST_RETRY, STUCK_AFTER, UNFIT, Later, Obstructed
from kestrel.net.clock import clock
from kestrel.runner.batcher import Batcher, batched_writes
from kestrel.runner.context import Context
from kestrel.runner.worker import BUSY_REST, looker, outcome_of
from kestrel.storage.busy import waiting_at_most
from kestrel.storage.driver import Facts, Permit, Sums
from kestrel.storage.errors import Failure, NoServerWithRoom, Spoilt, StorageError, TooSmall
from kestrel.verification.checks import MISSING, facts_of, fault_in, fault_of
from kestrel.verification.md5s import Md5s
from kestrel.verification.syncing import try_to_sync

SILENT = (Failure.UNREACHABLE, Failure.TIMEOUT)
SPOILT = "checksum mismatch"  # The words of a destination that has had all the bytes, and checks them itself.
LOOK_FOR = 2.0  # Seconds that a store is given to say what a failed copy has left.
MOST_DOUBTED = 100_000  # Sources. Forgetting one only has it read once more before it is cleared.
DEADLY, FIRST_REST = 5, 10.0  # Movers that found a copy cut short, as if it ended them, and its rest in seconds.


class Copier:
    def __init__(
        self, context: Context, scheduler: Scheduler, writer: Writer, outcomes: Outcomes, space: room.Room
    ) -> None:
        self._context, self._scheduler, self._writer = context, scheduler, writer
        self._outcomes, self._room = outcomes, space
        self._suspect = batched_writes(context.db, replicas.suspect)
        self._found_cut: Batcher[tuple[int, int], int] = batched_writes(
            context.db, lambda tx, cuts: transfers.note_cut(tx, context.worker, cuts)
        )
        self._doubted: dict[tuple[int, int], datetime | None] = {}  # By task and source: its last reading by then.
        self._came_from: dict[int, int] = {}  # For attempts that may have been left open.
        self._md5s, self._look = Md5s(context), looker(context)
        self._hints = ArchiveHints(context)
        self._pools = DeadPools(context)
        self._readings = SourceReadings(context)
        self._tasks: dict[Copy, asyncio.Task[None]] = {}
        self._parked: dict[Copy, asyncio.Future[None]] = {}
        self._talking: set[Copy] = set()  # To stores. Only these can be stopped.

    def begin(self, copy: Copy) -> None:
        self._tasks[copy] = asyncio.create_task(self._run(copy))

    def resume(self, copies: Iterable[Copy]) -> None:
        for copy in copies:
            self._parked.pop(copy).set_result(None)

    def stop(self, copies: Iterable[Copy]) -> None:
        for copy in copies:
            if copy in self._talking:
                self._talking.remove(copy)
                self._tasks[copy].cancel()

    def close(self) -> None:
        self._readings.close()
        for task in self._tasks.values():
            task.cancel()

    async def _run(self, copy: Copy) -> None:
        self._scheduler.end(copy, await outcome_of(self._move(copy)))
        del self._tasks[copy]

    async def _move(self, copy: Copy) -> None:
        copy.not_after = clock.seconds() + SENT_WITHIN.total_seconds()
        while transfer := await self._writer.begin(copy):
            self._scheduler.answered(copy)
            if isinstance(transfer, Capped):
                return self._scheduler.capped(copy, time.monotonic(), transfer.seconds)
            if isinstance(transfer, NoRoom):
                self._scheduler.turned_away(copy, time.monotonic(), room.WAIT, briefly=False)
                self._scheduler.release(copy)
                later = await self._room.ask(copy.task.ticket, copy.file, transfer.bytes)
                self._scheduler.turned_away(
                    copy, time.monotonic(), room.WAIT, briefly=not isinstance(later, Obstructed)
                )
                raise later
            file, replica, orphaned = transfer
            if not orphaned:
                return await self._copy(copy, file, replica)
            await self._adopt(copy, file, replica)

    async def _adopt(self, copy: Copy, file: File, replica: Replica) -> None:
        try:
            # Its sync may have failed. And a client may be waiting, while a redirector takes seconds to deny a path.
            fault = saving.was_to_save(file, replica) or await self._fault_of_orphan(file, replica)
        except StorageError as error:
            if error.kind is Failure.BUSY:
                raise
            self._blame(copy, Mishap(str(error), Side.DESTINATION))
            if copy.task.ticket.attempts >= STUCK_AFTER:  # It may lie on a dead server, which a new path avoids.
                await self._record(copy, replica, Ending.FAILED, str(error))
            raise
        if isinstance(fault, str):
            await self._record(copy, replica, Ending.FAILED, f"A copy that was left unfinished is wrong: {fault}.")
        elif fault:
            await self._record(copy, replica, Ending.FAILED, "A copy that was to save an upload was left unfinished.")
        else:
            await self._record(copy, replica, Ending.ADOPTED, "adopted")
        if fault and (beyond := await self._found_cut((copy.task.ticket.id, copy.file)) - DEADLY) >= 0:
            rest = min(LONGEST_RETRY, FIRST_REST * 2 ** min(beyond, 20)) * random.uniform(0.5, 1)
            raise Obstructed("Several movers ended while they made this copy.", delay=rest)

    async def _fault_of_orphan(self, file: File, replica: Replica) -> str | None:
        """Its mover may yet wake, with the file open for a sync. The store then serves no byte, only a checksum."""
        if is_asked_to_sync(self._context.db.grid.stores[replica.store]):
            return fault_in(file, await facts_of(self._context, file, replica, from_disk=True))
        return await fault_of(self._context, file, replica)

    async def _copy(self, copy: Copy, file: File, replica: Replica) -> None:
        has_slot = self._scheduler.prepared(copy, file.bytes, file.sources, time.monotonic())
        lane, stores = copy.lane, self._context.db.grid.stores
        source = file.source_at(lane.source)
        assert source
        token = self._context.driver.permit_ahead(stores[lane.source], file.path(source), stores[lane.store])
        if has_slot:
            await asyncio.sleep(0)  # So that the others of its batch can join its token.
        else:
            await self._parked.setdefault(copy, asyncio.get_running_loop().create_future())
        if copy.withdrawn:
            await self._writer.record(copy, replica, Ending.UNUSED)
            return
        self._talking.add(copy)
        try:
            outcome = await self._pull(copy, file, source, replica, token)
        except asyncio.CancelledError:
            if copy in self._talking or self._tasks[copy].uncancel():  # The mover is closing.
                raise
            outcome = Mishap("The copy was stopped.", None)
        finally:
            self._talking.discard(copy)
        if isinstance(outcome, Mishap):
            raise await self._give_up(copy, file, source, replica, outcome)
        self._scheduler.succeeded(copy, file.bytes, now := time.monotonic())
        self._outcomes.succeeded(copy, now)
        self._pools.note_served(file, source)
        detail = f"from {stores[lane.source].name}"
        ending = Ending.SYNCED if await self._saves_by_sync(file, replica) else outcome
        if not await self._record(copy, replica, ending, detail, source, file.seen_at):
            await strays.hand_to_reaper(self._context, file, replica)
            raise Later("Another mover took this copy over.", delay=0.25)
        self._scheduler.backlog.note_present(lane.store, file.id, now)

    async def _record(
        self,
        copy: Copy,
        replica: Replica,
        ending: Ending,
        detail: str,
        source: Replica | None = None,
        began: datetime | None = None,
    ) -> bool:
        """Whether the attempt was still open. Only then does it count, as a copy or a failure."""
        origin = self._came_from.pop(replica.incarnation, copy.lane.source)
        try:
            return bool(
                await self._writer.record(copy, replica, ending, detail, source, began, counts_for(copy, origin))
            )
        except Exception:
            self._leave_open(replica, origin)
            raise

    def _leave_open(self, replica: Replica, source: int) -> None:
        if len(self._came_from) > MOST_DOUBTED:
            self._came_from.clear()
        self._came_from[replica.incarnation] = source

    async def _may_sync(self, file: File, replica: Replica) -> bool:
        """Another mover that finds this copy gives it up, and never lists it."""
        now = await self._look(file.id)
        return bool(now and now.still(replica) and saving.needs_new_copy(now))

    async def _saves_by_sync(self, file: File, replica: Replica) -> bool:
        """The site may have dropped its checksum program since its trial, so only this copy's own answer counts."""
        store = self._context.db.grid.stores[replica.store]
        if file.available or not (store.syncs_when_summing and store.settling) or store.tape:
            return False
        try:
            checked = await self._context.driver.check(store, file.path(replica), file.bytes, adler32=file.adler32)
        except StorageError:
            return False
        return checked is not None and checked.synced and not fault_in(file, checked.facts)

    async def _give_up(self, copy: Copy, file: File, source: Replica, replica: Replica, mishap: Mishap) -> Later:
        if mishap.side in (Side.SOURCE, Side.EITHER) and not copy.done and await self._pools.lacks_only(file, source):
            mishap = mishap._replace(side=Side.FILE)
        self._blame(copy, mishap)
        trips = mishap.may_be_links and self._outcomes.links.is_tripping((copy.lane.source, copy.lane.store))
        self._scheduler.release(copy)
        if copy.unchecked:  # The next try checks it as an orphan.
            self._leave_open(replica, source.store)
        else:
            record = self._record if mishap.is_failure else self._writer.record
            if not await record(copy, replica, await self._left(file, replica, mishap), mishap.text):
                await strays.hand_to_reaper(self._context, file, replica)
        if mishap.suspect:
            await self._suspect((copy.file, copy.lane.source))
        if mishap.side is Side.BUSY:
            if copy.task.keeps_pins:
                self._scheduler.turned_away(copy, time.monotonic(), BUSY_REST, briefly=True)
            return Later(mishap.text, delay=BUSY_REST)
        if copy.in_the_way and mishap.side is None:
            return Later("No byte of it came, while other files were waiting.", blamed=copy.lane.source)
        if copy.task.flow.route.obstacle is Obstacle.DETOUR and mishap.may_be_links:
            return Later(mishap.text, delay=0)
        if trips:  # Its next try takes another way, so it need not rest longer.
            return Later(mishap.text, delay=1, blamed=copy.lane.source)
        blamed = copy.lane.store if await self._is_destinations(copy, file, source, mishap) else copy.lane.source
        return Later(mishap.text, blamed=blamed) if mishap.side else Later(mishap.text, delay=0, blamed=blamed)

    async def _is_destinations(self, copy: Copy, file: File, source: Replica, mishap: Mishap) -> bool:
        """A stuck copy whose fault may be at either end blames each in turn, if its source sends us the whole file.

        Blaming the source makes it try another. Only blaming the destination ever makes its rule leave.
        """
        ticket, store = copy.task.ticket, self._context.db.grid.stores.get(source.store)
        if mishap.side is not Side.EITHER:
            return mishap.side is Side.DESTINATION
        if mishap.suspect or not store or ticket.attempts < STUCK_AFTER or ticket.blamed == ticket.store:
            return False
        return await self._readings.is_sound(ticket.id, file, source)

    async def _left(self, file: File, replica: Replica, mishap: Mishap) -> Ending:
        """Only what may hold bytes keeps its room, since the witness for its deletion may be the source that fails."""
        store = self._context.db.grid.stores.get(replica.store)
        if mishap.unsent:
            return Ending.ABSENT
        if mishap.side is None or store is None or store.down:  # One that we stopped may still be written.
            return Ending.FAILED
        try:
            async with asyncio.timeout(LOOK_FOR), self._context.driver.mounted(store):
                node = await self._context.driver.describe(store, file.path(replica))
        except (StorageError, TimeoutError):
            return Ending.FAILED
        return Ending.ABSENT if node is None else Ending.HOLLOW if node.bytes == 0 else Ending.FAILED

    def _blame(self, copy: Copy, mishap: Mishap) -> None:
        if mishap.side not in (None, Side.FILE) and not mishap.unfit:
            self._scheduler.failed(copy, time.monotonic())
        self._outcomes.failed(copy, mishap)

    async def _pull(
        self, copy: Copy, file: File, source: Replica, replica: Replica, token: Permit | None
    ) -> Mishap | Ending:
        """Our own check decides: a copy that is reported as failed may have landed, and the reverse."""
        stores = self._context.db.grid.stores
        origin, destination = stores[source.store], stores[replica.store]
        driver, path, complaint = self._context.driver, file.path(replica), None
        synced = False
        sums = await self._md5s.sums_for(file, destination)
        if destination.tape and not sums:
            flow = copy.task.flow
            hints = await self._hints.header(flow.key.rule, flow.standing.activity if flow.standing else None, file)
            sums = Sums(file.bytes, file.adler32, archive_metadata=hints)
        try:
            progress = partial(self._progress, copy)
            with waiting_at_most(self._patience(file)):
                synced = await driver.copy(
                    origin, file.path(source), destination, path, progress, token, copy.not_after, sums
                )
        except StorageError as error:
            if error.kind is Failure.BUSY:
                return Mishap(
                    str(error), Side.BUSY, unsent=error.store == destination.id, refused=error.store == origin.id
                )
            if isinstance(error, TooSmall):
                return Mishap(f"{destination.name} {UNFIT} {error}", Side.DESTINATION, unfit=True)
            if error.store == origin.id:
                side = Side.FILE if error.kind is Failure.MISSING else Side.SOURCE
                return Mishap(str(error), side, suspect=True)
            if error.store == destination.id and error.kind in SILENT:
                return Mishap(str(error), Side.DESTINATION)
            if error.kind is Failure.FULL and await self._room.refused(
                copy.task.ticket, file.id, file.bytes, lagging=isinstance(error, NoServerWithRoom)
            ):
                return Mishap(f"{destination.name} is making room. {error}", Side.BUSY)
            complaint = error
        self._scheduler.transferred(copy, unchecked=not complaint)
        arrived = time.monotonic()
        if not complaint and is_asked_to_sync(destination) and destination.settling and saving.needs_new_copy(file):
            try:
                synced = await try_to_sync(self._context, file, replica, partial(self._may_sync, file, replica))
            except Spoilt as error:
                self._scheduler.transferred(copy, unchecked=False)
                return Mishap(str(error), Side.DESTINATION)
        asked = time.monotonic()
        try:
            passed = not complaint and await driver.passes(destination, path, Facts(file.bytes, file.adler32))
            fault = None if passed else await fault_of(self._context, file, replica)
        except StorageError as error:
            busy = error.kind is Failure.BUSY
            self._scheduler.transferred(copy, unchecked=not complaint and (busy or error.kind in SILENT))
            return Mishap(str(complaint or error), Side.BUSY if busy else Side.DESTINATION)
        if not fault and complaint and habits_of(destination).syncing_query is not None:  # Its sync may have failed.
            return Mishap(str(complaint), Side.DESTINATION)
        if not fault:
            self._scheduler.timed(copy, file.bytes, arrived, asked, time.monotonic())
            return Ending.SYNCED if synced else Ending.VERIFIED
        self._scheduler.transferred(copy, unchecked=False)
        text = str(complaint or f"The copy from {origin.name} to {destination.name} is wrong: {fault}.")
        if complaint and complaint.store == destination.id:
            return Mishap(text, Side.DESTINATION)
        return await self._find_side(copy, file, source, text, arrived=not complaint or SPOILT in text.lower())

    def _patience(self, file: File) -> float | None:
        """With a busy store. A file can give way at a stop only between its tries."""
        stops = (self._context.db.grid.stores.get(lock.store) for lock in file.locks if lock.at_stop)
        return 4 * headway.STALLED_AFTER if any(stop and stop.limit is not None for stop in stops) else None

    async def _find_side(self, copy: Copy, file: File, source: Replica, text: str, *, arrived: bool) -> Mishap:
        """Asks the source directly. If it serves us the right bytes, a wrong copy is the destination's fault."""
        grid = self._context.db.grid
        read = file.bytes <= grid[READ_DIRECTLY]
        try:
            fault = await fault_of(self._context, file, source, read=read)
        except StorageError as error:
            return Mishap(text, Side.BUSY, refused=True) if error.kind is Failure.BUSY else Mishap(text, Side.SOURCE)
        if fault:
            text = f"The source at {grid.stores[source.store].name} is wrong: {fault}."
            return Mishap(text, Side.FILE if fault == MISSING else Side.SOURCE, suspect=True)
        if read and arrived:
            return Mishap(text, Side.DESTINATION)
        if grid.stores[source.store].tape:  # The file is on disk only now.
            cleared = arrived and await self._readings.is_sound(copy.task.ticket.id, file, source)
        else:
            cleared = arrived and self._read_since_doubted(copy, source)
        return Mishap(text, Side.DESTINATION if cleared else Side.EITHER, suspect=arrived)  # It may yet rot.

    def _read_since_doubted(self, copy: Copy, source: Replica) -> bool:
        """Whether its bytes have been found sound since this task first made a wrong copy of it."""
        if len(self._doubted) > MOST_DOUBTED:
            self._doubted.clear()
        return source.read_at != self._doubted.setdefault((copy.task.ticket.id, source.incarnation), source.read_at)

    def _progress(self, copy: Copy, done: int) -> None:
        self._scheduler.progressed(copy, done, now := time.monotonic())
        self._outcomes.advanced(copy.lane, now)
