"""Moves bytes between local files and the signed URLs of stores. The API's token never goes to a store.

It uses libcurl, which works outside Python's global lock, so that threads really do move files side by side.
"""

import hashlib
import io
import os
import random
import re
import ssl
import threading
import time
import zlib
from collections import Counter, deque
from collections.abc import Callable, Mapping
from functools import partial
from http.client import responses
from pathlib import Path
from typing import IO, NamedTuple, TypeVar

import pycurl

from kestrel.client.per_process import PerProcess
from kestrel.model.store_words import for_a_terminal
from kestrel.model.throttling import TOO_MANY, says_busy
from kestrel.model.urls import place_of

CHUNK = 1 << 20
SILENCES = 12  # Requests in a row with no answer, after which a store counts as away.
PATIENT = 30  # Seconds with no byte moving. A store that is merely busy may take its time over a file.
HASTY = 5  # When another store has the file too.
BUSY_PATIENCE, LONGEST_BUSY_WAIT = 120, 8  # Seconds, for a store that answers 429.
OPTIONS = {
    pycurl.PROTOCOLS: pycurl.PROTO_HTTP | pycurl.PROTO_HTTPS,
    pycurl.CONNECTTIMEOUT: 5,  # Includes the TLS handshake, which is where a hung store shows.
    pycurl.LOW_SPEED_LIMIT: 1,
    pycurl.FOLLOWLOCATION: True,
    pycurl.MAXREDIRS: 5,
    pycurl.MAXCONNECTS: 32,
    pycurl.NOSIGNAL: True,
    pycurl.PROXY: "",  # As for the API, a web proxy in the environment is not used.
    pycurl.BUFFERSIZE: CHUNK,
    pycurl.UPLOAD_BUFFERSIZE: CHUNK,
}

_STATUS = re.compile(rb"HTTP/\S+ (\d{3})")
_RANGE = re.compile(rb"content-range: *bytes (\d+)-\d+/(\d*)", re.IGNORECASE)
_LENGTH = re.compile(rb"content-length: *(\d+)", re.IGNORECASE)

Moved = Callable[[int], object]
T = TypeVar("T")


class Facts(NamedTuple):
    size: int
    adler32: int


class StoreFailure(Exception):
    """Its message never holds the URL, which is a secret. `status` is None if the store gave no whole answer."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status

    @property
    def passing(self) -> bool:
        """The store, or a proxy before it, is away or too busy."""
        return self.status in (None, 429, 502, 503, 504)


class TooSlow(StoreFailure):
    """Too few bytes came in the time allowed."""


class DeadServer(StoreFailure):
    """The store answered, and the data server that it named did not."""


class _Tally:
    def __init__(self, moved: Moved) -> None:
        self.facts = Facts(0, zlib.adler32(b""))
        self._moved = moved

    def add(self, chunk: bytes | bytearray) -> None:
        self.facts = Facts(self.facts.size + len(chunk), zlib.adler32(chunk, self.facts.adler32))
        self._moved(len(chunk))


class Summed(NamedTuple):
    facts: Facts
    md5: str  # It tells apart two versions of a file that have the same adler32.
    version: tuple[int, ...]  # Of the local file, from before it was read.

    def require_same(self, path: Path) -> None:
        if _version(path.stat()) != self.version:
            raise Changed


class Changed(Exception):
    """A local file is no longer the one that was summed."""


def _version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns


def sum_up(path: Path, read: Moved) -> Summed:
    tally, md5 = _Tally(read), hashlib.md5(usedforsecurity=False)
    with path.open("rb", buffering=0) as file:
        version = _version(os.fstat(file.fileno()))
        while chunk := file.read(CHUNK):
            tally.add(chunk)
            md5.update(chunk)
    return Summed(tally.facts, md5.hexdigest(), version)


class _Exchange:
    """One request's callbacks. libcurl cannot carry an exception, so one is kept and raised afterwards."""

    def __init__(self, receive: Callable[[bytes], bool], send: Callable[[int], bytes]) -> None:
        self._receive, self._send = receive, send
        self.error: BaseException | None = None
        self.declined = False
        self.beginning = b""  # Of the answer's body.

    def write(self, chunk: bytes) -> int:
        self.beginning += chunk[: 1024 - len(self.beginning)]
        try:
            self.declined = not self._receive(chunk)
        except BaseException as error:
            self.error = error
        return 0 if self.error or self.declined else len(chunk)

    def read(self, most: int) -> bytes | int:
        try:
            return self._send(most)
        except BaseException as error:
            self.error = error
            return pycurl.READFUNC_ABORT


class Span(NamedTuple):
    """The part of a file that a GET is for."""

    start: int
    stop: int | None = None  # With none, whatever the store has.


class OtherSize(StoreFailure):
    """The store's file has another size than it should."""


class _Unsized(Exception):
    """The answer does not say how large its file is."""


