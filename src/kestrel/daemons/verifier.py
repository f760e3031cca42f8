"""The verifier: checks uploads, confirms arrival on tape, probes suspects, scrubs, and rescues lost files."""

from collections import Counter
from datetime import timedelta

from kestrel.catalogue.audit import probes, scrubbing
from kestrel.catalogue.lifecycle import replicas, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.decisions.store_kinds import trust_in
from kestrel.model.files import DISCARDED, File, Replica, ReplicaState
from kestrel.model.settings import ARCHIVE_DEADLINE, PATIENCE, READ_DIRECTLY
from kestrel.model.tasks import LONGEST_RETRY, Job, Later, Task, Urgency
from kestrel.model.units import format_duration
from kestrel.runner.batcher import batched_reads, batched_writes
from kestrel.runner.context import Context
from kestrel.runner.process import together
from kestrel.runner.worker import Worker, looker
from kestrel.storage.driver import Facts
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.absences import MAY_BE_AWAY, Absences, next_look
from kestrel.verification.checks import MISSING, facts_of, fault_in, fault_of, worth_reading
from kestrel.verification.markers import Spreader, mark_new_stores
from kestrel.verification.old_keys import complete_old_keys
from kestrel.verification.overlaps import Survey
from kestrel.verification.scratch import Scratches
from kestrel.verification.space import SpaceWatch
from kestrel.verification.tape import Localities, SingleRecalls
from kestrel.verification.uploads import UploadChecker

# Large files of one store that are being read for the scrubber or on a mass of reports. Other room stays free.
UNHURRIED_READINGS = 8
REWRITE_REST, LONGEST_REWRITE_REST = 1.0, 86400.0  # Seconds from one write for tape until the next.


