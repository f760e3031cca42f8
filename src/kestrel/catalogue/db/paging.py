"""Makes one listing of several cells' pages. All are asked for their first at once, so a silent one fails it early."""

from bisect import bisect_right
from collections.abc import AsyncIterator, Callable, Iterable
from itertools import chain
from typing import Any, TypeVar

from kestrel.catalogue.db.database import Database, side_by_side

T = TypeVar("T")
Listing = Callable[[Database], AsyncIterator[T]]  # One cell's pages.


async def _begun(db: Database, cells: Iterable[int] | None, listing: Listing[T]) -> list[AsyncIterator[T]]:
    async def whole(first: T | None, rest: AsyncIterator[T]) -> AsyncIterator[T]:
        if first is not None:
            yield first
            async for page in rest:
                yield page

    async def begin(there: Database) -> AsyncIterator[T]:
        return whole(await anext(pages := listing(there), None), pages)

    if cells is None:
        return list((await db.everywhere(begin)).values())
    return await side_by_side(begin(db.cell(cell)) for cell in sorted(cells))


async def in_turn(db: Database, cells: Iterable[int] | None, listing: Listing[T]) -> AsyncIterator[T]:
    """Cell after cell, which is the order of their ids. None stands for all cells."""
    for pages in await _begun(db, cells, listing):
        async for page in pages:
            yield page


async def in_order(
    db: Database, cells: Iterable[int] | None, listing: Listing[list[T]], key: Callable[[T], Any]
) -> AsyncIterator[list[T]]:
    """Each cell's keys must rise. Items of several cells that have the same key come in the same page."""
    begun = await _begun(db, cells, listing)
    if len(begun) == 1:
        async for page in begun[0]:
            yield page
        return
    waiting: dict[AsyncIterator[list[T]], list[T]] = {pages: [] for pages in begun}
    while waiting:
        if spent := [pages for pages, items in waiting.items() if not items]:
            for pages, more in zip(spent, await side_by_side(anext(one, None) for one in spent), strict=True):
                if more is None:
                    del waiting[pages]
                else:
                    waiting[pages] = more
            continue
        reached = min(key(items[-1]) for items in waiting.values())
        ends = {pages: bisect_right(items, reached, key=key) for pages, items in waiting.items()}
        yield sorted(chain(*(waiting[pages][:end] for pages, end in ends.items())), key=key)
        waiting = {pages: waiting[pages][end:] for pages, end in ends.items()}
