"""Makes a held file's replicas follow the steps of its uploads."""

from datetime import datetime, timedelta
from uuid import UUID

from msgspec.structs import replace

from kestrel.decisions.files import transitions
from kestrel.decisions.stores.store_habits import is_s3, saves_copies, seal_from_source, seal_of
from kestrel.decisions.uploads import attempts
from kestrel.decisions.uploads.attempts import Event, Faulty, Verified
from kestrel.model.attempts import GIVEN_UP, HOLD, UNSEALED, Attempt, Evidence, Stage
from kestrel.model.files import LIVE, DidState, File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.settings import TRUST_TWO_SITES, UPLOAD_KEEP
from kestrel.model.stores import Seal, Store

AMPLE, LAST_PART = 100, 0.1  # A repeat gets room of its own if it fits so often, and leaves this much of the store.
IN_BATCHES = 10**10  # Bytes that jobs may well take between a try and its repeat.


def begin(
    file: File,
    store: Store,
    until: datetime,
    *,
    first: bool,
    by_name: bool = False,
    held: bool = False,
    call: UUID | None = None,
    folder: str | None = None,
    source: str | None = None,
    server: str = "",
) -> Replica:
    """Records both paths. The client may write its own `until` then, unless its bytes are at a `source` already."""
    client = transitions.client_incarnation(file.name, file.mixed)
    replica = transitions.begin(
        file, store.id, ReplicaState.UPLOADING, keep_until=until, incarnation=client, folder=folder
    )
    final, seal = transitions.new_incarnation(file), seal_from_source(store) if source else seal_of(store)
    attempt = Attempt(
        Stage.OPEN, client, final, seal, server, first=first and not by_name, by_name=by_name, source=source
    )
    return file.change(
        replica, attempt=replace(attempt, held_until=file.seen_at + HOLD, holder=call) if held else attempt
    )


def replaced(file: File, store: Store, client: int, final: int, server: str) -> Replica | None:
    """An attempt that gave way to a repeat, as it would be again. None if it is open, or the repeat has failed."""
    final = final if is_s3(store) else transitions.new_incarnation(file)  # A write at S3 is bound to its key.
    others = [*open_at(file, store.id), *file.verified(store.id)]
    taken = {one.incarnation for one in file.replicas if one.incarnation == final or one in others}
    if file.state not in LIVE or not others or taken & {client, final}:
        return None
    attempt = Attempt(Stage.OPEN, client, final, seal_of(store, server), server, by_name=True)
    return Replica(client, store.id, ReplicaState.UPLOADING, keep_until=file.seen_at + HOLD, attempt=attempt)


def record_of(upload: Replica) -> Attempt:
    assert upload.attempt
    return upload.attempt


def spoilt_path(file: File, upload: Replica) -> Replica | None:
    """Where its bytes lie after a failed sync, until they have been moved back to be copied."""
    return file.beside(upload, spoilt) if (spoilt := record_of(upload).spoilt) else None


def deadline(file: File, upload: Replica) -> datetime:
    """When an upload that began at the last moment should have ended."""
    return (upload.keep_until or file.seen_at) + transitions.time_to_write(file)


def open_at(file: File, store: int) -> list[Replica]:
    """The latest first."""
    return sorted(file.at(store, ReplicaState.UPLOADING), key=lambda one: deadline(file, one))[::-1]


def from_source(file: File, store: int) -> Replica | None:
    return next((one for one in open_at(file, store) if record_of(one).source), None)


def is_wanted(file: File, store: int) -> bool:
    return file.state in LIVE and not file.verified(store)


def under_way(file: File, store: int) -> Replica | None:
    """The pending upload that is being copied there now."""
    copied = (one for one in open_at(file, store) if attempts.is_being_copied(record_of(one), file.seen_at))
    return next((one for one in copied if one.pending), None)


def may_write(store: Store, now: datetime) -> bool:
    """A drain can move an upload only once it is listed, so it lets those that are open finish."""
    return (store.can_write or store.draining) and not store.in_downtime(now)


def moves(upload: Replica, store: Store) -> bool:
    """A store may lose the right to that while an upload is open."""
    attempt = record_of(upload)
    return attempt.seal is Seal.MOVE and seal_of(store, attempt.server) is Seal.MOVE


def has_ample_room(file: File, store: Store, free: int | None) -> bool:
    return free is None or (free >= AMPLE * file.bytes and free >= LAST_PART * (store.limit or 0))


def may_run_short(file: File, store: Store, free: int | None) -> bool:
    return free is not None and not has_ample_room(file, store, free - IN_BATCHES - AMPLE * file.bytes)


def never_seen(file: File) -> list[Replica]:
    """The uploads whose failure made it a lost file, if no store has ever shown its bytes."""
    records = [one.attempt for one in file.replicas]
    if not file.lost or file.written_off or not all(one and one.stage in GIVEN_UP for one in records):
        return []
    if any(one and (one.evidence is Evidence.SEEN or one.restored) for one in records):
        return []
    return [one for one in file.replicas if one.state is ReplicaState.BAD]


def is_dead_try(file: File) -> bool:
    """It is known only from uploads of which no store has shown the bytes, and a restore has put one in doubt."""
    records = [one.attempt for one in file.replicas]
    unseen = all(one and one.evidence is not Evidence.SEEN for one in records)
    return file.state in LIVE and unseen and any(one and one.restored for one in records)


