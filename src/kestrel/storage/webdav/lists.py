"""The requests that nearly every file needs, sent for all that ask at one store together.

A list knows only the usual outcome. Any other file gets a false one, and its caller then asks the driver for it alone.
Each file has its outcome as soon as its own answer has come, so a slow one goes on with a later wave.
See journal/lists-at-stores.md.
"""

import asyncio
import hashlib
import time
import zlib
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Mapping
from contextvars import Context
from functools import partial
from math import inf
from typing import TYPE_CHECKING, Any

from msgspec import Struct

from kestrel.decisions.stores.store_habits import is_redirector, may_go_plain
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY, says_busy
from kestrel.net.client import LINE, REDIRECTS, Reply
from kestrel.net.clock import clock
from kestrel.net.volleys import Volley
from kestrel.net.wire import MOST_BUFFERED
from kestrel.storage.driver import Checked, Facts
from kestrel.storage.tokens import needs_decoding, url_of
from kestrel.storage.webdav import digests, sealing
from kestrel.storage.webdav.session import Answer, Lane, SharedToken

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

PATIENCE = 3.0  # Seconds, for a request that changes nothing. It is then made again alone, with the whole timeout.
WARY_FOR = 10.0  # Seconds for which a store gets no lists, since each unusual outcome costs it a request twice.
MOST_MISSES = 8  # Unusual answers in a row that bring that about. One that does not come, or is an error, is enough.
AT_ONE_DOOR = 8  # Files that follow one look at the marker, in turn, where a look speaks only for its connection.


class _Asked(Struct):
    """The collector must see it, since an error in its outcome refers back to it."""

    path: str
    facts: Facts
    outcome: asyncio.Future[Any]
    token: SharedToken | None = None
    headers: Mapping[str, str] | None = None  # Beside its list's.
    md5: bool = False


_UNKNOWN = Facts(0, 0)
_Work = Callable[[Store, list[_Asked], float], Awaitable[None]]


