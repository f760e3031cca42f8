"""The steps in a replica's life. Each changes a held file."""

import secrets
from collections.abc import Collection
from datetime import datetime, timedelta

from kestrel.model.attempts import Attempt, Evidence, Stage
from kestrel.model.byte_scale import scaled
from kestrel.model.files import DISCARDED, LIVE, DidState, File, Replica, ReplicaState
from kestrel.model.names import SIGNED, folder_for, incarnation_for, moved_to, replica_path, sealed
from kestrel.model.stores import Seal, Store

# An abandoned copy goes on writing until the store notices, which takes XRootD one progress marker.
STRAGGLING = timedelta(seconds=6)
COPY_TOKEN_LIFE = timedelta(hours=1)  # A request to copy that is held up for longer is refused.
SENT_WITHIN = timedelta(minutes=10)  # From when a copy's path was last known to be on record. After that, none is sent.
FREE_TRIES, REST_GROWTH, LONGEST_REST = 3, 4, timedelta(hours=1)
TRIES_AFTER_OUTAGES = 8
LONG_READING = timedelta(seconds=90)  # Dated by its beginning, a longer one would be too old before it could be used.
SLOW_START = timedelta(minutes=1)  # For which a reading is taken to have waited for its first byte, at most.


def _drawn(name: str, mixed: bool) -> int:
    random = secrets.randbits(63)
    return random if mixed else incarnation_for(name, random)


def client_incarnation(name: str, mixed: bool) -> int:
    return _drawn(name, mixed) | SIGNED


def new_incarnation(file: File) -> int:
    return sealed(_drawn(file.name, file.mixed), file.bytes, file.adler32)


def time_to_write(file: File) -> timedelta:
    """How long a writer that cannot be seen is given for the bytes: a megabyte a second."""
    return timedelta(seconds=file.bytes / scaled(1e6))


def begin(
    file: File,
    store: int,
    state: ReplicaState,
    *,
    keep_until: datetime | None = None,
    incarnation: int | None = None,
    folder: str | None = None,
) -> Replica:
    """Records an attempt to write the file, under a path that has never been used.

    A mover's copy has a date only if it is to save its file.
    """
    incarnation = incarnation or new_incarnation(file)
    saves = state is ReplicaState.COPYING and not file.available
    written = file.seen_at if saves or state in DISCARDED else None
    if state is not ReplicaState.DELETING:  # That one is begun at a path that has been written already.
        folder = folder_for(file.name, file.id, folder)
    path = folder and moved_to(folder, replica_path(file.scope, file.name, file.id, incarnation))
    replica = Replica(incarnation, store, state, read_at=written, keep_until=keep_until, path=path)
    file.replicas += (replica,)
    return replica


def admit(
    file: File, replica: Replica, store: Store, *, on_tape: bool = False, keep_until: datetime | None = None
) -> Replica:
    """Records that the replica's size and checksum were verified at its store. That is no reading: see `was_read`."""
    assert replica.state is not ReplicaState.DELETING
    if file.state in (DidState.ERASED, DidState.ABANDONED) or file.at(store.id, ReplicaState.AVAILABLE):
        return discard(file, replica, passed=True)
    if goes_to_tape(file, store) and not on_tape:
        return file.change(replica, state=ReplicaState.ARCHIVING, read_at=file.seen_at, keep_until=keep_until)
    file.state = DidState.REGISTERED
    now = file.seen_at
    return file.change(replica, state=ReplicaState.AVAILABLE, verified_at=now, read_at=now, keep_until=keep_until)


def needs_no_settling(file: File, store: Store) -> bool:
    return bool(file.available) or not store.settling


def admit_when_saved(
    file: File,
    copy: Replica,
    store: Store,
    *,
    synced: bool = False,
    copied: bool = False,
    keep_until: datetime | None = None,
) -> Replica:
    """For bytes that may just have been written. A file is listed only once a power cut cannot lose it."""
    if synced or needs_no_settling(file, store) or file.state not in LIVE or goes_to_tape(file, store):
        return admit(file, copy, store, keep_until=keep_until)
    if file.verified(store.id):
        return discard(file, copy, passed=True)
    attempt = Attempt(Stage.SETTLING, None, copy.incarnation, Seal.COPY, evidence=Evidence.SEEN, copied=copied)
    return file.change(copy, state=ReplicaState.ARCHIVING, read_at=file.seen_at, keep_until=keep_until, attempt=attempt)


def passed_at(replica: Replica) -> datetime | None:
    """When it last passed the check that follows a write, if it ever did."""
    return replica.read_at if replica.state is ReplicaState.ARCHIVING else replica.verified_at


def had_settled(replica: Replica, store: Store, by: datetime | None) -> bool:
    """What is read earlier may be only in the store's memory. A power cut then leaves its size and its checksum."""
    return bool(by and (passed := passed_at(replica)) and by > passed + store.settling)


