"""The verifier: checks uploads, confirms that they are safe, probes suspects, scrubs, and rescues lost files."""

from collections import Counter
from contextlib import suppress
from datetime import datetime
from functools import partial

from kestrel.catalogue.audit import probes, scrubbing
from kestrel.catalogue.lifecycle import replicas, upload_steps, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.policy import buffers
from kestrel.decisions.files import transitions
from kestrel.decisions.files.transitions import buffer_reading_due, goes_to_tape, left_to_settle
from kestrel.decisions.stores.store_habits import is_asked_to_sync
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.decisions.uploads import attempts, saving, uploading
from kestrel.model.files import DISCARDED, File, Replica, ReplicaState
from kestrel.model.settings import ARCHIVE_DEADLINE, READ_DIRECTLY
from kestrel.model.tasks import LONGEST_RETRY, Job, Kept, Later, Obstructed, Recalling, Task, Urgency
from kestrel.model.units import format_duration
from kestrel.runner.batcher import batched_reads, batched_writes
from kestrel.runner.context import Context
from kestrel.runner.process import together
from kestrel.runner.worker import Worker, looker
from kestrel.storage.driver import Facts
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.verification import early_bytes, plain_redirects, unseen_cuts
from kestrel.verification.abilities import Trials
from kestrel.verification.checks import MISSING, facts_of, fault_in, fault_of, size_of, vouched, worth_reading
from kestrel.verification.long_readings import LongReadings
from kestrel.verification.looks import Looks
from kestrel.verification.markers import Renewal, RollCall, mark_new_stores
from kestrel.verification.nesting import Search
from kestrel.verification.overlaps import Survey
from kestrel.verification.reader_trials import ReaderTrials
from kestrel.verification.remains import Sifter
from kestrel.verification.returns import Returns
from kestrel.verification.scratch import Scratches
from kestrel.verification.sealing import LARGEST_CARRIED
from kestrel.verification.space import SpaceWatch
from kestrel.verification.stagings import SWEEP_EVERY
from kestrel.verification.tape import Localities, SingleRecalls
from kestrel.verification.uploads import UploadChecker

# Large files of one store that are being read for the scrubber or on a mass of reports. Other room stays free.
UNHURRIED_READINGS = 8
MOST_UNDELETED = 2  # Discarded copies of a file at one store. With so many, it is read without making another.
FAILED_WRITES = 2  # Of a sole copy at a tape store, after which its wait is a problem.
WRITTEN_OFF_REST = 86400.0  # Seconds, at most, between two looks at what is left of a written-off file.
REWRITE_REST, LONGEST_REWRITE_REST = 1.0, 86400.0  # Seconds from one write of a file within a store until the next.