class _Answer:
    """Takes the bytes that were asked for from a GET's answer. A store may ignore the range, and send all.

    No checksum covers a span with a stop, so none of its bytes is taken before the file's size is known.
    """

    def __init__(self, span: Span | None, size: int, *, measured: bool) -> None:
        self._span, self._size = span or Span(0), size
        self._needs_size = self._span.stop is not None and not measured
        self._status, self._refusal = 0, 0  # The second counts the bytes of an error's text.
        self._at = 0  # The offset in the file of the next byte to come, or -1 if that is unknown or too late.
        self._whole: int | None = None

    def header(self, line: bytes) -> None:
        if status := _STATUS.match(line):
            self._status, self._whole = int(status[1]), None
            self._at = -1 if self._status == 206 else 0
        elif self._status == 206 and (part := _RANGE.match(line)):
            self._at = int(part[1]) if int(part[1]) <= self._span.start else -1
            self._whole = int(part[2]) if part[2] else None
        elif self._status == 200 and self._span.stop is not None and (length := _LENGTH.match(line)):
            self._whole = int(length[1])

    def take(self, chunk: bytes) -> bytes:
        if self._status not in (200, 206):
            self._refusal += len(chunk)
            return b""
        if self._whole not in (None, self._size):
            raise OtherSize(f"it has {self._whole} bytes", self._status)
        if self._at < 0:
            raise StoreFailure("it sent another range than was asked for", self._status)
        if self._whole is None and self._needs_size:
            raise _Unsized
        at, self._at = self._at, self._at + len(chunk)
        start, stop = self._span
        return chunk[max(0, start - at) : None if stop is None else max(0, stop - at)]

    @property
    def has_gone_too_far(self) -> bool:
        return self._refusal > CHUNK or (self._span.stop is not None and self._at > self._span.stop)


def _outlasting_busy(attempt: Callable[[Moved], T], moved: Moved) -> T:
    """Repeats an attempt that gets 429. Each thread waits, so the whole command slows down."""
    give_up, wait, count = time.monotonic() + BUSY_PATIENCE, 0.25, 0

    def counted(size: int) -> None:
        nonlocal count
        count += size
        moved(size)

    while True:
        try:
            return attempt(counted)
        except StoreFailure as failure:
            if failure.status != TOO_MANY or time.monotonic() > give_up:
                raise
        counted(-count)
        time.sleep(wait * random.uniform(0.5, 1))
        wait = min(2 * wait, LONGEST_BUSY_WAIT)


