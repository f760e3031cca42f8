"""The WebDAV methods of one store."""

import asyncio
import os
import re
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import BinaryIO
from urllib.parse import unquote, urlsplit

from kestrel.model.markers import MOUNT_SIGN
from kestrel.net.client import Http
from kestrel.net.server import Request, Response, text
from kestrel.standin import listings
from kestrel.standin.access import Denied, Grant
from kestrel.standin.disk import Disk, Found
from kestrel.standin.library import Library
from kestrel.standin.limits import CopyQueue
from kestrel.standin.link import Link, Stream, Uplink
from kestrel.standin.pacing import Stage
from kestrel.standin.paths import inside_root
from kestrel.standin.pull import Pull, too_small
from kestrel.standin.push import push
from kestrel.standin.writing import Write

_ANY_RIGHT = ("read", "create", "modify", "stage")
_RANGE = re.compile(r"bytes=(\d{1,18})-(\d{1,18})")


class WebDav:
    def __init__(self, disk: Disk, library: Library | None, http: Http, *, mounted: bool = True) -> None:
        self._mounted = mounted
        self._library = library
        self._disk = disk
        self._http = http
        self._dialect = disk.spec.dialect
        self._inbound, self._outbound = Link(disk.spec), Link(disk.spec)
        self._within = Link(disk.spec, throttled=False) if disk.spec.disk_rate else None
        self._queue = CopyQueue(disk.spec) if self._dialect.copies_at_once else None
        self._digests_asked = 0
        self._open_names: list[str] = []
        self._served: set[str] = set()
        self._refused_once: set[str] = set()
        self.methods = {
            "HEAD": self.head,
            "GET": self.get,
            "PUT": self.put,
            "COPY": self.copy,
            "MOVE": self.move,
            "DELETE": self.delete,
            "MKCOL": self.mkcol,
            "PROPFIND": self.propfind,
        }

    def refusal_of(self, request: Request, path: str, grant: Grant) -> Response | None:
        """What a server that only knows the names can say to a GET or PUT."""
        if request.method == "GET":
            grant.require(path, "read")
            if path != listings.DUMP_PATH:
                self._find(path)
            return None
        self._require_writing(path, grant)
        if self._dialect.put_needs_folder and not self._disk.find(path.rpartition("/")[0]):
            return text(409, "no such folder")
        if self._disk.find(path) and not self._may_replace(path, grant):
            return text(409, "file exists, and this account may write only once")
        return None

    async def head(self, request: Request, path: str, grant: Grant) -> Response:
        grant.require(path, *_ANY_RIGHT)
        found = self._find(path)
        if self._library and request.header("want-digest") and self._withholds(path, found):
            return text(423, "")
        return Response(headers=await self._headers(request, path, found))

    async def get(self, request: Request, path: str, grant: Grant) -> Response:
        grant.require(path, "read")
        if path == listings.DUMP_PATH:
            return Response(200, self._dump(), {"Content-Type": "text/plain"})
        moved_while_open = self._dialect.locks_names and path in self._open_names and not self._disk.find(path)
        if moved_while_open or path in self._disk.updating:
            return text(500, f"{path} is already opened by 1 writer")
        found = self._find(path)
        if found.folder:
            return text(200, "This is a folder. PROPFIND lists it.\n")
        if self._dialect.serves_after and time.time() < found.mtime_ns / 1e9 + self._dialect.serves_after:
            raise FileNotFoundError
        if self._dialect.first_read_takes and path not in self._served:
            await asyncio.sleep(self._dialect.first_read_takes)
            if request.wire.open:
                self._served.add(path)
        if self._library and not self._library.locality(path, found).readable:
            return text(409, "the file is only on tape, and must be staged first")
        while self._withholds(path, found):
            if self._dialect.open_files == "refused" or not request.wire.open:
                return text(423, "the file is being written")
            await asyncio.sleep(0.1)
            found = self._find(path)
        headers = await self._headers(request, path, found)
        if self._dialect.stray_digest:
            headers.setdefault("Digest", "adler32=0badc0de")
        within = self._within if self._disk.pacing.is_at_site(request) else None
        stream, began = self._stream(within or self._outbound), time.time()
        if wanted := _RANGE.fullmatch(request.header("range")):
            return await self._part(stream, path, found, headers, int(wanted[1]), min(int(wanted[2]), found.size - 1))
        if not found.size:
            return Response(headers=headers)
        noted = partial(self._disk.pacing.note, Stage.SERVING if within else Stage.SENDING, began, path)
        if found.size <= stream.piece:
            with self._disk.open(path, found) as file:
                whole = await _next_piece(stream, file, found.size, first=True)
            noted()
            return Response(200, whole, headers, then_close=len(whole) < found.size)
        return Response(200, _content(stream, self._disk.open(path, found), found.size, noted), headers)

    async def put(self, request: Request, path: str, grant: Grant) -> Response:
        self._require_writing(path, grant)
        if self._dialect.refuses_chunked and not request.header("content-length"):
            return text(400, "PUT needs a Content-Length")
        if int(request.header("content-length") or self._dialect.least_bytes) < self._dialect.least_bytes:
            return text(400, too_small(self._dialect))
        try:
            write = Write(self._disk, "put", path, overwrite=self._may_replace(path, grant))
        except FileExistsError:
            return text(403, "file exists, and the token may not overwrite")
        with write, self._locking(path):
            uplink = Uplink(self._inbound, lambda: request.hung_up, self._disk.spec.linger)
            await write.receive(request.chunk, self._stream(uplink), Stage.UPLOAD)
            await write.finish()
        return Response(201)

    async def copy(self, request: Request, path: str, grant: Grant) -> Response:
        if (url := request.header("destination")) and not request.header("source"):
            if (served := await self.get(request, path, grant)).status != 200 or "Content-Length" not in served.headers:
                return served
            return Response(self._dialect.copy_status, push(self._http, url, served, self._dialect.marker_seconds))
        self._require_writing(path, grant)
        if self._dialect.refuses_first_copy and path not in self._refused_once:
            self._refused_once.add(path)
            raise Denied("no data server has been chosen for this name yet")
        self._require_replacing(path, grant)
        is_own = urlsplit(request.header("source")).netloc.endswith(f":{self._disk.spec.port}")
        stream = Stream((self._within if is_own else None) or self._inbound, self._disk.pacing, None)
        pull = Pull(
            self._disk, stream, self._http, request, path, self._queue, Stage.WITHIN if is_own else Stage.PULLING
        )
        return await pull.run(self._may_replace(path, grant))

    async def move(self, request: Request, path: str, grant: Grant) -> Response:
        to, dialect = inside_root(unquote(urlsplit(request.header("destination")).path)), self._dialect
        if dialect.moving_right == "any":
            grant.require(path, *_ANY_RIGHT)
            if grant.subject in (dialect.write_once_subject, dialect.read_only_subject):
                raise Denied("this account may rename nothing")
        else:
            for name in (path, to):
                grant.require(name, dialect.moving_right, "modify")
        if self._library and not dialect.moves_on_tape:
            return text(400, "nothing is moved in a storage area with tape")
        may_replace = dialect.moving_right == "any" or self._may_replace(to, grant)
        try:
            await self._disk.move(
                path, to, may_replace and not (dialect.heeds_overwrite and request.header("overwrite") == "F")
            )
        except FileExistsError:
            return text(412 if dialect.heeds_overwrite else 403, "file exists")
        return Response(201)

    async def delete(self, request: Request, path: str, grant: Grant) -> Response:
        grant.require(path, "modify")
        if not path:
            raise Denied("the root cannot be deleted")
        if grant.subject == self._dialect.write_once_subject and self._find(path).size:
            raise Denied("this account may write only once")
        if not await self._disk.delete(path):
            raise FileNotFoundError
        return Response(self._dialect.delete_status)

    async def mkcol(self, request: Request, path: str, grant: Grant) -> Response:
        if not any(right in ("create", "modify") and top.startswith(path + "/") for right, top in grant.scopes):
            self._require_writing(path, grant)
        self._require_replacing(path, grant)
        found = self._disk.find(path)
        if found and (self._dialect.strict_mkcol or not found.folder):
            return text(405, "it exists")
        if self._dialect.strict_mkcol and not self._disk.find(path.rpartition("/")[0]):
            return text(409, "no such folder")
        os.makedirs(self._disk.locate(path), exist_ok=True)
        await self._disk.durable(self._disk.locate(path), self._disk.spec.root)
        return Response(201)

    async def propfind(self, request: Request, path: str, grant: Grant) -> Response:
        grant.require(path, *_ANY_RIGHT)
        if path == MOUNT_SIGN and self._mounted:  # It is its own site.
            listing = listings.multistatus(self._disk, path, self._find(""), "0")
        else:
            listing = listings.multistatus(self._disk, path, self._find(path), request.header("depth") or "1")
        return Response(207, listing.encode(), {"Content-Type": "text/xml; charset=utf-8"})

    def _stream(self, link: Link | Uplink) -> Stream:
        return Stream(link, self._disk.pacing, self._disk.spec.stream_rate)

    @contextmanager
    def _locking(self, path: str) -> Iterator[None]:
        self._open_names.append(path)
        try:
            yield
        finally:
            self._open_names.remove(path)

    def _withholds(self, path: str, found: Found) -> bool:
        real = found.background is None and not found.folder
        return real and self._dialect.open_files != "served" and self._disk.is_being_written(path)

    def _may_replace(self, path: str, grant: Grant) -> bool:
        return grant.allows(path, "modify") and grant.subject != self._dialect.write_once_subject

    def _require_replacing(self, path: str, grant: Grant) -> None:
        if self._dialect.replacing_needs_modify and self._disk.find(path):
            grant.require(path, "modify")

    def _require_writing(self, path: str, grant: Grant) -> None:
        grant.require(path, *(("modify",) if self._dialect.writes_need_modify else ("create", "modify")))
        named = any(top in ("", path) for _, top in grant.scopes)
        if not (named or self._dialect.creates_beneath or grant.allows(path, "modify")):
            raise Denied("the token names a file, and opens nothing beneath it")

    async def _part(
        self, stream: Stream, path: str, found: Found, headers: dict[str, str], first: int, last: int
    ) -> Response:
        if first > last:
            return Response(416, headers={"Content-Range": f"bytes */{found.size}"})
        headers |= {"Content-Length": str(last + 1 - first), "Content-Range": f"bytes {first}-{last}/{found.size}"}
        if not self._dialect.digest_with_range:
            headers.pop("Digest", None)
        file = self._disk.open(path, found)
        file.seek(first)
        if last - first >= stream.piece:
            return Response(206, _content(stream, file, last + 1 - first), headers)
        with file:
            return Response(206, await _next_piece(stream, file, last + 1 - first, first=True), headers)

    def _find(self, path: str) -> Found:
        if found := self._disk.find(path):
            return found
        raise FileNotFoundError

    async def _headers(self, request: Request, path: str, found: Found) -> dict[str, str]:
        headers = {"Content-Length": str(found.size)}
        if self._dialect.sums_when_written and found.background is None and self._disk.is_unfinished(path):
            return headers
        if request.header("want-digest") and not found.folder and not self._dialect.no_digest:
            self._digests_asked += 1
            if (every := self._dialect.hangs_digest_every) and self._digests_asked % every == 0:
                while request.wire.open:
                    await asyncio.sleep(1)
            adler32 = await self._disk.adler32(path, found)
            by_program = self._dialect.checksum_program and request.header("want-digest").startswith("UNIXcksum")
            value = f"{adler32:x}" if self._dialect.short_digest else f"{adler32:08x}"
            headers["Digest"] = f"{'UNIXcksum' if by_program else 'adler32'}={value}"
        return headers

    async def _dump(self) -> AsyncGenerator[bytes]:
        lines = listings.dump_lines(self._disk)
        while block := b"".join(islice(lines, 500)):
            yield await self._outbound.carry(block, first=False)
            await asyncio.sleep(0)


async def _content(
    stream: Stream, file: BinaryIO, size: int, read: Callable[[], object] = bool
) -> AsyncGenerator[bytes]:
    """It calls `read` once it has read all."""
    left = size
    with file:
        while left:
            piece = await _next_piece(stream, file, min(left, stream.piece), first=left == size)
            if not (left := left - len(piece)):
                read()
            yield piece


def _next_piece(stream: Stream, file: BinaryIO, size: int, *, first: bool) -> Awaitable[bytes]:
    if not (piece := file.read(size)):
        raise ConnectionAbortedError("the file was cut short while it was being sent")
    return stream.carry(piece, first)
