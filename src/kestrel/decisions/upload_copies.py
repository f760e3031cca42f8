"""When an upload may be copied within its store. Each try is a leftover until it is admitted."""

from datetime import timedelta

from kestrel.model.files import File, Replica, ReplicaState

LEASE = timedelta(seconds=24)  # For which a try is kept, and no other begins. Its maker renews that.


def tries(file: File, store: int) -> list[Replica]:
    return [one for one in file.at(store, ReplicaState.LEFTOVER) if one.read_at and not one.signed]


def rest(file: File, store: int) -> timedelta:
    """Until the next try. It doubles, since nothing is deleted of a file that has no verified copy."""
    failed = [one.read_at for one in tries(file, store) if one.read_at and not _is_leased(file, one)]
    if not failed or max(failed) > file.seen_at:  # The clock may have been set back.
        return timedelta()
    return max(timedelta(), max(failed) + timedelta(seconds=2 ** min(len(failed) - 1, 16)) - file.seen_at)


def may_begin(file: File, upload: Replica) -> bool:
    wanted = file.still(upload) and not file.verified(upload.store)
    return bool(wanted) and not any(_is_leased(file, one) for one in tries(file, upload.store))


def _is_leased(file: File, copy: Replica) -> bool:
    return copy.keep_until is not None and file.seen_at < copy.keep_until <= file.seen_at + LEASE
