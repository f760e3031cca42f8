"""Which of a catalogue's servers is the primary.

A deposed primary still calls itself one, and a frozen one keeps its clients waiting. So every server is asked all
the time, each on its own, and the primary is the one on the latest timeline. This only saves time: it is the fence
that keeps a wrong choice from giving a wrong answer. Two nodes from before a take-over would pass the fence together,
so a server of an earlier era than any that this machine has met is never chosen. Nor is an heir that still serves
alone, once its era has had a primary under Patroni.
"""

import asyncio
import logging
import math
import socket
import struct
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple
from urllib.parse import urlsplit
from weakref import WeakSet

import asyncpg
from asyncpg.connect_utils import SessionAttribute

from kestrel.catalogue.db import seen_eras

log = logging.getLogger(__name__)

CONNECT_TIMEOUT = 5.0
# Whoever takes a lock reads again, and must then see what its last holder did, whatever the server's default is.
ISOLATION = {"default_transaction_isolation": "read committed"}
_EVERY = 0.3
_EAGERLY, _EAGER_FOR = 0.03, 10.0  # Once no server says that it is the primary.
_PATIENCE = 2.0
_TO_CONNECT = 4.0  # That takes seven round trips.
_ROUND_TRIP = struct.Struct("=68xI")  # In Linux's tcp_info, in microseconds.
_STRAGGLERS = 1.0
ERA = "coalesce(current_setting('kestrel.era', true), '0')::bigint"  # Each take-over begins a later one.
MANAGED = "(current_setting('synchronous_standby_names') <> '' AND current_setting('kestrel.interim', true) IS NULL)"
# Each era counts twice here, since its interim comes before the rest of it.
_TIMELINE = f"""SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
    2 * {ERA} + ({ERA} > 0 AND {MANAGED} AND NOT pg_is_in_recovery())::int"""
_WITH_SYSTEM = f"{_TIMELINE}, system_identifier::text FROM pg_control_system()"


class Server(NamedTuple):
    host: str
    port: int


class Sighting(NamedTuple):
    """What this process knows of a replicated catalogue."""

    system: str
    era: int
    lacks_a_node: bool


_lookouts: "WeakSet[Lookout]" = WeakSet()


