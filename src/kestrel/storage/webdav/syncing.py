"""Has a stock XRootD sync a file, over root:// at the port of its https. See journal/synced-uploads.md."""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from urllib.parse import unquote, urlsplit

from kestrel.model.byte_scale import scaled
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.errors import Failure, Spoilt, StorageError
from kestrel.storage.root import protocol
from kestrel.storage.root.connection import BROKEN, Connection, OutOfTurn, Redirected, Refused
from kestrel.storage.root.protocol import Errno, Verb
from kestrel.storage.trial import FOLDER
from kestrel.storage.webdav.session import Session

SYNCING_RATE = scaled(10e6)  # Bytes a second that are allowed for.
TOKEN_LIFE = 300  # Seconds.
_AT_ONCE = 64  # For each store. Each holds a thread of the server.
_IDLE_LIFE = 120  # Seconds.
_MOST_REDIRECTS = 4
_LOCKED_FOR, _PAUSE = 3.0, 0.2  # Seconds for which a file that somebody has open is waited for.

Place = tuple[str, int]
Request = tuple[Verb, bytes, bytes]


class Syncs:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._idle: dict[tuple[str, Place], dict[Connection, asyncio.TimerHandle]] = defaultdict(dict)
        self._turns: dict[int, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(_AT_ONCE))
        self._one_by_one: set[str] = set()  # The URLs of stores that have answered out of turn.

    def close(self) -> None:
        for key, idle in self._idle.items():
            for connection in list(idle):
                self._drop(key, connection)

    async def sync(self, store: Store, path: str, size: int, allowed: Callable[[], Awaitable[bool]]) -> bool:
        """XRootD syncs only what was changed through the same handle, so the file is first cut to the size that it has.

        Invariant: that size is the open file's own, and the server lets nobody else open it meanwhile.
        """
        async with self._turns[store.id]:
            try:
                return await self._sync(store, path, size, allowed)
            except (Refused, Redirected, *BROKEN) as error:
                raise _failure(store, error) from None

    async def _sync(self, store: Store, path: str, size: int, allowed: Callable[[], Awaitable[bool]]) -> bool:
        async with asyncio.timeout(self._session.timeout + _LOCKED_FOR):
            place, connection, opened = await self._open(store, path)
        try:
            async with asyncio.timeout(2 * self._session.timeout):
                handle, (device, found) = opened[:4], protocol.device_and_size(opened[12:])
                if not (synced := found == size and await allowed()):
                    await connection.ask(Verb.CLOSE, handle)
            if synced:
                _judge(device, *await self._send(store, connection, self._steps(store, path, handle, size), size))
        except BaseException:
            connection.close()
            raise
        self._keep((store.url, place), connection)
        return synced

    async def _send(
        self, store: Store, connection: Connection, steps: list[Request], size: int
    ) -> tuple[bytes | Refused, bytes | Refused]:
        """The answers to the first step and the last. Those between must all be heard to succeed."""
        try:
            async with asyncio.timeout(2 * self._session.timeout + size / SYNCING_RATE):
                folder, *own, write = await _answers(connection, steps, together=store.url not in self._one_by_one)
            if refusal := next((one for one in own if isinstance(one, Refused)), None):
                raise refusal
        except (Refused, Redirected, *BROKEN) as error:
            if isinstance(error, OutOfTurn):
                self._one_by_one.add(store.url)
            raise _failure(store, error, Spoilt) from None
        return folder, write

    def _steps(self, store: Store, path: str, handle: bytes, size: int) -> list[Request]:
        """At its start XRootD deletes each file whose end is not in `ofs.persist`'s log, which may lie on a disk.

        It syncs that log only when a write begins. So the last step begins one, in a folder that does not exist.
        """
        folder = _named(store, path.rpartition("/")[0], self._session.store_wide(store, "read"))
        nowhere = _named(store, f"{FOLDER}/{secrets.token_hex(8)}/none", self._session.store_wide(store, "create"))
        return [
            (Verb.STAT, b"", folder),
            (Verb.TRUNCATE, protocol.TRUNCATION.pack(handle, size), b""),
            (Verb.SYNC, handle, b""),
            (Verb.CLOSE, handle, b""),
            (Verb.OPEN, protocol.OPENING.pack(protocol.AS_NEW | protocol.UNTIL_CLOSED), nowhere),
        ]

    async def _open(self, store: Store, path: str) -> tuple[Place, Connection, bytes]:
        url = urlsplit(store.url)
        token = await self._session.for_path(store, "delete", path, clock.seconds() + TOKEN_LIFE, store)
        what = _named(store, path, token)
        place, redirects, give_up = (url.hostname or "", url.port or 443), 0, time.monotonic() + _LOCKED_FOR
        while True:
            kept = self._take((store.url, place))
            connection = kept or await self._connect(store, place)
            # A redirector sends a reader on at the first answer, and keeps a writer for seconds to hear from all.
            how = (protocol.FOR_READING if connection.redirects else protocol.FOR_UPDATE) | protocol.WITH_STATUS
            try:
                return place, connection, await connection.ask(Verb.OPEN, protocol.OPENING.pack(how), what)
            except Redirected as elsewhere:
                self._keep((store.url, place), connection)
                if (redirects := redirects + 1) > _MOST_REDIRECTS:
                    raise
                place = elsewhere.place
            except Refused as refusal:
                self._keep((store.url, place), connection)
                if refusal.errno != Errno.LOCKED or time.monotonic() > give_up:
                    raise
                await asyncio.sleep(_PAUSE)
            except BaseException as error:
                connection.close()
                if not (kept and isinstance(error, BROKEN)):  # The server may have closed it while it was idle.
                    raise

    async def _connect(self, store: Store, place: Place) -> Connection:
        connection, session = Connection(*await asyncio.open_connection(*place)), self._session
        try:
            await connection.log_in(
                place[0], session.http.tls, lambda: session.store_wide(store, "read").removeprefix("Bearer ")
            )
        except BaseException:
            connection.close()
            raise
        return connection

    def _keep(self, key: tuple[str, Place], connection: Connection) -> None:
        self._idle[key][connection] = asyncio.get_running_loop().call_later(_IDLE_LIFE, self._drop, key, connection)

    def _take(self, key: tuple[str, Place]) -> Connection | None:
        with suppress(KeyError):
            connection, timer = self._idle[key].popitem()
            timer.cancel()
            return connection
        return None

    def _drop(self, key: tuple[str, Place], connection: Connection) -> None:
        self._idle[key].pop(connection).cancel()
        connection.close()


