"""What a route's handler is given."""

import asyncio
import re
import time
from collections.abc import AsyncGenerator, Callable, Collection, Hashable, Iterator
from contextlib import aclosing, contextmanager, suppress
from functools import partial
from typing import Any, TypeVar
from uuid import UUID, uuid5

import msgspec

from kestrel.api import dates
from kestrel.api.access.authentication import Authenticator, SignIn
from kestrel.api.gate.intake import Intake
from kestrel.api.gate.lines import Place
from kestrel.api.gate.outages import may_try_standby
from kestrel.api.gate.silences import Silences
from kestrel.api.gate.turns import Turn, Turns
from kestrel.api.table import Route, Who
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database, Work, side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import spread_collections
from kestrel.catalogue.names.dids import Author
from kestrel.model.accounts import Caller
from kestrel.model.cells import home_of
from kestrel.model.directory import draw_id, key_of_text
from kestrel.model.errors import Conflict, InvalidObject, ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.net.server import Request
from kestrel.net.siblings import Relayed, Siblings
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


def shared_in(shared: dict[Any, Any], context: Context, make: Callable[[Context], T], at: int) -> T:
    made: T | None = shared.get(key := (make, at) if at else make)
    if made is None:
        made = shared[key] = make(context.at(at))
    return made


class Call:
    caller: Caller  # Unset unless it has `signed_in`.
    signed_in: SignIn | None = None
    # What `admission` has given it.
    party: Hashable = ""  # Its account, or its address on a public route.
    room = unread = 0
    turn: tuple[Turns, Turn] | None = None
    place: Place | None = None
    lined_up: tuple[int, ...] = ()  # For these cells.
    verdicts: dict[int, asyncio.Future[bool]] | None = None  # Of the lines that it has waited in, by cell.
    light = False  # A small look-up that has needed no connection of its own.
    overran = False
    stretch = 1  # Each of its writes has so many times the usual time.
    slow = False  # It has had to give up a connection for others.
    tried_to_write: frozenset[int] = frozenset()  # In these cells.
    committed: frozenset[int] = frozenset()
    refused_early = False  # Some item was, before its cell was known.
    _ended = False  # Its last write has committed.

    def __init__(self, context: Context, shared: dict[Any, Any], request: Request, route: Route) -> None:
        self.context, self.request, self.route = context, request, route
        self.read_at = self._confirmed_at = time.monotonic()
        self._shared, self._whole = shared, route.whole
        self.begun: dict[object, Any] = {}  # What a list has begun for it, by who would otherwise begin it.
        self.unbounded = route.unbounded  # Or it names very much, or its work has turned out lengthy.

    def act_as(self, sign_in: SignIn) -> None:
        self.signed_in, self.caller, self.party = sign_in, sign_in.caller, sign_in.caller.id

    @contextmanager
    def leading_up(self) -> Iterator[None]:
        """For writes that come before the one which ends the call. A repeat does them again until that is done."""
        before, self._whole = self._whole, False
        try:
            yield
        finally:
            self._whole = before

    def note_commit(self, cell: int) -> None:
        self.committed |= {cell}
        self._ended = self._whole

    def stand_aside(self, *, timed: bool = True) -> None:
        """Gives up its place in line for good. Call it before waiting for a store, whose slowness is no overload."""
        if isinstance(self.request, Relayed) and not self.route.finishes:
            self.request.stand_aside()
        self.leave_line(timed=timed)

    async def turn_heavy(self, cell: int) -> None:
        """A light call changes to its route's narrow line."""
        self.light = False
        if self.place and self.place.inside:
            self.leave_line(timed=False)
            self.lined_up, self.verdicts = (), None
            await self.line_up(cell)

    async def line_up(self, cell: int) -> None:
        if not (intake := self.shared(Intake)).enter(self, cell):
            await intake.wait(self, cell)

    def leave_line(self, *, timed: bool = True) -> None:
        if place := self.place:
            self.place = None
            place.line.leave(place, time.monotonic(), timed=timed)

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
            return self._try_by_proxy()
        if not (match := _TRY.fullmatch(header.decode("latin-1"))):
            raise InvalidObject("X-Kestrel-Try is 32 hexadecimal digits, a slash and the number of the try.")
        return tries.Try(UUID(match[1]), int(match[2]), self._whole)

    def _try_by_proxy(self) -> tries.Try | None:
        """A proxy sends the same bytes again, so each may be a repeat."""
        if not (header := self.request.headers.get(b"x-kestrel-call")):
            return None
        try:
            return tries.Try(UUID(header.decode("latin-1")), 1, self._whole)
        except ValueError:
            raise InvalidObject("X-Kestrel-Call is a UUID.") from None

    async def current_grid(self, at: int = 0) -> Grid:
        """The grid with every change that was acknowledged before this call."""
        return await self.shared(_current_grids, at and await self.reach(at))(None)

    async def store(self, name: str) -> Store:
        return (await self.current_grid()).store_named(name)

    def shared(self, make: Callable[[Context], T], at: int = 0) -> T:
        """The process's one `make(context)` for that cell, such as a batcher."""
        return shared_in(self._shared, self.context, make, at)

    @property
    def siblings(self) -> Siblings:
        siblings: Siblings = self._shared[Siblings]
        return siblings

    def reaches(self, cell: int) -> bool:
        """Whether `reach` would return it at once."""
        there = self.context.others.get(cell)
        return not cell or (
            there is not None and not self._must_wait_for(there.db) and self.shared(Intake).enter(self, cell)
        )

    def _must_wait_for(self, db: Database) -> bool:
        return db.silent and not (self.light and may_try_standby(self.request, db))

    async def reach(self, cell: int) -> int:
        """The cell, once it answers. For an id that names no cell it is 0, where that id is missed like any other."""
        if cell not in self.grid.cells and cell not in (await self.current_grid()).cells:
            return 0
        if self._must_wait_for(db := self.context.at(cell).db):
            self.stand_aside(timed=False)
            await self.shared(Silences).outwait(self.request, db)
        await self.line_up(cell)
        return cell

    async def read(self, work: Work[T], *, at: int = 0) -> T:
        return await self.context.db.cell(at and await self.reach(at)).read(work)

    async def everywhere(self, work: Work[T]) -> list[T]:
        """What the work reads in each cell, in their order."""
        for cell in self.grid.cells:  # First, or a refusal would wait for the work in the other cells.
            await self.line_up(cell)
        return list((await self.context.db.everywhere(lambda db: db.read(work))).values())

    async def write(self, work: Work[T], *, at: int = 0, long: bool = False, try_last: bool = False) -> T:
        """A transaction whose events are recorded under the person who is calling.

        All tries of the call must do this work `at` the same cell, since they meet there.
        With `try_last`, the call's other tries do not wait for the work, so it must be harmless if one commits.
        """
        this_try, at = self.numbered_try, at and await self.reach(at)
        self.tried_to_write |= {at}
        assert not self._ended, "all but the last write of a call are `leading_up`, unless its route `repeats`"
        await self.confirm_access()

        async def unless_replaced(tx: Tx) -> T:
            if this_try and not try_last:
                await tries.enter(tx, this_try)
            result = await work(tx)
            if this_try:
                if try_last:
                    await tries.enter(tx, this_try)
                tries.finish(tx, [this_try], self._kept(result))
            await require_awaited(tx, [self])
            return result

        db = self.context.db.cell(at)
        try:
            result = await db.run(unless_replaced, actor=self.caller.person, long=long, stretch=self.stretch)
        except tries.DoneBefore as done:
            if not (self._whole and done.answer) or self.route.answer:
                raise
            result = self.first_answer(done)  # The handler may have more to say about the present.
        self.note_commit(at)
        return result

    def _kept(self, result: object) -> bytes | None:
        """What the call's repeats are to be answered."""
        if not self._whole or self.route.reply is type(None):
            return None
        kept = msgspec.json.encode(self.route.answer(result) if self.route.answer else result)
        msgspec.json.decode(kept, type=self.route.reply)  # A write that gives something else must fail at once.
        return kept

    def first_answer(self, done: tries.DoneBefore) -> Any:
        if self.route.reply is type(None):
            return None
        try:
            return dates.of_cell(msgspec.json.decode(done.answer or b"", type=self.route.reply), done.cell)
        except msgspec.DecodeError:
            raise Conflict("A call with this id has been carried out, and its answer is not this route's.") from None

    async def step(self, name: object, answer_type: object, work: Work[T], *, at: int = 0) -> T:
        """One of several writes. A repeat gets the first answer of the step whose `name` is spelt the same."""
        return dates.of_cell(await self.write(self.as_step(name, answer_type, work), at=at), at)

    def as_step(self, name: object, answer_type: object, work: Work[T]) -> Work[T]:
        return tries.step(self.numbered_try, -1 - abs(key_of_text(str(name))) // 2, answer_type, work)

    def id_for(self, *what: object) -> UUID:
        """For something that the call makes. All its tries get the same."""
        this_try = self.numbered_try
        return uuid5(this_try.call, repr((self.caller.id, *what))) if this_try else draw_id()

    async def change(self, subject: int, work: Work[T], *, long: bool = False) -> T:
        """Like `write`, at the home of the DID with that id. It returns once each of its parts has the change."""
        write = partial(self.write, at=home_of(subject), long=long)
        return await spread_collections.change(self.context.db, subject, work, write)

    async def change_grid(self, work: Work[T], *, long: bool = False) -> T:
        """Like `write`, for what all cells have a copy of. It returns once each has the change, as a repeat too."""
        self.stretch = 1  # A pause of deletion, and a lowered token life, reckon with the usual time to commit.
        try:
            result = await self.write(partial(grid_changes.whole, work=work), long=long)
        except tries.DoneBefore:
            await grid_changes.spread(self.context.db)
            raise
        await grid_changes.spread(self.context.db)
        return result

    @property
    def may_have_rivals(self) -> bool:
        """Whether an earlier try of it might yet commit."""
        if self.committed and not self.grid.cells:
            return False
        return bool(self.signed_in and self.request.awaited and (this_try := self.numbered_try) and this_try.number)

    async def shut_out_earlier_tries(self) -> None:
        """Call it before a final answer leaves. A refusal takes the number that its transaction entered with it.

        What was refused before its cell was known, an earlier try might yet do in any.
        """
        if not (self.may_have_rivals and (this_try := self.numbered_try)):
            return

        async def enter(db: Database) -> None:
            if db.grid.cell not in self.committed:
                with suppress(Conflict):
                    await db.run(lambda tx: tries.enter(tx, this_try))

        anywhere = self.refused_early or not self.tried_to_write
        cells = [await self.reach(cell) for cell in (self.grid.cells if anywhere else self.tried_to_write) if cell]
        with for_everyone():  # It is owed even by a call that has used up its time.
            await side_by_side(enter(self.context.db.cell(cell)) for cell in (0, *cells))
        await self.finish_earlier_tries()

    async def finish_earlier_tries(self) -> None:
        """One may have died between the commits of a crossing, and this one have found the work done."""
        if self.grid.cells:
            with for_everyone():
                await side_by_side(
                    self.context.db.cell(cell).finish_crossings([this.subject])
                    for cell in self.tried_to_write
                    if (this := self.numbered_try)
                )


async def require_awaited(tx: Tx, calls: Collection[Call]) -> None:
    """A client that gave up may have gone on to other calls, which this one must not undo.

    Call it last, with all locks held. Whatever a client does after hanging up later then waits for this commit.
    """
    await tx.flush()
    await _require_access(calls, tx.grid.cell)
    # The end of a connection may never reach a frozen machine, or one behind a proxy. A client that is there repeats.
    if unnumbered := [call for call in calls if not call.request.headers.get(b"x-kestrel-try")]:
        oldest = min(unnumbered, key=lambda call: call.read_at)
        if oldest.context.at(tx.grid.cell).presence.may_have_slept_on(oldest.read_at, await tx.wall()):
            raise ServiceUnavailable("This server has been away, so the call may be stale. It is safe to try again.")
    if any(call.request.hung_up for call in calls):
        raise Conflict(HUNG_UP)


async def _require_access(calls: Collection[Call], cell: int) -> None:
    """A write may have waited long for its locks. One that can give access must not even be a moment late."""
    authenticator = next(iter(calls)).shared(Authenticator)
    doubtful = [
        (call.request, began)
        for call in calls
        if (began := call.signed_in)
        and (call.route.who is Who.ADMIN or call.route.hashes or not authenticator.vouches_for(call.request, began))
    ]
    if doubtful:
        await authenticator.require_unrevoked(doubtful, cell)
