"""Finds the witness of a deletion, and proves its bytes in the cheapest way that is safe."""

import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from functools import partial
from operator import attrgetter

from msgspec.structs import replace

from kestrel.catalogue.audit import probes
from kestrel.catalogue.lifecycle import deletion, replicas, temporary
from kestrel.catalogue.lifecycle.replicas import Observation, Scratch, Verdict
from kestrel.decisions.deletion import dooming, sparing
from kestrel.decisions.deletion.dooming import Intent, Unvouched, Warrant
from kestrel.decisions.stores.store_kinds import may_be_off_tape, trust_in
from kestrel.model.byte_scale import scaled
from kestrel.model.files import GAVE_WAY, File, Replica, ReplicaState
from kestrel.model.settings import READ_DIRECTLY, RECALL_AFTER
from kestrel.model.tasks import STUCK_AFTER, Kept, Later, Task
from kestrel.runner.batcher import batched_reads, batched_writes, on_free_files
from kestrel.runner.context import Context
from kestrel.runner.pace import IN_WAVES
from kestrel.runner.readers import NoAnswer
from kestrel.runner.reading_slots import ReadingSlots
from kestrel.runner.worker import BUSY_REST, looker
from kestrel.storage.busy import waiting_at_most
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.checks import fault_in, fault_of, size_of, worth_reading
from kestrel.verification.long_readings import LongReadings
from kestrel.verification.scratch import Scratches
from kestrel.verification.tape import Localities
from kestrel.verification.witnesses import Readings

LARGEST_UPLOAD_READ = scaled(100_000_000)  # Bytes.
BRIEFLY, PASSED_OVER = 3.0, 30.0  # Seconds for which a busy witness is waited for if there is another, and then left.
MOST_TIMED = 200_000  # Witnesses. Forgetting them only makes their deletions wait longer.

Reading = Callable[[File, Replica], Awaitable[str | None]]