class Verifier:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._look = looker(context)
        self._locality = Localities(context)
        self._record = batched_writes(context.db, replicas.record)
        self._times_asked = batched_reads(context.db, probes.times_asked)
        self._dismiss = batched_writes(context.db, probes.dismiss)
        self._looks = Looks(context)
        self._long = LongReadings(context)
        self._sifter = Sifter(context)
        self._scratches = Scratches(context)
        self.recalls = SingleRecalls(context)
        self._note_unarchived = batched_writes(context.db, buffers.note_failures)
        self._replace = batched_writes(context.db, replicas.replace_in_buffer)
        self._guard = batched_writes(context.db, upload_steps.guard)
        self._advance = batched_writes(context.db, upload_steps.advance)
        self.cuts = unseen_cuts.UnseenCuts(context)
        self._unhurried: Counter[int] = Counter()

    async def confirm_on_tape(self, task: Task, id_: int) -> None:
        """A sole copy holds up no rule and gets a new task with each writing, so only this shows that they fail."""
        if not (file := await self._look(id_)):
            return
        try:
            await self._confirm(task, file)
        except Later as wait:
            store = self._context.db.grid.stores[task.store]
            failed = len(transitions.rewrites(file, store.id))
            if file.available or not goes_to_tape(file, store) or failed < FAILED_WRITES or wait.delay is None:
                raise
            why = f"Its only copy is not yet safe on tape, and {failed} writings have failed. {wait.reason}"
            raise Obstructed(why, delay=wait.delay, blamed=store.id) from None

    async def _confirm(self, task: Task, file: File) -> None:
        for replica in file.at(task.store, ReplicaState.ARCHIVING):
            if not goes_to_tape(file, store := self._context.db.grid.stores[task.store]):
                await self._confirm_settled(task, file, replica)
                continue
            unread = buffer_reading_due(file, replica, store)  # Its reading brings it online, and must keep it there.
            locality = await (self._locality if unread else self._proven_locality)(file, replica)
            if locality is Locality.STRANDED:
                await self._write_again(task, file, replica, "the store could not write it to tape")
                continue
            if locality is Locality.DISK:
                if await self._spoilt_in_buffer(task, file, replica):
                    continue
                deadline = self._context.db.grid[ARCHIVE_DEADLINE]
                if not replica.read_at or file.seen_at - replica.read_at < deadline:
                    raise Later("It is in the buffer, waiting for tape.", delay=_patience(task, file))
                await self._write_again(task, file, replica, f"it was not on tape after {format_duration(deadline)}")
                continue
            fault = await self._looks.fault(file, replica) or _fault_at(locality)
            if not fault and not locality.on_tape:
                raise Later(f"The store reports it as {locality}.", blamed=task.store)
            if not fault and unread:
                fault = await self._fault_when_read_back(task, file, replica, locality)
            await self._conclude(file, replica, fault, Verdict.ON_TAPE)

    async def _confirm_settled(self, task: Task, file: File, replica: Replica) -> None:
        """Real stores give a checksum before they sync, and still give it after a power cut. So the bytes are read."""
        try:
            self._require_settled(task, file, replica)
        except Later:
            if replica.attempt and saving.lacks_guard(file, replica, self._context.db.grid):
                await self._guard(file.id)
            raise
        if await self._passes_reading(file, replica):
            return await self._conclude(file, replica, None, Verdict.READ)
        facts = await self._looks.facts(file, replica)
        fault = await self._fault_in_bytes(file, replica) if worth_reading(file, facts) else fault_in(file, facts)
        await self._conclude(file, replica, fault, Verdict.READ)

    async def _passes_reading(self, file: File, replica: Replica) -> bool:
        """In one request, and with no scratch copy. Whatever else it shows is for `looks` to judge."""
        store = self._context.db.grid.stores[replica.store]
        if not store.sums_afresh and (sound := await self._by_reader(file, replica)) is not None:
            return sound
        if (whole := not store.sums_afresh) and file.bytes > LARGEST_CARRIED:
            return False
        try:
            check = partial(self._context.driver.check, adler32=file.adler32, whole=whole, listed=True)
            checked = await check(store, file.path(replica), file.bytes)
        except StorageError:
            return False
        return checked is not None and checked.read and not fault_in(file, checked.facts)

    async def _conclude(self, file: File, replica: Replica, fault: str | None, if_good: Verdict) -> None:
        """For a copy that is not yet safe. A power cut may have undone its move, and left its bytes."""
        moved_from = replica.attempt.client if replica.attempt and attempts.was_moved(replica.attempt) else None
        gone = fault == MISSING
        if gone and moved_from and await size_of(self._context, file, file.beside(replica, moved_from)) == file.bytes:
            undone = attempts.MoveUndone(transitions.new_incarnation(file))
            await self._advance(upload_steps.Step(file.id, replica, undone))
        else:
            await self._note(file, replica, Verdict.FAULTY if fault else if_good, fault)
            early = not transitions.had_settled(replica, self._context.db.grid.stores[replica.store], file.seen_at)
            if early and not fault and (after := await self._look(file.id)) and after.still(replica):
                raise Later("It is settling.", delay=1)  # The copy that saved it has been lost meanwhile.

    async def _note(
        self, file: File, replica: Replica, verdict: Verdict, detail: str | None, until: datetime | None = None
    ) -> None:
        """`file` is from before the store was asked."""
        await self._record(Observation(file.id, replica, verdict, detail, began=file.seen_at, lasted_until=until))

    def _require_settled(self, task: Task, file: File, replica: Replica) -> None:
        store = self._context.db.grid.stores[replica.store]
        if left := left_to_settle(file, replica, store).total_seconds():
            raise Later("It is settling.", delay=min(left, _patience(task, file)))

    async def _fault_when_read_back(self, task: Task, file: File, replica: Replica, locality: Locality) -> str | None:
        """Of a sole copy that reached tape unread. What a power cut left in the buffer may have been archived."""
        self._require_settled(task, file, replica)
        return await self._fault_when_recalled(file, replica, locality)

    async def _fault_when_recalled(self, file: File, replica: Replica, locality: Locality) -> str | None:
        try:
            await self.recalls.require_on_disk(file, replica, locality)
        except Later as wait:
            if not wait.blamed and self.recalls.has_failed(replica):  # Its next failure continues the same spell.
                await self._never_recalled(file, replica, wait)
            if not (wait.blamed and (fault := await self._never_recalled(file, replica, wait))):
                raise
        else:
            fault = None if await self._by_reader(file, replica) else await self._looks.reading(file, replica)
        await self.recalls.end(replica)
        return fault

    async def _never_recalled(self, file: File, replica: Replica, failure: Later) -> str | None:
        """None until its recalls have failed for `verify.patience`."""
        error = StorageError(failure.reason.rstrip("."), store=replica.store, kind=Failure.OTHER)
        try:
            return await self._looks.unserved(file, replica, error)
        except Later:
            return None

    async def _spoilt_in_buffer(self, task: Task, file: File, replica: Replica) -> bool:
        """Reads a sole copy once it has settled, and records the outcome. One that is not served waits for tape."""
        if not buffer_reading_due(file, replica, store := self._context.db.grid.stores[replica.store]):
            return False
        if left := left_to_settle(file, replica, store).total_seconds():
            raise Later("It is in the buffer, waiting for tape.", delay=min(left, _patience(task, file)))
        facts = await self._looks.facts(file, replica)
        fault = fault_in(file, facts)
        if worth_reading(file, facts):
            try:
                if (fault := await fault_of(self._context, file, replica, read=True)) == MISSING:
                    return False
            except StorageError:
                return False
        await self._conclude(file, replica, fault, Verdict.SETTLED)
        return fault is not None

    async def _proven_locality(self, file: File, replica: Replica) -> Locality:
        """Where `TAPE` may only mean a disk that readers cannot use, the file is brought online and asked for again."""
        locality = await self._locality(file, replica)
        if not trust_in(self._context.db.grid.stores[replica.store]).tape_means_tape:
            await self.recalls.require_on_disk(file, replica, locality)
            await self.recalls.end(replica)
        return locality

    async def _write_again(self, task: Task, file: File, replica: Replica, cause: str) -> None:
        """A store archives a path only once. The new one is filled from the buffer, which may have the only copy."""
        store = self._context.db.grid.stores[replica.store]
        if file.available and (store.draining or all(lock.store != store.id for lock in file.locks)):
            await self._record(Observation(file.id, replica, Verdict.FAULTY, cause))
            return
        await self._note_unarchived((file.id, store.id, replica.incarnation))
        _rest_between_writes(file, replica, f"It will be written again, since {cause}.")
        if not store.can_write or store.in_downtime(file.seen_at):  # A drain can move a sole copy only from tape.
            raise Later(f"It must be written again, since {cause}, and {store.name} is not open for that.", delay=30)
        if scratch := await self._scratches.proof_of(file, replica):
            if not await self._replace((file.id, replica, scratch, cause)):
                raise Later("It changed while it was written again.", delay=1)
        elif file.available:  # Its locks then have it copied from there.
            await self._record(Observation(file.id, replica, Verdict.FAULTY, cause))
        else:
            raise Later(f"It must be written again, since {cause}, and could not be copied.", blamed=store.id)

    async def probe(self, task: Task, id_: int) -> None:
        """A task to check takes the store's word that a replica is sound. One to probe has its bytes read."""
        asked = await self._times_asked((id_, task.store))
        if file := await self._look(id_):
            await self._examine(task, file)
        if not await self._dismiss((id_, task.store, asked)):
            raise Later("It was reported again while it was being looked at.", delay=0.5)

    async def _examine(self, task: Task, file: File) -> None:
        store = self._context.db.grid.stores[task.store]
        if not store.readable(file.seen_at):
            raise Later(f"{store.name} is not open for reading.", delay=30)
        for replica in file.at(store.id, ReplicaState.AVAILABLE):
            # A power cut can leave zeros under the right size and checksum, and a small reading is one request too.
            small = task.job == Job.RECHECK and not store.tape and file.bytes <= self._context.db.grid[READ_DIRECTLY]
            passes = self._passes_reading if small else self._is_served_rightly
            if task.job == Job.RECHECK and await passes(file, replica):
                continue
            thorough = small or task.job == Job.PROBE
            if not (store.sums_afresh and await self._has_its_size(file, replica)):
                facts = await self._looks.facts(file, replica)
            elif thorough:
                facts = Facts(file.bytes, file.adler32)  # Its checksum would cost a reading, and one follows.
            else:
                continue
            fault, last = fault_in(file, facts), file
            read = not store.tape and worth_reading(file, facts) and (thorough or fault is not None)
            if read:
                fault, last = await self._long.follow(file, partial(self._read_in_turn, task, file, replica))
            elif task.job == Job.PROBE and not fault and goes_to_tape(file, store):
                fault, last = await self._long.follow(file, partial(self._fault_on_tape, file, replica))
                read = True
            elif store.tape:
                fault = fault or _fault_at(await self._locality(file, replica))
            elif not fault and not trust_in(store).asks_its_disks:
                fault = await self._looks.serving(file, replica)
            if fault and task.job == Job.RECHECK:
                await self.cuts.found_damaged(file, replica)
            if fault or read:
                await self._note(file, replica, Verdict.FAULTY if fault else Verdict.READ, fault, last.seen_at)

    async def _is_served_rightly(self, file: File, replica: Replica) -> bool:
        """One request, where a checksum alone does not show that the disk is there. `looks` judges any failure."""
        store = self._context.db.grid.stores[replica.store]
        if not (store.tape or store.sums_afresh or trust_in(store).asks_its_disks):
            with suppress(StorageError):
                return not fault_in(file, await facts_of(self._context, file, replica, from_disk=True))
        return False

    async def _has_its_size(self, file: File, replica: Replica) -> bool:
        async with self._context.driver.mounted(self._context.db.grid.stores[replica.store]):
            return await size_of(self._context, file, replica) == file.bytes

    async def _fault_on_tape(self, file: File, replica: Replica) -> str | None:
        """By a reading, which may need a recall."""
        locality = await self._locality(file, replica)
        if locality is not Locality.TAPE and locality is not Locality.DISK_AND_TAPE:
            return await self._fault_when_online(file, replica)
        return await self._fault_when_recalled(file, replica, locality)

    async def _fault_when_online(self, file: File, replica: Replica) -> str | None:
        locality = await self._proven_locality(file, replica)
        fault = "it is not on tape" if locality is Locality.DISK else _fault_at(locality)
        if not fault and not locality.on_tape:
            raise Later(f"The store reports it as {locality}.", blamed=replica.store)
        return fault

    async def rescue(self, task: Task, id_: int) -> None:
        if not (file := await self._look(id_)) or not file.lost or file.verified(task.store):
            return
        remains = [replica for replica in file.replicas if replica.store == task.store and replica.state in DISCARDED]
        doubts: list[Later | StorageError] = []
        for replica in sorted(remains, key=lambda replica: replica.state is ReplicaState.DELETING or replica.signed):
            try:
                if await self._recover(file, replica):
                    return
            except (Later, StorageError) as doubt:  # It must not hide good bytes beside it.
                doubts.append(doubt)
        draining = self._context.db.grid.stores[task.store].draining
        if remains and file.written_off and not draining:  # Nobody waits for it, so no failure is a problem.
            recalls = [doubt.delay for doubt in doubts if isinstance(doubt, Recalling) and doubt.delay]
            raise Kept("It is written off.", delay=min(recalls, default=_patience(task, file, WRITTEN_OFF_REST)))
        if doubts:
            raise doubts[-1]
        if file.written_off:
            for replica in remains:
                await self._record(Observation(file.id, replica, Verdict.WORTHLESS, "its file is written off"))
        if remains:
            raise Later("No good bytes are left here.", delay=_patience(task, file))

    async def _recover(self, file: File, replica: Replica) -> bool:
        if not (facts := await self._sifter.promising(file, replica)):
            return False
        unsynced = is_asked_to_sync(self._context.db.grid.stores[replica.store]) and not replica.verified_at
        unsafe = replica.state is ReplicaState.DELETING or replica.signed or unsynced
        verdict = Verdict.READ
        if self._context.db.grid.stores[replica.store].tape:
            locality = await self._locality(file, replica)
            if not unsafe and locality.on_tape:
                verdict = Verdict.ON_TAPE
            await self.recalls.require_on_disk(file, replica, locality)
        if sound := await self._sifter.is_sound(file, replica):
            found = await self._moved(file, replica) if unsafe else replica
            await self._note(file, found, verdict, "its bytes were found and verified")
        await self.recalls.end(replica)
        if not sound and file.written_off and not fault_in(file, facts):  # They may be spoilt only on their way.
            await self._looks.outlast(file, replica, "The store gives the right checksum, and serves other bytes.")
        return sound

    async def _moved(self, file: File, replica: Replica) -> Replica:
        """A late DELETE may still land on a path that was handed to deletion, and a write on a client's.

        One that never passed its check may have been given up for a failed sync.
        """
        if not uploading.may_write(store := self._context.db.grid.stores[replica.store], file.seen_at):
            raise Later(f"Its good bytes must be copied within {store.name}, which is not open for writing.", delay=30)
        for earlier in transitions.rewrites(file, replica.store)[1:]:  # None goes while the file is lost.
            _rest_between_writes(file, earlier, "Its good bytes will be copied to a new path again.")
        copy = await self._scratches.rescue(file, replica)
        if fault := await fault_of(self._context, file, copy, read=True):
            raise Later(f"Its good bytes could not be copied to a new path: {fault}.", blamed=replica.store)
        return copy

    async def _read_in_turn(self, task: Task, file: File, replica: Replica) -> str | None:
        grid = self._context.db.grid
        large = file.bytes > grid[READ_DIRECTLY]
        maybe_dead = large and not trust_in(grid.stores[replica.store]).asks_its_disks
        if maybe_dead and (fault := await self._looks.serving(file, replica)):  # Or each try would be a failed copy.
            return fault
        unhurried = large and task.urgency == Urgency.BULK
        if unhurried and self._unhurried[replica.store] >= UNHURRIED_READINGS:
            raise Later("It waits for its turn to be read.", delay=_patience(task, file))
        self._unhurried[replica.store] += unhurried
        try:
            return await self._fault_in_bytes(file, replica)
        finally:
            self._unhurried[replica.store] -= unhurried

    async def _by_reader(self, file: File, replica: Replica) -> bool | None:
        try:
            return await vouched(self._context, file, replica)
        except StorageError as error:
            if error.kind is Failure.BUSY:
                raise
            return None  # What else ails the store is for `looks` to judge.

    async def _fault_in_bytes(self, file: File, replica: Replica) -> str | None:
        """A large file is read at its site, by a reader or by a copy within its store. Only a reading here condemns."""
        grid = self._context.db.grid
        if grid.stores[replica.store].sums_afresh:
            with suppress(StorageError):
                checked = await self._context.driver.check(
                    grid.stores[replica.store], file.path(replica), file.bytes, adler32=file.adler32
                )
                if checked and checked.read and not fault_in(file, checked.facts):
                    return None
        if (sound := await self._by_reader(file, replica)) is not None:
            return None if sound else await self._looks.reading(file, replica)
        by_copy = file.bytes > grid[READ_DIRECTLY] and grid.stores[replica.store].takes_scratch(file.seen_at)
        undeleted = [one for one in file.replicas if one.store == replica.store and one.state in DISCARDED]
        if by_copy and len(undeleted) < MOST_UNDELETED and (scratch := await self._scratches.proof_of(file, replica)):
            await self._scratches.release(file, scratch)
            return None
        return await self._looks.reading(file, replica)  # A bad copy may be the fault of the write.


