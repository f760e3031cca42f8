"""Moves bytes between local files and the signed URLs of stores. The API's token never goes to a store."""

import ssl
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, NamedTuple

import urllib3
from urllib3.exceptions import HTTPError, MaxRetryError

from kestrel.client.transport import CONNECTIONS, cause_of, trusting

CHUNK = 1 << 20
# A store that hangs shows in the TLS handshake. One that is merely busy may take its time over a file.
TIMEOUT = urllib3.Timeout(connect=5, read=30)
REDIRECTS = urllib3.Retry(total=None, connect=0, read=0, other=0, status=0, redirect=5)

Moved = Callable[[int], object]


class Facts(NamedTuple):
    size: int
    adler32: int


class StoreFailure(Exception):
    """Its message never holds the URL, which is a secret. `status` is None if the store gave no whole answer."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


def facts_of(path: Path, read: Moved) -> Facts:
    size, adler32 = 0, zlib.adler32(b"")
    with path.open("rb", buffering=0) as file:
        while chunk := file.read(CHUNK):
            size, adler32 = size + len(chunk), zlib.adler32(chunk, adler32)
            read(len(chunk))
    return Facts(size, adler32)


class _Body:
    """The first `size` bytes of a file, from the start each time, since a store may redirect the request."""

    def __init__(self, path: Path, size: int, moved: Moved) -> None:
        self._path, self._size, self._moved = path, size, moved

    def __iter__(self) -> Iterator[bytes]:
        with self._path.open("rb", buffering=0) as file:
            left = self._size
            while left:
                if not (chunk := file.read(min(left, CHUNK))):
                    raise StoreFailure("the local file shrank while it was being sent", 400)
                yield chunk
                left -= len(chunk)
                self._moved(len(chunk))


class Stores:
    def __init__(self, ca_file: str | None) -> None:
        context = trusting(ca_file)
        context.load_default_certs(ssl.Purpose.SERVER_AUTH)  # A private cluster may still use public stores.
        self._pool = urllib3.PoolManager(num_pools=64, maxsize=CONNECTIONS, ssl_context=context, timeout=TIMEOUT)

    def put(self, url: str, path: Path, size: int, moved: Moved) -> None:
        with _as_failures():
            response = self._pool.request(
                "PUT", url, body=_Body(path, size, moved), headers={"Content-Length": str(size)}, retries=REDIRECTS
            )
        if response.status not in (200, 201, 204):
            raise StoreFailure(f"it answered {response.status} {response.reason}", response.status)

    def get(self, url: str, into: IO[bytes], most: int, moved: Moved) -> Facts:
        """Stops reading once more than `most` bytes have come."""
        size, adler32 = 0, zlib.adler32(b"")
        with _as_failures():
            response = self._pool.request("GET", url, preload_content=False, decode_content=False, retries=REDIRECTS)
            with response:
                if response.status != 200:
                    raise StoreFailure(f"it answered {response.status} {response.reason}", response.status)
                while size <= most and (chunk := response.read(CHUNK)):
                    into.write(chunk)
                    size, adler32 = size + len(chunk), zlib.adler32(chunk, adler32)
                    moved(len(chunk))
        return Facts(size, adler32)

    def close(self) -> None:
        self._pool.clear()


@contextmanager
def _as_failures() -> Iterator[None]:
    try:
        yield
    except HTTPError as error:
        raise StoreFailure(cause_of(error.reason or error if isinstance(error, MaxRetryError) else error)) from None
