"""Gives collections parts in other cells.

Invariant: a cell that has a collection has every container above it, with all their live rules and erasures.
So all that can lock, keep or erase a file is in the file's own cell.
"""

from collections.abc import Collection, Iterable, Mapping

from kestrel.catalogue.db.transaction import Gate, Retry, Tx
from kestrel.catalogue.names import dids, parts
from kestrel.catalogue.parts import following
from kestrel.model.directory import key_of
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import DidKind
from kestrel.model.names import Did

NESTING = 0  # Among the gates of links.
PLACING_GATES = 256  # As in the guard.
LACKING = """SELECT id FROM unnest($1::bigint[]) id
    WHERE NOT EXISTS (SELECT FROM parts WHERE (collection, cell) = (id, $2) OFFSET 0)"""
ADD = """WITH live AS (SELECT id FROM live_dids($1::bigint[]) WHERE kind::text <> 'file'),
    added AS (INSERT INTO parts SELECT id, $2 FROM live ON CONFLICT DO NOTHING)
    SELECT id, ARRAY(SELECT parent FROM links WHERE child = id) FROM live"""


async def spread(tx: Tx, ids: Collection[int], cell: int) -> None:
    """Afterwards this transaction finds these collections in that cell, as all others do once it has committed."""
    if not tx.grid.cells:
        return
    target, added, level = await tx.at(cell), set[int](), set(ids)
    while level := {id_ for id_ in level - added if not parts.is_home(target, id_)}:
        above = set[int]()
        for home, own in (await parts.by_home(tx, level, int)).items():
            lacking = await home.column(LACKING, own, cell)
            await target.lock(Gate.FOLLOWING, await _uncommitted(target, {*own} - {*lacking}), shared=True)
            parents = await _list(home, lacking, cell)
            if gone := {*lacking} - parents.keys():
                if gone.isdisjoint(ids):
                    raise Retry("a container above it is being erased")
                raise DataIdentifierNotFound("The dataset or container has been erased.")
            added.update(parents)
            above.update(*parents.values())
        level = above
    await following.follow(tx, added, only=cell)  # The guard sees to whatever has changed for the others.


async def _uncommitted(target: Tx, ids: set[int]) -> set[int]:
    """The parts that their homes list, and whose spreading is still prepared."""
    return ids - {*await target.column("SELECT id FROM dids_of($1::bigint[])", list(ids))} if ids else ids


async def _list(home: Tx, ids: list[int], cell: int) -> dict[int, list[int]]:
    """Returns the parents of each that lives. Whoever has changed one has committed, and whoever will sees the part."""
    await home.lock_alone(Gate.PARTS, ids)
    await home.lock_alone(Gate.PLACING, (id_ % PLACING_GATES for id_ in ids))
    return dict(map(tuple, await home.rows(ADD, ids, cell))) if ids else {}


async def hold_links(containers: Collection[Did], children: Mapping[Tx, Iterable[Did]]) -> None:
    """These containers get no other link in these cells, nor where their children have parts.

    If a child is a container, no other container becomes one there either. Two such links could close a cycle unseen.
    The gates are taken in the order of the cells. If each took its own first, steady callers would all wait in a ring.
    """
    cells, gates = {there.grid.cell: there for there in children}, set(map(key_of, containers))
    for there, names in children.items():
        found = (await dids.find_part(there, names)).values() if there.grid.cells else None
        if found is None or _nest(found):
            gates.add(NESTING)
        for _, cell in await there.rows(parts.LISTED, [entry.id for entry in found]) if found else ():
            cells[cell] = await there.at(cell)  # `above` meets any that come later.
    for cell in sorted(cells):
        await cells[cell].lock(Gate.LINKS, gates)


async def above(tx: Tx, container: int, children: Collection[dids.Entry]) -> None:
    """Before links are made: the container goes wherever they are.

    Links that would close a cycle together all need the same cells, so the last one sees the others.
    """
    for there in await parts.of_each(tx, [child.id for child in children]) if tx.grid.cells else ():
        await spread(tx, [container], there.grid.cell)
        if _nest(children):
            await there.lock(Gate.LINKS, [NESTING])


def _nest(children: Iterable[dids.Entry]) -> bool:
    return any(child.kind is DidKind.CONTAINER for child in children)
