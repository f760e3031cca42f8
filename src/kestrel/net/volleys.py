"""Many requests with short answers, and no coroutine for each. See journal/lists-at-stores.md."""

import asyncio
from collections.abc import Callable, Mapping
from contextvars import Context
from typing import Any, Generic, TypeVar

from kestrel.net.client import MOST_REDIRECTS, REDIRECTS, Http, Pool, Reply, Request, first_lines, redirected
from kestrel.net.wire import MOST_BUFFERED, HttpError, head

Key = TypeVar("Key")


class _Shot:
    """Stands for the `news` of a request. It is done once the whole answer has come, or never will."""

    __slots__ = "headers", "hops", "key", "over", "pool", "request", "url", "volley"
    request: Request
    pool: Pool

    def __init__(self, volley: "Volley[Any]", key: Any, url: str, headers: Mapping[str, str], hops: int) -> None:
        self.volley, self.key, self.url, self.headers = volley, key, url, headers
        self.hops, self.over = hops, False

    def done(self) -> bool:
        return self.over

    def set_result(self, _: None) -> None:
        if not (reply := self.request.reply):
            self.volley.connect(self)
        elif reply.complete or not reply.wire.open or reply.buffered > MOST_BUFFERED:
            self.volley.end(self)
        else:
            reply.wire.wait(reply.timeout, self.request.news)

    def set_exception(self, _: object) -> None:
        self.volley.end(self)


class Volley(Generic[Key]):
    """Its requests have no body, and lie beneath `root`. Redirects are followed as by `Http.send`.

    `tell` gets those that have ended in a turn of the loop. Each has its whole answer, or None if that was too long or
    did not come. Nothing is repeated. Unless it `may_connect`, it follows no redirect and opens no connection.
    """

    def __init__(
        self,
        http: Http,
        method: str,
        root: str,
        timeout: float,
        tell: Callable[[list[tuple[Key, Reply | None]]], None],
        *,
        may_go_plain: bool,
        may_connect: bool = True,
    ) -> None:
        self._http, self._method, self._root, self._timeout, self._tell = http, method, root, timeout, tell
        self._may_go_plain, self._may_connect = may_go_plain, may_connect
        self._pool, self._host, self._folder = http.way_to(root)
        self._headers: Mapping[str, str] | None = None
        self._before = self._after = b""  # Of a request's text, around the end of its URL.
        self._loop, self._context = asyncio.get_running_loop(), Context()
        self._flying: dict[_Shot, None] = {}
        self._ended: list[_Shot] = []
        self._connecting: list[asyncio.Task[None]] = []

    def send(self, key: Key, url: str, headers: Mapping[str, str]) -> None:
        """The URL must be escaped. Requests in a row that have the same object as their headers share their text."""
        if headers is not self._headers:
            text = head(first_lines(self._method, self._host, self._folder), headers, 3)
            cut = text.index(b" HTTP/1.1\r\n")
            self._headers, self._before, self._after = headers, text[:cut], text[cut:]
        text = b"".join((self._before, url[len(self._root) :].encode(), self._after))
        self._fire(_Shot(self, key, url, headers, 0), self._pool, text)

    def close(self) -> None:
        """Gives up what is unanswered, and tells nobody."""
        for task in self._connecting:
            task.cancel()
        for shot in self._flying:
            shot.over = True
            _answer_of(shot)
        self._flying, self._ended = {}, []

    def connect(self, shot: _Shot) -> None:
        if not self._may_connect:
            return self.end(shot)
        pool = shot.pool
        pool.handshakes += 1  # At once, or the next request would open one too.
        task = self._loop.create_task(self._connect(shot, pool), context=Context())
        task.add_done_callback(lambda _: pool.note_tried())
        self._connecting.append(task)

    def end(self, shot: _Shot) -> None:
        """The rest waits for the loop's next turn, by when its connection has gone on to another request."""
        shot.over = True
        if not self._ended:
            self._loop.call_soon(self._report, context=self._context)
        self._ended.append(shot)

    def _fire(self, shot: _Shot, pool: Pool, text: bytes) -> None:
        shot.pool, shot.request = pool, Request(text, self._method == "HEAD", False, self._timeout, shot)  # type: ignore[arg-type]
        self._flying[shot] = None
        pool.submit(shot.request)

    async def _connect(self, shot: _Shot, pool: Pool) -> None:
        try:
            if (await self._http.connect(pool, self._timeout)).begin(shot.request):
                return
        except HttpError:
            pass
        self.end(shot)

    def _report(self) -> None:
        ended, self._ended = self._ended, []
        told: list[tuple[Key, Reply | None]] = []
        for shot in ended:
            del self._flying[shot]
            reply = _answer_of(shot)
            if not (reply and reply.status in REDIRECTS and self._follow(shot, reply)):
                told.append((shot.key, reply))
        if told:
            self._tell(told)

    def _follow(self, shot: _Shot, reply: Reply) -> bool:
        if (hops := shot.hops + 1) == MOST_REDIRECTS or not self._may_connect:
            return False
        try:
            url, headers = redirected(self._method, shot.url, shot.headers, reply, self._may_go_plain)
            pool, host, target = self._http.way_to(url)
            text = head(first_lines(self._method, host, target), headers, 3)
        except (HttpError, ValueError):
            return False
        self._fire(_Shot(self, shot.key, url, headers, hops), pool, text)  # The old connection still knows the old one.
        return True


def _answer_of(shot: _Shot) -> Reply | None:
    """Also frees its connection."""
    reply = shot.request.reply
    del shot.request  # The two refer to each other, and the collector seldom runs.
    if reply and reply.holds_wire:
        reply.wire.abort()
    return reply if reply and reply.complete else None
