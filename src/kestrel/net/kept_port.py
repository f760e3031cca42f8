"""A socket that a supervisor lends to a server. If that dies, connections wait there for its successor."""

import os
import socket
from contextlib import suppress
from functools import cache
from typing import Any

VARIABLE = "KESTREL_KEPT_PORT"  # Its descriptor.


def addresses(host: str, port: int) -> set[tuple[socket.AddressFamily, Any]]:
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    return {(family, address) for family, *_, address in found}


def bound(host: str, port: int) -> socket.socket | None:
    """It refuses connections until a server listens. None for a host with several addresses."""
    (family, address), *others = addresses(host, port)
    if others:
        return None
    with socket.socket(family) as kept:
        for option in (socket.SO_REUSEADDR, socket.SO_REUSEPORT):
            kept.setsockopt(socket.SOL_SOCKET, option, 1)
        kept.bind(address)
        return kept.dup()


def keep_for_later(host: str, port: int) -> None:
    """Connections wait there for a server that this process has yet to start."""
    if kept := bound(host, port):
        kept.listen(socket.SOMAXCONN)
        os.environ[VARIABLE] = str(kept.detach())


@cache
def inherited() -> socket.socket | None:
    return socket.socket(fileno=int(os.environ[VARIABLE])) if VARIABLE in os.environ else None


def give_up() -> None:
    """For a server that is told to stop, since none may follow it."""
    if kept := inherited():
        with suppress(OSError):
            kept.shutdown(socket.SHUT_RDWR)
