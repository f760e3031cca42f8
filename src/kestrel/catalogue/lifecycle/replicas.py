"""Records what was learnt about replicas. Each record applies only if the row is still that incarnation and state."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from enum import Enum, auto
from typing import NamedTuple

from kestrel.catalogue.audit import losses, probes
from kestrel.catalogue.copies import files, loose_paths, space
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import early_paths, tape_folders, upload_steps
from kestrel.catalogue.lifecycle.upload_steps import Step
from kestrel.catalogue.policy import rules
from kestrel.decisions.deletion import ending
from kestrel.decisions.files import transitions
from kestrel.decisions.uploads import attempts, saving, uploading
from kestrel.model.attempts import Stage
from kestrel.model.events import Event
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.settings import PATIENCE
from kestrel.model.tasks import Job, Urgency


class Verdict(Enum):
    ON_TAPE = auto()  # Size and checksum are right, and the store says that it is on tape.
    READ = auto()  # Its bytes were really read, and are right.
    SETTLED = auto()  # Its bytes were read in a tape's buffer, after the store's settling.
    FAULTY = auto()  # Missing or wrong, or its attempt failed.
    GONE = auto()  # A discarded replica is no longer at the store.
    NOT_FOUND = auto()  # Its deletion found nothing, at a store where a data server may be away.
    LEFT = auto()  # What lies at a discarded replica's path may not be its own, and is not deleted.
    WORTHLESS = auto()  # What is left of a written-off file has no good bytes. A draining store need not list it.


class Observation(NamedTuple):
    file: int
    replica: Replica
    verdict: Verdict
    detail: str | None = None
    person: str | None = None
    unlisted: bool = False  # Of a deletion: the path was a leftover.
    began: datetime | None = None  # Of a reading: the `seen_at` of a look before it. Without that it proves nothing.
    scratch: bool = False  # Of a deletion: the path was made only to read a witness.
    lasted_until: datetime | None = None  # Of a reading: when it was last seen to be under way.


class Scratch(NamedTuple):
    file: int
    store: int
    keep_for: timedelta
    rescue: bool = False  # It may hold a lost file's only bytes, and so needs no room.
    folder: str | None = None  # At tape it may take its original's place, so it goes into the same folder.


async def record(tx: Tx, observations: list[Observation]) -> list[bool]:
    """Returns, for each, whether it still applied."""
    applied = []
    condemned = []
    async with files.hold(tx, (observation.file for observation in observations)) as held:
        for observation in await _dated_before_reports(tx, observations):
            file = held.get(observation.file)
            replica = file.still(observation.replica) if file else None
            if file and replica and replica.state is ReplicaState.UPLOADING:  # Its store is dead.
                assert observation.verdict is Verdict.FAULTY
                fault = attempts.Faulty(observation.detail or "its store is dead", replica.pending, sure=False)
                if upload_steps.take(tx, file, Step(file.id, replica, fault, observation.person)) is Stage.LOST:
                    condemned.append((file, replica.store, fault.why))
            elif file and replica and (kind := _apply(tx, file, replica, observation)):
                tx.events.append(Event(kind, file.id, None, replica.store, observation.detail, observation.person))
                if kind == "replica.bad":
                    condemned.append((file, replica.store, observation.detail or "it failed its check"))
            applied.append(replica is not None)
        abandoned = [file.id for file in held.values() if ending.abandon_if_hopeless(file)]
    await losses.note(tx, condemned)
    await rules.end_on(tx, abandoned, "rule.abandoned")
    return applied


async def _dated_before_reports(tx: Tx, observations: list[Observation]) -> list[Observation]:
    """A long reading is dated later than its beginning, and must not thereby pass a report that came meanwhile."""
    long = {one.file for one in observations if one.began and one.lasted_until and one.lasted_until > one.began}
    reported = await probes.last_reported(tx, long)

    def is_overtaken(one: Observation) -> bool:
        at = reported.get(one.file, {}).get(one.replica.store)
        return bool(at and one.began and at >= one.began)

    return [one._replace(lasted_until=one.began) if is_overtaken(one) else one for one in observations]


def _apply(tx: Tx, file: File, replica: Replica, observation: Observation) -> str | None:
    """Returns the kind of event, if it is one."""
    store, verdict = tx.grid.stores[replica.store], observation.verdict
    if verdict is Verdict.LEFT:
        assert replica.state is ReplicaState.DELETING
        if replica.is_unregistered_write:
            early_paths.keep(tx, file, replica, uploading.record_of(replica), file.seen_at)
        file.forget(replica)
        return "replica.forgotten"
    if verdict is Verdict.WORTHLESS:
        if not (file.written_off and store.draining):
            return None
        file.forget(replica)
        return "replica.forgotten"
    if verdict in (Verdict.GONE, Verdict.NOT_FOUND):
        assert replica.state is ReplicaState.DELETING
        if verdict is Verdict.NOT_FOUND and not transitions.miss(file, replica, store, tx.grid[PATIENCE]):
            return None
        file.forget(replica)
        loose_paths.watch_forgotten(tx, file, replica, timedelta())
        if verdict is Verdict.NOT_FOUND:
            loose_paths.watch_unfound(tx, file, replica, tx.grid[PATIENCE])
        if replica.path:
            tape_folders.note_deleted(tx, file, replica)
        # A client's path or a scratch copy must not read as the end of the replica beside it.
        others = [one for one in file.replicas if one.store == replica.store and one.verified_at]
        beside = (observation.unlisted or replica.signed) and (others or file.verified(replica.store))
        written = replica.read_at or replica.stage is Stage.LOST
        if beside or observation.scratch or (replica.signed and written and file.available):
            return None
        return "replica.deleted" if verdict is Verdict.GONE else "replica.forgotten"
    if verdict is Verdict.SETTLED:
        file.change(replica, verified_at=file.seen_at)
        return None
    if replica.state is ReplicaState.AVAILABLE:
        if verdict is Verdict.FAULTY:
            transitions.condemn(file, replica)
            return "replica.bad"
        if verdict is Verdict.READ:
            transitions.note_reading(file, replica, store, observation.began, observation.lasted_until)
        return None
    if verdict is Verdict.FAULTY:
        if transitions.lose_if_verified(file, replica):
            return "replica.bad"
        if replica.state is ReplicaState.ARCHIVING and file.lost:  # It stands for the loss, as before its rescue.
            transitions.condemn(file, replica)
            return None
        transitions.discard(file, replica)
        failed = replica.attempt and replica.attempt.client and replica.stage is Stage.SETTLING
        return "upload.failed" if failed else None
    keep_until = replica.keep_until if replica.state is ReplicaState.ARCHIVING else None
    if transitions.had_settled(replica, store, observation.began) or transitions.needs_no_settling(file, store):
        admitted = transitions.admit(file, replica, store, on_tape=verdict is Verdict.ON_TAPE, keep_until=keep_until)
    elif replica.state is ReplicaState.ARCHIVING:  # It goes on settling.
        return None
    else:
        admitted = transitions.admit_when_saved(file, replica, store)
    if admitted.state is ReplicaState.LEFTOVER:  # Another there was quicker, or the file has ended.
        return None
    copied = bool(replica.attempt and replica.attempt.copied)
    safe = "replica.archived" if verdict is Verdict.ON_TAPE else saving.arrival(copied)
    kinds = {ReplicaState.COPYING: "replica.copied", ReplicaState.ARCHIVING: safe}
    return kinds.get(replica.state, "replica.recovered")


async def declare_bad(tx: Tx, pairs: list[tuple[int, int]], reason: str, person: str | None) -> list[bool]:
    """Unlists each file at each store on a person's word. Returns, for each, whether it was available there.

    Its bytes are deleted only once another copy has passed as a witness, so a wrong declaration loses nothing.
    """
    found = []
    condemned = []
    async with files.hold(tx, (file for file, _ in pairs)) as held:
        for id_, store in pairs:
            there = held[id_].at(store, ReplicaState.AVAILABLE) if id_ in held else []
            for replica in there:
                transitions.condemn(held[id_], replica)
                tx.events.append(Event("replica.bad", id_, store=store, detail=reason, actor=person))
                condemned.append((held[id_], store, f"declared by {person or tx.actor}: {reason}"))
            found.append(bool(there))
    await losses.note(tx, condemned)
    return found


async def suspect(tx: Tx, pairs: Sequence[tuple[int, int]], *, afresh: bool = True) -> list[None]:
    """Asks the verifier to read each file at each store. Nothing is believed until it has.

    Each reading of a large file is a copy of it. So all who ask during one get just one more, and only if `afresh`.
    """
    await probes.ask(tx, pairs, Job.PROBE, Urgency.REPAIR, afresh=afresh)
    return [None] * len(pairs)


async def begin_scratch(tx: Tx, wanted: list[Scratch]) -> list[Replica | None]:
    """Records paths for copies that no lock asks for. Each is a leftover from birth, so a crash leaves nothing dark.

    None means that the file is gone, or its store has no room for the copy.
    """
    async with files.hold(tx, (one.file for one in wanted)) as held:
        return await add_scratch(tx, held, wanted)


async def add_scratch(tx: Tx, held: files.Held, wanted: list[Scratch]) -> list[Replica | None]:
    """The same, for files that are held."""
    begun: list[Replica | None] = []
    most = sum(held[one.file].bytes for one in wanted if one.file in held)
    room = await space.hold_room(tx, dict.fromkeys({one.store for one in wanted} & tx.grid.stores.keys(), most))
    for id_, store, keep_for, rescue, folder in wanted:
        file = held.get(id_)
        fits = file and (rescue or file.bytes <= room.get(store, file.bytes))
        if file and fits:
            until = file.seen_at + keep_for
            begun.append(transitions.begin(file, store, ReplicaState.LEFTOVER, keep_until=until, folder=folder))
            if store in room:
                room[store] -= file.bytes
        else:
            begun.append(None)
    return begun


async def replace_in_buffer(tx: Tx, swaps: list[tuple[int, Replica, Replica, str]]) -> list[bool]:
    """Each is a file, its replica that does not reach tape, a verified scratch copy to take its place, and the cause.

    Invariant: both change or neither, so a file whose only bytes are in the buffer always has a verified copy.
    """
    done = []
    async with files.hold(tx, (swap[0] for swap in swaps)) as held:
        for id_, stranded, scratch, cause in swaps:
            file = held.get(id_)
            old, new = (file.still(stranded), file.still(scratch)) if file else (None, None)
            if file and old and new:
                transitions.admit(file, new, tx.grid.stores[new.store], keep_until=old.keep_until)
                transitions.discard(file, old)
                tx.events.append(Event("replica.rewritten", id_, store=new.store, detail=cause))
            done.append(bool(old and new))
    return done


async def keep_scratch(tx: Tx, terms: list[tuple[int, Replica, timedelta | None]]) -> list[bool]:
    """Each is a file, its scratch copy, and for how much longer that must stay. Returns whether each is still there."""
    kept = []
    async with files.hold(tx, (id_ for id_, _, _ in terms)) as held:
        for id_, scratch, keep_for in terms:
            replica = file.still(scratch) if (file := held.get(id_)) else None
            if file and replica:
                file.change(replica, keep_until=file.seen_at + keep_for if keep_for else None)
            kept.append(replica is not None)
    return kept
