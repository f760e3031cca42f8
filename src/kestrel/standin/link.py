"""One direction of a store's network link: its throttle, and what the fault switch does to bytes in flight."""

import asyncio
import time
from collections.abc import Callable

from kestrel.standin.faults import get_fault
from kestrel.standin.pacing import Pacing, Throttle
from kestrel.standin.spec import StoreSpec

SLOW_RATE = 50e3


class Link:
    def __init__(self, spec: StoreSpec, *, throttled: bool = True) -> None:
        self._state = spec.state
        self._rate = spec.rate / spec.processes if spec.rate and throttled else None
        self.shared_turn = asyncio.Lock()  # Those who queue here get one transfer's share between them.
        self._throttle = Throttle()
        self._mode = "ok"

    @property
    def piece(self) -> int:
        """Small on a slow link, so that each of many transfers shows progress."""
        rate = SLOW_RATE if self._mode == "slow" else self._rate
        return min(max(int(rate / 200), 1 << 10), 1 << 18) if rate else 1 << 18

    async def carry(self, data: bytes, first: bool) -> bytes:
        while (mode := get_fault(self._state)) == "hang":
            await asyncio.sleep(0.2)
        if mode != self._mode:
            self._mode, self._throttle = mode, Throttle()
        if mode == "down":
            raise ConnectionAbortedError("the store went down")
        rate = min(SLOW_RATE, self._rate or SLOW_RATE) if mode == "slow" else self._rate
        await self._throttle.take(len(data), rate)
        if mode == "corrupt" and first:
            return bytes([(data[0] + 1) % 256]) + data[1:]  # Not a flip, which a second corrupt store would undo.
        return data


class Uplink:
    """One client's upload over a link.

    The throttle sits behind megabytes of buffers, which take in bytes that a real link would have left with the
    client, and that would have died with it. So once the client has been gone for `linger` seconds, those bytes give
    way to the living. They are not dropped, since a write may land at any time at a real store.
    """

    def __init__(self, link: Link, hung_up: Callable[[], bool], linger: float) -> None:
        self._link, self._hung_up, self._linger = link, hung_up, linger
        self._seen_at = time.monotonic()

    @property
    def piece(self) -> int:
        return self._link.piece

    async def carry(self, data: bytes, first: bool) -> bytes:
        if first or not self._hung_up():
            self._seen_at = time.monotonic()
        elif time.monotonic() - self._seen_at >= self._linger:
            async with self._link.shared_turn:
                return await self._link.carry(data, first)
        return await self._link.carry(data, first)


class Stream:
    """One transfer, between a link and the store's disks."""

    def __init__(self, link: Link | Uplink, pacing: Pacing, rate: float | None) -> None:
        self._link, self._pacing, self._rate, self._own = link, pacing, rate, Throttle()

    @property
    def piece(self) -> int:
        return min(self._link.piece, max(int(self._rate / 5), 1 << 10)) if self._rate else self._link.piece

    async def carry(self, data: bytes, first: bool) -> bytes:
        await self._own.take(len(data), self._rate)
        await self._pacing.use_disk(len(data))
        return await self._link.carry(data, first)
