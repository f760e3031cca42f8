"""One transaction for a call's items, over the cells that have their names."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Generic, TypeVar

from kestrel.api.call import Call
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import homes
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.model.names import Did

Item = TypeVar("Item")
Result = TypeVar("Result")


class ByName(Generic[Item]):
    """Write `at` its `leader`. A name that has no cell is missed in cell 0."""

    def __init__(self, call: Call, items: Sequence[Item], names: Sequence[Did], cells: Mapping[Did, int]) -> None:
        self._items, self._alone = items, not call.grid.cells
        self._groups = homes.by_cell({place: cells.get(name, 0) for place, name in enumerate(names)}) or {0: []}
        self.leader = min(self._groups)
        call.refused_early |= any(name not in cells for name in names)

    async def each(self, tx: Tx, work: Callable[[Tx, list[Item]], Awaitable[Sequence[Result] | None]]) -> list[Result]:
        """Runs the work on each cell's items. If it gives results, they come back in the items' order."""
        if self._alone and tx.grid.cells:
            raise Elsewhere("The catalogue has gained a cell. It is safe to try again.")
        if self._groups.keys() - {0, *tx.grid.cells}:
            raise Retry("a cell has joined meanwhile")
        results: dict[int, Result] = {}
        for cell, places in sorted(self._groups.items()):
            if found := await work(await tx.at(cell), [self._items[place] for place in places]):
                results.update(zip(places, found, strict=True))
        return [results[place] for place in sorted(results)]


async def by_name(call: Call, items: Sequence[Item], name_of: Callable[[Item], Did]) -> ByName[Item]:
    names = list(map(name_of, items))
    return ByName(call, items, names, await homes.locate(call.context.db, names))
