"""An upload's steps: `step` says what an event makes of an attempt. See journal/upload-attempts.md."""

from datetime import datetime, timedelta
from uuid import UUID

from msgspec import Struct
from msgspec.structs import replace

from kestrel.model.attempts import HOLD, UNSEALED, Attempt, Evidence, Stage
from kestrel.model.stores import Seal

LEASE = timedelta(seconds=24)  # For which a try at a copy is its maker's alone. Its maker renews that.
SYNC_LEASE = timedelta(seconds=9)  # The same for a sync.


class Event(Struct, frozen=True, gc=False):
    pass


class Placed(Event, frozen=True):
    """Its first URL is about to be signed, for this data server."""

    server: str
    seal: Seal  # How that server seals.


class Sending(Event, frozen=True):
    """Its job is alive, and is writing it or about to."""


class Promised(Event, frozen=True):
    """Its client is about to be told `pending`."""

    written: bool = False  # The client says that the store took it.
    stated: bool = False  # It only registers what was written earlier, and hears of no success until that is saved.


class SeenRight(Event, frozen=True):
    """The store has shown the right size and checksum at the client's path."""


class Restored(Event, frozen=True):
    pass


class CopyBegun(Event, frozen=True):
    fresh: int  # An unused incarnation, should the final path have been tried. It also tells this copier from others.
    lends: bool = False  # Follows from its file and store, under the hold.


class CopyGoesOn(Event, frozen=True):
    final: int


class CopyFailed(Event, frozen=True):
    final: int
    fresh: int


class SyncBegun(Event, frozen=True):
    final: int
    syncer: int


class SyncGoesOn(Event, frozen=True):
    syncer: int


class SyncEnded(Event, frozen=True):
    """It has succeeded, or has left the file as it was."""

    syncer: int
    synced: bool = False


class SyncSpoilt(Event, frozen=True):
    """It has failed, or its result will never be known. The store's memory may be all that has the bytes."""

    syncer: int
    fresh: int


class Verified(Event, frozen=True):
    """The final path has passed its check."""

    final: int
    synced: bool = False
    # The next three follow from its file and store, under the hold.
    wanted: bool = True
    saved: bool = False
    tape: bool = False


class Unneeded(Event, frozen=True):
    """Its bytes are right, and the store has the file already, or the file has ended."""


class Faulty(Event, frozen=True):
    """It is missing or wrong."""

    why: str
    pending: bool = False  # As it was when the store was asked.
    sure: bool = True  # That what the store showed is all that ever arrived.
    other_bytes: bool = False  # Nothing of it is missing, and it is wrong. Its writer's word is no proof against that.
    disowned: bool = False  # Its owner has sent other bytes under that name, and so taken its word back.
    lies_at: int | None = None  # The incarnation at whose path the store showed bytes.
    scant: bool = False  # Those are under half of its size, so that they could fill a store's books and not its disks.
    edited: bool = False  # Only its MD5 is wrong, so its writer cannot have noticed.
    # The rest follows from its file, under the hold.
    sole: bool = True  # The file has never been verified.
    word_stands: bool = False  # Another attempt is pending on the same word, which named no path.


class Guarded(Event, frozen=True):
    store: int


class Saved(Event, frozen=True):
    """It is listed elsewhere, or a second site that is trusted has it."""


class MoveUndone(Event, frozen=True):
    """The final path is missing and the client's is back, as after a power cut."""

    fresh: int


def step(attempt: Attempt, event: Event, now: datetime) -> Attempt:
    """An event that has come too late changes nothing, so any number of processes may work on one attempt."""
    if attempt.stage in UNSEALED:
        after = _while_unsealed(attempt, event, now)
        sealing = after.stage in UNSEALED and after.copying_until
        return replace(after, lends=False) if after.lends and not sealing else after
    match attempt.stage, event:
        case Stage.SETTLING, Saved():
            return replace(attempt, stage=Stage.SAVED)
        case Stage.SETTLING, Guarded(store) if store not in attempt.guards:
            return replace(attempt, guards=(*attempt.guards, store))
        case Stage.SETTLING | Stage.BUFFERED, MoveUndone(fresh) if was_moved(attempt):
            return replace(attempt, stage=Stage.PENDING, final=fresh, guards=(), syncer=0, syncing_until=None)
    return attempt


