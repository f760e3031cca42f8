"""Finds files with their replicas: by name, many calls to a statement, and beneath collections, a page at a time."""

import builtins
from array import array
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple
from uuid import UUID

from msgspec import Struct, structs

from kestrel.catalogue.copies import packing
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.interleaving import in_turn
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.model.cells import home_of
from kestrel.model.files import ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.names import Did

SQL = statements_beside(__file__)

PAGE = 1000
HIDDEN = "hidden"  # Stands for the state of an available replica that an operator has hidden from readers.
WANTED = "wanted"  # Stands for the state of a copy that a rule has locked, and that has not begun.
WINDOW = 20_000  # File ids that a listing keeps in memory.
_WINDOW_A_DATASET = 20  # Each window visits every dataset, so it grows with their number.
_LARGEST_WINDOW = 10_000_000
WIDE = 50_000  # With so many collections, a window is read with no time limit, since it cannot be divided further.
_LAST_ID = 2**63 - 1

_STATES = tuple(state.value for state in packing.STATES)

# Store, state, incarnation, and the path if we did not choose it.
ListedReplica = tuple[int, str, int, str | None]


class Listed(Struct, gc=False):
    id: int
    scope: str
    name: str
    bytes: int
    adler32: int
    md5: builtins.bytes | None
    guid: UUID | None
    replicas: Sequence[ListedReplica]
    parents: Sequence[Did] = ()  # Those of the collections asked for that hold it.
    events: int | None = None  # Only in a listing without replicas.
    datasets: builtins.bytes = b""  # Packed. Only in a listing with replicas.


class Found(NamedTuple):
    grid: Grid
    files: list[Listed]
    collections: dict[int, Did]
    parts: Mapping[int, Sequence[int]] | None = None  # Each cell's collections, if there are several cells.


async def by_name(tx: Tx, calls: list[list[Did]]) -> list[Found]:
    """What each call's names stand for. A name that stands for nothing is left out."""
    found = [Found(tx.grid, [], {}) for _ in calls]
    askers = [answer for answer, names in zip(found, calls, strict=True) for _ in names]
    asked = [name for names in calls for name in names]
    rows = await tx.last_rows(SQL.named, [did.scope for did in asked], [did.name for did in asked])
    for position, kind, id_, scope, name, size, adler32, md5, guid, packed, paths, hidden, datasets in rows:
        if kind == "file":
            replicas = _listed(packed, paths, hidden)
            file = Listed(id_, scope, name, size, adler32, md5, guid, replicas, (), None, datasets)
            askers[position - 1].files.append(file)
        else:
            askers[position - 1].collections[id_] = Did(scope, name)
    return found


def _listed(packed: bytes, paths: list[tuple[int, str | None]] | None, hidden: list[int] | None) -> list[ListedReplica]:
    replicas: list[ListedReplica] = [(store, _STATES[state], id_, None) for id_, store, state in packing.places(packed)]
    if not (paths or hidden):
        return replicas
    path_of = dict(paths or ())
    return [
        (store, HIDDEN if state == ReplicaState.AVAILABLE and id_ in (hidden or ()) else state, id_, path_of.get(id_))
        for store, state, id_, _ in replicas
    ]


async def with_wanted(tx: Tx, files: list[Listed]) -> list[Listed]:
    wanted: dict[int, list[ListedReplica]] = defaultdict(list)
    for file, store in await tx.rows(SQL.wanted, [file.id for file in files]):
        wanted[file].append((store, WANTED, 0, None))
    return [structs.replace(file, replicas=[*file.replicas, *wanted[file.id]]) for file in files]


async def pages(db: Database, found: Found, *, with_replicas: bool) -> AsyncIterator[tuple[Grid, list[Listed]]]:
    """The files named and those beneath the collections named, each once.

    Invariant: a file that is beneath them throughout is listed, even if it moves from one dataset to another. The walk
    goes by file id, and reads the members of all datasets for a range of ids in one statement.
    """
    parts = found.parts or {db.grid.cell: list(found.collections)}
    if found.files and found.collections:
        await side_by_side(_give_parents(db.cell(cell), found, tops) for cell, tops in parts.items())
    if found.files or not found.collections:
        yield found.grid, found.files

    def listing(there: Database) -> AsyncIterator[tuple[Grid, list[Listed]]]:
        own = {id_: found.collections[id_] for id_ in parts[there.grid.cell]}
        return _pages_beneath(there, found._replace(collections=own), with_replicas)

    if found.collections:
        async for page in read_ahead(in_turn(db, listing, parts)):
            yield page


