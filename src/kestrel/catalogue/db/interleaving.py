"""Makes one listing of those of several cells. It holds a page of each at most.

All are asked for their first at once, so a silent one fails it early.
"""

from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterable, Sequence
from heapq import heapify, heapreplace
from typing import Any, TypeVar

from kestrel.catalogue.db.database import Database, side_by_side

T = TypeVar("T")


async def interleaved(
    db: Database,
    pages_of: Callable[[Database], AsyncIterator[Sequence[T]]],
    key: Callable[[T], Any] | None = None,
    cells: Collection[int] | None = None,
) -> AsyncGenerator[list[T]]:
    """Each cell's items keep their order, and of the next ones the least comes first. A page may be empty.

    By default it lists all cells, even one that joins meanwhile.
    If each cell's keys rise, the items that have the same key come in the same page.
    """
    begun: dict[int, AsyncIterator[Sequence[T]]] = {}
    unsent: dict[int, deque[T]] = {}
    while True:
        for cell in sorted({*(db.grid.cells or [0] if cells is None else cells)} - begun.keys()):
            begun[cell], unsent[cell] = pages_of(db.cell(cell)), deque()
        if not unsent:
            return
        empty = [cell for cell, items in unsent.items() if not items]
        for cell, page in zip(empty, await side_by_side(anext(begun[cell], None) for cell in empty), strict=True):
            if page is None:
                del unsent[cell]
            else:
                unsent[cell].extend(page)
        if unsent:
            yield _taken(list(unsent.values()), key)


async def in_turn(
    db: Database, pages_of: Callable[[Database], AsyncIterator[T]], cells: Iterable[int]
) -> AsyncIterator[T]:
    """Cell after cell, which is the order of their ids."""
    begun = [pages_of(db.cell(cell)) for cell in sorted(cells)]
    for first, rest in zip(await side_by_side(anext(pages, None) for pages in begun), begun, strict=True):
        if first is not None:
            yield first
            async for page in rest:
                yield page


def _taken(queues: list[deque[T]], key: Callable[[T], Any] | None) -> list[T]:
    """Until one runs out, since its next page may come before the others' rest."""
    taken: list[T] = []
    if key is None or len(queues) == 1:
        for queue in queues:
            taken += queue
            queue.clear()
    elif all(queues):
        heapify(heads := [(key(queue[0]), place) for place, queue in enumerate(queues)])
        while True:
            queue = queues[place := heads[0][1]]
            taken.append(queue.popleft())
            if not queue:
                break
            heapreplace(heads, (key(queue[0]), place))
        taken += [queues[other].popleft() for head, other in sorted(heads)[1:] if head == heads[0][0]]
    return taken