class Lists:
    def __init__(self, driver: "WebDav") -> None:
        self._driver, self._session = driver, driver.session
        self._gathering: dict[tuple[_Work, int, float], list[_Asked]] = {}
        self._running: dict[asyncio.Task[None], None] = {}
        self._wary_until: dict[int, float] = {}
        self._misses: Counter[int] = Counter()

    def close(self) -> None:
        for task in self._running:
            task.cancel()

    def read(self, store: Store, path: str, facts: Facts) -> Awaitable[Checked | None]:
        """What `sealing.Checking` gives for a whole reading, if that is short and finds these facts."""
        return self._join(self._read, store, path, facts, suits=facts.bytes <= MOST_BUFFERED)

    def passes(self, store: Store, path: str, facts: Facts) -> Awaitable[bool | None]:
        """Whether the store shows its marker, and then says these facts. A failed look at the marker is raised."""
        in_turn = not trust_in(store).mounts_as_one  # There a large file's checksum would hold up the others.
        suits = not is_redirector(store) and not (in_turn and facts.bytes > MOST_BUFFERED)
        return self._join(self._stat, store, path, facts, suits=suits)

    def move(self, store: Store, path: str, final: str) -> Awaitable[int | None]:
        """Like `sealing.move`, if the store has done it or plainly refused."""
        return self._join(self._move, store, path, _UNKNOWN, suits=True, headers={"Destination": url_of(store, final)})

    def is_closed(self, store: Store, path: str) -> Awaitable[bool | None]:
        """Whether `sealing.require_closed` would pass at its first request."""
        return self._join(self._ask_for_writers, store, path, _UNKNOWN, suits=True)

    def check(self, store: Store, path: str, facts: Facts, *, whole: bool, md5: bool) -> Awaitable[Checked | None]:
        """What `sealing.Checking` gives after a look at the marker, if one short answer shows these facts."""
        short = facts.bytes <= MOST_BUFFERED if whole or not trust_in(store).mounts_as_one else True
        suits, own = short and facts.bytes > 0 and not store.tape, None if whole else sealing.last_byte(facts.bytes)
        return self._join(self._check, store, path, facts, suits=suits, headers=own, md5=md5)

    def delete(self, store: Store, path: str, expires: float) -> Awaitable[Answer | None]:
        """The store's last word, if it has given one. What `WebDav.cleared` raises is raised."""
        return self._join(self._delete, store, path, _UNKNOWN, expires, suits=not needs_decoding(path))

    def avoids(self, store: Store) -> bool:
        return store.id in self._session.busy.paces or self._wary_until.get(store.id, 0) > time.monotonic()

    def note_miss(self, store: Store, reply: Reply | None) -> None:
        self._misses[store.id] += 1
        if not reply or reply.status >= TOO_MANY or self._misses[store.id] >= MOST_MISSES:
            self._wary_until[store.id] = time.monotonic() + WARY_FOR
        if reply and reply.status == TOO_MANY:
            self._session.busy.slow_down(store, reply.header("retry-after"))

    def note_hit(self, store: Store) -> None:
        self._misses.pop(store.id, None)

    def _join(
        self, work: _Work, store: Store, path: str, facts: Facts, expires: float = inf, *, suits: bool, **more: Any
    ) -> asyncio.Future[Any]:
        """The key has the store's object, since another with its id may have another URL or marker."""
        outcome = asyncio.get_running_loop().create_future()
        if not suits or LINE.get():
            outcome.set_result(None)
        elif listed := self._gathering.get(key := (work, id(store), expires)):
            listed.append(_Asked(path, facts, outcome, **more))
        elif self.avoids(store):
            outcome.set_result(None)
        else:
            self._gathering[key] = [_Asked(path, facts, outcome, **more)]
            task = asyncio.create_task(self._run(work, store, expires), context=Context())
            self._running[task] = None
            task.add_done_callback(self._running.pop)
        return outcome

    async def _run(self, work: _Work, store: Store, expires: float) -> None:
        listed = self._gathering[key := (work, id(store), expires)]
        try:
            try:
                await asyncio.sleep(self._session.gathering() / (1 if work == self._stat else 4))
            finally:
                del self._gathering[key]
            if wanted := [one for one in listed if not one.outcome.done()]:
                await work(store, wanted, expires)
        except Exception as error:
            _end(listed, error)
        finally:
            _end(listed, None)

    async def _read(self, store: Store, listed: list[_Asked], _: float) -> None:
        headers = self._headers(store, sealing.digests_wanted(store))
        asking = _Asking(self, store, listed, partial(_shown_by, store), headers)
        await asking.run(self._driver, "GET", self._session.lane_for_checks(store), self._patience(listed))

    async def _check(self, store: Store, listed: list[_Asked], _: float) -> None:
        await self._after_looks(store, listed, lambda some: self._read(store, some, inf))

    async def _move(self, store: Store, listed: list[_Asked], _: float) -> None:
        def judge(_: _Asked, reply: Reply) -> int | None:
            return reply.status if reply.status < 300 or reply.status in (404, 409, 412) else None

        asking = _Asking(self, store, listed, judge, sealing.for_moving(self._session, store))
        await asking.run(self._driver, "MOVE", self._session.lane_for_calls(store), self._session.timeout)

    async def _ask_for_writers(self, store: Store, listed: list[_Asked], _: float) -> None:
        headers = {"Authorization": self._session.store_wide(store, "read"), **sealing.FIRST_BYTE}
        asking = _Asking(self, store, listed, lambda _, reply: reply.status in sealing.NO_WRITER, headers)
        await asking.run(self._driver, "GET", self._session.lane_for_checks(store), self._patience(listed))

    async def _stat(self, store: Store, listed: list[_Asked], _: float) -> None:
        def judge(one: _Asked, reply: Reply) -> bool:
            return digests.facts_in(reply.status, reply.header) == one.facts

        async def ask(some: list[_Asked]) -> None:
            asking = _Asking(self, store, some, judge, self._headers(store, "adler32"))
            await asking.run(self._driver, "HEAD", self._session.lane_for_calls(store), self._patience(some))

        await self._after_looks(store, listed, ask)

    async def _after_looks(
        self, store: Store, listed: list[_Asked], ask: Callable[[list[_Asked]], Awaitable[None]]
    ) -> None:
        async def after_look(some: list[_Asked]) -> None:
            try:
                async with self._driver.mounted(store):
                    await ask(some)
            except Exception as error:
                _end(some, error)
            _end(some, None)

        size = len(listed) if trust_in(store).mounts_as_one else AT_ONE_DOOR
        if len(listed) <= size:
            return await after_look(listed)
        await asyncio.gather(*(after_look(listed[start : start + size]) for start in range(0, len(listed), size)))

    async def _delete(self, store: Store, listed: list[_Asked], expires: float) -> None:
        store = await self._driver.cleared(store, expires)
        for one in listed:
            one.token = self._session.share(store, "delete", one.path, expires, store)
        asking = _Asking(self, store, listed, _last_word, {}, expires)
        await asking.run(self._driver, "DELETE", self._session.lane_for_calls(store), self._session.timeout)

    def _headers(self, store: Store, digests: str) -> dict[str, str]:
        return {"Authorization": self._session.store_wide(store, "read"), "Want-Digest": digests}

    def _patience(self, listed: list[_Asked]) -> float:
        largest = max([one.facts.bytes for one in listed])
        return min(PATIENCE, self._session.timeout) + largest / digests.SUMMING_RATE