class Proofs:
    def __init__(self, context: Context, commit: Callable[[Intent], Awaitable[Warrant | None]]) -> None:
        self._context, self._commit = context, commit
        self._look = looker(context)
        self._outages: dict[int, tuple[datetime, float]] = {}  # By store: when it began, and when we learnt of it.
        self._busy_until: dict[int, float] = defaultdict(float)  # By store.
        self._pulls_rest_until: dict[tuple[int, int], float] = defaultdict(float)  # By link.
        self._disputed: dict[tuple[int, str], datetime | None] = {}  # By witness and fault: its last reading by then.
        self._locality = Localities(context)
        self.readings = Readings(context)
        self._long = LongReadings(context)
        self._times_asked = batched_reads(context.db, probes.times_asked)
        self._scratches = Scratches(context)
        beginning = on_free_files(deletion.begin_readings, lambda wanted: wanted[1].file)
        self._begin_reading = batched_writes(context.db, beginning, IN_WAVES)
        self._record = batched_writes(context.db, on_free_files(replicas.record, attrgetter("file")), IN_WAVES)
        # It asks for as long as its doubt lasts, so a reading that has begun will do.
        self._suspect = batched_writes(context.db, partial(replicas.suspect, afresh=False))
        self._recalled_from = batched_reads(context.db, temporary.witnesses)
        self._have_read = batched_writes(context.db, probes.ask_as_witnesses)

    def _wait_for(self, store: int, sick_since: datetime) -> float:
        """Grows with the outage, which is timed here because the catalogue's clock may have jumped since it began."""
        if store not in self._outages or self._outages[store][0] != sick_since:
            self._outages[store] = sick_since, time.monotonic()
        return max(2, min(600, (time.monotonic() - self._outages[store][1]) / 3))

    def _age(self, file: File, replica: Replica) -> float:
        """Real stores answer before they sync, so a young copy proves nothing."""
        assert replica.verified_at
        return (file.seen_at - replica.verified_at).total_seconds()

    def _candidates(self, file: File, doomed: Replica) -> tuple[list[Replica], Later | None]:
        """The copies that can be asked to bear witness now, and why another cannot."""
        grid, candidates, obstacle = self._context.db.grid, [], None
        for witness in sparing.witnesses(file, doomed, grid):
            store = grid.stores[witness.store]
            if store.down and store.sick_reading_since:
                wait = self._wait_for(store.id, store.sick_reading_since)
                obstacle = Later(f"Its witness at {store.name} is down.", delay=wait, blamed=store.id)
            elif (settling := store.settling.total_seconds() - self._age(file, witness)) > 0:
                obstacle = Kept(f"The copy at {store.name} {dooming.SETTLING}.", delay=settling)
            else:
                candidates.append(witness)
        return candidates, obstacle

    async def prove(self, task: Task, file: File, doomed: Replica) -> Intent | None:
        """Finds one copy that passes and whose bytes are known to be sound. None if the replica is no longer spare."""
        grid, now = self._context.db.grid, time.monotonic()
        candidates, obstacle = self._candidates(file, doomed)
        if candidates and doomed.state is ReplicaState.AVAILABLE and doomed.cached_at == GAVE_WAY:
            # It goes although its rule is not met, so its witness must be able to take its place as a source.
            allowed = await self._context.db.read(partial(deletion.sources_instead, file=file, stop=doomed.store))
            if not (candidates := [one for one in candidates if one.store in allowed]):
                raise obstacle or Later(dooming.AS_SOURCE)
        candidates = [one for one in candidates if self._busy_until[one.store] <= now] or candidates
        on_disk = sum(not grid.stores[one.store].tape for one in candidates)
        patience = BRIEFLY if on_disk > 1 else max(BRIEFLY, grid[RECALL_AFTER].total_seconds())
        try:
            with waiting_at_most(patience if len(candidates) > 1 else None):
                return await self._ask_each(task, file, doomed, candidates, obstacle)
        except StorageError as error:
            self._note_if_busy(error)
            raise
        except Later as failure:
            # A witness that is spare itself may have been deleted meanwhile. Then nothing has failed.
            after = await self._look(file.id) if failure.delay is None else None
            if after and not all(map(after.still, candidates)):
                raise dooming.changed() from None
            raise

    def _note_if_busy(self, error: StorageError) -> bool:
        if (busy := error.kind is Failure.BUSY) and error.store:
            self._busy_until[error.store] = time.monotonic() + PASSED_OVER
        return busy

    async def _ask_each(
        self, task: Task, file: File, doomed: Replica, candidates: list[Replica], obstacle: Later | None
    ) -> Intent | None:
        grid = self._context.db.grid
        if intent := await self._on_its_recall(file, doomed, candidates):
            return intent
        unread: list[Replica] = []
        for witness in candidates:
            store = grid.stores[witness.store]
            stake = await self._as_it_may_be(file, doomed) if store.tape and not store.fresh_sums else doomed
            read = not store.tape and file.bytes <= grid[READ_DIRECTLY]  # As cheap as asking, and it finds rot.
            fresh = not read and sparing.read_lately(file, witness, stake, task.since, grid)
            proved = read or sparing.needs_no_recall(file, witness, stake, store)
            sound = proved or (fresh and not store.sums_afresh)
            if not sound and (
                store.tape
                or self._has_reader(file, witness)
                or self._is_read_here(file, witness, doomed)
                or self._can_be_copied(task, file, witness)
            ):
                unread.append(witness)
                continue
            try:
                fault = await self._fault_of(file, witness, read=read, fresh=fresh)
            except StorageError as error:
                obstacle = await self._unchecked(file, witness, error)
                continue
            if fault:
                obstacle = await self._failed(file, witness, fault)
            elif sound:
                return Intent(file, doomed, (witness,), earlier=not proved and sparing.was_good(file, stake))
            else:
                unread.append(witness)
        if not unread:
            away = next((store for store in file.holders if store != doomed.store), None)
            raise obstacle or Later("No other copy can be checked now.", delay=5, blamed=away)
        if obstacle and dooming.SETTLING in obstacle.reason and all(grid.stores[one.store].tape for one in unread):
            raise obstacle  # That is soon over, and spares a recall.
        return await self._by_reading(task, file, doomed, unread)

    async def _on_its_recall(self, file: File, doomed: Replica, candidates: list[Replica]) -> Intent | None:
        """A carousel's copy needs no second recall, if the replica that it came from is still on tape."""
        stores, tapes = self._context.db.grid.stores, self._context.db.grid.tapes
        proven = (one for one in candidates if one.store in tapes and not may_be_off_tape(stores[one.store], one))
        on_tape = {one.incarnation: one for one in proven}
        if not on_tape or doomed.store in tapes or doomed.state is not ReplicaState.AVAILABLE:
            return None
        if (source := await self._recalled_from((file.id, doomed.incarnation))) is None or source not in on_tape:
            return None
        try:
            if not (fault := await self._fault_of(file, on_tape[source], read=False, fresh=False)):
                return Intent(file, doomed, (on_tape[source],), on_recall=True)
        except StorageError as error:
            if len(candidates) > 1:
                return None
            raise await self._unchecked(file, on_tape[source], error) from None
        raise await self._failed(file, on_tape[source], fault)

    async def _as_it_may_be(self, file: File, doomed: Replica) -> Replica:
        """A write that never passed its check counts as good, unless its store now shows it missing or wrong."""
        if sparing.was_good(file, doomed):
            return doomed
        with suppress(StorageError):
            if await size_of(self._context, file, doomed) != file.bytes or await fault_of(self._context, file, doomed):
                return doomed
        return replace(doomed, verified_at=file.seen_at)

    async def _by_reading(self, task: Task, file: File, doomed: Replica, unread: list[Replica]) -> Intent | None:
        """The cheapest witness first, and each in turn if that keeps failing."""
        stores, stalled = self._context.db.grid.stores, self.readings.recalls.stalled
        unread.sort(key=lambda one: not self._has_reader(file, one))
        unread.sort(key=lambda one: (stores[one.store].tape, one.store in stalled, not stores[one.store].sums_afresh))
        witness = unread[task.attempts // STUCK_AFTER % len(unread)]
        if self._has_reader(file, witness):
            if not await self._lacks_only_a_witness(file, doomed):
                return None
            if task.attempts < STUCK_AFTER:
                served = [one for one in unread if self._has_reader(file, one)]
                witness = await self._least_busy(file, served, self._context.readers.slots)
            with suppress(NoAnswer):
                return await self._read(file, doomed, witness, self.readings.by_reader)
        here = stores[witness.store].tape or self._is_read_here(file, witness, doomed)
        if not here and (copiable := [one for one in unread if self._can_be_copied(task, file, one)]):
            witness = await self._least_busy(file, copiable, self._scratches.slots)
            await self._require_no_probe(file, witness)
            pulled = await self._pulled_instead(file, doomed, witness)
            return pulled or await self._read_by_copy(task, file, doomed, witness)
        begins_no_recall = len(unread) == 1 and self.readings.recalls.would_not_ask(witness)
        if not begins_no_recall and not await self._lacks_only_a_witness(file, doomed):
            return None
        for other in (one for one in unread if witness.store in stalled and stores[one.store].tape and one != witness):
            with suppress(Later):  # Any of them may be the first to bring its copy.
                return await self._read(file, doomed, other)
        if here:
            return await self._read(file, doomed, witness)
        await self._have_read((file.id, witness.store))
        raise Later(dooming.READ_FIRST)

    async def _least_busy(self, file: File, witnesses: list[Replica], slots: ReadingSlots) -> Replica:
        """Of those that are as likely to pass and to stay as the first."""
        grid = self._context.db.grid
        best = sparing.standing(file, witnesses[0], grid)
        equals = {one.store: one for one in witnesses if sparing.standing(file, one, grid) == best}
        if len(equals) == 1 or any(best):  # Spare copies must agree on which of them stays.
            return witnesses[0]
        return equals[(await slots.choose([grid.stores[id_] for id_ in equals], file.bytes)).id]

    def _has_reader(self, file: File, witness: Replica) -> bool:
        store = self._context.db.grid.stores[witness.store]
        if not store.readers or store.tape or store.sums_afresh:
            return False
        return self._context.readers.serve(store, file.path(witness), file.bytes)

    async def _read(self, file: File, doomed: Replica, witness: Replica, how: Reading | None = None) -> Intent | None:
        store = self._context.db.grid.stores[witness.store]
        await self._require_no_probe(file, witness)
        try:
            reading = how or (self.readings.on_tape if store.tape else self.readings.on_disk)
            fault, last = await self._long.follow(file, partial(reading, file, witness))
            if fault:
                raise await self._failed(file, witness, fault)
            if store.tape:  # So that one recall serves all of the file's spare copies.
                read = Observation(file.id, witness, Verdict.READ, began=file.seen_at, lasted_until=last.seen_at)
                await self._record(read)
            shown = await self._still_shown(file, last, witness)
        except StorageError as error:
            raise await self._unchecked(file, witness, error) from None
        return Intent(last, doomed, (witness,), read_from=file.seen_at) if shown else None

    async def _require_no_probe(self, file: File, witness: Replica) -> None:
        """A reading is dear, and would not count before the verifier has had its look."""
        if await self._times_asked((file.id, witness.store)):
            raise Later(dooming.READ_FIRST)

    async def _still_shown(self, file: File, last: File, witness: Replica) -> bool:
        """A file that is open can be read to its end after it has gone. So after a long reading it must show again."""
        if last.seen_at - file.seen_at < dooming.WITNESS_VALIDITY / 3:
            return True
        shown = await self._context.driver.describe(self._context.db.grid.stores[witness.store], file.path(witness))
        return bool(shown and shown.bytes == file.bytes)

    def _is_read_here(self, file: File, witness: Replica, doomed: Replica) -> bool:
        """And not by a copy within its store. An upload is to be written there only once, if it is not huge."""
        store = self._context.db.grid.stores[witness.store]
        guarded = witness.verified_at == doomed.verified_at  # It was listed with the copy that saved it.
        return not store.reads_by_copy or (
            (guarded or witness.keep_until is not None) and file.bytes <= LARGEST_UPLOAD_READ
        )

    async def _unchecked(self, file: File, witness: Replica, error: StorageError) -> Later:
        store = self._context.db.grid.stores[witness.store]
        if self._note_if_busy(error):
            return Later(f"Its witness must wait: {error}", delay=BUSY_REST, blamed=store.id)
        if not store.tape and not trust_in(store).asks_its_disks:  # No ping would show that its disk is dead.
            await self._suspect((file.id, store.id))
        return Later(f"Its witness cannot be checked: {error}", blamed=store.id)

    async def _failed(self, file: File, witness: Replica, fault: str) -> Later:
        store = self._context.db.grid.stores[witness.store]
        await self._suspect((file.id, store.id))
        return Later(f"Its witness at {store.name} failed: {fault}.", blamed=store.id)

    def _can_be_copied(self, task: Task, file: File, witness: Replica) -> bool:
        """After a failure it is the verifier's turn, which can tell a rotten witness from a bad write.

        What a failed copy left has a new task of its own, which would otherwise make the next.
        """
        failed = task.attempts or file.at(witness.store, ReplicaState.LEFTOVER)
        store = self._context.db.grid.stores[witness.store]
        return not failed and not store.tape and store.takes_scratch(file.seen_at)

    async def _lacks_only_a_witness(self, file: File, doomed: Replica) -> bool:
        """Raises what else would put the deletion off, since a reading is dear and does not keep."""
        try:
            await self._commit(Intent(file, doomed, ()))
        except Unvouched:
            return True
        return False

    async def _read_by_copy(self, task: Task, file: File, doomed: Replica, witness: Replica) -> Intent:
        """The scratch copy's size and checksum say more of the witness than the witness's own."""
        if not await self._scratches.has_room(witness.store):
            self._context.breakers.doubt(witness.store)
            waited = (file.seen_at - task.since).total_seconds()
            raise Later("Its witness waits for its turn to be read.", delay=min(60, max(0.5, waited / 4)))
        intent = Intent(file, doomed, ())
        copying = partial(self._scratches.proof_of, file, witness, lambda one: self._begin_reading((intent, one)))
        scratch, last = await self._long.follow(file, copying)
        if scratch and await self._still_shown(file, last, witness):
            return Intent(last, doomed, (witness,), scratch, read_from=file.seen_at)
        await self._suspect((file.id, witness.store))
        raise Later("Its witness could not be copied, and must be read first.", blamed=witness.store)

    async def _pulled_instead(self, file: File, doomed: Replica, witness: Replica) -> Intent | None:
        """A copy within a store passes over its disks up to three times. If they are full, one out of it is better."""
        grid, scratches, began = self._context.db.grid, self._scratches, time.monotonic()
        source, store = grid.stores[witness.store], grid.stores[doomed.store]
        slots = scratches.slots
        if not slots.is_strained(source) or slots.is_strained(store) or slots.is_full(store):
            return None
        resting = self._pulls_rest_until[source.id, store.id] > began
        if resting or scratches.sending.is_full(source) or not sparing.may_pull(file, witness, doomed, grid):
            return None

        async def begin(scratch: Scratch) -> Replica | None:
            if not sparing.listed_on_mount(file, witness, source):
                async with self._context.driver.mounted(source):
                    await self._context.driver.require_own_mount(source, file.path(witness))
            return await self._begin_reading((Intent(file, doomed, ()), scratch))

        scratch, last = await self._long.follow(file, partial(scratches.proof_of, file, witness, begin, store.id))
        if scratch and await self._still_shown(file, last, witness):
            return Intent(last, doomed, (witness,), scratch, read_from=file.seen_at)
        self._pulls_rest_until[source.id, store.id] = time.monotonic() + PASSED_OVER
        return None

    async def _fault_of(self, file: File, witness: Replica, *, read: bool, fresh: bool) -> str | None:
        """A witness on disk serves bytes: all of them if `read`, and otherwise one."""
        tape = self._context.db.grid.stores[witness.store].tape
        checked = await self.readings.check(file, witness, whole=read)
        if fault := fault_in(file, facts := checked and checked.facts):
            acquitted = (
                not (tape or read) and worth_reading(file, facts) and self._read_despite(witness, fault) and fresh
            )
            return None if acquitted else fault
        if tape and file.bytes and not (await self._locality(file, witness)).on_tape:
            return "it is not on tape"
        return None

    def _read_despite(self, witness: Replica, fault: str) -> bool:
        """Whether its bytes were found good after its store first told us this, so that its cached checksum is wrong.

        An earlier reading shows nothing: the bytes may have changed since, and the store be right.
        """
        if len(self._disputed) > MOST_TIMED:
            self._disputed.clear()
        return self._disputed.setdefault((witness.incarnation, fault), witness.read_at) != witness.read_at
