"""Every file is written as a multipart upload. Others may get URLs for its parts, and only Kestrel completes it."""

import hashlib
import zlib
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from datetime import datetime
from typing import NamedTuple
from xml.sax.saxutils import escape

from kestrel.decisions.stores.store_habits import part_sizes
from kestrel.model.stores import Store
from kestrel.storage.driver import Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.s3.calls import Calls, code_of, document, refusal, size_in, time_in, unreadable
from kestrel.storage.s3.labels import label
from kestrel.storage.s3.signing import Ban, signed_url

JOINING_RATE = 50e6  # Bytes a second, at which a store is still waited for while it joins or copies parts.


class Write(NamedTuple):
    path: str
    id: str
    ban: Ban = Ban.IMPLIED

    @classmethod
    def named(cls, name: str) -> "Write":
        path, _, id_ = name.rpartition(" ")
        id_, _, ban = id_.partition("\t")
        return cls(path, id_, Ban(ban))

    @property
    def name(self) -> str:
        """An attempt records this as its `server`."""
        return f"{self.path} {self.id}\t{self.ban}".removesuffix("\t")

    def part(self, number: int) -> dict[str, str]:
        return {"uploadId": self.id, "partNumber": str(number)}

    def url(self, store: Store, number: int, size: int | None, expires: float) -> str:
        """It takes no other number of bytes, and is dead once the write has ended."""
        length = {} if size is None else {"Content-Length": str(size)}
        return signed_url(store, "PUT", self.path, expires, self.part(number), length, self.ban)


class Arrived(NamedTuple):
    number: int
    bytes: int
    etag: str
    at: datetime | None


class Writes:
    def __init__(self, calls: Calls) -> None:
        self._calls = calls

    async def begin(self, store: Store, path: str, sums: Sums | None) -> Write:
        answer = await self._calls.send(store, "POST", path, {"uploads": ""}, label(sums) if sums else {}, b"")
        if not (id_ := document(store, answer, "InitiateMultipartUploadResult").findtext("UploadId")):
            raise unreadable(store, "UploadId")
        return Write(path, id_)

    @asynccontextmanager
    async def begun(self, store: Store, path: str, sums: Sums) -> AsyncIterator[Write]:
        """One that is cancelled, or whose store is silent, ends when its path is deleted."""
        write = await self.begin(store, path, sums)
        try:
            yield write
        except StorageError as error:
            if error.store != store.id or error.kind not in (Failure.TIMEOUT, Failure.UNREACHABLE):
                with suppress(StorageError):
                    await self.abort_unless_made(store, write)
            raise

    async def parts(self, store: Store, write: Write) -> list[Arrived]:
        """In their order. None of a write that has ended. SeaweedFS lists each sending of a part, not only the last."""
        query, cursor = {"uploadId": write.id}, {"NextPartNumberMarker": "part-number-marker"}
        sent = [
            Arrived(
                size_in(store, part.findtext("PartNumber")),
                size_in(store, part.findtext("Size")),
                part.findtext("ETag", "").strip('"'),
                time_in(part.findtext("LastModified", "")),
            )
            async for page in self._calls.pages(store, write.path, query, "ListPartsResult", **cursor)
            for part in page.iter("Part")
        ]
        latest = {part.number: part for part in sorted(sent, key=lambda part: part.at.timestamp() if part.at else 0)}
        return sorted(latest.values())

    async def complete(self, store: Store, write: Write, etags: Sequence[str], size: int) -> bool:
        """False if the store has other parts than these. There is then no object."""
        parts = (f'<Part><PartNumber>{n}</PartNumber><ETag>"{escape(e)}"</ETag></Part>' for n, e in enumerate(etags, 1))
        body = f"<CompleteMultipartUpload>{''.join(parts)}</CompleteMultipartUpload>".encode()
        query, once = {"uploadId": write.id}, {"If-None-Match": "*"}
        answer = await self._calls.send(
            store, "POST", write.path, query, once, body, allow=(400,), patience=size / JOINING_RATE
        )
        if code_of(answer) == "InvalidPart":
            return False
        if answer.status != 200:
            raise refusal(store, "POST", write.path, answer)
        document(store, answer, "CompleteMultipartUploadResult")
        return True

    async def abort(self, store: Store, write: Write, not_after: float | None = None) -> None:
        await self._calls.send(store, "DELETE", write.path, {"uploadId": write.id}, allow=(404,), not_after=not_after)

    async def abort_unless_made(self, store: Store, write: Write) -> None:
        """A store that failed half-way through completing it may share its parts with the object."""
        if (await self._calls.send(store, "HEAD", write.path, allow=(404,))).status == 404:
            await self.abort(store, write)

    async def carry(
        self,
        store: Store,
        write: Write,
        sums: Sums,
        chunks: AsyncIterator[bytes],
        progress: Callable[[int], None] | None,
    ) -> None:
        """Sends the bytes, and completes it if they have the adler32, and the store has the MD5 of what was sent."""
        flow, etags = _Flow(chunks, progress), []
        for number, size in enumerate(part_sizes(store, sums.size), 1):
            part, length = _Part(store, flow, size), {"Content-Length": str(size)}
            await self._calls.send(
                store, "PUT", write.path, write.part(number), length, part, patience=size / JOINING_RATE
            )
            etags.append(part.md5.hexdigest())
        if await flow.take(1) or (flow.size, flow.adler32) != (sums.size, sums.adler32):
            raise _mismatch(store)
        if not await self.complete(store, write, etags, sums.size):
            message = f"{store.name} has another MD5 for {write.path} than that of the bytes which it was sent."
            raise StorageError(message, store=store.id, kind=Failure.OTHER)


def _mismatch(store: Store) -> StorageError:
    return StorageError(
        f"Copy to {store.name}: checksum mismatch in what its source sent.", store=None, kind=Failure.OTHER
    )


class _Flow:
    def __init__(self, chunks: AsyncIterator[bytes], progress: Callable[[int], None] | None) -> None:
        self._chunks, self._progress, self._rest = chunks, progress, b""
        self.size, self.adler32 = 0, 1

    async def take(self, most: int) -> bytes:
        while not self._rest:
            if (chunk := await anext(self._chunks, None)) is None:
                return b""
            self._rest = chunk
        taken, self._rest = self._rest[:most], self._rest[most:]
        self.size, self.adler32 = self.size + len(taken), zlib.adler32(taken, self.adler32)
        if self._progress:
            self._progress(self.size)
        return taken


class _Part:
    """The body of one request. Its bytes are not kept, so it cannot be sent twice."""

    def __init__(self, store: Store, flow: _Flow, size: int) -> None:
        self._store, self._flow, self._start, self._end = store, flow, flow.size, flow.size + size
        self.md5 = hashlib.md5(usedforsecurity=False)

    async def __call__(self) -> AsyncIterator[bytes]:
        if self._flow.size != self._start:
            raise StorageError(f"{self._store.name} turned a part away.", store=self._store.id, kind=Failure.BUSY)
        while left := self._end - self._flow.size:
            if not (chunk := await self._flow.take(left)):
                raise _mismatch(self._store)
            self.md5.update(chunk)
            yield chunk