class Verifier:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._look = looker(context)
        self._locality = Localities(context)
        self._record = batched_writes(context.db, replicas.record)
        self._times_asked = batched_reads(context.db, probes.times_asked)
        self._dismiss = batched_writes(context.db, probes.dismiss)
        self._note_failure = batched_writes(context.db, probes.note_failures)
        self._absences = Absences(context)
        self._scratches = Scratches(context)
        self._recalls = SingleRecalls(context)
        self._replace = batched_writes(context.db, replicas.replace_in_buffer)
        self._unhurried: Counter[int] = Counter()

    async def confirm_on_tape(self, task: Task, id_: int) -> None:
        if not (file := await self._look(id_)):
            return
        for replica in file.at(task.store, ReplicaState.ARCHIVING):
            locality = await self._locality(file, replica)
            if locality is Locality.STRANDED:
                await self._write_again(task, file, replica, "the store could not write it to tape")
                continue
            if locality is Locality.DISK:
                deadline = self._context.db.grid[ARCHIVE_DEADLINE]
                if not replica.read_at or file.seen_at - replica.read_at < deadline:
                    raise Later("It is in the buffer, waiting for tape.", delay=_patience(task, file))
                await self._write_again(task, file, replica, f"it was not on tape after {format_duration(deadline)}")
                continue
            fault = await self._fault_on_tape(file, replica, locality)
            if not fault and not locality.on_tape:
                raise Later(f"The store reports it as {locality}.", blamed=task.store)
            await self._record(Observation(id_, replica, Verdict.FAULTY if fault else Verdict.ON_TAPE, fault))

    async def _write_again(self, task: Task, file: File, replica: Replica, cause: str) -> None:
        """A store archives a path only once. The new one is filled from the buffer, which may have the only copy."""
        store = self._context.db.grid.stores[replica.store]
        earlier = len(file.at(store.id, ReplicaState.LEFTOVER))  # Tries that still take room there.
        rest = min(LONGEST_REWRITE_REST, REWRITE_REST * 4**earlier)
        if replica.read_at and 0 <= (waited := (file.seen_at - replica.read_at).total_seconds()) < rest:
            raise Later(f"It will be written again, since {cause}.", delay=min(LONGEST_RETRY, rest - waited))
        if not store.writable(file.seen_at):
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
            facts = await self._believed_facts(file, replica)
            fault = fault_in(file, facts)
            read = not store.tape and worth_reading(file, facts) and (task.job == Job.PROBE or fault is not None)
            if read:
                fault = await self._read_in_turn(task, file, replica)
            elif store.tape:
                fault = fault or _fault_at(await self._locality(file, replica))
            elif not fault and not trust_in(store).asks_its_disks:
                fault = await self._fault_in_serving(file, replica)
            if fault or read:
                await self._record(Observation(file.id, replica, Verdict.FAULTY if fault else Verdict.READ, fault))

    async def rescue(self, task: Task, id_: int) -> None:
        if not (file := await self._look(id_)) or not file.lost:
            return
        remains = [replica for replica in file.replicas if replica.store == task.store and replica.state in DISCARDED]
        for replica in sorted(remains, key=lambda replica: replica.state is ReplicaState.DELETING):
            facts = await facts_of(self._context, file, replica, from_disk=False)
            if not worth_reading(file, facts):
                continue
            if self._context.db.grid.stores[task.store].tape:
                if fault_in(file, facts):  # A tape system holds each recall to its checksum.
                    continue
                if replica.state is not ReplicaState.DELETING and (await self._locality(file, replica)).on_tape:
                    await self._record(Observation(id_, replica, Verdict.ON_TAPE, "it was found on tape"))
                    return
                await self._recalls.require_on_disk(file, replica, await self._locality(file, replica))
            # A late DELETE may still land on a path that was handed to deletion, so those bytes get a new one.
            found = await self._scratches.rescue(file, replica) if replica.state is ReplicaState.DELETING else replica
            if not await fault_of(self._context, file, found, read=True):
                await self._record(Observation(id_, found, Verdict.READ, "its bytes were found and verified"))
                await self._recalls.end(replica)
                return
            await self._recalls.end(replica)
        if remains:
            raise Later("No good bytes are left here.", delay=_patience(task, file))

    async def _fault_on_tape(self, file: File, replica: Replica, locality: Locality) -> str | None:
        fault = await fault_of(self._context, file, replica)
        if fault == MISSING:
            fault = await self._absences.final_opinion(file, replica)
        return fault or _fault_at(locality)

    async def _believed_facts(self, file: File, replica: Replica) -> Facts | None:
        """None only if the replica is missing beyond doubt."""
        if facts := await facts_of(self._context, file, replica, from_disk=False):
            return facts
        await self._absences.require_mount(file, replica)
        facts = await facts_of(self._context, file, replica, from_disk=False)
        store = self._context.db.grid.stores[replica.store]
        if not facts and not trust_in(store).knows_absence:
            await self._outlast(file, replica, MAY_BE_AWAY)
        return facts

    async def _outlast(self, file: File, replica: Replica, trouble: str) -> None:
        """For a trouble that may pass. Returns only once it has lasted for `verify.patience`."""
        failing = await self._note_failure((file.id, replica.store))
        if (left := self._context.db.grid[PATIENCE] - failing) > timedelta():
            raise Later(trouble, delay=next_look(failing, left))

    async def _unserved(self, file: File, replica: Replica, how: str) -> str:
        await self._outlast(file, replica, f"The store lists a replica and does not serve it: {how}")
        return f"the store did not serve it for {format_duration(self._context.db.grid[PATIENCE])}: {how}"

    async def _fault_in_serving(self, file: File, replica: Replica) -> str | None:
        """For a replica that its store has just vouched for."""
        try:
            served = await facts_of(self._context, file, replica, from_disk=True)
        except StorageError as error:
            if error.kind is Failure.BUSY:
                raise
            return await self._unserved(file, replica, str(error))
        return None if served else await self._unserved(file, replica, "it is not found")

    async def _read_in_turn(self, task: Task, file: File, replica: Replica) -> str | None:
        grid = self._context.db.grid
        large = file.bytes > grid[READ_DIRECTLY]
        maybe_dead = large and not trust_in(grid.stores[replica.store]).asks_its_disks
        if maybe_dead and (fault := await self._fault_in_serving(file, replica)):  # Or each try would be a failed copy.
            return fault
        unhurried = large and task.urgency == Urgency.BULK
        if unhurried and self._unhurried[replica.store] >= UNHURRIED_READINGS:
            raise Later("It waits for its turn to be read.", delay=_patience(task, file))
        self._unhurried[replica.store] += unhurried
        try:
            return await self._fault_in_bytes(file, replica)
        finally:
            self._unhurried[replica.store] -= unhurried

    async def _fault_in_bytes(self, file: File, replica: Replica) -> str | None:
        """A large file is copied within its store, which then sums it afresh, so that its bytes need not come here."""
        grid = self._context.db.grid
        by_copy = file.bytes > grid[READ_DIRECTLY] and grid.stores[replica.store].writable(file.seen_at)
        if by_copy and (scratch := await self._scratches.proof_of(file, replica)):
            await self._scratches.release(file, scratch)
            return None
        # A bad copy may be the fault of the write, so only the bytes themselves condemn a replica.
        try:
            fault = await fault_of(self._context, file, replica, read=True)
        except StorageError as error:
            if error.kind is Failure.BUSY:
                raise
            return await self._unserved(file, replica, str(error))
        return await self._unserved(file, replica, "it is not found") if fault == MISSING else fault


def _fault_at(locality: Locality) -> str | None:
    return "its tape is lost" if locality is Locality.LOST else None


def _patience(task: Task, file: File) -> float:
    """What has taken long is looked at less often."""
    return min(LONGEST_RETRY, max(0.2, (file.seen_at - task.since).total_seconds() / 4))


async def main(context: Context) -> None:
    verifier = Verifier(context)
    await together(
        Worker(context, Job.UPLOAD, UploadChecker(context).unclaimed, room=2000, sift=uploads.still_open).run(),
        Worker(context, Job.ARCHIVE, verifier.confirm_on_tape, room=2000).run(),
        Worker(context, Job.CHECK, verifier.probe, room=1000).run(),
        Worker(context, Job.PROBE, verifier.probe, room=100).run(),
        Worker(context, Job.RESCUE, verifier.rescue, room=100).run(),
        context.repeat(lambda: mark_new_stores(context), every=1),
        context.repeat(lambda: complete_old_keys(context), every=2),
        context.repeat(Spreader(context).step, every=1),
        context.repeat(Survey(context).step, every=1),
        context.repeat(SpaceWatch(context).step, every=1),
        context.repeat(lambda: context.db.run(scrubbing.step), every=2),
    )
