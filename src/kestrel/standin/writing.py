"""One write to a store, by PUT or by COPY."""

import fcntl
import os
import time
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress

from kestrel.standin.disk import FINISHED, SYNCED, UNFINISHED, Disk, cache_adler32
from kestrel.standin.faults import get_fault
from kestrel.standin.link import Stream
from kestrel.standin.pacing import Stage


class Write:
    """Use it in a `with` block. If that ends before `finish`, the write is logged as failed and cleaned up."""

    def __init__(self, disk: Disk, op: str, path: str, overwrite: bool) -> None:
        self.size = 0
        self.adler32 = 1
        self._disk, self._op, self._path = disk, op, path
        self._finished = False
        old = disk.find(path) if overwrite and disk.spec.dialect.stale_digest else None
        self._stale = disk.cached_adler32(path, old) if old else None
        try:
            self._file = open(disk.create(path, overwrite), "wb", buffering=0)  # noqa: SIM115
        except FileExistsError:
            disk.log.record(op, path, "exists")
            there = disk.find(path) if op == "put" and disk.spec.dialect.refused_put_deletes else None
            if there and not there.folder:
                disk.log.record("delete", path, "ok", there.size, disk.cached_adler32(path, there))
                os.unlink(disk.locate(path))
                disk.release(there.size)
            raise
        fcntl.flock(self._file, fcntl.LOCK_EX)
        if disk.spec.dialect.sums_when_written:
            os.fchmod(self._file.fileno(), UNFINISHED)
        if disk.spec.tape and get_fault(disk.spec.state) == "archival-fails":
            disk.stranded.add(path)

    def __enter__(self) -> "Write":
        return self

    def __exit__(self, *_: object) -> None:
        with self._file:
            if self._finished:
                return
            keep = self._disk.spec.dialect.leaves_partial
            if not keep and os.fstat(self._file.fileno()).st_nlink:  # Once deleted, the name may be another's.
                with suppress(FileNotFoundError):
                    os.unlink(self._place())
                    self._disk.release(self.size)
            self._disk.log.record(self._op, self._path, "partial" if keep else "failed", self.size, self.adler32)

    def _place(self) -> str:
        """Where its file is now, since a move may have taken it. The log has the name that was asked for."""
        moved = not self._disk.find(self._path) and os.fstat(self._file.fileno()).st_nlink
        return self._disk.locate(self._disk.path_of(self._file.fileno()) if moved else self._path)

    async def receive(self, next_chunk: Callable[[], Awaitable[bytes]], link: Stream, stage: Stage) -> None:
        began = time.time()
        while chunk := await next_chunk():
            step = link.piece  # It changes with the fault switch.
            for start in range(0, len(chunk), step):
                piece = await link.carry(chunk[start : start + step], first=not self.size)
                self._disk.claim(len(piece))
                rest = piece
                while rest:
                    rest = rest[self._file.write(rest) :]
                self.size += len(piece)
                self.adler32 = zlib.adler32(piece, self.adler32)
        self._disk.pacing.note(stage, began, self._path)

    async def sync(self) -> None:
        await self._disk.pacing.pass_over(Stage.SYNCING, self._path, self.size)
        os.setxattr(self._file.fileno(), SYNCED, b"")

    async def finish(self) -> None:
        descriptor = self._file.fileno()
        status = os.fstat(descriptor)
        self._disk.log.record(self._op, self._path, "ok" if status.st_nlink else "failed", self.size, self.adler32)
        self._finished = True
        await self._disk.durable(self._place(), self._disk.spec.root)
        # Only now, or a power loss could keep the checksum and drop the bytes.
        if not (self._disk.spec.summing_rate and self._disk.spec.dialect.sums_when_asked and self._stale is None):
            adler32 = self.adler32 if self._stale is None else self._stale
            cache_adler32(descriptor, status.st_mtime_ns, self.size, adler32)
        if self._disk.spec.dialect.sums_when_written:
            os.fchmod(descriptor, FINISHED)