def take(file: File, replica: Replica, event: Event, grid: Grid) -> Attempt:
    """Returns the attempt as it is afterwards.

    Invariant: only a final path that has been verified is ever listed, and each path that may have bytes stays on
    record or is among `unrecorded` or `kept_paths`.
    """
    before, store = record_of(replica), grid.stores[replica.store]
    if isinstance(event, attempts.Unneeded) and is_wanted(file, store.id):
        return before
    after = attempts.step(before, _in_context(file, replica, event, store, grid), file.seen_at)
    if after == before:
        return before
    if before.stage not in UNSEALED:
        _after_sealing(file, replica, after, store)
    elif after.stage in UNSEALED:
        if after.final != before.final and (attempts.may_be_sealed(before) or before.syncer):
            _leave(file, file.sealed(replica), takes_room=after.spoilt != before.final)  # Its upload has that room.
        file.change(replica, attempt=after)
    elif after.stage in GIVEN_UP:
        _give_up(file, replica, after, event)
    else:
        _admit(file, replica, after, store, grid[UPLOAD_KEEP])
    return after


def unrecorded(file: File, upload: Replica) -> list[Replica]:
    """For an upload that was given up: its final path, if a move that is held up may yet land there."""
    final = file.sealed(upload)
    recorded = any(one.incarnation == final.incarnation for one in file.replicas)
    return [final] if attempts.may_be_sealed(record_of(upload)) and not recorded else []


def kept_paths(file: File, upload: Replica) -> list[Replica]:
    """Where its writer's bytes may lie, if those outlast its failure.

    Rucio's `--no-register` writes as any upload does, and has then reported success.
    """
    attempt = record_of(upload)
    if attempt.source or not attempt.by_name:
        return []
    return [upload, file.sealed(upload)] if attempts.was_moved(attempt) else [upload]


def _in_context(file: File, upload: Replica, event: Event, store: Store, grid: Grid) -> Event:
    if isinstance(event, Verified):
        saved, tape = transitions.needs_no_settling(file, store), transitions.goes_to_tape(file, store)
        return replace(event, wanted=is_wanted(file, store.id), saved=saved, tape=tape)
    if isinstance(event, attempts.CopyBegun):
        # A redirector may not know the client's path yet. And that path cannot be one of two sites that are trusted.
        unfit = store.tape or record_of(upload).server or grid[TRUST_TWO_SITES]
        return replace(event, lends=not (unfit or file.available or saves_copies(store)))
    if isinstance(event, Faulty):
        verified = any(one.state is ReplicaState.ARCHIVING for one in file.replicas)
        others = (record_of(one) for one in open_at(file, store.id) if one.incarnation != upload.incarnation)
        stands = any(one.stage is Stage.PENDING and one.evidence is not Evidence.NONE for one in others)
        return replace(event, sole=file.state is DidState.PROVISIONAL and not verified, word_stands=stands)
    return event


def _leave(file: File, path: Replica, attempt: Attempt | None = None, *, takes_room: bool = True) -> None:
    """For a path that may have bytes, and has no replica yet."""
    written = file.seen_at if takes_room else None
    file.replicas += (replace(path, state=ReplicaState.LEFTOVER, read_at=written, keep_until=None, attempt=attempt),)


def _admit(file: File, upload: Replica, attempt: Attempt, store: Store, keep: timedelta) -> None:
    final, until = file.sealed(upload), file.seen_at + keep
    if attempts.was_moved(attempt) or attempt.source:
        file.forget(upload)
    else:
        spare = replace(attempt, stage=Stage.SPARE)
        file.change(upload, state=ReplicaState.LEFTOVER, read_at=file.seen_at, keep_until=None, attempt=spare)
    file.replicas += (final,)
    if attempt.stage is Stage.SAVED:
        transitions.admit(file, final, store, keep_until=until)
    else:
        file.change(final, state=ReplicaState.ARCHIVING, read_at=file.seen_at, keep_until=until, attempt=attempt)


def _give_up(file: File, upload: Replica, attempt: Attempt, event: Event) -> None:
    """What the store has shown takes room until it is deleted. A path that it has shown empty waits for its writer."""
    lies_at = event.lies_at if isinstance(event, Faulty) else event.final if isinstance(event, Verified) else None
    lost, scant = attempt.stage is Stage.LOST, isinstance(event, Faulty) and event.scant
    kept = [one.incarnation for one in kept_paths(file, upload)] if attempt.stage is Stage.FAILED else []
    sealed = lies_at == attempt.final or attempt.copying_until or (lost and attempts.may_be_sealed(attempt))
    if sealed and attempt.final not in kept:
        booked = lost and attempts.was_moved(attempt)  # Its bytes lie at one path at most, and the bad one keeps room.
        _leave(file, file.sealed(upload), attempt, takes_room=not (scant or booked))
    if lost:
        file.state = DidState.REGISTERED
        file.change(upload, state=ReplicaState.BAD, read_at=file.seen_at, keep_until=None, attempt=attempt)
    elif kept or attempt.source or (lies_at == attempt.final and attempts.was_moved(attempt)):
        file.forget(upload)
    elif lies_at or attempt.stage is Stage.SPARE:
        written = None if scant else file.seen_at
        file.change(upload, state=ReplicaState.LEFTOVER, read_at=written, keep_until=None, attempt=attempt)
    else:
        file.change(upload, state=ReplicaState.LEFTOVER, read_at=None, attempt=attempt)


def _after_sealing(file: File, final: Replica, attempt: Attempt, store: Store) -> None:
    if attempt.stage is Stage.SAVED:
        transitions.admit(file, final, store, keep_until=final.keep_until)
    elif attempt.stage is Stage.PENDING:
        assert attempt.client
        file.change(final, state=ReplicaState.LEFTOVER, read_at=None, keep_until=None)
        back = file.beside(final, attempt.client)
        if late := next((one for one in file.replicas if one.incarnation == back.incarnation), None):
            file.forget(late)
        file.replicas += (replace(back, state=ReplicaState.UPLOADING, keep_until=file.seen_at, attempt=attempt),)
    else:
        file.change(final, attempt=attempt)
