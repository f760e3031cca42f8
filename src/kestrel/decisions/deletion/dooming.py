"""The last word on deleting replicas, given their files as they are under the hold."""

from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.decisions.deletion.sparing import (
    can_be_asked,
    is_needed_source,
    needs_witness,
    spare,
    was_good,
    would_meet,
)
from kestrel.decisions.files.transitions import note_reading
from kestrel.decisions.stores.store_kinds import why_kept
from kestrel.model.files import GAVE_WAY, File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause
from kestrel.model.settings import DELETE_TOKEN_LIFE
from kestrel.model.tasks import LONGEST_RETRY, Kept, Later
from kestrel.model.timeline import WallTime

WITNESS_VALIDITY = timedelta(seconds=30)
LEAVING_RETRY = 20.0
AS_SOURCE = "An unfinished copy needs it as its source."
SETTLING = "is still settling"
READ_FIRST = "Its witness must be read first."
RECALLING = "is being recalled"
REPORTED = "Its witness has been reported since it was read."
FOR_UNDO = "An undo may want it."


class Unvouched(Later):
    """Only a witness is lacking."""


class Outdated(Later):
    """The deletion was queued again after its witness's reading, on which only an older task could rest it."""

    def __init__(self, queued_at: datetime) -> None:
        super().__init__(READ_FIRST, delay=0.2)
        self.queued_at = queued_at


class Intent(NamedTuple):
    file: File  # As it was seen before the witnesses were checked, or last seen while a long reading was under way.
    replica: Replica
    witnesses: tuple[Replica, ...]  # Those that passed. The deletion rests on them all.
    scratch: Replica | None = None  # A copy that was made to read the one witness, and is to go as well.
    read_from: datetime | None = None  # When a reading of the one witness began that this deletion made.
    earlier: bool = False  # The witness was not read for this deletion, which rests on its last reading.
    on_recall: bool = False  # Nor here. It rests on the recall that made the replica, which was declared temporary.


class Warrant(NamedTuple):
    replica: Replica
    expires: WallTime  # The end of the delete token's life.
    scratch: Replica | None = None
    kept: str | None = None  # Why the replica has only been unlisted. No DELETE may then be sent for it.


class Wants(NamedTuple):
    """What may need a file's spare copies, and does not show in its locks."""

    pending: bool = False  # Work that could lock it.
    sources: frozenset[str | None] = frozenset()  # The source expressions of its unfinished copies.
    unplaced: tuple[Sequence[Clause], ...] = ()  # The clauses of each of its stuck rules.
    for_undo: Mapping[int, datetime] = {}  # By store, until when an undo may want the copy there.
    leaving: frozenset[int] = frozenset()  # Where its unmet rules had it before an erasure that was undone.
    unfinished: tuple[Sequence[Clause], ...] = ()  # The clauses of each rule that is still owed a copy.
    reported: Mapping[int, datetime] = {}  # By store, when the copy there was last reported as suspect.
    doubted: Container[int] = ()  # The stores at which the verifier has yet to look at it, for whatever reason.
    queued: Mapping[int, datetime] = {}  # By store, when a deletion was last queued there, if that matters.
    recalled: frozenset[tuple[int, int | None]] = frozenset()  # Temporary copies and their witnesses, by incarnation.
    passing: bool = False  # Only carousels' rules are met.


def doom(
    grid: Grid, files: Mapping[int, File], intents: Iterable[Intent], wants: Mapping[int, Wants]
) -> list[Warrant | Later | None]:
    """Invariant: never dooms a locked replica, and leaves available a copy that has just passed its check.

    None means that the replica is no longer spare; the change that makes it so again will queue it again.
    """
    witnessing: set[tuple[int, int]] = set()
    outcomes: list[Warrant | Later | None] = []
    for intent in intents:
        outcome = None
        if file := files.get(intent.file.id):
            outcome = _decide(grid, file, intent, wants[file.id], witnessing)
            read = file.still(intent.witnesses[0]) if intent.read_from else None
            if read and not is_in_doubt(read.store, intent.read_from, wants[file.id]):  # The scrubber can pass it over.
                note_reading(file, read, grid.stores[read.store], intent.read_from, intent.file.seen_at)
            if intent.scratch:
                scratch = _end_reading(grid, file, intent.scratch, isinstance(outcome, Warrant))
                outcome = outcome._replace(scratch=scratch) if isinstance(outcome, Warrant) else outcome
        outcomes.append(outcome)
    return outcomes


def changed() -> Later:
    return Later("It changed while its witness was checked.", delay=0.2)


