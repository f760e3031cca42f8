"""The destination's side of a third-party copy."""

import asyncio
import errno
import time
from collections.abc import AsyncGenerator, Mapping
from functools import partial
from urllib.parse import urlsplit

from kestrel.net.client import Http, Reply
from kestrel.net.server import Request, Response, text
from kestrel.net.wire import HttpError
from kestrel.standin import peers
from kestrel.standin.dialects import Dialect
from kestrel.standin.disk import Disk
from kestrel.standin.limits import CopyQueue
from kestrel.standin.link import Stream
from kestrel.standin.pacing import Stage
from kestrel.standin.writing import Write

_SOURCE_TIMEOUT = 60
_FIRST_MARKER = 0.25  # A copy that is over sooner gets its whole answer in one packet.


class SourceFailed(Exception):
    def __init__(self, why: str, status: int = 500) -> None:
        super().__init__(why)
        self.status = status


def too_small(dialect: Dialect) -> str:
    return f"File too small: minimum size {dialect.least_bytes} bytes"


class Pull:
    def __init__(
        self, disk: Disk, link: Stream, http: Http, request: Request, path: str, queue: CopyQueue | None, stage: Stage
    ) -> None:
        self._queue, self._queued, self._stage = queue, False, stage
        self._disk, self._link, self._http, self._request, self._path = disk, link, http, request, path
        self._dialect = disk.spec.dialect
        self._write: Write | None = None
        self._refusal: Response | None = None
        self._markers = 0

    async def run(self, may_overwrite: bool) -> Response:
        if refusal := self._check():
            return refusal
        copy = self._copy_in_turn if self._queue else self._copy
        copying = asyncio.create_task(copy(may_overwrite and self._header("Overwrite") != "F"))
        while not (await asyncio.wait([copying], timeout=min(_FIRST_MARKER, self._dialect.marker_seconds)))[0]:
            if self._write or self._queued or not self._request.wire.open:
                return Response(self._dialect.copy_status, self._report(copying))
        verdict = copying.result().encode()
        return self._refusal or Response(self._dialect.copy_status, self._marker() + verdict)

    async def _report(self, copying: asyncio.Task[str]) -> AsyncGenerator[bytes]:
        try:
            while not copying.done():
                yield self._marker()
                await asyncio.wait([copying], timeout=self._dialect.marker_seconds)
            yield self._marker() + copying.result().encode()
        finally:
            if not self._dialect.outlives_hangup:
                copying.cancel()
            await asyncio.wait([copying])

    def _header(self, name: str) -> str:
        if self._dialect.exact_header_case and name.encode() not in self._request.names_as_sent:
            return ""
        return self._request.header(name.lower())

    def _check(self) -> Response | None:
        if self._dialect.ignores_copy:
            return text(200, "OK")
        if not self._header("Source").startswith("https://"):
            return text(400, "COPY needs a Source header with an https URL")
        if self._header("Credential") not in ("", "none"):
            return text(400, "only Credential: none is supported")
        if self._dialect.no_parent_status and not self._disk.find(self._path.rpartition("/")[0]):
            return text(self._dialect.no_parent_status, "no such folder")
        return None

    async def _copy_in_turn(self, overwrite: bool) -> str:
        assert self._queue
        self._queued, began = True, time.time()
        async with self._queue.turn(self._header("Source")):
            self._disk.pacing.note(Stage.QUEUEING, began, self._path)
            return await self._copy(overwrite)

    async def _copy(self, overwrite: bool) -> str:
        """Returns the last line of the answer."""
        try:
            ways = peers.ways(self._disk.spec.state)
            way = ways.get(urlsplit(self._header("Source")).netloc.rpartition(":")[2]) if ways else None
            if way and not way[1]:
                raise SourceFailed("cannot read the source: no route to host")
            if self._dialect.asks_source_first:
                with await self._ask_source("HEAD"):
                    pass
            with Write(self._disk, "copy", self._path, overwrite) as self._write:
                with await self._ask_source("GET") as reply:
                    await self._write.receive(
                        partial(peers.through, way, reply.chunk) if way else reply.chunk, self._link, self._stage
                    )
                self._compare_digest(reply, self._write)
                if self._write.size < self._dialect.least_bytes:
                    raise SourceFailed(too_small(self._dialect))
                if self._syncs():
                    await self._write.sync()
                await self._write.finish()
        except FileExistsError:
            self._refusal = text(self._dialect.exists_status, "file exists")
            return "failure: file exists"
        except ConnectionAbortedError:
            self._request.wire.abort()
            return "failure: the store went down"
        except (HttpError, SourceFailed, OSError) as error:
            if isinstance(error, OSError) and error.errno == errno.ENOSPC:
                status, words = self._dialect.full_answer
                self._refusal = text(status, words) if 400 <= status < 500 else None
                return f"failure: {words}"
            cause = (error.strerror if isinstance(error, OSError) else None) or str(error)
            if not self._write:
                self._refusal = text(error.status if isinstance(error, SourceFailed) else 500, cause)
            return f"failure: {cause}"
        return "success: Created"

    def _syncs(self) -> bool:
        asked = "eos.iotype=csync" in self._request.query.split("&")
        return self._dialect.syncs_copies == "always" or (asked and self._dialect.syncs_copies == "if asked")

    async def _ask_source(self, method: str) -> Reply:
        token = self._header("TransferHeaderAuthorization")
        headers: Mapping[str, str] = self._disk.pacing.own_place | ({"Authorization": token} if token else {})
        if self._dialect.needs_source_digest:
            headers = {**headers, "Want-Digest": "adler32"}
        try:
            reply = await self._http.send(method, self._header("Source"), headers, _SOURCE_TIMEOUT, may_go_plain=True)
        except HttpError as error:
            raise SourceFailed(f"cannot read the source: {error}") from None
        if reply.status != 200:
            with reply:
                if self._dialect.relays_source_status:
                    raise SourceFailed(f"remote host returned '{reply.status} Error'", reply.status)
                raise SourceFailed(f"Remote side failed with status code {reply.status}")
        return reply

    def _compare_digest(self, reply: Reply, write: Write) -> None:
        if not self._dialect.needs_source_digest:
            return
        digest = reply.header("digest").removeprefix("adler32=")
        if not digest and self._header("RequireChecksumVerification") != "false":
            raise SourceFailed("the source gave no checksum")
        if digest and digest.zfill(8) != f"{write.adler32:08x}":
            raise SourceFailed("checksum mismatch")

    def _marker(self) -> bytes:
        self._markers += 1
        count = f"Stripe Bytes Transferred: {self._write.size if self._write else 0}"
        lines = [f"Timestamp: {int(time.time())}", "Stripe Index: 0", count, "Total Stripe Count: 1"]
        if self._dialect.indented_markers:
            state = "State: Running" if self._write else "State: Queued on pool"
            lines = [f"    {line}" for line in [state, *lines] if line != count or self._markers > 1]
        return "\n".join(["Perf Marker", *lines, "End\n"]).encode()
