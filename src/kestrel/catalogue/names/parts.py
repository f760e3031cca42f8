"""Where collections have parts. See docs/cells.md.

The list is read at the home, behind its gate, and never kept: a spreading that is only prepared there may have given
another cell files already. With one cell, nothing here sends a statement.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from itertools import count, starmap
from typing import TypeVar

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import regrouping
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError

T = TypeVar("T")

LISTED = "SELECT collection, cell FROM parts WHERE collection = ANY($1::bigint[])"


def is_home(tx: Tx, id_: int) -> bool:
    return not tx.grid.cells or home_of(id_) == tx.grid.cell


async def home(tx: Tx, id_: int) -> Tx:
    return tx if is_home(tx, id_) else await tx.at(home_of(id_))


async def by_home(tx: Tx, items: Iterable[T], id_of: Callable[[T], int]) -> dict[Tx, list[T]]:
    found: dict[int, list[T]] = defaultdict(list)
    for item in items:
        found[home_of(id_of(item)) if tx.grid.cells else tx.grid.cell].append(item)
    return {await tx.at(cell): found[cell] for cell in sorted(found)}


async def listed(tx: Tx, ids: Iterable[int]) -> dict[int, list[int]]:
    """For those of these DIDs that are spread, the cells besides their homes. None gains one until the commit."""
    found: dict[int, list[int]] = defaultdict(list)
    for there, own in (await by_home(tx, ids, int)).items() if tx.grid.cells else ():
        await there.lock(Gate.PARTS, own, shared=True)
        for id_, cell in await there.rows(LISTED, own):
            found[id_].append(cell)
    return dict(found)


async def spread_among(tx: Tx, ids: Collection[int]) -> set[int]:
    """It needs no other cell."""
    own = {id_ for id_ in ids if is_home(tx, id_)}
    return {*ids} - own | (await listed(tx, own)).keys()


async def where(db: Database, ids: Collection[int]) -> dict[int, list[int]]:
    """Like `of_each`, by cell, for a reader. Each has by then what had been decided about them in any other."""
    if not db.grid.cells:
        return {0: list(ids)} if ids else {}
    born = _by_cell(ids, {})
    lists = await side_by_side(db.cell(cell).read(partial(listed, ids=own)) for cell, own in born.items())
    others = {id_: cells for found in lists for id_, cells in found.items()}
    await db.know_of(spread := _by_cell(others, others))
    await side_by_side(db.cell(cell).read(partial(_settled, ids=own)) for cell, own in spread.items())
    return _by_cell(ids, others)


async def _settled(tx: Tx, ids: list[int]) -> None:
    await tx.lock(Gate.FOLLOWING, ids, shared=True)


async def read_each(db: Database, ids: Collection[int], work: Callable[[Tx, list[int]], Awaitable[T]]) -> list[T]:
    """What the work reads in each cell that has any of these DIDs, of those that it has."""
    return await _read_in(db, await where(db, ids), work)


async def _read_in(
    db: Database, cells: Mapping[int, list[int]], work: Callable[[Tx, list[int]], Awaitable[T]]
) -> list[T]:
    async def read(cell: int, own: list[int]) -> T:
        return await db.cell(cell).read(lambda tx: work(tx, own))

    return await side_by_side(starmap(read, cells.items()))


class _Read(KestrelError):
    """Ends a crossing that has written nothing. Each cell is fenced, and none prepares."""


async def read_at_rest(db: Database, ids: Collection[int], work: Callable[[Tx, list[int]], Awaitable[T]]) -> list[T]:
    """Like `read_each`, and it sees all or none of a change to members beneath them, which may wait for it."""
    answers: list[T] = []
    tries = count()

    async def read_part(part: Tx, own: list[int]) -> T:
        await regrouping.keep_out(part, own)
        return await work(part, own)

    async def read(tx: Tx) -> None:
        shares = await of_each(tx, ids)
        if next(tries):
            await regrouping.make_a_gap(shares)
        answers[:] = await side_by_side(starmap(read_part, shares.items()))
        raise _Read("Nothing was changed.")

    cells = await where(db, ids)  # It finds a cell that is away or new, and holds nothing meanwhile.
    if sum(map(len, cells.values())) == len(ids):
        unspread = await _read_in(db, cells, work)
        if await where(db, ids) == cells:
            return unspread
    with suppress(_Read):
        await db.cell(home_of(next(iter(ids)))).run(read)
    return answers


def _by_cell(ids: Iterable[int], others: Mapping[int, list[int]]) -> dict[int, list[int]]:
    found = defaultdict(list)
    for id_ in ids:
        for cell in home_of(id_), *others.get(id_, ()):
            found[cell].append(id_)
    return dict(sorted(found.items()))


async def of_each(tx: Tx, ids: Collection[int]) -> dict[Tx, list[int]]:
    """The transaction in each cell that has any of these DIDs, as home or part, with those that it has."""
    if not tx.grid.cells:
        return {tx: list(ids)} if ids else {}
    shares = _by_cell(ids, await listed(tx, ids))
    return dict(zip(await tx.at_each(shares), shares.values(), strict=True))


async def of(tx: Tx, id_: int) -> list[Tx]:
    """Its home among them."""
    return list(await of_each(tx, [id_]))


async def elsewhere(tx: Tx, ids: Collection[int]) -> dict[int, list[int]]:
    """At their home: those that each other cell has a part of. Until the commit, the home sends them nothing more."""
    others = await listed(tx, ids)
    await tx.lock(Gate.FOLLOWING, others, shared=True)
    return {cell: own for cell, own in _by_cell(others, others).items() if cell != tx.grid.cell}


async def at_rest(tx: Tx, ids: Collection[int]) -> dict[Tx, list[int]]:
    """Like `of_each`, and until the commit each part has all that its home has committed, and gets no more."""
    found = await of_each(tx, ids)
    if len(found) > 1:
        for there, own in (await by_home(tx, ids, int)).items():
            await there.lock(Gate.FOLLOWING, own, shared=True)
        for there, own in found.items():
            await there.lock(Gate.FOLLOWING, own, shared=True)
    return found