def _rest_between_writes(file: File, last: Replica, why: str) -> None:
    earlier = len(transitions.rewrites(file, last.store))  # Tries that still take room there.
    rest = min(LONGEST_REWRITE_REST, REWRITE_REST * 4**earlier)
    if last.read_at and 0 <= (waited := (file.seen_at - last.read_at).total_seconds()) < rest:
        raise Later(why, delay=min(LONGEST_RETRY, rest - waited))


def _fault_at(locality: Locality) -> str | None:
    return "its tape is lost" if locality is Locality.LOST else None


def _patience(task: Task, file: File, longest: float = LONGEST_RETRY) -> float:
    """What has taken long is looked at less often."""
    return min(longest, max(0.2, (file.seen_at - task.since).total_seconds() / 4))


async def _look_after_stores(context: Context) -> None:
    """What these find goes into the grid. Other cells would only load the stores to find the same."""
    if context.db.grid.cell:
        return
    await together(
        context.repeat(partial(mark_new_stores, context), every=1),
        context.repeat(RollCall(context).step, every=1),
        context.repeat(Renewal(context).step, every=2),
        context.repeat(Survey(context).step, every=1),
        context.repeat(Search(context).step, every=1),
        context.repeat(Trials(context).step, every=1),
        context.repeat(ReaderTrials(context).step, every=1),
    )


