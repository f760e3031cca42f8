"""What a busy store does: it refuses requests beyond a rate, and makes copies wait for their turn."""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from kestrel.net.server import Response
from kestrel.standin.faults import get_fault
from kestrel.standin.spec import StoreSpec

# dCache's defaults.
_LONGEST_RETRY = 9
_BLOCKED_FOR, _LOGINS_COUNT_FOR = 10, 20


def too_many(retry_after: int) -> Response:
    return Response(429, b"too many requests", {"Retry-After": str(retry_after)})


@dataclass(slots=True)
class _Client:
    allowance: float = 0
    seen_at: float = -math.inf
    blocked_until: float = -math.inf
    bad_logins: int = 0
    failed_at: float = -math.inf


class RateLimit:
    """For each address. A second's worth of requests may come at once."""

    def __init__(self, spec: StoreSpec) -> None:
        self._rate, self._bad_logins = spec.dialect.requests_a_second / spec.processes, spec.dialect.bad_logins
        self._clients: defaultdict[str | None, _Client] = defaultdict(_Client)

    def refusal(self, address: str | None) -> Response | None:
        client, now = self._clients[address], time.monotonic()
        if now < client.blocked_until:
            return too_many(int(client.blocked_until - now))
        client.allowance = min(self._rate, client.allowance + (now - client.seen_at) * self._rate)
        client.seen_at = now
        if client.allowance < 1:
            return too_many(random.randint(1, _LONGEST_RETRY))
        client.allowance -= 1
        return None

    def note_bad_login(self, address: str | None) -> None:
        client, now = self._clients[address], time.monotonic()
        client.bad_logins = client.bad_logins + 1 if now - client.failed_at < _LOGINS_COUNT_FOR else 1
        client.failed_at = now
        if client.bad_logins >= self._bad_logins:
            client.blocked_until, client.bad_logins = now + _BLOCKED_FOR, 0


class CopyQueue:
    def __init__(self, spec: StoreSpec) -> None:
        most, state = spec.dialect.copies_at_once, spec.state
        self._state = state
        self._all = asyncio.Semaphore(most)
        per_source = spec.dialect.copies_from_one_source or most
        self._by_source: defaultdict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(per_source))

    @asynccontextmanager
    async def turn(self, source_url: str) -> AsyncIterator[None]:
        async with self._by_source[source_url.split("/")[2]], self._all:
            while get_fault(self._state) == "queued":
                await asyncio.sleep(0.1)
            yield
