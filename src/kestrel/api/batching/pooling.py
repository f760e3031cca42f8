"""The usual reads of a cell are made by one API process of each machine, for all. See journal/full-batches.md.

A batch begins after all its questions were asked, and is fenced. So it does not matter which process reads it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar, cast

from kestrel.api.call import Call, shared_in
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Away
from kestrel.model.errors import ServiceUnavailable
from kestrel.net.siblings import Helper
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context

Item = TypeVar("Item")
Result = TypeVar("Result")
Make = Callable[[Context], Batcher[Item, Result]]

_READS: dict[str, Make[Any, Any]] = {}


def pooled(
    name: str, make: Make[Item, Result], *, wide: bool = False
) -> Callable[[Call, int, Item], Awaitable[Result]]:
    """Like `call.shared(make, cell)(item)`, for a read. The caller's grid has all that the result's had.

    A `wide` one asks every cell. It goes to a registrar, so that no look-up waits behind those statements.
    """
    assert name not in _READS
    _READS[name] = make

    def read(call: Call, cell: int, item: Item) -> Awaitable[Result]:
        if call.grid.cells and (helper := call.siblings.at(0, call.read_at) if wide else call.siblings.front(cell)):
            return through(helper, call, cell, item)
        return call.shared(make, cell)(item)

    async def through(helper: Helper, call: Call, cell: int, item: Item) -> Result:
        if isinstance(answer := await helper.errands.ask((name, cell, item)), ServiceUnavailable):
            raise answer
        if answer and answer[0] <= call.context.db.cell(cell).grid.version:
            return cast(Result, answer[1])
        return await call.shared(make, cell)(item)

    return read


def offered(
    name: str, make: Callable[[Context], Callable[[Item], asyncio.Future[Result]]]
) -> Callable[[Helper, Item], Awaitable[Result | None]]:
    """For a read of no one cell, whose asker chooses the helper and minds the grids. None if that declines."""
    _READS[name] = cast(Make[Item, Result], make)

    async def ask(helper: Helper, item: Item) -> Result | None:
        answer = await helper.errands.ask((name, 0, item))
        return cast(Result, answer[1]) if isinstance(answer, tuple) else None

    return ask


def begin(
    context: Context, shared: dict[Any, Any], question: tuple[str, int, object]
) -> tuple[asyncio.Future[Any], Callable[[asyncio.Future[Any]], object]] | None:
    name, cell, item = question
    if name not in _READS or cell not in context.db.grid.cells or context.ending:
        return None
    return shared_in(shared, context, _READS[name], cell)(item), partial(_answer, context, context.db.cell(cell))


def _answer(context: Context, db: Database, done: asyncio.Future[Any]) -> object:
    """A cell's outage is passed on, so that nobody waits for it twice. Any other fault the asker must meet itself."""
    if done.cancelled():
        return None
    if error := done.exception():
        outage = type(error) is ServiceUnavailable and not isinstance(error.__cause__, Away)
        return error if outage and not context.ending else None
    return db.grid.same_since or db.grid.version, done.result()
