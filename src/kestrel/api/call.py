"""What a route's handler is given."""

import re
from collections.abc import Callable
from typing import Any, TypeVar, cast
from uuid import UUID

from aiohttp import web

from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.dids import Author
from kestrel.model.accounts import Caller
from kestrel.model.errors import InvalidObject
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.runner.batcher import Batcher, batched_reads
from kestrel.runner.context import Context

T = TypeVar("T")
_TRY = re.compile(r"([0-9a-f]{32})/([0-9]{1,9})")


def _current_grids(context: Context) -> Batcher[None, Grid]:
    async def grid_for_each(tx: Tx, calls: list[None]) -> list[Grid]:
        return [tx.grid] * len(calls)

    return batched_reads(context.db, grid_for_each, eager=True)


class Call:
    __slots__ = ("_shared", "caller", "context", "request")

    caller: Caller  # Unset on public routes.

    def __init__(self, context: Context, shared: dict[Any, Any], request: web.BaseRequest) -> None:
        self.context = context
        self.request = request
        self._shared = shared

    @property
    def grid(self) -> Grid:
        """Up to half a second old. To answer with it, or to refuse, use `current_grid` or `tx.grid`."""
        return self.context.db.grid

    @property
    def author(self) -> Author:
        return Author(self.caller.id, self.caller.admin, self.caller.person)

    @property
    def numbered_try(self) -> tries.Try | None:
        if (header := self.request.headers.get("X-Kestrel-Try")) is None:
            return None
        if not (match := _TRY.fullmatch(header)):
            raise InvalidObject("X-Kestrel-Try is 32 hexadecimal digits, a slash and the number of the try.")
        return tries.Try(UUID(match[1]), int(match[2]))

    async def current_grid(self) -> Grid:
        """The grid with every change that was acknowledged before this call."""
        return await self.shared(_current_grids)(None)

    async def store(self, name: str) -> Store:
        return (await self.current_grid()).store_named(name)

    def shared(self, make: Callable[[Context], T]) -> T:
        """The process's one `make(context)`, such as a batcher."""
        if make not in self._shared:
            self._shared[make] = make(self.context)
        return cast(T, self._shared[make])

    async def read(self, work: Work[T]) -> T:
        return await self.context.db.read(work)

    async def write(self, work: Work[T], *, long: bool = False) -> T:
        """A transaction whose events are recorded under the person who is calling."""
        this_try = self.numbered_try

        async def unless_replaced(tx: Tx) -> T:
            if this_try:
                await tries.enter(tx, this_try)
            return await work(tx)

        return await self.context.db.run(unless_replaced, actor=self.caller.person, long=long)
