"""Changes to collections whose members may be in other cells. With one cell they do what the plain ones do."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.lifecycle.collections import Attachment
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.parts import spreading
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.names import Did

T = TypeVar("T")


async def change(db: Database, subject: int, work: Work[T], run: Callable[[Work[T]], Awaitable[T]] | None = None) -> T:
    """Runs a change to a DID, its rules, its members or its erasure, at its home.

    It may be a repeat whose first try died half-way, so neither answer nor refusal comes before each part has that.
    `run` stands in for the home's own.
    """
    home = db.cell(home_of(subject)) if db.grid.cells else db

    async def named(tx: Tx) -> T:
        if tx.crossing:
            tx.crossing.subjects.add(subject)
        return await work(tx)

    try:
        outcome = await (run or home.run)(named)
    except KestrelError as refusal:
        if not isinstance(refusal, ServiceUnavailable):
            await home.finish_crossings([subject])
        raise
    await home.finish_crossings([subject])
    return outcome


async def attach(tx: Tx, request: Attachment, cells: Mapping[Did, int]) -> None:
    """At the parent's home. `cells` says where each child was born. It raises the refusal."""
    for there, children in (await _with_parts(tx, request.parent, request.children, request.author, cells)).items():
        if refusal := (await collections.attach(there, [request._replace(children=children)]))[0]:
            raise refusal


async def detach(tx: Tx, did: Did, names: Sequence[Did], author: Author, cells: Mapping[Did, int]) -> None:
    """Likewise."""
    for there, children in (await _with_parts(tx, did, names, author, cells)).items():
        await collections.detach(there, did, children, author)


async def _with_parts(
    tx: Tx, did: Did, children: Sequence[Did], author: Author, cells: Mapping[Did, int]
) -> dict[Tx, list[Did]]:
    """The children by their cells, in each of which the parent then is. One that has no cell is missed at this one."""
    collections.check_count(children)
    parent = (await dids.find_part(tx, [did]))[did]
    collections.check_parent(parent, author)
    found: dict[int, list[Did]] = defaultdict(list, {} if children else {tx.grid.cell: []})
    for child in children:
        found[cells.get(child, tx.grid.cell)].append(child)
    for cell in sorted(found):
        await spreading.spread(tx, [parent.id], cell)
    return {await tx.at(cell): found[cell] for cell in sorted(found)}
