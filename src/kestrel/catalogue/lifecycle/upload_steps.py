"""Records the steps of uploads. `decisions.attempts` says what each does."""

from collections import defaultdict
from collections.abc import Iterable
from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.audit import losses
from kestrel.catalogue.copies import files, loose_paths, space
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import early_paths, signed_uploads, uploads
from kestrel.catalogue.policy import pending, rules
from kestrel.catalogue.queues import tasks
from kestrel.decisions.deletion import ending
from kestrel.decisions.uploads import attempts, claiming, saving, uploading
from kestrel.model.attempts import GIVEN_UP, Attempt, Stage
from kestrel.model.events import Event
from kestrel.model.files import DidState, File, Replica, ReplicaState
from kestrel.model.tasks import Job, Queue

FOR_RULES = timedelta(seconds=1)  # For which a guard copy waits for pending work, which may ask for a better one.

_ANNOUNCED = {Stage.SETTLING: "replica.written", Stage.BUFFERED: "replica.uploaded", Stage.SAVED: "replica.uploaded"}


class Step(NamedTuple):
    file: int
    replica: Replica
    event: attempts.Event
    person: str | None = None


async def advance(tx: Tx, steps: list[Step]) -> list[File | None]:
    """Returns the files as they are afterwards. One that was never verified and has no attempt left is abandoned."""
    sooner: dict[Queue, dict[int, int]] = defaultdict(dict)  # The verifier looks ever more seldom at an open upload.
    lost = []
    async with files.hold(tx, (step.file for step in steps)) as held:
        for step in steps:
            if not ((file := held.get(step.file)) and (replica := file.still(step.replica)) and replica.attempt):
                continue
            reached = take(tx, file, step._replace(replica=replica))
            if reached is Stage.PENDING:
                sooner[Queue(Job.UPLOAD, replica.store)][file.id] = file.bytes
            elif reached is Stage.LOST:
                lost.append((file, replica.store, _why(step)))
        shown = {step.file for step in steps if isinstance(step.event, attempts.CopyBegun | attempts.Verified)}
        await _ask_for_guards(tx, (file for file in held.values() if file.id in shown))
        abandoned = [file.id for file in held.values() if ending.abandon_if_hopeless(file)]
    await tasks.enqueue(tx, sooner)
    await losses.note(tx, lost)
    await rules.end_on(tx, abandoned, "rule.abandoned")
    return [held.get(step.file) for step in steps]


def take(tx: Tx, file: File, step: Step) -> Stage | None:
    """For a file that is held, and its replica as it is now. Returns the stage if that has changed."""
    attempt = uploading.take(file, step.replica, step.event, tx.grid)
    if attempt.stage is step.replica.stage:
        return None
    if attempt.stage is not Stage.PENDING:
        _note_end(tx, file, step.replica, attempt, step)
    return attempt.stage


def _why(step: Step) -> str:
    assert isinstance(step.event, attempts.Faulty)
    return step.event.why


def _note_end(tx: Tx, file: File, upload: Replica, attempt: Attempt, step: Step) -> None:
    store = upload.store
    if upload.state is ReplicaState.UPLOADING:
        if attempt.stage is Stage.FAILED:
            early_paths.leave(tx, file, upload)
        else:
            if not attempt.source:  # However it ends, its client can write its path again.
                loose_paths.watch(tx, store, file.path(upload), uploading.deadline(file, upload))
            elif file.verified(store):
                early_paths.note_compared(tx, attempt.source, file.id, equal=True)
            for final in uploading.unrecorded(file, upload) if attempt.stage in GIVEN_UP else ():
                loose_paths.watch_copy(tx, file, final)
        if attempt.by_name:
            signed_uploads.note_outcome(tx, file, upload, claiming.outcome_of(step.event))
    if kind := _ANNOUNCED.get(attempt.stage):
        tx.events.append(Event(kind, file.id, store=store, actor=step.person))
    elif attempt.stage is Stage.LOST:
        tx.events.append(Event("replica.bad", file.id, store=store, detail=_why(step)))
    elif attempt.stage is Stage.FAILED:
        # The row of a file that never arrives goes, and with it the name that its events would show.
        detail = f"{file.did}: {_why(step)}" if file.state is DidState.PROVISIONAL else _why(step)
        tx.events.append(Event("upload.failed", file.id, store=store, detail=detail, actor=step.person))


async def guard(tx: Tx, ids: list[int]) -> list[None]:
    async with files.hold(tx, ids) as held:
        await _ask_for_guards(tx, held.values())
    return [None] * len(ids)


async def _ask_for_guards(tx: Tx, held: Iterable[File]) -> None:
    """For each unsaved file that no other copy is about to save."""
    # From its latest copy, since an earlier one may be all that a power cut has left.
    latest = (
        (file, max(file.unsaved, key=lambda one: one.read_at or file.seen_at))
        for file in held
        if saving.needs_new_copy(file)
    )
    if not (lacking := [(file, replica) for file, replica in latest if saving.lacks_guard(file, replica, tx.grid)]):
        return
    awaited = await pending.could_lock(tx, {file.id: file.datasets for file, _ in lacking})
    free = await space.free_at(tx, list(tx.grid.stores))
    crowded = await space.crowded(tx, [store.id for store in saving.fit_to_guard(tx.grid)])
    for file, replica in lacking:
        if file.id in awaited and file.seen_at - (replica.read_at or file.seen_at) < FOR_RULES:
            continue
        if store := saving.choose_guard(file, replica, tx.grid, free, crowded):
            uploading.take(file, replica, attempts.Guarded(store.id), tx.grid)
            if store.id in free:
                free[store.id] -= file.bytes


async def disown(tx: Tx, id_: int, person: str | None, *, proven: bool = False) -> bool:
    """Frees the name of a file whose bytes no store has ever shown. Returns whether it did.

    `proven` says that the name was freed already, in the history that a restore has lost.
    """
    async with files.hold(tx, [id_]) as held:
        if not (file := held.get(id_)):
            return False
        if proven:
            may_go = uploading.is_dead_try(file)
        else:
            may_go = bool(uploading.never_seen(file)) and not await uploads.is_in_a_shut_dataset(tx, file)
        if not may_go:
            return False
        file.state = DidState.PROVISIONAL
        for replica in (one for one in file.replicas if one.state in (ReplicaState.BAD, ReplicaState.UPLOADING)):
            if replica.is_open and uploading.kept_paths(file, replica):
                file.forget(replica)
                early_paths.leave(tx, file, replica)
            else:
                file.change(replica, state=ReplicaState.LEFTOVER)
            why = f"{file.did}: it never arrived, and its owner has sent other bytes"
            tx.events.append(Event("upload.failed", id_, store=replica.store, detail=why, actor=person))
        ending.abandon_if_hopeless(file)
        tx.events += [
            Event("file.abandoned", one, detail=f"{file.did} never arrived")
            for one in (id_, *held.before[id_].datasets)
        ]
    await rules.end_on(tx, [id_], "rule.abandoned")
    return True