async def _answers(connection: Connection, requests: list[Request], together: bool) -> list[bytes | Refused]:
    """XRootD does a connection's requests in turn, so `together` they take one round trip. If not, it is OutOfTurn.

    A refusal stops nothing, so the file is closed before the check that follows.
    """
    asked = (connection.ask(*request) for request in requests)
    answers: list[bytes | Refused] = []
    for one in list(asked) if together else asked:
        try:
            answers.append(await one)
        except Refused as refusal:
            answers.append(refusal)
    return answers


def _judge(device: int, folder: bytes | Refused, write: bytes | Refused) -> None:
    """XRootD syncs no folder. A name is committed with its file only if one file system has both."""
    if isinstance(folder, Refused):
        raise folder
    if protocol.device_and_size(folder)[0] != device:
        raise Refused(
            "its name and its bytes lie on different file systems, as with `oss.space`. "
            "Only Kestrel's checksum program can sync both"
        )
    if not isinstance(write, Refused):
        raise Refused("it makes folders unasked, as no plain disk does")
    if write.errno != Errno.NOT_FOUND:
        raise write


def _named(store: Store, path: str, token: str) -> bytes:
    if "?" in (name := unquote(urlsplit(store.url).path) + path):
        raise Refused("no path with a question mark can be named")
    return f"{name}?authz={token.replace(' ', '%20')}".encode()


def _failure(store: Store, error: Exception, how: type[StorageError] = StorageError) -> StorageError:
    if isinstance(error, TimeoutError):
        why, kind = "it did not answer in time", Failure.TIMEOUT
    elif isinstance(error, EOFError):
        why, kind = "it closed the connection", Failure.UNREACHABLE
    else:
        why, kind = str(error), Failure.UNREACHABLE if isinstance(error, OSError) else Failure.OTHER
    place = urlsplit(store.url).netloc
    return how(f"{store.name} could not sync a file over root://{place}: {why}.", store=store.id, kind=kind)
