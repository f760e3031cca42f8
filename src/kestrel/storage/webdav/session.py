"""Requests to stores: tokens, a bounded number at a time for each store, and errors that name the store."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from itertools import count
from typing import NamedTuple, Protocol

from msgspec import Struct

from kestrel.decisions.files.transitions import COPY_TOKEN_LIFE
from kestrel.decisions.stores.store_habits import habits_of, may_go_plain
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY, UNAVAILABLE, says_busy
from kestrel.net.client import LINE, Body, Http, Reply
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError, Silent, Unprotected
from kestrel.storage.busy import Busy
from kestrel.storage.errors import Failure, StorageError, TooSmall, WithoutTls, failure_of, says_full
from kestrel.storage.tokens import Operation, Signer, nameable_folder, needs_decoding, scope_root, url_of
from kestrel.storage.webdav.slow_reads import SlowReads

TOKEN_LIFE = int(COPY_TOKEN_LIFE.total_seconds())
_TOKEN_REUSE = 300
_SHARED_LENGTH = 1200  # Of the paths in one token, which keeps its header far under what servers take.
_SCOPE_LENGTH = len(" storage.modify:/")
_SHARED_FOR = 0.1  # Seconds for which a token takes more paths.
_CALLS_AT_ONCE = 64  # For each store, and as many downloads. Copies are bounded by their callers, and take no slot.
_COPIES_A_CALL = 4
_LONGEST_ANSWER = 256 << 20
_BUFFERED = 16e6  # Bytes that may have left us and not yet been read by the store. Their progress does not show.
_SLOWEST_RATE = 100e3  # Bytes a second that are allowed for those.


class Answer(NamedTuple):
    status: int
    header: Callable[[str], str]
    body: bytes
    url: str = ""  # That answered, after any redirects.


class Waiter(Protocol):
    """As much of a future as a lane needs."""

    def done(self) -> bool: ...

    def set_result(self, result: None, /) -> None: ...


class Lane:
    def __init__(self, size: int) -> None:
        self.size = self._free = size
        self._waiting: deque[Waiter] = deque()
        self.answers = 0
        self.silences = 0  # Requests that timed out while no other was answered.

    async def turn(self, store: Store, method: str, url: str) -> "_Turn":
        """The wait for a slot is not held against the store."""
        if self._free:
            self._free -= 1
        elif not await self._wait():  # Else a long queue at a hung store would time out one slotful at a time.
            self.release()
            raise no_answer(store, method, url, Silent("it is answering no requests"))
        return _Turn(self, self.answers, store, method, url)

    def admit(self, waiter: Waiter, times: int) -> None:
        """Gives it so many slots, each as it comes free, until it is done."""
        while times and self._free and not waiter.done():
            self._free, times = self._free - 1, times - 1
            waiter.set_result(None)
        if not waiter.done():
            self._waiting += [waiter] * times

    async def _wait(self) -> bool:
        """Returns with a slot, and says whether the store has kept answering."""
        silences = self.silences
        self._waiting.append(slot := asyncio.get_running_loop().create_future())
        try:
            await slot
        except asyncio.CancelledError:
            if not slot.cancelled():
                self.release()
            raise
        return self.silences == silences

    def release(self) -> None:
        while self._waiting:
            if not (slot := self._waiting.popleft()).done():
                return slot.set_result(None)
        self._free += 1


class _Turn(Struct, gc=False):
    """Use it in a `with` block, which frees the slot and makes errors name the store."""

    lane: Lane
    earlier_answers: int
    store: Store
    method: str
    url: str

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        lane = self.lane
        lane.release()
        if error is None:
            lane.answers += 1
        elif isinstance(error, HttpError):
            lane.silences += isinstance(error, Silent) and lane.answers == self.earlier_answers
            raise no_answer(self.store, self.method, self.url, error) from None
        elif isinstance(error, StorageError):
            lane.silences += error.kind is Failure.TIMEOUT and lane.answers == self.earlier_answers


class _Opened(Struct, gc=False):
    """A reply that keeps its turn until its `with` block ends."""

    turn: _Turn
    reply: Reply

    def __enter__(self) -> Reply:
        return self.reply

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        self.reply.__exit__(kind, error, trace)
        self.turn.__exit__(kind, error, trace)


def _lane_to(store: Store, lanes: dict[int, Lane]) -> Lane:
    """Each copy ends with a call, so a store that takes more copies gets more calls. Else their checks would queue."""
    size = max(_CALLS_AT_ONCE, store.max_inbound // _COPIES_A_CALL)
    if store.id not in lanes or lanes[store.id].size != size:
        lanes[store.id] = Lane(size)
    return lanes[store.id]


class SharedToken:
    """Opens the paths that were added before its first use, when it is signed."""

    def __init__(self, sign: Callable[[list[str]], str], short: bool = False, base: int = 0) -> None:
        self._sign = sign
        self._short = short
        self._base = base  # The length of the folder that the token names in front of each path.
        self._paths: list[str] = []
        self._length = 0
        self._value = ""

    def add(self, path: str) -> bool:
        length = 2 * (self._base + len(path) + _SCOPE_LENGTH) if self._short else self._base + len(path)
        if self._value or (self._paths and self._length + length > _SHARED_LENGTH):
            return False
        self._paths.append(path)
        self._length += length
        return True

    def authorization(self) -> str:
        self._value = self._value or "Bearer " + self._sign(self._paths)
        return self._value


class Session:
    def __init__(
        self,
        signer: Callable[[], Signer],
        ca_file: str | None,
        timeout: float,
        busy: Busy,
        gathering: Callable[[], float] = float,
    ) -> None:
        self.gathering = gathering  # Seconds for which a request that many can share waits for more of them.
        self.signer = signer
        self.busy = busy
        self.http = Http(ca_file, gathering)
        self.timeout = timeout
        self._calls: dict[int, Lane] = {}
        self._downloads: dict[int, Lane] = {}  # Apart, so that long ones hold up no call.
        self._carried: dict[int, dict[int, Lane]] = {}  # Downloads for a copy, by its destination.
        self._uploads: dict[int, Lane] = {}
        self._checks: dict[int, Lane] = {}
        self._patient: dict[int, Lane] = {}
        self._slow = SlowReads()
        self._lines: dict[int, Lane] = {}
        self._lines_in_use: set[tuple[str, int]] = set()
        self._tokens: dict[tuple[object, ...], tuple[str, Signer | None, float]] = {}
        self._sharing: dict[tuple[str, Operation, int, str], SharedToken] = {}

    @asynccontextmanager
    async def one_connection(self, store: Store) -> AsyncIterator[None]:
        """Requests that are made in turn inside it go over one connection, for as long as the store keeps that open."""
        host = store.url.split("/")[2]
        with await _lane_to(store, self._lines).turn(store, "PROPFIND", store.url):
            line = next(number for number in count(1) if (host, number) not in self._lines_in_use)
            self._lines_in_use.add((host, line))
            outer = LINE.set(line)
            try:
                yield
            finally:
                self._lines_in_use.remove((host, line))
                LINE.reset(outer)

    def lane_for_calls(self, store: Store) -> Lane:
        return _lane_to(store, self._calls)

    def lane_for_checks(self, store: Store) -> Lane:
        return _lane_to(store, self._checks)

    def store_wide(self, store: Store, operation: Operation) -> str:
        """An Authorization value for the whole store. Only that store sees it, so it is reused, and checked once."""
        signer, now = self.signer(), clock.seconds()
        purpose = store.url, store.kind, store.token_base, operation
        value, signed_by, minted = self._tokens.get(purpose, ("", None, 0.0))
        if signed_by is not signer or not 0 <= now - minted < _TOKEN_REUSE:
            value = "Bearer " + signer.token(store, operation, [""], now + TOKEN_LIFE, lent=False)
            self._tokens[purpose] = (value, signer, now)
        return value

    async def for_path(self, store: Store, operation: Operation, path: str, expires: float, bearer: Store) -> str:
        """An Authorization value for one path, which `bearer` will see. Those of one turn of the loop are shared."""
        if bearer.id == store.id and not await self.can_name(store, path):  # No other is lent a whole folder.
            path = nameable_folder(path)
        shared = self.share(store, operation, path, expires, bearer)
        await asyncio.sleep(0)
        return shared.authorization()

    def share(self, store: Store, operation: Operation, path: str, expires: float, bearer: Store) -> SharedToken:
        """Checking a signature costs a store as much as the request does. So paths with all else equal share a token.

        It opens nothing that its bearer is not about to be given.
        """
        key = store.url, operation, int(expires), bearer.url
        if not ((shared := self._sharing.get(key)) and shared.add(path)):
            if not self._sharing:
                asyncio.get_running_loop().call_later(_SHARED_FOR, self._sharing.clear)
            shared = self._sharing[key] = SharedToken(
                lambda paths: self.signer().token(store, operation, paths, expires),
                habits_of(store).needs_short_tokens,
                len(scope_root(store)),
            )
            shared.add(path)
        return shared

    async def can_name(self, store: Store, path: str) -> bool:
        """Whether the store accepts a token for just this path."""
        if not needs_decoding(path):
            return True
        token = self.signer().token(store, "read", [path], clock.seconds() + TOKEN_LIFE)
        answer = await self.call(store, "HEAD", url_of(store, path), {"Authorization": f"Bearer {token}"})
        return answer.status not in (401, 403)

    async def call(
        self,
        store: Store,
        method: str,
        url: str,
        headers: Mapping[str, str],
        body: Body = None,
        *,
        patience: float = 0,
        longest: int = _LONGEST_ANSWER,
        not_after: float | None = None,
    ) -> Answer:
        """One request and its answer, which is cut off once it passes `longest` bytes. A busy store is waited for."""
        give_up, plain = not_after, may_go_plain(store)
        while True:
            if self.busy.paces:
                await self.busy.turn(store)
            lane, longer = self._lane_for(store, self._uploads if callable(body) else self._calls, method, url)
            with await lane.turn(store, method, url):
                if not_after is not None and clock.seconds() >= not_after:
                    raise StorageError(f"The time for {method} {url} ran out first.", store=None, kind=Failure.DENIED)
                try:
                    reply = await self.http.send(method, url, headers, self.timeout + patience + longer, body, plain)
                except Silent:
                    self._slow.was_silent(store, method, url)
                    raise
                with reply:
                    answer = Answer(reply.status, reply.header, await reply.read(longest), reply.url)
            if not says_busy(answer.status, answer.body):
                return answer
            give_up = await self.busy.sit_out(store, answer.header("retry-after"), give_up)

    def _lane_for(self, store: Store, usual: dict[int, Lane], method: str, url: str) -> tuple[Lane, float]:
        """And the seconds that a file which has been slow gets besides."""
        if method == "GET" and (factor := self._slow.factor(url)) > 1:
            return _lane_to(store, self._patient), (factor - 1) * self.timeout
        return _lane_to(store, usual), 0

    async def download(self, store: Store, url: str, timeout: float, to: Store | None = None) -> AsyncGenerator[bytes]:
        with await self.downloading(store, url, timeout, to) as reply:
            if reply.status != 200:
                raise refusal(store, "GET", url, await answer_of(reply))
            while chunk := await reply.chunk():
                yield chunk

    def downloading(self, store: Store, url: str, timeout: float, to: Store | None = None) -> Awaitable[_Opened]:
        lanes = self._carried.setdefault(to.id, {}) if to else self._downloads
        return self._opened(lanes, store, "GET", url, {}, timeout)

    def reading(
        self, store: Store, method: str, url: str, headers: Mapping[str, str], timeout: float
    ) -> Awaitable[_Opened]:
        """For a request that the store may hold while the file is being written. It then holds up no other kind."""
        return self._opened(self._checks, store, method, url, headers, timeout)

    async def _opened(
        self, lanes: dict[int, Lane], store: Store, method: str, url: str, headers: Mapping[str, str], timeout: float
    ) -> _Opened:
        give_up, plain = None, may_go_plain(store)
        while True:
            if self.busy.paces:
                await self.busy.turn(store)
            lane, longer = self._lane_for(store, lanes, method, url)
            turn = await lane.turn(store, method, url)
            try:
                signed = headers if store.keys else {"Authorization": self.store_wide(store, "read"), **headers}
                opened = _Opened(turn, await self.http.send(method, url, signed, timeout + longer, None, plain))
            except BaseException as error:
                if isinstance(error, Silent):
                    self._slow.was_silent(store, method, url)
                with turn:
                    raise
            if opened.reply.status != TOO_MANY and not (store.keys and opened.reply.status == UNAVAILABLE):
                return opened
            with opened as reply:
                answer = await answer_of(reply)
            if not says_busy(answer.status, answer.body):
                raise refusal(store, method, url, answer._replace(body=b""))  # S3's text may repeat a key.
            give_up = await self.busy.sit_out(store, answer.header("retry-after"), give_up)


def time_to_drain(size: int) -> float:
    """Seconds for which a store may seem silent after we have sent it so many bytes."""
    return min(size, _BUFFERED) / _SLOWEST_RATE


async def answer_of(reply: Reply) -> Answer:
    return Answer(reply.status, reply.header, await reply.read(4096))


def no_answer(store: Store, method: str, url: str, error: HttpError) -> StorageError:
    if isinstance(error, Unprotected):
        return WithoutTls(f"{store.name}: {error} ({method} {url})", store=store.id, kind=Failure.UNREACHABLE)
    kind = Failure.TIMEOUT if isinstance(error, Silent) else Failure.UNREACHABLE
    return StorageError(f"{store.name}: {error} ({method} {url})", store=store.id, kind=kind)


def refusal(store: Store, method: str, url: str, answer: Answer) -> StorageError:
    text = answer.body[:4096].decode(errors="replace")
    message = f"{store.name} answered {answer.status} to {method} {url}: {text}".removesuffix(": ")
    if too_small := TooSmall.told_in(message, store.id):
        return too_small
    full = method in ("PUT", "MKCOL") and says_full(text)
    return StorageError(message, store=store.id, kind=Failure.FULL if full else failure_of(answer.status))
