"""Takes Python's wrappers out of the path of each TLS record."""

import ssl
from typing import Any

_RECORD = 1 << 14  # The most bytes that one reading gives.


class _Direct(ssl.SSLObject):
    def do_handshake(self) -> None:
        super().do_handshake()
        if inner := getattr(self, "_sslobj", None):

            def read(size: int = 1024, buffer: Any = None) -> Any:
                """The loop asks for 256 KiB, which would be allocated each time."""
                return inner.read(min(size, _RECORD)) if buffer is None else inner.read(size, buffer)

            vars(self).update(read=read, write=inner.write, pending=inner.pending)


def tls_context(purpose: ssl.Purpose) -> ssl.SSLContext:
    made = ssl.create_default_context(purpose)
    made.sslobject_class = _Direct
    return made
