"""A store's files: plain files in a folder, with checksums cached the way real stores cache them."""

import asyncio
import errno
import fcntl
import io
import os
import stat
import struct
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import BinaryIO, NamedTuple

from kestrel.standin import synthetic
from kestrel.standin.log import Log
from kestrel.standin.pacing import Pacing, Stage
from kestrel.standin.spec import StoreSpec
from kestrel.standin.syncs import Syncs

_ATTRIBUTE = "user.kestrel.adler32"
OPENED_AS = "user.kestrel.opened"  # The name under which a sync last opened a file. XRootD locks only that.
SYNCED = "user.kestrel.synced"  # The attribute of a file that a power cut spares.
_CACHED = struct.Struct("<qqI")  # The mtime and size when the checksum was taken, and the checksum.
UNFINISHED, FINISHED = 0o600, 0o644  # File modes, where a dialect tells the two apart.


class Found(NamedTuple):
    size: int
    mtime_ns: int = 0
    folder: bool = False
    background: str | None = None  # The name from which a background file's bytes follow.


class Disk:
    def __init__(self, spec: StoreSpec) -> None:
        os.makedirs(spec.root, exist_ok=True)
        os.makedirs(spec.state, exist_ok=True)
        self.spec = spec
        self.log = Log(spec.state)
        self.pacing = Pacing(spec)
        self._syncs = Syncs()
        self._durable_folders: set[str] = set()
        self.stranded: set[str] = set()  # Paths whose archival has failed. A restart has it tried again.
        self.updating: set[str] = set()  # Paths that are open over root://.
        self._used = 0
        self._counted_at = -1e9

    def locate(self, path: str) -> str:
        return f"{self.spec.root}/{path}"

    def find(self, path: str) -> Found | None:
        try:
            status = os.stat(self.locate(path))
        except (FileNotFoundError, NotADirectoryError):
            name = synthetic.name_in(path) if self.spec.synthetic else None
            if name is None or os.access(self._tombstone(path), os.F_OK):
                return None
            return Found(synthetic.facts(name)[0], background=name)
        return Found(status.st_size, status.st_mtime_ns, stat.S_ISDIR(status.st_mode))

    def is_unfinished(self, path: str) -> bool:
        return stat.S_IMODE(os.stat(self.locate(path)).st_mode) == UNFINISHED

    def is_being_written(self, path: str) -> bool:
        """Its writer holds a lock, which every process of the store sees, and which ends with the writer."""
        with open(self.locate(path), "rb", buffering=0) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                by_name = OPENED_AS in os.listxattr(file.fileno())
                return not by_name or os.getxattr(file.fileno(), OPENED_AS) == path.encode()
        return False

    def path_of(self, descriptor: int) -> str:
        """An open file's name, which a move may have changed."""
        return os.path.relpath(os.readlink(f"/proc/self/fd/{descriptor}"), os.path.realpath(self.spec.root))

    def open(self, path: str, found: Found) -> BinaryIO:
        if found.background is not None:
            return io.BytesIO(synthetic.content(found.background))
        return open(self.locate(path), "rb", buffering=0)

    def cached_adler32(self, path: str, found: Found) -> int | None:
        """Damage that keeps the mtime goes unseen. A file that grew was merely still being written."""
        if found.background is not None:
            return synthetic.facts(found.background)[1]
        try:
            mtime_ns, size, adler32 = _CACHED.unpack(os.getxattr(self.locate(path), _ATTRIBUTE))
        except OSError:
            return None
        return int(adler32) if mtime_ns == found.mtime_ns and found.size <= size else None

    async def adler32(self, path: str, found: Found) -> int:
        """It vouches only for what is durable: the process that wrote the file may have died before it synced."""
        if found.background is None:
            await self.durable(self.locate(path), self.spec.root)
        if self.spec.dialect.checksum_program and found.background is None:
            os.setxattr(self.locate(path), SYNCED, b"")
        elif (cached := self.cached_adler32(path, found)) is not None:
            return cached
        await self.pacing.pass_over(Stage.SUMMING, path, found.size)
        return await asyncio.to_thread(self._sum, path, found)

    def _sum(self, path: str, found: Found) -> int:
        size, adler32 = 0, 1
        with self.open(path, found) as file:
            while block := file.read(min(1 << 20, found.size - size)):
                size, adler32 = size + len(block), zlib.adler32(block, adler32)
            cache_adler32(file.fileno(), found.mtime_ns, size, adler32)
        return adler32

    def create(self, path: str, overwrite: bool) -> int:
        """Opens a file under its final name, as real stores do. Returns the descriptor."""
        return _create(self.locate(path), os.O_TRUNC if overwrite else os.O_EXCL)

    async def move(self, path: str, to: str, overwrite: bool) -> None:
        if not (found := self.find(path)) or found.background is not None:
            raise FileNotFoundError
        old, new, adler32 = self.locate(path), self.locate(to), self.cached_adler32(path, found)
        if self.find(to) and not overwrite:
            self.log.record("move", to, "exists", source=path)
            raise FileExistsError
        os.makedirs(os.path.dirname(new), exist_ok=True)
        os.rename(old, new)
        self.log.record("move", to, "ok", found.size, adler32, path)
        if path in self.stranded:
            self.stranded.add(to)
        await self.durable(new, self.spec.root)

    async def delete(self, path: str) -> bool:
        found = self.find(path)
        if not found:
            self.log.record("delete", path, "missing")
            return False
        changed = self.locate(path)
        if found.folder:
            os.rmdir(changed)
            self._durable_folders.discard(changed)
        else:
            # Logged first, so that not even a kill can hide a deletion.
            self.log.record("delete", path, "ok", found.size, self.cached_adler32(path, found))
            if self.spec.synthetic and synthetic.name_in(path) is not None:
                os.close(_create(self._tombstone(path), 0))
                await self.durable(self._tombstone(path), self.spec.state)
            if found.background is None:
                os.unlink(changed)
                self._used -= found.size
        await self.durable(changed, self.spec.root)
        return True

    async def durable(self, file: str, top: str) -> None:
        """Syncs the file, its folder and the log, and the folders up to `top` when they are first used."""
        if self.spec.sync:
            folders = [os.path.dirname(file)]
            while len(folders[-1]) > len(top) and folders[-1] not in self._durable_folders:
                folders.append(os.path.dirname(folders[-1]))
            await self._syncs.durable([self.log.file, file, *folders])
            self._durable_folders.update(folders)

    def claim(self, size: int) -> None:
        """Counts bytes that are about to be written. The folder is recounted before a refusal, as others change it."""
        capacity = self.spec.capacity
        if capacity is None:
            return
        if self._counted_at < 0 or (self._used + size > capacity and time.monotonic() - self._counted_at > 0.1):
            self._used = sum(found.size for _, found in self.walk())
            self._counted_at = time.monotonic()
        if self._used + size > capacity:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self._used += size

    def release(self, size: int) -> None:
        self._used -= size

    def walk(self) -> Iterator[tuple[str, Found]]:
        """Every real file. Background files cannot be listed."""
        for folder, _, names in os.walk(self.spec.root):
            inside = os.path.relpath(folder, self.spec.root)
            for name in names:
                path = name if inside == "." else f"{inside}/{name}"
                if found := self.find(path):
                    yield path, found

    def _tombstone(self, path: str) -> str:
        return f"{self.spec.state}/deleted/{path}"


def cache_adler32(descriptor: int, mtime_ns: int, size: int, adler32: int) -> None:
    with suppress(OSError):  # On a file system without attributes, each request sums the file.
        os.setxattr(descriptor, _ATTRIBUTE, _CACHED.pack(mtime_ns, size, adler32))


def _create(file: str, flags: int) -> int:
    flags |= os.O_WRONLY | os.O_CREAT
    try:
        return os.open(file, flags, 0o644)
    except FileNotFoundError:
        os.makedirs(os.path.dirname(file), exist_ok=True)
        return os.open(file, flags, 0o644)