async def _give_parents(db: Database, found: Found, tops: Sequence[int]) -> None:
    if named := {file.id: file for file in found.files if home_of(file.id) == db.grid.cell}:
        for id_, top in await db.read(lambda tx: tx.rows(SQL.tops_of, list(named), tops)):
            named[id_].parents = [*named[id_].parents, found.collections[top]]


async def without_replicas(tx: Tx, calls: list[list[int]]) -> list[list[Listed]]:
    wanted = list({id_ for ids in calls for id_ in ids})
    found = {file.id: file for file in await _read_page(tx, wanted, with_replicas=False)} if wanted else {}
    return [[found[id_] for id_ in ids if id_ in found] for ids in calls]


async def few_beneath(tx: Tx, tops: list[int], most: int) -> list[list[Listed] | None]:
    """Each dataset's files, without replicas or parents. None for one with over `most`, or for a container of any."""
    members = {top: ids for top, ids in await tx.rows(SQL.few_beneath, tops, most + 1) if len(ids) <= most}
    found = dict(zip(members, await without_replicas(tx, list(members.values())), strict=True))
    return [found.get(top) for top in tops]


class _Window(NamedTuple):
    """The files of a range of ids."""

    ids: Sequence[int]
    parents: Mapping[int, Sequence[Did]]  # Empty if only one collection was asked for.


async def _pages_beneath(db: Database, found: Found, with_replicas: bool) -> AsyncIterator[tuple[Grid, list[Listed]]]:
    named, tops = {file.id for file in found.files}, list(found.collections.values())
    async for window in _windows(db, found.collections):
        for start in range(0, len(window.ids) or 1, PAGE):
            ids = [id_ for id_ in window.ids[start : start + PAGE] if id_ not in named]
            page = await db.read(partial(_read_page, ids=ids, with_replicas=with_replicas)) if ids else []
            for file in page:
                file.parents = window.parents.get(file.id, tops)
            yield db.grid, page


async def _windows(db: Database, tops: Mapping[int, Did]) -> AsyncIterator[_Window]:
    """How densely the ids lie is not known, so a range that holds too many is halved, and one with few is doubled."""
    first: int | None = 0
    span, wide = _LAST_ID, False
    while first is not None:
        last = min(first + span, _LAST_ID)
        read = partial(_read_window, tops=tops, first=first, last=last, wide=wide)
        if not (answer := await (db.run(read, long=True) if wide else db.read(read))):
            wide = True
            continue
        window, fill, following = answer
        if fill >= 1:
            span = (window.ids[-1] - first) // 2
            continue
        yield window
        first, span = following, 2 * span + 1 if fill < 0.5 else span


async def _read_window(
    tx: Tx, tops: Mapping[int, Did], first: int, last: int, wide: bool
) -> tuple[_Window, float, int | None] | None:
    """None if they turn out to be wide."""
    if wide:
        await tx.execute("SET LOCAL enable_seqscan = off")
    sizes = WINDOW, _WINDOW_A_DATASET, _LARGEST_WINDOW, None if wide else WIDE
    if not (rows := await tx.last_rows(SQL.window, list(tops), first, last, *sizes)):
        raise Retry("the stores or settings have changed")
    [(files, homes, room, following)] = rows
    if not room:
        return None
    parents = defaultdict(list)
    if len(tops) > 1 and len(files) < room:
        for file, top in dict.fromkeys(zip(files, homes, strict=True)):
            parents[file].append(tops[top])
    return _Window(array("q", sorted(set(files))), parents), len(files) / room, following


async def _read_page(tx: Tx, ids: list[int], with_replicas: bool) -> list[Listed]:
    rows = await tx.rows(SQL.page, ids, not with_replicas)
    stored = await tx.last_rows(SQL.replicas_of, ids) if with_replicas else ()
    replicas = {id_: _listed(packed, paths, hidden) for id_, packed, paths, hidden, _ in stored}
    datasets = {row[0]: row[4] for row in stored}
    return [
        Listed(
            id_,
            scope,
            name,
            size,
            adler32,
            md5,
            guid,
            replicas.get(id_, ()),
            (),
            None if events is None else int(events),
            datasets.get(id_, b""),
        )
        for id_, scope, name, size, adler32, md5, guid, events in rows
    ]
