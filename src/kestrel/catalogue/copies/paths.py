"""Whose a path at a store is.

Kestrel records a path before it writes there, so the replica is found from the path's suffix. Any other path becomes a
replica, or is handed to deletion, only by claiming its row in `claimed_paths`.

With several cells, `find`, `claim` and `reassign` speak for all. The others speak for the cell that they are given.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from enum import Enum, auto
from functools import partial
from itertools import chain
from typing import NamedTuple

from kestrel.catalogue.copies import content_cells, files, path_cells
from kestrel.catalogue.copies.path_cells import key_of
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.cells import home_of
from kestrel.model.files import File, Replica
from kestrel.model.grid import Grid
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


async def find(db: Database, store: int, paths: Collection[str]) -> Listed:
    """Like `listed`. It asks only the cells that the suffixes name, and then those that may have claimed the rest."""

    async def in_cells(cells: Mapping[str, int]) -> Listed:
        reads = (db.cell(cell).read(partial(listed, store=store, paths=own)) for cell, own in _by_cell(cells).items())
        return {path: pair for answer in await side_by_side(reads) for path, pair in answer.items()}

    if not db.grid.cells:
        found = await in_cells(dict.fromkeys(paths, 0))
        if not db.grid.cells:  # The read has brought the grid up to date.
            return found
    if of_unknown_cells(db.grid, paths):
        await db.refresh_grid()
    found = await in_cells({path: cell for path, cell in _writing_cells(paths).items() if cell in db.grid.cells})
    rest = {key_of(store, path): path for path in paths if path not in found}
    return found | await in_cells({rest[key]: cell for key, cell in (await path_cells.locate(db, rest)).items()})


def _writing_cells(paths: Iterable[str]) -> dict[str, int]:
    return {path: home_of(suffix[0]) for path in paths if (suffix := incarnation_of(path))}


def _by_cell(cells: Mapping[str, int]) -> dict[int, list[str]]:
    groups = defaultdict(list)
    for path, cell in cells.items():
        groups[cell].append(path)
    return dict(sorted(groups.items()))


def of_unknown_cells(grid: Grid, paths: Iterable[str]) -> dict[str, int]:
    """Those whose suffixes name a cell that is not listed, as after a restore of an old backup of cell 0."""
    return {path: cell for path, cell in _writing_cells(paths).items() if cell and cell not in grid.cells}


async def by_writer(tx: Tx, paths: Iterable[str]) -> dict[Tx, list[str]]:
    """Those with Kestrel's suffix, by the transaction in the cell that it names."""
    groups = _by_cell(_writing_cells(paths))
    return {await tx.at(cell): own for cell, own in groups.items() if not cell or cell in tx.grid.cells}


def writer_of(path: str) -> set[int]:
    """The cell that its suffix names, if it has one."""
    return set(_writing_cells([path]).values())


async def alike(tx: Tx, paths: list[str]) -> list[list[File]]:
    """For each path, the files that may have its bytes under another name of the same storage."""
    ids = await tx.column(SQL.alike, paths)
    for path, each in zip(paths, ids, strict=True):
        each += [suffix[0]] if (suffix := incarnation_of(path)) else []
    found = await files.look(tx, (id_ for each in ids for id_ in each))
    return [[found[id_] for id_ in each if id_ in found] for each in ids]


async def _reserved(tx: Tx, store: int, paths: Iterable[str]) -> set[str]:
    """Those of `early_paths` whose first day is not over."""
    rows = [(store, path, *suffix) for path in paths if (suffix := incarnation_of(path))]
    return {row[0] for row in await tx.for_all(SQL.reserved, rows)}


async def in_use(tx: Tx, store: int, paths: Collection[str]) -> set[str]:
    """A failed upload's path turns from a replica into a reservation, so the replicas are read first.

    Invariant: a path that an unknown cell wrote counts as in use, since only that cell could say otherwise.
    """
    used = (file.paths_in_use(store) for file in await _owners(tx, store, paths))
    reserved = await _reserved(tx, store, paths) | of_unknown_cells(tx.grid, paths).keys()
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
    standings: dict[str, Standing] = {}
    judges = await _judges(tx, store, claims)
    for there, own in judges.items():
        rows = await there.for_all(SQL.claim, sorted((store, *claim) for claim in own))
        await content_cells.note(there, ((size, adler32) for path, size, adler32 in rows if path is None))
        won = {row[0] for row in rows}
        standings |= {claim.path: Standing.WON if claim.path in won else Standing.SPENT for claim in own}
    asked = defaultdict(list, await by_writer(tx, standings))
    for there, own in judges.items():
        asked[there] += [claim.path for claim in own]
    for there, some in asked.items():
        standings |= dict.fromkeys(await in_use(there, store, set(some)), Standing.IN_USE)
    return standings


async def _judges(tx: Tx, store: int, claims: Iterable[Claim]) -> dict[Tx, list[Claim]]:
    """By the cell whose index decides each: that of an earlier claim, and else its file's."""
    by_key, judges = {key_of(store, claim.path): claim for claim in claims}, defaultdict(list)
    wishes = {key: home_of(claim.file) if claim.file else tx.grid.cell for key, claim in by_key.items()}
    for key, cell in (await path_cells.assign(tx, wishes)).items():
        judges[await tx.at(cell)].append(by_key[key])
    return judges


async def reassign(tx: Tx, store: int, claims: Collection[Claim]) -> None:
    """Notes that spent paths have a replica again, which is being deleted. Each claim moves to its file's cell."""
    for there, own in (await _judges(tx, store, claims)).items():
        await path_cells.drop_claims(there, sorted(key_of(store, claim.path) for claim in own))
    await claim(tx, store, claims)