class Stores:
    def __init__(self, ca_file: str | None) -> None:
        # A wheel's libcurl does not know where this system keeps its authorities.
        system = ssl.get_default_verify_paths()
        trust = {pycurl.CAINFO: ca_file or system.cafile, pycurl.CAPATH: system.capath}
        self._options = OPTIONS | {option: path for option, path in trust.items() if path}
        self._plain: set[str] = set()  # Hosts whose redirects to plain http are followed.
        self._silences: Counter[str] = Counter()  # By data server.
        self._handles = PerProcess(dict[int, pycurl.Curl])  # By thread. Each keeps its connections.
        self._measured: deque[str] = deque(maxlen=4096)  # URLs whose size is right, though their answers omit it.

    def allow_plain(self, url: str) -> None:
        self._plain.add(place_of(url).host)

    def put(self, url: str, path: Path, summed: Summed, moved: Moved, part: range | None = None) -> None:
        """Withholds the last bytes if the file has changed, so the store never has a whole file that is not it."""
        _outlasting_busy(partial(self._put, url, path, summed, part or range(summed.facts.size)), moved)

    def get(
        self,
        url: str,
        into: IO[bytes],
        size: int,
        moved: Moved,
        patience: int,
        span: Span | None = None,
        slowest: int = 1,
    ) -> Facts:
        """Of a file that should have this size, and stops once more has come. What came before a failure is written.

        It fails if fewer than `slowest` bytes a second come for `patience`. A busy store is waited for, unless HASTY.
        """
        options: dict[int, object] = {
            pycurl.HTTPGET: True,
            pycurl.LOW_SPEED_TIME: patience,
            pycurl.LOW_SPEED_LIMIT: slowest,
            pycurl.RANGE: span and f"{span.start}-{(size if span.stop is None else span.stop) - 1}",
        }

        def attempt(moved: Moved) -> Facts:
            try:
                return self._get(url, options, _Answer(span, size, measured=url in self._measured), into, size, moved)
            except _Unsized:
                self._measure(url, options, size)
                return self._get(url, options, _Answer(span, size, measured=True), into, size, moved)

        return attempt(moved) if patience == HASTY else _outlasting_busy(attempt, moved)

    def _measure(self, url: str, options: dict[int, object], size: int) -> None:
        """The file must have a last byte there, and none after it."""
        answer = _Answer(Span(size - 1, size + 1), size, measured=True)
        end = self._get(url, options | {pycurl.RANGE: f"{size - 1}-{size}"}, answer, io.BytesIO(), size, int)
        if end.size != 1:
            raise OtherSize(f"it has {'more' if end.size else 'fewer'} than {size} bytes", 200)
        self._measured.append(url)

    def _put(self, url: str, path: Path, summed: Summed, part: range, moved: Moved) -> None:
        summed.require_same(path)
        with path.open("rb", buffering=0) as file:
            file.seek(part.start)

            def send(most: int) -> bytes:
                chunk = file.read(min(most, part.stop - file.tell()))
                if not chunk or file.tell() >= part.stop:
                    summed.require_same(path)
                moved(len(chunk))
                return chunk

            def rewind(offset: int, origin: int) -> int:
                """A store may redirect the request to one of its data servers."""
                moved(-file.tell() + file.seek(part.start + offset, origin))
                return pycurl.SEEKFUNC_OK

            options = {pycurl.UPLOAD: True, pycurl.INFILESIZE_LARGE: len(part), pycurl.SEEKFUNCTION: rewind}
            self._perform(url, options | {pycurl.LOW_SPEED_TIME: PATIENT}, _Exchange(lambda _: True, send))

    def _get(
        self, url: str, options: dict[int, object], answer: _Answer, into: IO[bytes], most: int, moved: Moved
    ) -> Facts:
        tally = _Tally(moved)
        waiting = bytearray()  # TLS delivers 16 KiB at a time, which is too little to be worth handing over the lock.

        def flush() -> None:
            nonlocal waiting
            chunk, waiting = waiting, bytearray()  # First, so that an interrupt cannot have it written twice.
            into.write(chunk)
            tally.add(chunk)

        def receive(chunk: bytes) -> bool:
            waiting.extend(answer.take(chunk))
            if len(waiting) >= CHUNK:
                flush()
            return tally.facts.size <= most and not answer.has_gone_too_far

        def header(line: bytes) -> int:
            answer.header(line)
            return self._unless_to_dead_server(line) if self._silences else len(line)

        try:
            self._perform(url, options | {pycurl.HEADERFUNCTION: header}, _Exchange(receive, lambda _: b""))
        except StoreFailure:
            flush()
            raise
        flush()
        return tally.facts

    def close(self) -> None:
        for handle in self._handles.own.values():
            handle.close()

    def _perform(self, url: str, options: Mapping[int, object], exchange: _Exchange) -> None:
        if not (handle := self._handles.own.get(threading.get_ident())):
            handle = self._handles.own[threading.get_ident()] = pycurl.Curl()
            options = {**self._options, **options}
        request = {pycurl.URL: url, pycurl.WRITEFUNCTION: exchange.write, pycurl.READFUNCTION: exchange.read}
        for option, value in {**options, **request, **self._redirects_from(url)}.items():
            handle.setopt(option, value)
        try:
            handle.perform()
        except pycurl.error as error:
            if exchange.error:
                raise exchange.error from None
            if not exchange.declined:
                raise self._failure(handle, url, error.args[0]) from None
        if self._silences:
            self._silences.pop(place_of(handle.getinfo(pycurl.EFFECTIVE_URL)).host, None)
        if (status := handle.getinfo(pycurl.RESPONSE_CODE)) not in (200, 201, 204, 206):
            said = f"it answered {status} {responses.get(status, '')}".rstrip()
            if pycurl.UPLOAD in options and (words := for_a_terminal(exchange.beginning)):
                said += f": {words}"
            raise StoreFailure(said, TOO_MANY if says_busy(status, exchange.beginning) else status)

    def _redirects_from(self, url: str) -> dict[int, int]:
        plain = url.startswith("http:") or (self._plain and place_of(url).host in self._plain)
        return {pycurl.REDIR_PROTOCOLS: pycurl.PROTO_HTTPS | (pycurl.PROTO_HTTP if plain else 0)}

    def _unless_to_dead_server(self, header: bytes) -> int:
        name, _, target = header.decode("latin-1").partition(":")
        dead = name.lower() == "location" and self._silences[place_of(target.strip()).host] >= SILENCES
        return 0 if dead else len(header)

    def _failure(self, handle: pycurl.Curl, url: str, code: object) -> StoreFailure:
        if code == pycurl.E_UNSUPPORTED_PROTOCOL and (status := handle.getinfo(pycurl.RESPONSE_CODE)) // 100 == 3:
            return StoreFailure("it redirects to a URL without TLS", status)
        if code == pycurl.E_WRITE_ERROR:
            return DeadServer("its data server has stopped answering")
        said, server = handle.errstr() or "the connection broke", place_of(handle.getinfo(pycurl.EFFECTIVE_URL)).host
        sent_some = handle.getinfo(pycurl.RESPONSE_CODE) in (200, 206) and handle.getinfo(pycurl.SIZE_DOWNLOAD_T)
        if code == pycurl.E_OPERATION_TIMEDOUT and sent_some:
            return TooSlow(said)
        if server == place_of(url).host or sent_some:
            return StoreFailure(said)
        self._silences[server] += 1
        return DeadServer(said)
