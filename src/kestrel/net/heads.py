"""Remembers what the parser made of a request's head, so that the same bytes need not be parsed again.

A head is recognised only by bytes that the parser has accepted before, and only with its body's true length.
"""

from typing import NamedTuple

_LONGEST, _MOST_BYTES = 4096, 1 << 24
_EVER_NEW = frozenset([b"x-kestrel-try", b"x-kestrel-call", b"x-request-id", b"traceparent"])
_GAP = b"\r\n\r\n"


class Head(NamedTuple):
    """Its requests share it, so nobody may change it. The headers lack the length."""

    method: str
    target: bytes
    raw_path: str
    query: str
    headers: dict[bytes, bytes]


def split(data: bytes) -> tuple[bytes, bytes]:
    """The key of a head, and what follows that head.

    The key has a gap where the length stood. No head has a gap, so it fits only one that states the length of the rest.
    """
    end = data.find(_GAP, 1, _LONGEST) + 4
    if end < 4:
        return b"", b""
    return data[: end - 2].replace(b"\r\nContent-Length: %d\r\n" % (len(data) - end), _GAP, 1), data[end:]


class Heads(dict[bytes, Head]):
    _bytes = 0

    def learn(self, key: bytes, head: Head) -> None:
        if _GAP in key and not key.startswith(b"\r") and _EVER_NEW.isdisjoint(head.headers):
            self._bytes += len(key) + 100 * len(head.headers)
            if self._bytes > _MOST_BYTES:
                self.clear()
                self._bytes = 0
            headers = {name: value for name, value in head.headers.items() if name != b"content-length"}
            self[key] = head._replace(headers=headers)
