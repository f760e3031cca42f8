"""Takes a batch of names to their cells. With one cell nothing is asked, and the work runs once, as it is."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.directory import N
from kestrel.catalogue.db.transaction import Away, Retry, Tx
from kestrel.catalogue.names import claims, dids, loads
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.decisions.files import births
from kestrel.decisions.files.births import Birth
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.model.settings import BIRTHS

T = TypeVar("T")
Item = TypeVar("Item")
Look = Callable[[Tx, list[N]], Awaitable[Mapping[N, T]]]  # Gives what it finds of these names in one cell.
Ask = Callable[[Mapping[N, int | None]], Awaitable[dict[N, int]]]  # Stands in for `ask`.


def by_cell(homes: Mapping[T, int]) -> dict[int, list[T]]:
    groups: dict[int, list[T]] = defaultdict(list)
    for name, cell in homes.items():
        groups[cell].append(name)
    return groups


async def locate(db: Database, names: Iterable[N]) -> dict[N, int]:
    """The only cell that can have each name. One that is left out does not exist."""
    return await ask(db, dict.fromkeys(names))


async def claim(db: Database, wanted: Sequence[Birth], asking: Ask[Did] | None = None) -> dict[Did, int]:
    """The cell of each name, for good."""
    if not db.grid.cells:
        return {birth.did: 0 for birth in wanted}
    asking = asking or partial(ask, db)
    return await asking(await wishes(db, wanted, asking))


async def wishes(db: Database, wanted: Sequence[Birth], asking: Ask[Did]) -> dict[Did, int]:
    """Where each name is to be born, if it has no cell yet."""
    db.tally.claims += len(wanted)
    return await _wishes(db, wanted, {birth.beside for birth in wanted if birth.beside}, asking)


async def guess(db: Database, wanted: Sequence[Birth], asking: Ask[Did]) -> dict[Did, int]:
    """Where each name is, or would be born. Nothing is claimed."""
    return await _wishes(db, wanted, {birth.beside or birth.did for birth in wanted}, asking)


async def in_use(db: Database) -> list[int]:
    """The cells in which new names are being born."""
    if db.grid[BIRTHS] == "random":
        return births.willing(db.grid.cells.values())
    return (await loads.outlook(db)).in_use


async def _wishes(db: Database, wanted: Sequence[Birth], older: set[Did], asking: Ask[Did]) -> dict[Did, int]:
    if db.grid[BIRTHS] == "random":
        return births.scatter(wanted, db.grid.cells.values())
    homes = db.directory.hints(older)
    if unknown := older - homes.keys():
        homes |= await asking(dict.fromkeys(unknown))
    outlook = await loads.outlook(db)
    silent = {at for at in db.grid.cells.keys() & homes.values() if at in outlook.silent or db.cell(at).silent}
    if silent:
        homeless = {name for name, cell in homes.items() if cell in silent} - {birth.did for birth in wanted}
        homes |= await _with_a_part(db, homeless, {*outlook.open} - outlook.silent - silent)
    return births.choose(wanted, homes, outlook)


async def _with_a_part(db: Database, names: set[Did], cells: Iterable[int]) -> dict[Did, int]:
    """For each of these collections, the first of those cells that has it."""
    found: dict[Did, int] = {}
    for cell in sorted(cells):
        with suppress(Away):
            if rest := list(names - found.keys()):
                found |= dict.fromkeys(await db.glance(cell, partial(dids.find_part, names=rest)), cell)
    return found


async def ask(db: Database, wishes: Mapping[N, int | None], *, partly: bool = False) -> dict[N, int]:
    if not db.grid.cells:
        return dict.fromkeys(wishes, 0)
    homes = await db.insist(partial(db.directory.ask, wishes, partly=partly))
    await db.know_of(homes.values())
    return homes


async def split(tx: Tx, items: Iterable[Item], name_of: Callable[[Item], Did]) -> dict[Tx, list[Item]]:
    """The transaction in each of the items' cells, with its items. A name that has no cell is missed in this one."""
    listed = list(items)
    if not tx.grid.cells:
        return {tx: listed} if listed else {}
    homes = await claims.ask(tx, map(name_of, listed), claiming=False)
    groups = by_cell({place: homes.get(name_of(item), tx.grid.cell) for place, item in enumerate(listed)})
    if groups.keys() - tx.grid.cells.keys():
        raise Retry("a cell has joined meanwhile")
    return {await tx.at(cell): [listed[place] for place in groups[cell]] for cell in sorted(groups)}


