"""Connections in memory, between the processes of one simulation."""

import asyncio
import contextvars
import socket
from collections import deque

from tests.simulation.loop import PROCESS


class _Socket:
    """What Kestrel asks the kernel about a connection."""

    family = socket.AF_UNIX

    def __init__(self, transport):
        self._transport = transport

    def getsockopt(self, *_):
        return b"\x01" if self._transport.established else b"\x07"  # The first byte of TCP_INFO.

    def setsockopt(self, *_):
        pass


class Transport(asyncio.Transport):
    """One end of a connection. What is sent to it arrives in order, after the loop's delays."""

    def __init__(self, protocol):
        super().__init__({"socket": _Socket(self), "peername": ("127.0.0.1", 1)})
        self.loop, self.process, self.established = asyncio.get_running_loop(), PROCESS.get(), True
        self._protocol, self._context = protocol, self.process.new_context()
        self._inbox, self._reading, self._closed, self._due = deque(), True, False, False
        self.process.transports[self] = None

    def receive(self, data):
        """None says that the other end has closed."""
        self._inbox.append(data)
        self._expect()

    def _expect(self):
        if self._inbox and not self._due:
            self._due = True
            self.loop.call_later(self.loop.delay(), self._deliver, context=self._context)

    def _deliver(self):
        self._due = False
        while self._inbox and self._reading and not self._closed:
            if (data := self._inbox.popleft()) is None:
                self.established = False
                self.close()
            else:
                self._protocol.data_received(data)

    def close(self):
        if not self._closed:
            self._closed = True
            del self.process.transports[self]
            self.hang_up()
            self.loop.call_soon(self._protocol.connection_lost, None, context=self._context)

    abort = close

    def is_closing(self):
        return self._closed

    def pause_reading(self):
        self._reading = False

    def resume_reading(self):
        self._reading = True
        self._expect()

    def can_write_eof(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def set_write_buffer_limits(self, high=None, low=None):
        pass


class _Pipe(Transport):
    peer = None

    def write(self, data):
        if not self.is_closing():
            self.peer.receive(bytes(data))

    def hang_up(self):
        self.peer.receive(None)


class Listener:
    """In the place of `kestrel.net.listener.Listener`."""

    def __init__(self, protocol, host, port, tls, shared, tick):
        self._protocol, self._port, self._context = protocol, port, contextvars.copy_context()
        self._servers = asyncio.get_running_loop().servers
        self._servers[port] = self._connect

    def _connect(self, client):
        near = _Pipe(client)
        self._context.copy().run(self._accept, near)
        return near

    def _accept(self, near):
        if not PROCESS.get().alive:
            near.peer = near  # Nobody is there.
            return near.receive(None)
        far = _Pipe(protocol := self._protocol())
        near.peer, far.peer = far, near
        protocol.connection_made(far)

    def close(self):
        if self._servers.get(self._port) == self._connect:
            del self._servers[self._port]

    def note_hang_up(self):
        pass