def sightings() -> list[Sighting]:
    return [Sighting(one._system, one._era // 2, bool(one._silent)) for one in _lookouts if one._system]


async def hear_of(system: str, era: int) -> None:
    """As if a server of that era had answered."""
    for lookout in list(_lookouts):
        if lookout._system == system:
            lookout._enter(2 * era)
    await asyncio.to_thread(seen_eras.note, system, 2 * era)


def servers_in(url: str) -> list[Server]:
    addresses = (urlsplit(f"//{address}") for address in urlsplit(url).netloc.rpartition("@")[2].split(","))
    return [Server(address.hostname, address.port or 5432) for address in addresses if address.hostname]


async def connect_to_primary(url: str) -> asyncpg.Connection:
    """For a single piece of work. A frozen server among several holds it up for a second."""
    connect = partial(asyncpg.connect, url, target_session_attrs=SessionAttribute.primary, server_settings=ISOLATION)
    if len(servers_in(url)) < 2:
        return await connect(timeout=CONNECT_TIMEOUT)
    host, port = await find_primary(url)
    return await connect(host=host, port=port, timeout=CONNECT_TIMEOUT)


async def find_primary(url: str) -> Server:
    with closing(Lookout(url, lambda: None)) as lookout:
        return await lookout.considered_primary()


def at_server(url: str, server: Server) -> str:
    parts, (host, port) = urlsplit(url), server
    login, at, _ = parts.netloc.rpartition("@")
    return parts._replace(netloc=f"{login}{at}{f'[{host}]' if ':' in host else host}:{port}").geturl()


def round_trip_of(connection: asyncpg.Connection) -> float:
    """In seconds, as the kernel has timed it. So it does not grow while this process is busy."""
    with suppress(OSError, struct.error, AttributeError):
        own = connection._transport.get_extra_info("socket")  # type: ignore[attr-defined]
        return int(_ROUND_TRIP.unpack(own.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIP.size))[0]) / 1e6
    return 0.0


class Lookout:
    def __init__(self, url: str, on_change: Callable[[], None], name: str = "kestrel") -> None:
        self._url, self._on_change, self._settings = url, on_change, {"application_name": name}
        self._timelines: dict[Server, str] = {}  # Of the servers that say now that they are primary.
        self._primary: Server | None = None
        self._system, self._era, self._led_at = "", 0, -math.inf
        self._silent: set[Server] = set()
        self._round_trips = deque[float](maxlen=5)
        self._found = asyncio.Event()
        self._watching: list[asyncio.Task[None]] = []
        _lookouts.add(self)
        self.resume()

    def resume(self) -> None:
        """After `close`, it hears all servers anew. It still knows the latest era."""
        if not self._watching:
            self._timelines.clear()
            self._began, self._unheard, self._all_heard = time.monotonic(), set(servers_in(self._url)), asyncio.Event()
            self._watching = [asyncio.create_task(self._watch(server)) for server in servers_in(self._url)]

    @property
    def round_trip(self) -> float:
        return min(self._round_trips, default=0.0)

    @property
    def era(self) -> int:
        return self._era // 2

    async def primary(self) -> Server:
        """Waits while no server says that it is."""
        with suppress(TimeoutError):  # The first to answer may be of an earlier era.
            if not self._all_heard.is_set() and (left := self._began + _STRAGGLERS - time.monotonic()) > 0:
                await asyncio.wait_for(self._all_heard.wait(), left)
        return await self._named()

    async def _named(self) -> Server:
        while not (self._timelines and self._primary):
            self._found.clear()
            await self._found.wait()
        return self._primary

    async def considered_primary(self) -> Server:
        """For work that keeps to its choice. The first to answer may have been deposed, so the others are heard."""
        await asyncio.wait_for(self._named(), CONNECT_TIMEOUT)
        with suppress(TimeoutError):
            await asyncio.wait_for(self._all_heard.wait(), _STRAGGLERS)
        return await asyncio.wait_for(self._named(), CONNECT_TIMEOUT)

    def close(self) -> None:
        self._silent.clear()
        while self._watching:
            self._watching.pop().cancel()

    async def _watch(self, server: Server) -> None:
        while True:
            with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
                connection = await asyncpg.connect(
                    self._url, host=server.host, port=server.port, timeout=_TO_CONNECT, server_settings=self._settings
                )
                try:
                    await self._listen(server, connection)
                finally:
                    connection.terminate()
            self._silent.add(server)
            self._note(server, None)
            await asyncio.sleep(_EVERY)

    async def _listen(self, server: Server, connection: asyncpg.Connection) -> None:
        [(timeline, era, system)] = await connection.fetch(_WITH_SYSTEM, timeout=_PATIENCE)
        self._system = system
        self._silent.discard(server)
        self._enter(recorded := seen_eras.latest(system))
        shunned = False
        while True:
            if era > recorded and seen_eras.note(system, era):
                recorded = era
            if timeline and era < self._era and not shunned:
                shunned = True
                log.warning("The primary at %s:%d is not used: a take-over has left it behind.", *server)
            self._note(server, timeline, era)
            if server == self._primary:
                self._round_trips.append(round_trip_of(connection))
            eager = not self._timelines and time.monotonic() - self._led_at < _EAGER_FOR
            await asyncio.sleep(_EAGERLY if eager else _EVERY)
            [(timeline, era)] = await connection.fetch(_TIMELINE, timeout=_PATIENCE)

    def _enter(self, era: int) -> None:
        if era > self._era:
            self._era = era
            self._timelines.clear()
            if self._primary:
                self._primary = None
                self._on_change()

    def _note(self, server: Server, timeline: str | None, era: int = 0) -> None:
        self._unheard.discard(server)
        if not self._unheard:
            self._all_heard.set()
        self._timelines.pop(server, None)
        self._enter(era)
        if timeline and era == self._era:
            self._timelines[server] = timeline
        if self._timelines:
            before, self._primary = self._primary, max(self._timelines, key=lambda each: (self._timelines[each], each))
            self._led_at = time.monotonic()
            self._found.set()
            if before not in (None, self._primary):
                self._on_change()