async def main(context: Context) -> None:
    verifier = Verifier(context)
    checker = UploadChecker(context, verifier.recalls)
    await together(
        context.repeat(plain_redirects.Watch(context).step, every=plain_redirects.EVERY),
        Worker(context, Job.UPLOAD, checker.unclaimed, room=2000, sift=uploads.still_open).run(),
        Worker(context, Job.ARCHIVE, verifier.confirm_on_tape, room=2000, sift=uploads.still_unsafe).run(),
        Worker(context, Job.CHECK, verifier.probe, room=1000).run(),
        Worker(context, Job.RECHECK, verifier.probe, room=1000).run(),
        Worker(context, Job.PROBE, verifier.probe, room=100).run(),
        Worker(context, Job.RESCUE, verifier.rescue, room=100).run(),
        context.repeat(verifier.recalls.end_needless, every=1),
        context.repeat(verifier.recalls.stagings.sweep, every=SWEEP_EVERY),
        context.repeat(partial(early_bytes.measure, context), every=2, dozes=True),
        _look_after_stores(context),
        context.repeat(Returns(context).step, every=0.5),
        context.repeat(verifier.cuts.step, every=unseen_cuts.EVERY),
        context.repeat(SpaceWatch(context).step, every=1),
        context.repeat(partial(context.db.run, scrubbing.step), every=2),
    )
