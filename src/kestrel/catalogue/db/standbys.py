"""Look-ups go on once the primary is gone, from the standby that has every acknowledged write.

That standby's word and a witness's take the place of the fence: see `decisions/nodes/marks.py`.
A standby shows a commit before the primary does. So it must not answer while that primary could give a later answer.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import Context
from typing import Any, TypeVar
from urllib.parse import urlsplit

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS, Pool, for_everyone
from kestrel.catalogue.db.primary import ERA, Server, at_server, servers_in
from kestrel.catalogue.db.transaction import Away
from kestrel.decisions.nodes import marks
from kestrel.decisions.nodes.marks import Word
from kestrel.model.errors import ServiceUnavailable

T = TypeVar("T")

HEDGE = 0.06  # These are in seconds. That of a primary's silence, besides its distance.
_DEADLINE = 1.0
_RESTS = 0.01  # A replay that stands for so long may be at the beginning of a record.
_AGAIN, _LONGEST_PAUSE = 0.01, 0.2
_LINGERS = 5.0
_REHEARSED_EVERY, _BUSY = 2.0, 40  # If so many batches of look-ups have come in that time.
_SAYS = f"SELECT {marks.RUN}, {ERA}, NOT pg_is_in_recovery(), {marks.READ}"
_REPLAYED = """SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint
    WHERE pg_is_in_recovery()"""
_FOLLOWS = "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver)"


class Declined(Exception):
    """No standby can answer now."""


_TROUBLE = (Declined, ServiceUnavailable, asyncpg.PostgresError, asyncpg.InterfaceError, *CONNECTION_ERRORS)


class _Node:
    def __init__(self, primary: Pool, url: str, server: Server) -> None:
        self._url = at_server(url, server)
        self.pool = primary.for_any_role(self._url)
        self._rested: tuple[int, int] | None = None  # Where its WAL ends, and its last whole record.

    async def ask(self) -> Word:
        async with self.pool.borrow(_DEADLINE) as connection:
            return await self.word(connection)

    async def word(self, connection: asyncpg.Connection, *, replaying: bool = True) -> Word:
        if replaying:
            await self._await_replay(connection)
        [(run, era, leads, comment)] = await connection.fetch(_SAYS)  # By itself, since its snapshot must be later.
        return Word(run, era, leads, marks.parse(comment))

    async def has_stopped_leading(self) -> bool:
        """Silence proves nothing. A server that starts again shows all its earlier commits."""
        try:
            connection = await asyncpg.connect(self._url, timeout=_DEADLINE)
        except (ConnectionRefusedError, asyncpg.CannotConnectNowError):
            return True
        try:
            return bool(await connection.fetchval("SELECT pg_is_in_recovery()", timeout=_DEADLINE))
        finally:
            connection.terminate()

    async def _await_replay(self, connection: asyncpg.Connection) -> None:
        goal, last, ask_at = None, None, math.inf
        while row := await connection.fetchrow(_REPLAYED):
            received, replayed = row
            if (goal := goal or received) is None or replayed >= goal or self._rested == (goal, replayed):
                return
            if replayed != last:
                last, ask_at = replayed, time.monotonic() + _RESTS
            elif time.monotonic() > ask_at:
                ask_at = math.inf
                if await self._ends_inside_record(goal):
                    self._rested = goal, await connection.fetchval("SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint")
                    return
            await asyncio.sleep(0.001)

    async def _ends_inside_record(self, goal: int) -> bool:
        connection = await asyncpg.connect(urlsplit(self._url)._replace(path="/postgres").geturl(), timeout=_DEADLINE)
        try:
            return bool(await connection.fetchval("SELECT ends_inside_record($1)", goal, timeout=_DEADLINE))
        finally:
            connection.terminate()


def _found_it_away(attempt: asyncio.Future[Any]) -> bool:
    return attempt.done() and isinstance(attempt.exception(), Away)


class Standbys:
    def __init__(self, primary: Pool, url: str, fences: Callable[[], int], await_fence: Callable[[], Any]) -> None:
        """`fences` counts the primary's answers."""
        self._primary, self._url, self._fences, self._await_fence = primary, url, fences, await_fence
        self._nodes: list[_Node] = []
        self._pair: tuple[_Node, _Node] | None = None  # The holder and the witness, when they last were.
        self._detour: asyncio.Task[None] | None = None  # It ends when the primary answers again.
        self._left: set[asyncio.Future[Any]] = set()
        self.answered_at = -math.inf
        self._look_ups, self._counted_from = 0, time.monotonic()

    async def either(
        self, at_primary: Callable[[], Awaitable[T]], work: Callable[[asyncpg.Connection], Awaitable[T]]
    ) -> T:
        """What the primary says, or if that is gone, what `work` reads at a standby."""
        self._rehearse_if_due(work)
        first = None if self._detour else asyncio.ensure_future(at_primary())
        try:
            fences, pause, hedge = -1, _AGAIN, HEDGE + 3 * self._primary.round_trip
            while first and not first.done() and fences != (fences := self._fences()):
                await asyncio.wait([first], timeout=hedge)
            while not (first and first.done() and (pause >= _LONGEST_PAUSE or not _found_it_away(first))):
                self._detour = self._detour or asyncio.create_task(self._take_detour())
                self._leave(second := asyncio.ensure_future(self._stand_in(work)))
                racing = [second, first] if first and not first.done() else [second]
                await asyncio.wait(racing, timeout=None if first else hedge, return_when=asyncio.FIRST_COMPLETED)
                if second.done() and not isinstance(second.exception(), _TROUBLE):
                    self.answered_at = time.monotonic()
                    return second.result()
                first, pause = first or asyncio.ensure_future(at_primary()), min(2 * pause, _LONGEST_PAUSE)
                await (asyncio.sleep(pause) if _found_it_away(first) else asyncio.wait([first], timeout=pause))
            return first.result()
        finally:
            if first:
                self._leave(first)

    def close(self) -> None:
        for each in [*self._left, *filter(None, [self._detour])]:
            each.cancel()
        for node in self._nodes:
            node.pool.close()

    def _leave(self, work: asyncio.Future[Any]) -> None:
        """To end by itself, since to cancel it would cost its connection."""
        self._left.add(work)
        work.add_done_callback(self._left.discard)
        work.add_done_callback(lambda done: done.cancelled() or done.exception())

    def _rehearse_if_due(self, work: Callable[[asyncpg.Connection], Awaitable[Any]]) -> None:
        """A busy process keeps connections to both, with their plans made. Its look-ups would pile up behind that."""
        self._look_ups += 1
        if (now := time.monotonic()) > self._counted_from + _REHEARSED_EVERY:
            if self._look_ups >= _BUSY and not self._detour:
                self._leave(asyncio.create_task(self._rehearse(work), context=Context()))
            self._look_ups, self._counted_from = 0, now

    async def _rehearse(self, work: Callable[[asyncpg.Connection], Awaitable[Any]]) -> None:
        try:
            await self._read(work)
        finally:
            for node in self._nodes if not self._detour else ():
                if node not in (self._pair or ()):
                    node.pool.drop_idle()

    async def _take_detour(self) -> None:
        try:
            with suppress(Exception), for_everyone(queue=False):
                await self._await_fence()
        finally:
            self._detour = None
            asyncio.get_running_loop().call_later(_LINGERS, self._hang_up)

    def _hang_up(self) -> None:
        """The new primary has no connections to spare for these."""
        for node in self._nodes if not self._detour else ():
            node.pool.drop_idle()

    async def _stand_in(self, work: Callable[[asyncpg.Connection], Awaitable[T]]) -> T:
        with for_everyone():
            pair = self._pair = self._pair or await self._find_pair()
            try:
                async with pair[0].pool.borrow(_DEADLINE) as connection:
                    follows = await connection.fetchval(_FOLLOWS)
            except _TROUBLE:
                self._pair = None
                raise
        if follows:
            raise Declined
        result, (holder, witness), promoted = await self._read(work)
        # Only now, so that it covers every commit that the work has seen. A promoted holder confirms no more fences.
        for node in () if promoted else set(self._nodes) - {holder, witness}:
            if not await node.has_stopped_leading():
                raise Declined
        return result

    async def _read(self, work: Callable[[asyncpg.Connection], Awaitable[T]]) -> tuple[T, tuple[_Node, _Node], bool]:
        """The result, the pair that stands for it, and whether the holder leads."""
        with for_everyone():
            holder, witness = self._pair = self._pair or await self._find_pair()
            self._leave(seen := asyncio.ensure_future(witness.ask()))
            try:
                async with holder.pool.borrow(_DEADLINE) as connection:
                    after, before = None, await holder.word(connection)
                    if before.is_holder and self._primary.is_of_era(before.era):
                        result = await work(connection)
                        after = await holder.word(connection, replaying=False)
                if not (after and after.mark == before.mark and (await seen).vouches_for(before)):
                    raise Declined
            except _TROUBLE:
                self._pair = None
                raise
        return result, (holder, witness), after.leads

    async def _find_pair(self) -> tuple[_Node, _Node]:
        self._nodes = self._nodes or [_Node(self._primary, self._url, server) for server in servers_in(self._url)]
        asked = {asyncio.ensure_future(node.ask()): node for node in self._nodes}
        heard: dict[_Node, Word] = {}
        try:
            while asked:
                for done in (await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED))[0]:
                    if (node := asked.pop(done)) and not done.exception():
                        heard[node] = done.result()
                for holder, word in heard.items():
                    for witness in (node for node, its in heard.items() if word.is_holder and its.vouches_for(word)):
                        return holder, witness
                named = {run for word in heard.values() if word.mark for run in (word.mark.holder, word.mark.witness)}
                if len(heard) > 1 and named <= {word.run for word in heard.values()}:
                    break
            raise Declined
        finally:
            for each in asked:
                self._leave(each)
                each.cancel()
