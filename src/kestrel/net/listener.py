"""Accepts connections, and greets them in the time that established ones leave, the newest first.

A TLS handshake costs as much as dozens of requests. Taken in order, a backlog of them holds only clients that have
given up or are about to, and whose next tries keep it full: the server would be busy for ever and answer nobody.
"""

import asyncio
import errno
import fcntl
import socket
import ssl
import sys
import termios
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

BACKLOG = 4096
_IDLE_TURN = 0.0001  # Seconds. A turn of the loop that is this short had next to nothing to do.
_LONGEST_GAP = 0.02  # Between handshakes on average, however busy the loop is.
_MOST_OWED = 50  # Handshakes that one turn makes up for.
_EXHAUSTED = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
_REST = 0.1
_ESTABLISHED = b"\x01"  # The first byte of TCP_INFO is the connection's state.


def is_established(connection: socket.socket) -> bool:
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _ESTABLISHED


def unconfirmed(connection: socket.socket) -> int:
    """The bytes that the kernel has taken, and the peer has not acknowledged."""
    return int.from_bytes(fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


class Listener:
    def __init__(
        self, protocol: Callable[[], asyncio.Protocol], host: str, port: int, tls: ssl.SSLContext | None, shared: bool
    ) -> None:
        self._protocol, self._tls = protocol, tls
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[socket.socket] = deque()
        self._greetings: set[asyncio.Task[None]] = set()
        self._next_turn: asyncio.Handle | None = None
        self._turned_at = self._greeted_at = 0.0
        found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        self._sockets = [
            socket.create_server(address, family=family, backlog=BACKLOG, reuse_port=shared)
            for family, address in {(family, address) for family, *_, address in found}
        ]
        for listening in self._sockets:
            listening.setblocking(False)
            self._watch(listening)

    def close(self) -> None:
        for listening in self._sockets:
            self._loop.remove_reader(listening)
        while self._waiting or self._sockets:
            (self._waiting or self._sockets).pop().close()
        for greeting in self._greetings:
            greeting.cancel()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:  # Unless it was closed during a rest.
            self._loop.add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        try:
            for _ in range(BACKLOG):
                self._waiting.append(listening.accept()[0])
        except OSError as error:
            if error.errno in _EXHAUSTED:  # The socket stays readable, so the loop would spin.
                self._loop.remove_reader(listening)
                self._loop.call_later(_REST, self._watch, listening)
        while len(self._waiting) > BACKLOG:
            self._waiting.popleft().close()
        if not self._next_turn:
            self._take_turn()

    def _take_turn(self) -> None:
        now = time.monotonic()
        owed = min(int((now - self._greeted_at) / _LONGEST_GAP), _MOST_OWED)
        for _ in range(owed or now - self._turned_at < _IDLE_TURN):
            self._greeted_at = now
            self._greet_newest()
        self._turned_at = now
        self._next_turn = self._loop.call_soon(self._take_turn) if self._waiting else None

    def _greet_newest(self) -> None:
        while self._waiting:
            connection = self._waiting.pop()
            if is_established(connection) or not self._tls:  # Without TLS, one may send a request and close its half.
                self._greetings.add(greeting := asyncio.create_task(self._greet(connection)))
                greeting.add_done_callback(self._greetings.discard)
                return
            connection.close()

    async def _greet(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):  # The loop closes the connection of a failed handshake.
            await self._loop.connect_accepted_socket(self._protocol, connection, ssl=self._tls)