async def each(
    tx: Tx,
    items: Sequence[Item],
    name_of: Callable[[Item], Did],
    work: Callable[[Tx, list[Item]], Awaitable[Sequence[T]]],
) -> list[T]:
    """Runs the work on each cell's items, in this one transaction. The results are in the items' order."""
    results: dict[int, T] = {}
    for there, places in (await split(tx, range(len(items)), lambda place: name_of(items[place]))).items():
        results.update(zip(places, await work(there, [items[place] for place in places]), strict=True))
    return [results[place] for place in range(len(items))]


async def of(tx: Tx, did: Did) -> Tx:
    [there] = await split(tx, [did], lambda name: name)
    return there


async def read(db: Database, names: Collection[N], look: Look[N, T]) -> dict[N, T]:
    """What `look` finds, each name in its own cell. What is left out is certainly not there."""
    return await seek(db, names, partial(read_at, db, look=look), partial(ask, db))


async def seek(
    db: Database, names: Collection[N], look: Callable[[Mapping[N, int]], Awaitable[dict[N, T]]], asking: Ask[N]
) -> dict[N, T]:
    """Like `read`, for a `look` that goes to the cells by itself."""
    if not db.grid.cells:
        found = await look(dict.fromkeys(names, 0))
        if not db.grid.cells:  # The read has brought the grid up to date.
            return found
    hinted = {name: cell for name, cell in db.directory.hints(names).items() if cell in db.grid.cells}
    try:
        found = await look(hinted) if hinted else {}
    except ServiceUnavailable:
        db.directory.forget(hinted)
        raise
    rest = [name for name in names if name not in found]
    if rest and (located := await asking(dict.fromkeys(rest))):
        found |= await look(located)
    return found


async def read_at(db: Database, homes: Mapping[N, int], look: Look[N, T]) -> dict[N, T]:
    async def in_one(cell: int, names: list[N]) -> Mapping[N, T]:
        return await db.cell(cell).read(lambda tx: look(tx, names))

    groups = by_cell(homes)
    answers = await asyncio.gather(*map(in_one, groups, groups.values()))
    return {name: value for answer in answers for name, value in answer.items()}


async def make(
    db: Database,
    items: Sequence[Item],
    birth_of: Callable[[Item], Birth],
    work: Callable[[Tx, list[Item]], Awaitable[Sequence[T | KestrelError]]],
) -> list[T | KestrelError]:
    """Claims the items' names, and runs the work on each cell's items there, in a transaction for each cell.

    If a cell refuses its whole transaction or is away, that is the outcome of its own items only.
    """
    wanted, alone = list(map(birth_of, items)), not db.grid.cells
    homes = await claim(db, wanted)
    outcomes: dict[int, T | KestrelError] = {}

    async def in_one(cell: int, indexes: list[int]) -> None:
        async def claimed(tx: Tx) -> Sequence[T | KestrelError]:
            claims.rely_on(tx, homes)
            return await work(tx, [items[index] for index in indexes])

        try:
            outcomes.update(zip(indexes, await db.cell(cell).run(claimed), strict=True))
        except KestrelError as failure:
            outcomes.update(dict.fromkeys(indexes, failure))

    groups = by_cell({index: homes[birth.did] for index, birth in enumerate(wanted)})
    await asyncio.gather(*map(in_one, groups, groups.values()))
    if alone and isinstance(outcomes.get(0), Elsewhere):
        return await make(db, items, birth_of, work)
    return [outcomes[index] for index in range(len(items))]