def _last_word(_: _Asked, reply: Reply) -> Answer | None:
    answer = Answer(reply.status, reply.header, b"".join(reply.pieces))
    return None if answer.status in REDIRECTS or says_busy(answer.status, answer.body) else answer


def _shown_by(store: Store, one: _Asked, reply: Reply) -> Checked | None:
    body, header = b"".join(reply.pieces), reply.header
    if one.headers:  # It has asked only for the last byte.
        said = sealing.whole_size(header), digests.summed_in(header, one.facts.adler32)
        right = reply.status == 206 and body and said == (str(one.facts.bytes), one.facts.adler32)
        return sealing.as_summed(store, header, one.facts) if right else None
    if reply.status != 200 or (len(body), zlib.adler32(body)) != one.facts:
        return None
    return sealing.as_read(
        store, header, one.facts, hashlib.md5(body, usedforsecurity=False).digest() if one.md5 else None
    )


def _end(listed: list[_Asked], error: Exception | None) -> None:
    for one in listed:
        if not one.outcome.done():
            one.outcome.set_exception(error) if error else one.outcome.set_result(None)


class _Asking:
    """One list's requests. It waits in the store's lane once for each, so it keeps the limit that all others do."""

    def __init__(
        self,
        lists: Lists,
        store: Store,
        listed: list[_Asked],
        judge: Callable[[_Asked, Reply], object],
        headers: Mapping[str, str],
        not_after: float = inf,
    ) -> None:
        self._lists, self._store, self._judge, self._headers, self._not_after = lists, store, judge, headers, not_after
        self._unsent, self._flying = deque(listed), 0
        self._token: SharedToken | None = None
        self._idle: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self, driver: "WebDav", method: str, lane: Lane, timeout: float) -> None:
        """On a pinned connection they go one at a time, and never over another."""
        self._lane, self._pinned, store = lane, bool(LINE.get()), self._store
        self._volley = Volley(
            driver.session.http,
            method,
            store.url,
            timeout,
            self._told,
            may_go_plain=may_go_plain(store),
            may_connect=not self._pinned,
        )
        try:
            lane.admit(self, 1 if self._pinned else len(self._unsent))
            await self._idle
        finally:
            self._unsent.clear()
            self._volley.close()
            for _ in range(self._flying):
                lane.release()

    def done(self) -> bool:
        """Whether it has no use for a slot."""
        unsent, timed = self._unsent, self._not_after < inf
        if unsent and (self._lists.avoids(self._store) or (timed and clock.seconds() >= self._not_after)):
            self._hand_back()
        while unsent and unsent[0].outcome.done():
            unsent.popleft()
        if not (unsent or self._flying or self._idle.done()):
            self._idle.set_result(None)
        return not unsent

    def set_result(self, _: None) -> None:
        """It has a slot."""
        one, self._flying = self._unsent.popleft(), self._flying + 1
        try:
            if one.token and one.token is not self._token:
                self._token, self._headers = one.token, {"Authorization": one.token.authorization()}
            headers = {**self._headers, **one.headers} if one.headers else self._headers
            self._volley.send(one, url_of(self._store, one.path), headers)
        except Exception:  # Whoever freed the slot must not get it. The file meets it again alone.
            self._told([(one, None)])

    def _told(self, ended: list[tuple[_Asked, Reply | None]]) -> None:
        lists, store, lane, missed = self._lists, self._store, self._lane, False
        for one, reply in ended:
            try:
                outcome = reply and self._judge(one, reply)
            except ValueError:  # A number with thousands of digits.
                outcome = None
            if not outcome:
                lists.note_miss(store, reply)
                missed = True
            if not one.outcome.done():
                one.outcome.set_result(outcome)
            lane.answers += reply is not None
        if not missed:
            lists.note_hit(store)
        self._flying -= len(ended)
        for _ in ended:
            lane.release()
        if not self.done() and self._pinned:
            lane.admit(self, 1)

    def _hand_back(self) -> None:
        _end([*self._unsent], None)
        self._unsent.clear()
