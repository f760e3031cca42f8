"""Whose a path at a store is.

Kestrel records a path before it writes there, so the replica is found from the path's suffix. Any other path becomes a
replica, or is handed to deletion, only by claiming its row in `claimed_paths`.
"""

from collections.abc import Collection, Iterable
from enum import Enum, auto
from itertools import chain
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.decisions.store_kinds import trust_in
from kestrel.model.files import File, Replica
from kestrel.model.names import SIGNED, incarnation_of

SQL = statements_beside(__file__)

Listed = dict[str, tuple[File, Replica]]


class Claim(NamedTuple):
    """With no file, it is for deletion."""

    path: str
    file: int | None = None


class Writer(NamedTuple):
    store: int
    file: int


class Standing(Enum):
    WON = auto()
    IN_USE = auto()  # It is a replica's.
    SPENT = auto()  # It has been handed to deletion, so a DELETE may land on it at any time.


async def _owners(tx: Tx, store: int, paths: Collection[str]) -> Iterable[File]:
    ids = await tx.column(SQL.claimants, store, list(paths))
    ids += [suffix[0] for path in paths if (suffix := incarnation_of(path))]
    return (await files.look(tx, ids)).values()


async def listed(tx: Tx, store: int, paths: Collection[str]) -> Listed:
    """The replicas, in any state, that have these paths at the store."""
    wanted = set(paths)
    return {
        file.path(replica): (file, replica)
        for file in await _owners(tx, store, paths)
        for replica in file.replicas
        if replica.store == store and file.path(replica) in wanted
    }


async def alike(tx: Tx, paths: list[str]) -> list[list[File]]:
    """For each path, the files that may have its bytes under another name of the same storage."""
    ids = await tx.column(SQL.alike, paths)
    for path, each in zip(paths, ids, strict=True):
        each += [suffix[0]] if (suffix := incarnation_of(path)) else []
    found = await files.look(tx, (id_ for each in ids for id_ in each))
    return [[found[id_] for id_ in each if id_ in found] for each in ids]


async def _reserved(tx: Tx, store: int, paths: Iterable[str]) -> set[str]:
    """Those that were given to a client which may yet register them. Any other will never be registered that way."""
    rows = [(store, path, *suffix) for path in paths if (suffix := incarnation_of(path))]
    await tx.for_all(SQL.end_expired_reservations, rows)
    return {row[0] for row in await tx.for_all(SQL.reserved, rows)}


async def in_use(tx: Tx, store: int, paths: Collection[str]) -> set[str]:
    """A reservation turns into a replica, so the reservations are read first."""
    reserved = await _reserved(tx, store, paths)
    used = (file.paths_in_use(store) for file in await _owners(tx, store, paths))
    return reserved | set(paths).intersection(chain.from_iterable(used))


async def writers(tx: Tx, paths: Iterable[str]) -> dict[str, Writer]:
    """For the paths that end like one that Kestrel wrote and still lists."""
    rows = [(path, *suffix) for path in paths if (suffix := incarnation_of(path))]
    return {path: Writer(*rest) for path, *rest in await tx.for_all(SQL.writers, rows)}


async def just_deleted(tx: Tx, store: int, paths: Iterable[str]) -> list[str]:
    """Those that Kestrel wrote, and on which a late DELETE may yet land. They have no claim to say so.

    A client's path counts for as long as it is loose: its deletion has no event, and its token may still write it.
    """
    life = await settings.token_life(tx) + trust_in(tx.grid.stores[store]).token_overrun
    rows = [
        (store, path, suffix[0], life, suffix[1] & SIGNED == SIGNED)
        for path in paths
        if (suffix := incarnation_of(path))
    ]
    return [row[0] for row in await tx.for_all(SQL.just_deleted, rows)]


async def claim(tx: Tx, store: int, claims: Collection[Claim]) -> dict[str, Standing]:
    """Invariant: of all claims on a path, one wins, and for good if it leads to a deletion.

    Each path may be given once.
    Whose a lost path is must be read in a later statement, since the insert may have waited for its winner.
    """
    won = {row[0] for row in await tx.for_all(SQL.claim, sorted((store, *claim) for claim in claims))}
    standings = {claim.path: Standing.WON if claim.path in won else Standing.SPENT for claim in claims}
    return standings | dict.fromkeys(await in_use(tx, store, standings), Standing.IN_USE)


async def reassign(tx: Tx, store: int, claims: Iterable[Claim]) -> None:
    """Notes that spent paths have a replica again, which is being deleted."""
    await tx.for_all(SQL.reassign, [(store, *claim) for claim in claims])
