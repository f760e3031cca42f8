"""Gives the memory of closed connections back to the system.

Each TLS connection has a 256 KiB buffer of which it touches little. glibc keeps what is freed, so under a churn of
connections more and more of those pages become resident.
"""

import ctypes
from itertools import count

TRIM_EVERY = 100  # Connections.

_trim = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: 0)  # Other C libraries return large blocks by themselves.
_closed = count(1)


def note_closed_connection() -> None:
    if next(_closed) % TRIM_EVERY == 0:
        _trim(0)
