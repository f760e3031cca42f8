"""What a route's handler is given."""

import re
import time
from collections.abc import AsyncGenerator, Callable, Collection, Hashable
from contextlib import aclosing, suppress
from typing import Any, TypeVar
from uuid import UUID

from kestrel.api.authentication import Authenticator, SignIn
from kestrel.api.table import Route, Who
from kestrel.api.turns import Turn, Turns
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.dids import Author
from kestrel.model.accounts import Caller
from kestrel.model.errors import Conflict, InvalidObject, ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.net.server import Request
from kestrel.runner.batcher import Batcher, batched_reads
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT

T = TypeVar("T")
_TRY = re.compile(r"([0-9a-f]{32})/([0-9]{1,9})")
CONFIRMED_FOR = 0.25  # Seconds. With the authenticator's own delay, a revocation takes one second.
HUNG_UP = "The client has hung up, so its call was dropped."


def _current_grids(context: Context) -> Batcher[None, Grid]:
    async def grid_for_each(tx: Tx, calls: list[None]) -> list[Grid]:
        return [tx.grid] * len(calls)

    return batched_reads(context.db, grid_for_each, PROMPT, queue=False)


class Call:
    caller: Caller  # Unset unless it has `signed_in`.
    signed_in: SignIn | None = None
    # What `admission` has given it.
    party: Hashable = ""  # Its account, or its address on a public route.
    room = unread = 0
    turn: tuple[Turns, Turn] | None = None
    crowded = False  # It came behind many of its kind, and has had no connection yet.
    overran = False
    tried_to_write = committed = False
    slow = False  # It has had to give up a connection for others.

    def __init__(self, context: Context, shared: dict[Any, Any], request: Request, route: Route) -> None:
        self.context, self.request, self.route = context, request, route
        self.read_at = self._confirmed_at = time.monotonic()
        self._shared = shared
        self.unbounded = route.unbounded  # Or it names very much, or its work has turned out lengthy.

    def act_as(self, sign_in: SignIn) -> None:
        self.signed_in, self.caller, self.party = sign_in, sign_in.caller, sign_in.caller.id

    def require_caller(self) -> None:
        if not self.request.awaited:
            raise Conflict(HUNG_UP)

    async def confirm_access(self) -> None:
        """Call it after any wait that the client can prolong, since its access may have been taken away meanwhile."""
        if self.signed_in and (now := time.monotonic()) - self._confirmed_at > CONFIRMED_FOR:
            await self.shared(Authenticator).confirm(self.request, self.signed_in)
            self._confirmed_at = now

    async def while_allowed(self, body: AsyncGenerator[bytes]) -> AsyncGenerator[bytes]:
        async with aclosing(body):
            async for chunk in body:
                await self.confirm_access()
                yield chunk

    @property
    def grid(self) -> Grid:
        """Up to half a second old. To answer with it, or to refuse, use `current_grid` or `tx.grid`."""
        return self.context.db.grid

    @property
    def author(self) -> Author:
        return Author(self.caller.id, self.caller.admin, self.caller.person)

    @property
    def numbered_try(self) -> tries.Try | None:
        if not (header := self.request.headers.get(b"x-kestrel-try")):
            return None
        if not (match := _TRY.fullmatch(header.decode("latin-1"))):
            raise InvalidObject("X-Kestrel-Try is 32 hexadecimal digits, a slash and the number of the try.")
        return tries.Try(UUID(match[1]), int(match[2]), self.route.whole)

    async def current_grid(self) -> Grid:
        """The grid with every change that was acknowledged before this call."""
        return await self.shared(_current_grids)(None)

    async def store(self, name: str) -> Store:
        return (await self.current_grid()).store_named(name)

    def shared(self, make: Callable[[Context], T]) -> T:
        """The process's one `make(context)`, such as a batcher."""
        made: T | None = self._shared.get(make)
        if made is None:
            made = self._shared[make] = make(self.context)
        return made

    async def read(self, work: Work[T]) -> T:
        return await self.context.db.read(work)

    async def write(self, work: Work[T], *, long: bool = False, try_last: bool = False) -> T:
        """A transaction whose events are recorded under the person who is calling.

        With `try_last`, the call's other tries do not wait for the work, so it must be harmless if one commits.
        """
        this_try, self.tried_to_write = self.numbered_try, True
        assert not (self.committed and self.route.whole), "a route that writes twice must be declared `in_steps`"
        await self.confirm_access()

        async def unless_replaced(tx: Tx) -> T:
            if this_try and not try_last:
                await tries.enter(tx, this_try)
            result = await work(tx)
            if this_try:
                if try_last:
                    await tries.enter(tx, this_try)
                tries.finish(tx, [this_try])
            await require_awaited(tx, [self])
            return result

        result = await self.context.db.run(unless_replaced, actor=self.caller.person, long=long)
        self.committed = True
        return result

    async def write_once(self, work: Work[T], *, long: bool = False) -> T:
        """For work that gives the route's answer. A repeat gets that again, and so undoes nobody's later change."""
        return await self.write(tries.once(self.numbered_try, self.route.reply, work), long=long)

    async def shut_out_earlier_tries(self) -> None:
        """Call it before a final answer leaves. A refusal takes the number that its transaction entered with it."""
        if self.committed or not (self.signed_in and self.request.awaited):
            return
        if (this_try := self.numbered_try) and this_try.number:
            with for_everyone(), suppress(Conflict):  # It is owed even by a call that has used up its time.
                await self.context.db.run(lambda tx: tries.enter(tx, this_try))


async def require_awaited(tx: Tx, calls: Collection[Call]) -> None:
    """A client that gave up may have gone on to other calls, which this one must not undo.

    Call it last, with all locks held. Whatever a client does after hanging up later then waits for this commit.
    """
    await tx.flush()
    await _require_access(calls)
    # The end of a connection may never reach a frozen machine, or one behind a proxy. A client that is there repeats.
    if unnumbered := [call for call in calls if not call.numbered_try]:
        oldest = min(unnumbered, key=lambda call: call.read_at)
        if oldest.context.presence.may_have_slept_on(oldest.read_at, await tx.wall()):
            raise ServiceUnavailable("This server has been away, so the call may be stale. It is safe to try again.")
    if any(call.request.hung_up for call in calls):
        raise Conflict(HUNG_UP)


async def _require_access(calls: Collection[Call]) -> None:
    """A write may have waited long for its locks. One that can give access must not even be a moment late."""
    authenticator = next(iter(calls)).shared(Authenticator)
    doubtful = [
        (call.request, began)
        for call in calls
        if (began := call.signed_in)
        and (call.route.who is Who.ADMIN or call.route.hashes or not authenticator.vouches_for(call.request, began))
    ]
    if doubtful:
        await authenticator.require_unrevoked(doubtful)
