"""When an upload may be copied within its store. Each try is a leftover until it is admitted."""

from datetime import datetime, timedelta

from kestrel.decisions.transitions import was_pending
from kestrel.model.files import LIVE, File, Replica, ReplicaState
from kestrel.model.stores import Store

LEASE = timedelta(seconds=24)  # For which a try is kept, and no other begins. Its maker renews that.


def tries(file: File, store: int) -> list[Replica]:
    return [one for one in file.at(store, ReplicaState.LEFTOVER) if one.read_at and not one.signed]


def rewrites(file: File, store: int) -> list[Replica]:
    """The tries that a rescue or a rewriting has made. Those from before the upload ended were its own."""
    ends = [one.read_at for one in file.replicas if one.read_at and (one.signed or one.state is ReplicaState.BAD)]
    return [one for one in tries(file, store) if one.read_at and all(one.read_at > end for end in ends)]


def rest(file: File, store: int) -> timedelta:
    """Until the next try. It doubles, since nothing is deleted of a file that has no verified copy."""
    failed = [one.read_at for one in tries(file, store) if one.read_at and not _is_leased(file, one)]
    if not failed or max(failed) > file.seen_at:  # The clock may have been set back.
        return timedelta()
    return max(timedelta(), max(failed) + timedelta(seconds=2 ** min(len(failed) - 1, 16)) - file.seen_at)


def is_wanted(file: File, upload: Replica) -> bool:
    return file.state in LIVE and bool(file.still(upload)) and not file.verified(upload.store)


def may_begin(file: File, upload: Replica) -> bool:
    return is_wanted(file, upload) and not is_being_copied(file, upload.store)


def is_being_copied(file: File, store: int) -> bool:
    return any(_is_leased(file, one) for one in tries(file, store))


def under_way(file: File, store: int) -> Replica | None:
    """The pending upload that is being copied there now."""
    pending = [one for one in file.at(store, ReplicaState.UPLOADING) if was_pending(one)]
    return pending[0] if len(pending) == 1 and is_being_copied(file, store) else None


def may_write(store: Store, now: datetime) -> bool:
    """A drain can move an upload only once it is listed, so it lets those that are open finish."""
    return (store.can_write or store.draining) and not store.in_downtime(now)


def _is_leased(file: File, copy: Replica) -> bool:
    return copy.keep_until is not None and file.seen_at < copy.keep_until <= file.seen_at + LEASE
