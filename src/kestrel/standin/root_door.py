"""XRootD's own protocol at the port of its https, as far as it takes to sync a file."""

import asyncio
import fcntl
import os
import socket
import ssl
import struct
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import BinaryIO, NamedTuple
from urllib.parse import unquote

from kestrel.standin.access import Denied, Grant
from kestrel.standin.disk import OPENED_AS, SYNCED, Disk
from kestrel.standin.faults import get_fault
from kestrel.standin.pacing import Stage
from kestrel.standin.paths import inside_root
from kestrel.storage.issuer_keys import IssuerUnreachable
from kestrel.storage.root import protocol
from kestrel.storage.root.protocol import NUMBER, REQUEST, Errno, Status, Verb

_PATIENCE = 300  # Seconds.
_HANDLE = bytes(4)
_MOST_AHEAD = 16  # Requests.


class _Request(NamedTuple):
    arrives: float
    number: int
    verb: int
    parameters: bytes
    data: bytes


class _Refusal(Exception):
    def __init__(self, errno: Errno, why: str) -> None:
        self.body = NUMBER.pack(errno) + why.encode() + b"\0"


class RootDoor:
    def __init__(self, disk: Disk, grant_of: Callable[[str], Awaitable[Grant]], tls: ssl.SSLContext) -> None:
        self.disk, self.grant_of, self.tls = disk, grant_of, tls

    async def takes(self, connection: socket.socket) -> bool:
        """Serves the connection to its end, unless its first byte is that of TLS."""
        loop = asyncio.get_running_loop()
        loop.add_reader(connection.fileno(), (readable := asyncio.Event()).set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(connection.fileno())
        if connection.recv(1, socket.MSG_PEEK) != protocol.HANDSHAKE[:1]:
            return False
        made: asyncio.Future[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = loop.create_future()
        streams = asyncio.StreamReaderProtocol(asyncio.StreamReader(), lambda *both: made.set_result(both))
        await loop.connect_accepted_socket(lambda: streams, connection)
        await _Visit(self, *await made).serve()
        return True


class _Visit:
    """It has one file open at most."""

    def __init__(self, door: RootDoor, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._door, self._disk, self._reader, self._writer = door, door.disk, reader, writer
        self._file: BinaryIO | None = None
        self._path, self._changed, self._put_off = "", False, False

    async def serve(self) -> None:
        listening = None
        try:
            with suppress(OSError, EOFError, ValueError):
                await self._greet()
                listening = asyncio.create_task(self._listen(arrivals := asyncio.Queue[_Request | None](_MOST_AHEAD)))
                while request := await arrivals.get():
                    await self._reach(request)
                    self._writer.write(protocol.answer(*await self._answer(*request[2:]), request.number))
        finally:
            if listening:
                listening.cancel()
            self._close()
            self._writer.transport.abort()

    async def _greet(self) -> None:
        if await self._reader.readexactly(len(protocol.HANDSHAKE)) != protocol.HANDSHAKE:
            raise ValueError("no handshake")
        await self._reach(await self._request())
        for flags in (protocol.IS_SERVER, protocol.IS_SERVER | protocol.HAS_TLS | protocol.GOES_TO_TLS):
            self._writer.write(protocol.answer(Status.OK, protocol.GREETING.pack(protocol.VERSION, flags)))
        await self._writer.start_tls(self._door.tls)

    async def _listen(self, arrivals: asyncio.Queue[_Request | None]) -> None:
        """Requests that are sent together travel together."""
        with suppress(OSError, EOFError, ValueError):
            while True:
                await arrivals.put(await self._request())
        await arrivals.put(None)

    async def _request(self) -> _Request:
        async with asyncio.timeout(_PATIENCE):
            number, verb, parameters, length = REQUEST.unpack(await self._reader.readexactly(REQUEST.size))
            data = await self._reader.readexactly(min(length, protocol.LONGEST))
        return _Request(time.monotonic() + self._disk.spec.delay, number, verb, parameters, data)

    async def _reach(self, request: _Request) -> None:
        async with asyncio.timeout(_PATIENCE):
            while (fault := get_fault(self._disk.spec.state)) == "hang":
                await asyncio.sleep(0.1)
        if fault == "down":
            raise ConnectionAbortedError
        await asyncio.sleep(request.arrives - time.monotonic())

    async def _answer(self, verb: int, parameters: bytes, data: bytes) -> tuple[Status, bytes]:
        try:
            if verb == Verb.LOGIN:
                return Status.OK, os.urandom(16)
            if verb == Verb.OPEN and not self._file:
                if protocol.OPENING.unpack_from(parameters)[0] & protocol.AS_NEW:  # It is asked only where that fails.
                    await self._find(data, "create")
                    raise _Refusal(Errno.INVALID, "the file exists")
                return Status.OK, await self._open(data)
            if verb == Verb.STAT:
                return Status.OK, self._status(await self._find(data, "read"))
            if (
                verb == Verb.TRUNCATE
                and self._file
                and self._disk.spec.dialect.puts_off_truncation
                and not self._put_off
            ):
                self._put_off = True
                return Status.WAIT, NUMBER.pack(1)
            if verb == Verb.TRUNCATE and self._file:
                self._file.truncate(protocol.TRUNCATION.unpack_from(parameters)[1])
                self._changed = True
            elif verb == Verb.SYNC and self._file:
                await self._sync(self._file)
            elif verb == Verb.CLOSE:
                self._close()
            else:
                raise _Refusal(Errno.INVALID, "the request is not supported")
        except _Refusal as refusal:
            return Status.ERROR, refusal.body
        return Status.OK, b""

    async def _find(self, asked: bytes, right: str) -> str:
        name, _, token = asked.decode().partition("?authz=Bearer%20")
        try:
            (await self._door.grant_of(unquote(token))).require(path := inside_root(name), right)
        except (Denied, IssuerUnreachable) as error:
            raise _Refusal(Errno.DENIED, str(error)) from None
        if not self._disk.find(path) or get_fault(self._disk.spec.state) in ("unmounted", "bare", "server-away"):
            raise _Refusal(Errno.NOT_FOUND, "no such file")
        return path

    def _status(self, path: str) -> bytes:
        found = os.stat(self._disk.locate(path))
        return b"%d %d 0 %d\0" % (found.st_dev & 0xFFFF_FFFF, found.st_size, found.st_mtime)

    async def _open(self, asked: bytes) -> bytes:
        if os.path.isdir(self._disk.locate(path := await self._find(asked, "modify"))):
            raise _Refusal(Errno.NOT_FOUND, "no such file")
        file = open(self._disk.locate(path), "r+b", buffering=0)  # noqa: SIM115
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            raise _Refusal(Errno.LOCKED, f"Output file {path} is already opened by 1 writer; open denied.") from None
        os.setxattr(file.fileno(), OPENED_AS, path.encode())
        self._file, self._path, self._changed = file, path, False
        self._disk.updating.add(path)
        return struct.pack("4s8x", _HANDLE) + self._status(path)

    async def _sync(self, file: BinaryIO) -> None:
        """As at XRootD, that of a file which was not changed does nothing, and succeeds."""
        if self._changed:
            await self._disk.pacing.pass_over(Stage.SYNCING, self._path, os.fstat(file.fileno()).st_size)
            await self._disk.durable(self._disk.locate(self._path), self._disk.spec.root)
            os.setxattr(file.fileno(), SYNCED, b"")

    def _close(self) -> None:
        if self._file:
            self._file.close()
            self._disk.updating.discard(self._path)
        self._file = None