def _while_unsealed(attempt: Attempt, event: Event, now: datetime) -> Attempt:
    match event:
        case Placed(server, seal) if not attempt.server:
            return replace(attempt, server=server, seal=Seal.COPY if seal is Seal.COPY else attempt.seal)
        case Sending() if attempt.held_until:
            return replace(attempt, held_until=now + HOLD)
        case Promised(stated=True):
            return replace(attempt, stage=Stage.PENDING, stated=attempt.stated or attempt.stage is Stage.OPEN)
        case Promised(written):
            worded = written and attempt.evidence is Evidence.NONE
            evidence = Evidence.WORD if worded else attempt.evidence
            return replace(attempt, stage=Stage.PENDING, evidence=evidence, stated=False)
        case SeenRight():
            return replace(attempt, evidence=Evidence.SEEN)
        case Restored():
            return replace(attempt, restored=True)
        case CopyBegun(fresh, lends) if not is_being_copied(attempt, now) and not rest(attempt, now):
            begun = replace(attempt, seal=Seal.COPY, evidence=Evidence.SEEN, tries=attempt.tries + 1, copier=fresh)
            begun = _with_final(begun, fresh) if may_be_sealed(attempt) else begun
            return replace(begun, copying_until=now + LEASE, lends=lends)
        case Guarded(store) if attempt.lends and store not in attempt.guards:
            return replace(attempt, guards=(*attempt.guards, store))
        case CopyGoesOn(attempt.final) if attempt.copying_until:
            return replace(attempt, copying_until=now + LEASE)
        case CopyFailed(attempt.final, fresh):
            return _after_failed_write(attempt, fresh, now)
        case SyncBegun(attempt.final, syncer) if not attempt.syncer and attempt.synced != attempt.final:
            return replace(attempt, syncer=syncer, syncing_until=now + SYNC_LEASE)
        case SyncGoesOn(attempt.syncer) if attempt.syncing_until:
            return replace(attempt, syncing_until=now + SYNC_LEASE)
        case SyncEnded(attempt.syncer, synced):
            return replace(attempt, syncer=0, syncing_until=None, synced=attempt.final if synced else None)
        case SyncSpoilt(attempt.syncer, fresh):
            spoilt = attempt.final if was_moved(attempt) else attempt.spoilt
            return replace(_after_failed_write(attempt, fresh, now), seal=Seal.COPY, spoilt=spoilt)
        case Verified(attempt.final, synced, wanted, saved, tape) if not attempt.syncer:
            stage = Stage.BUFFERED if tape else Stage.SAVED if synced or saved else Stage.SETTLING
            return replace(attempt, stage=stage if wanted else Stage.SPARE, evidence=Evidence.SEEN, copying_until=None)
        case Unneeded():
            return replace(attempt, stage=Stage.SPARE, evidence=Evidence.SEEN)
        case Faulty() if event.pending or attempt.stage is Stage.OPEN:  # Else it is judged anew, with more patience.
            return replace(attempt, stage=Stage.LOST if _is_a_loss(attempt, event) else Stage.FAILED)
    return attempt


def _with_final(attempt: Attempt, fresh: int) -> Attempt:
    return replace(attempt, final=fresh, syncer=0, syncing_until=None)


def _after_failed_write(attempt: Attempt, fresh: int, now: datetime) -> Attempt:
    """The rest doubles with each copy, since nothing of an unlisted file is deleted."""
    until = now + timedelta(seconds=2 ** min(attempt.tries - 1, 16)) if attempt.tries else None
    return replace(_with_final(attempt, fresh), copying_until=None, resting_until=until, guards=())


def _is_a_loss(attempt: Attempt, fault: Faulty) -> bool:
    """Its client may count on it, and its bytes were once whole or may yet turn up. So its file keeps its place."""
    if not fault.sole or not (attempt.stage is Stage.PENDING or attempt.restored):
        return False
    if (attempt.stated or attempt.source) and not attempt.restored:  # Its bytes stay, and may be registered again.
        return False
    if attempt.restored or not fault.sure or attempt.evidence is Evidence.SEEN:
        return True
    return attempt.evidence is Evidence.WORD and not (fault.other_bytes or fault.disowned or fault.word_stands)


def is_unheard_of(attempt: Attempt) -> bool:
    return attempt.stage is Stage.OPEN and attempt.evidence is Evidence.NONE and not attempt.restored


def is_held(attempt: Attempt, now: datetime, against: UUID | None) -> bool:
    """Not against a repeat of the call that opened it, whose answer has then reached nobody."""
    if against and against == attempt.holder:
        return False
    return attempt.held_until is not None and now < attempt.held_until


def was_moved(attempt: Attempt) -> bool:
    return attempt.client is not None and attempt.seal is Seal.MOVE


def may_be_sealed(attempt: Attempt) -> bool:
    """Whether its final path may have been written, with no record of that."""
    return attempt.seal is Seal.MOVE or attempt.restored or attempt.copying_until is not None


def is_being_copied(attempt: Attempt, now: datetime) -> bool:
    return attempt.copying_until is not None and now < attempt.copying_until


def is_in_hand(attempt: Attempt, now: datetime) -> bool:
    """Some process has the turn to seal or sync it. Another that asked its store meanwhile could only wait."""
    return is_being_copied(attempt, now) or is_being_synced(attempt, now)


def is_being_synced(attempt: Attempt, now: datetime) -> bool:
    return attempt.syncing_until is not None and now < attempt.syncing_until


def rest(attempt: Attempt, now: datetime) -> timedelta:
    """Until the next try at its copy."""
    return max(timedelta(), (attempt.resting_until or now) - now)
