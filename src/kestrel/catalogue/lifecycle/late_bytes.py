"""Bytes that have landed at a loose path."""

from collections.abc import Collection
from datetime import datetime

from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import hearing
from kestrel.decisions.files import transitions
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of
from kestrel.model.settings import DELETE_TOKEN_LIFE, DELETION_PAUSED
from kestrel.model.timeline import WallTime


async def hand_over(
    tx: Tx, store: int, found: Collection[str], hollow: Collection[str] = ()
) -> tuple[list[str], WallTime]:
    """Lists each as a replica that is being deleted, which needs a witness. An earlier DELETE may yet land there too.

    Those that are `hollow` showed no bytes, as a write that was only begun does.
    Returns those that belong to no file, and until when the caller may delete them.
    Invariant: never a path that a replica has. An operator or the audit may have adopted it, under another incarnation.
    """
    now, fileless = await tx.now(), []
    suffixes = {path: suffix for path in found if (suffix := incarnation_of(path))}
    async with files.hold(tx, (id_ for id_, _ in suffixes.values())) as held:
        claims = [paths.Claim(path) for path in suffixes.keys() - await paths.in_use(tx, store, suffixes)]
        for path, standing in (await paths.claim(tx, store, claims) if store in tx.grid.stores else {}).items():
            id_, incarnation = suffixes[path]
            if standing is paths.Standing.IN_USE:
                continue
            if not _list(held.get(id_), store, path, incarnation, hollow=path in hollow):
                fileless.append(path)
    allowed = fileless and may_delete(tx.grid, store, now) and await hearing.is_current(tx)
    return fileless if allowed else [], token_end(tx.grid, now)


def may_delete(grid: Grid, store: int, now: datetime) -> bool:
    waits = grid[DELETION_PAUSED] or grid.protected
    return not waits and store in grid.stores and grid.stores[store].open_for_deletion(now)


def token_end(grid: Grid, now: datetime) -> WallTime:
    return grid.timeline.to_wall(now) + grid[DELETE_TOKEN_LIFE]


def _list(file: File | None, store: int, path: str, incarnation: int, *, hollow: bool) -> bool:
    """A restore may have given its id to another file."""
    plain = file and file.path(Replica(incarnation, store, ReplicaState.DELETING))
    if not (file and plain and plain.split("/")[::2] == path.split("/")[::2]):
        return False
    folder = None if path == plain else path.split("/")[1]
    replica = transitions.begin(file, store, ReplicaState.DELETING, incarnation=incarnation, folder=folder)
    if hollow and not replica.signed:  # A client may be writing its path. See `sparing.was_good`.
        file.change(replica, read_at=None)  # So it takes no room, which others may have taken by now.
    return True