def was_read(replica: Replica, store: Store) -> bool:
    """Whether a listed replica's `read_at` is of a reading that began after it had settled."""
    return had_settled(replica, store, replica.read_at)


def note_reading(
    file: File, replica: Replica, store: Store, began: datetime | None, lasted_until: datetime | None = None
) -> None:
    """For a listed replica whose bytes were found sound by a reading that `began` then, or later.

    Invariant: however late this is recorded, the reading passes neither for a settled one nor for a recent one.
    It is dated by its beginning, so that none from before a deletion counts for it. Only a long one is dated later:
    by when it was last seen under way, if it was watched, and else by its size.
    """
    if began:
        latest = lasted_until or began + SLOW_START + time_to_write(file)
        dated = max(began, min(file.seen_at, latest) - LONG_READING) if had_settled(replica, store, began) else began
        file.change(replica, read_at=max(dated, replica.read_at or dated))


def left_to_settle(file: File, copy: Replica, store: Store) -> timedelta:
    """Of one that is not yet safe. How much longer it waits for tape, only the store can say."""
    if file.available or not copy.read_at or (goes_to_tape(file, store) and not buffer_reading_due(file, copy, store)):
        return timedelta()
    return max(timedelta(), copy.read_at + store.settling - file.seen_at)


def is_safe(file: File, store: Store) -> bool:
    """Of one that was uploaded there: whether it is listed somewhere, or was read after settling in a buffer."""
    buffered = file.at(store.id, ReplicaState.ARCHIVING) if goes_to_tape(file, store) else []
    return bool(file.available) or any(one.read_at and not buffer_reading_due(file, one, store) for one in buffered)


def buffer_reading_due(file: File, copy: Replica, store: Store) -> datetime | None:
    """When a sole copy at a tape store will have settled, unless it has been read since then."""
    if file.available or not store.settling or not copy.read_at:
        return None
    return None if copy.verified_at and copy.verified_at > copy.read_at else copy.read_at + store.settling


def goes_to_tape(file: File, store: Store) -> bool:
    return store.tape and file.bytes > 0


def discard(file: File, replica: Replica, *, passed: bool = False) -> Replica:
    """Gives up an attempt, which may just have `passed` its check. It goes once nothing should be writing there."""
    now = file.seen_at
    good = now if passed else passed_at(replica)
    return file.change(replica, state=ReplicaState.LEFTOVER, verified_at=good, read_at=now, keep_until=now + STRAGGLING)


def rest_between_copies(file: File, store: int, down: Collection[int], back_at: datetime | None = None) -> timedelta:
    """What failed copies leave goes only on a witness's word. If their source is the only one, they would pile up.

    A source that was down, and came `back_at` a later time, gets one try at once, unless it keeps doing that.
    """
    left = sorted(one.keep_until for one in file.at(store, ReplicaState.LEFTOVER) if one.keep_until and not one.signed)
    if len(left) < FREE_TRIES or len(set(file.holders).difference(down)) > 1:
        return timedelta()
    if back_at and back_at > left[-1] - STRAGGLING and len(left) < TRIES_AFTER_OUTAGES:
        return timedelta()
    rest = min(LONGEST_REST, REST_GROWTH * (left[-1] - left[-FREE_TRIES]))
    since = file.seen_at - (left[-1] - STRAGGLING)
    return rest - since if timedelta() <= since < rest else timedelta()


def rewrites(file: File, store: int) -> list[Replica]:
    """The copies that a rescue or a rewriting has left. Those from before an upload ended were its own."""
    ends = [one.read_at for one in file.replicas if one.read_at and (one.signed or one.state is ReplicaState.BAD)]
    left = (one for one in file.at(store, ReplicaState.LEFTOVER) if not one.signed)
    return [one for one in left if one.read_at and all(one.read_at > end for end in ends)]


def lose_if_verified(file: File, replica: Replica) -> bool:
    """A new file's last verified copy is not there. Returns whether that is the case.

    Its uploader may have closed its dataset, so it stays there, as a lost file.
    """
    others = any(one.state is ReplicaState.ARCHIVING and one != replica for one in file.replicas)
    if file.state is not DidState.PROVISIONAL or replica.state is not ReplicaState.ARCHIVING or others:
        return False
    file.state = DidState.REGISTERED
    file.change(condemn(file, replica), read_at=file.seen_at)  # See `rewrites`.
    return True


def condemn(file: File, replica: Replica) -> Replica:
    return file.change(replica, state=ReplicaState.BAD, verified_at=passed_at(replica), keep_until=None, cached_at=None)


def miss(file: File, replica: Replica, store: Store, patience: timedelta) -> bool:
    """Its deletion found nothing, and a data server may be away. Returns whether it counts as gone all the same.

    Bytes that are known to have been there are looked for once more, much later, and on while a mount is away.
    """
    if replica.verified_at:
        still_known = replica.verified_at if store.lost_markers else None
        replica = file.change(replica, verified_at=still_known, keep_until=file.seen_at + patience)
    return not replica.keep_until or replica.keep_until <= file.seen_at
