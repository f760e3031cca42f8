"""Messages between two processes of one user on one machine. A message may bring a socket with it."""

import asyncio
import os
import socket
import struct
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

_LENGTH = struct.Struct("!I")
_CREDENTIALS = struct.Struct("iII")
_READS_A_TURN = 200
MOST_SOCKETS = 200  # Of one offer.
_BUFFER = 1 << 22  # Bytes, or as many as the kernel allows.
_TRUNCATED = int(socket.MSG_CTRUNC)  # The flag itself is slow to compare.
# Told what it is, it asks the kernel three questions fewer. Its family is never looked at.
_socket_of: Callable[[int], Any] = partial(socket.SocketType, int(socket.AF_INET), int(socket.SOCK_STREAM), 0)


def is_of_our_user(connection: socket.socket) -> bool:
    _, user, _ = _CREDENTIALS.unpack(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    return bool(user == os.geteuid())


class Channel:
    def __init__(self, connection: socket.socket, on_message: Callable[[bytes], None], on_end: Callable[[], None]):
        self._connection, self._on_message, self._on_end = connection, on_message, on_end
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = bytearray(), bytearray()
        self.sockets: deque[socket.socket] = deque()  # Each is here by the time that its message is.
        self.open, self._behind = True, False
        connection.setblocking(False)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER)
        self._loop.add_reader(connection.fileno(), self._read)

    def send(self, message: bytes) -> None:
        if self.open:
            self._outgoing += _LENGTH.pack(len(message)) + message
            self._write()

    def send_soon(self, message: bytes) -> None:
        """With the others of this turn of the loop."""
        if self.open:
            if not self._outgoing:
                self._loop.call_soon(self._write)
            self._outgoing += _LENGTH.pack(len(message)) + message

    def offer(self, messages: Sequence[bytes], descriptors: Sequence[int]) -> bool:
        """Each message has a socket. False if nothing was sent, since the peer is behind or gone."""
        if self._outgoing or not self.open:
            return False
        framed = b"".join([_LENGTH.pack(len(message)) + message for message in messages])
        try:
            self._outgoing += framed[socket.send_fds(self._connection, [framed], descriptors) :]
        except OSError:
            return False
        if self._outgoing:
            self._write()
        return True

    def close(self) -> None:
        if self.open:
            self._write()
            self.open = False
            self._loop.remove_reader(self._connection.fileno())
            self._loop.remove_writer(self._connection.fileno())
            for each in (self._connection, *self.sockets):
                each.close()
            self._on_end()

    def _write(self) -> None:
        if not (self.open and self._outgoing):
            return
        try:
            del self._outgoing[: self._connection.send(self._outgoing)]
        except BlockingIOError:
            pass
        except OSError:  # The reader finds the end, after what the peer had sent.
            self._outgoing.clear()
        if self._outgoing:
            self._loop.add_writer(self._connection.fileno(), self._write)
        elif self._behind:
            self._loop.remove_writer(self._connection.fileno())
        self._behind = bool(self._outgoing)

    def _read(self) -> None:
        for _ in range(_READS_A_TURN):
            try:
                data, descriptors, flags, _ = socket.recv_fds(self._connection, 1 << 16, MOST_SOCKETS)
            except BlockingIOError:
                return None
            except OSError:
                return self.close()
            self.sockets.extend(map(_socket_of, descriptors))
            if not data or flags & _TRUNCATED:
                return self.close()
            self._incoming += data
            self._deliver(self._incoming)
            if not (descriptors and self.open):  # A read ends at each message that brings a socket.
                return None

    def _deliver(self, data: bytearray) -> None:
        while len(data) >= _LENGTH.size and len(data) >= (end := _LENGTH.size + _LENGTH.unpack_from(data)[0]):
            message = bytes(data[_LENGTH.size : end])
            del data[:end]
            self._on_message(message)