def kept_for_undo(until: datetime, now: datetime) -> Kept:
    return Kept(FOR_UNDO, delay=min((until - now).total_seconds(), LONGEST_RETRY))


def _end_reading(grid: Grid, file: File, scratch: Replica, vouched: bool) -> Replica | None:
    """Dooms the scratch copy if its original has `vouched` for a deletion. Otherwise it is queued like any leftover."""
    if not (found := file.still(scratch)):
        return None
    if vouched and grid.stores[found.store].open_for_deletion(file.seen_at):
        return file.change(found, state=ReplicaState.DELETING)  # It keeps its date, and so its task, for a crash.
    file.change(found, keep_until=None)
    return None


def is_in_doubt(store: int, proven_at: datetime | None, wants: Wants) -> bool:
    """Invariant: no proof of a witness counts beside a probe that is pending, or a report from after its beginning."""
    reported = wants.reported.get(store)
    return store in wants.doubted or bool(reported and (not proven_at or reported >= proven_at))


def _proven_at(intent: Intent, witness: Replica) -> datetime | None:
    return witness.read_at if intent.earlier else intent.read_from or intent.file.seen_at


def _decide(
    grid: Grid, file: File, intent: Intent, wants: Wants, witnessing: set[tuple[int, int]]
) -> Warrant | Later | None:
    replica = next((r for r in spare(file) if r.incarnation == intent.replica.incarnation), None)
    if replica is None:
        return None
    store = grid.stores[replica.store]
    if not store.open_for_deletion(file.seen_at):
        return Later(f"{store.name} is not open for deletion.", delay=5)
    if replica.keep_until and replica.keep_until > file.seen_at:
        return None
    if replica.state is ReplicaState.AVAILABLE and replica.cached_at != GAVE_WAY:
        if until := wants.for_undo.get(replica.store):
            file.change(replica, keep_until=None)  # Its time as an upload is over, and its owner no longer pays.
            return kept_for_undo(until, file.seen_at)
        if wants.pending:
            return Later("Pending work may lock it.", delay=0.5)
        if any(is_needed_source(file, replica, expression, grid) for expression in wants.sources):
            return Later(AS_SOURCE)
        if store.tape and wants.passing:
            return Kept("A carousel's copy does not take its place.", delay=60)
        if store.tape and any(would_meet(file, replica, clauses, grid) for clauses in wants.unplaced):
            return Kept("A stuck rule will want it.", delay=60)  # Of other copies, it spares only a number.
        if any(would_meet(file, replica, unmet, grid) for unmet in wants.unfinished):
            return Kept("A rule has yet to get the copy that is to take its place.", delay=LEAVING_RETRY)
        if replica.store in wants.leaving:
            return Kept("A rule that came back has yet to get its new copy.", delay=LEAVING_RETRY)
    if needs_witness(file):
        vouched = intent.witnesses and all(
            witness.incarnation != replica.incarnation and file.still(witness) for witness in intent.witnesses
        )
        closed = any(not can_be_asked(file, witness, replica, grid) for witness in intent.witnesses)
        stale = grid.timeline.age(intent.file.seen_at, file.seen_at) > WITNESS_VALIDITY
        if not vouched or stale or closed or (file.id, replica.incarnation) in witnessing:
            return Unvouched("Its witness must be checked again.", delay=0.2)
        queued_at = wants.queued.get(replica.store) if intent.earlier else None
        if queued_at and any(one.read_at and one.read_at < queued_at for one in intent.witnesses):
            return Outdated(queued_at)
        if intent.on_recall and (replica.incarnation, intent.witnesses[0].incarnation) not in wants.recalled:
            return Unvouched("The recall that made it no longer counts.", delay=0.2)
        at_stake = intent.earlier or intent.read_from or was_good(file, replica)
        if at_stake and any(is_in_doubt(one.store, _proven_at(intent, one), wants) for one in intent.witnesses):
            return Later(REPORTED, delay=5)  # Until the report's probe has read it, or the reading is too old.
        witnessing.update((file.id, witness.incarnation) for witness in intent.witnesses)
    expires = grid.timeline.to_wall(file.seen_at) + grid[DELETE_TOKEN_LIFE]
    unspent = file.was_adopted(replica) and replica.state is not ReplicaState.DELETING
    if unspent and (kept := why_kept(store, file.path(replica), file.bytes, file.adler32)):
        file.forget(replica)
        return Warrant(replica, expires, kept=kept)
    return Warrant(file.change(replica, state=ReplicaState.DELETING), expires)
