"""The listed replicas for which a path may be only another name, so that deleting it would take them.

WebDAV does not show links. A linked folder keeps a file's name, and a path of the site's may be a link to any other.
A server may also decode a path twice.
"""

from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple
from urllib.parse import unquote
from weakref import WeakKeyDictionary

from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.stores.store_kinds import may_link_into
from kestrel.model.files import DISCARDED, DidState, File, Replica
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of, own_name, replica_path
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

MOST = 100  # Adopted files with one content that are looked at.
_NEAR: WeakKeyDictionary[Grid, dict[int, set[int]]] = WeakKeyDictionary()


class Doomed(NamedTuple):
    store: int
    path: str
    bytes: int
    adler32: int | None  # An unknown one matches any.
    unapproved: bool = False  # A dark file that no operator has let go. Its checksum alone does not acquit it.
    writer: int | None = None  # The file for which Kestrel made the path, if it is that file's replica.
    listed_at: datetime | None = None  # When that became available, if that was as soon as it was written.
    just_made: bool = False  # A scratch copy, in the hands of its maker.
    most: int | None = None  # To look at, if not `MOST`.
    approved: bool = False  # A dark file that the audit has handed to deletion.


def doomed(file: File, replica: Replica, store: Store) -> Doomed:
    listed_at = None if store.settling or store.tape else replica.verified_at
    writer = None if file.was_adopted(replica) else file.id
    return Doomed(replica.store, file.path(replica), file.bytes, file.adler32, False, writer, listed_at)


class Twins(NamedTuple):
    places: set[tuple[int, str]]  # Stores and paths.
    whole: bool = True  # Otherwise there may be more, so the path cannot be told from them all.


def joined(of_cells: Sequence[Twins]) -> Twins:
    if len(of_cells) == 1:
        return of_cells[0]
    return Twins({place for one in of_cells for place in one.places}, all(one.whole for one in of_cells))


def whereabouts(doomed: Doomed) -> tuple[tuple[int, int] | None, set[int]]:
    """Its twins are in the cells that have adopted this content, or in these. With no content, they may be in any."""
    known = doomed.adler32 is not None and unquote(doomed.path) == doomed.path
    return (doomed.bytes, doomed.adler32 or 0) if known else None, paths.writer_of(doomed.path)


async def expect_at(tx: Tx, store: int) -> None:
    """Before the first registration there. From then on, each deletion near it looks for links in other cells."""
    await tx.execute("UPDATE stores SET adopts = true WHERE id = $1 AND adopts IS NOT TRUE", store)


async def adopted_at(tx: Tx, stores: list[int]) -> list[int]:
    return await tx.column(SQL.adopted_at, stores)


async def note_adoptions(tx: Tx, asked: list[int], found: list[int]) -> None:
    """Unless a registration has begun meanwhile."""
    await tx.execute(SQL.note_adoptions, asked, found)


async def of(tx: Tx, doomed: Sequence[Doomed]) -> list[Twins]:
    """Among this cell's replicas."""
    near = {id_: _near(tx, id_) for id_ in {one.store for one in doomed}}
    spelt = {id_: ",".join(map(str, stores)) for id_, stores in near.items()}
    wanted = [(spelt[one.store], *one[:4], _suffix(one.path), one.most or MOST) for one in doomed]
    alike = [row[0] for row in await tx.for_all(SQL.same_content, wanted)]
    complete = [len(ids) < asked[-1] for ids, asked in zip(alike, wanted, strict=True)]
    for one, ids in zip(doomed, alike, strict=True):
        ids += [suffix[0]] if (suffix := incarnation_of(one.path)) else []
    known = await files.look(tx, {id_ for ids in alike for id_ in ids})
    found = []
    for one, ids, whole in zip(doomed, alike, complete, strict=True):
        listed = {place for id_ in ids if id_ in known for place in _places_like(known[id_], one, near[one.store])}
        if (decoded := unquote(one.path)) != one.path:
            listed |= {(one.store, path) for path in await _in_use_for_its_content(tx, one, decoded)}
        found.append(Twins(listed, whole))
    return found


def _near(tx: Tx, id_: int) -> set[int]:
    """Or each batch would compare each of its stores with all others."""
    if id_ not in (known := _NEAR.setdefault(tx.grid, {})):
        store, others = tx.grid.stores.get(id_), tx.grid.stores.values()
        known[id_] = {id_} | {other.id for other in others if not store or may_link_into(store, other)}
    return known[id_]


async def _in_use_for_its_content(tx: Tx, doomed: Doomed, path: str) -> set[str]:
    """A replica of a file with other content is another file, since the store has given the doomed path's checksum."""
    file, _ = (await paths.listed(tx, doomed.store, [path])).get(path, (None, None))
    differs = file and doomed.adler32 is not None and (file.bytes, file.adler32) != (doomed.bytes, doomed.adler32)
    return set() if differs and not doomed.unapproved else await paths.in_use(tx, doomed.store, [path])


def _suffix(path: str) -> str | None:
    return own.tag if (own := own_name(path)) else None


def _places_like(file: File, doomed: Doomed, near: set[int]) -> set[tuple[int, str]]:
    """By name, a new file's first copy counts at any store. Nothing else would have the markers asked about that."""
    name, new = doomed.path.rpartition("/")[2], file.state is DidState.PROVISIONAL
    return {
        (replica.store, file.path(replica))
        for replica in file.replicas
        if replica.state not in DISCARDED
        and (replica.store, file.path(replica)) != doomed[:2]
        and (
            (replica.store in near and _may_be_a_link(file, replica, doomed))
            or ((new or replica.store == doomed.store) and file.path(replica).rpartition("/")[2] == name)
        )
    }


def _came_first(file: File, replica: Replica, doomed: Doomed) -> bool:
    """The file was listed there before Kestrel's copy of it at another store was written."""
    if file.id != doomed.writer or replica.store == doomed.store or not replica.verified_at:
        return False
    return doomed.listed_at is not None and replica.verified_at < doomed.listed_at


def _may_be_a_link(file: File, replica: Replica, doomed: Doomed) -> bool:
    """What is listed again after a restore counts as adopted. But Kestrel wrote each of its own paths by itself."""
    if not file.was_adopted(replica) or _came_first(file, replica, doomed):
        return False
    own, other = incarnation_of(path := file.path(replica)), incarnation_of(doomed.path)
    if not own or not other or own == other:
        return True
    return path.rpartition("/")[2] != replica_path(file.scope, file.name, *own).rpartition("/")[2]
