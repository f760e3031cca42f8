"""kestrel://SCOPE/NAME for fsspec, and so for uproot, Dask and pandas. It only reads.

A dataset or container is a folder. Each file beneath it is SCOPE~NAME there, with ~ for each slash of its name.
A _ comes first if its base name begins with _ or a dot, by which readers of tables know a file that is no data.
"""

import errno
import io
import secrets
import shutil
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import lru_cache, partial
from pathlib import Path
from typing import IO, Any, NamedTuple, NoReturn

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem
from fsspec.utils import isfilelike

from kestrel.client.client import Client
from kestrel.client.per_process import PerProcess
from kestrel.client.reading import TRIES, Copies, Piece, Reader
from kestrel.client.stores import CHUNK, Facts, Moved
from kestrel.client.transport import route
from kestrel.model.errors import DataIdentifierNotFound, InvalidObject
from kestrel.model.names import Did, checked_did

FRESH_FOR = 600.0  # Seconds for which a look-up is used, unless its URLs fail sooner.
FILES_KEPT = 4096
AT_ONCE = 16
Info = dict[str, Any]


class _Known(NamedTuple):
    copies: Copies
    at: float


class KestrelFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """With no `url`, it signs in as the `kestrel` command does. The options of a sign-in are those of `Client.at`.

    It reads only from the stores `where`, and from those near `site` first.
    """

    protocol = "kestrel"

    def __init__(
        self,
        url: str | None = None,
        *,
        site: str | None = None,
        where: str | None = None,
        username: str | None = None,
        password: str | None = None,
        account: str | None = None,
        token: str | None = None,
        ca_file: str | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        login = {"username": username, "password": password, "account": account, "token": token, "ca_file": ca_file}
        if not url and any(login.values()):
            raise ValueError("To sign in with these options, give the `url` of Kestrel's API too.")
        self._api = Client.at(url, **login) if url else Client.configured()
        self._reader = Reader(self._api, where=where, site=site)
        self._slot = lru_cache(FILES_KEPT)(lambda did: list[_Known]())
        self._pool = PerProcess(partial(ThreadPoolExecutor, AT_ONCE))

    def _did(self, path: str) -> Did:
        path = self._strip_protocol(path)
        member = path.rpartition("/")[2]
        scope, _, name = (member.removeprefix("_").replace("~", "/") if "~" in member else path).partition("/")
        if not name:
            raise ValueError(f"kestrel://{path} names no file or dataset. Write it as kestrel://SCOPE/NAME.")
        try:
            return checked_did(scope, name)
        except InvalidObject as error:
            raise FileNotFoundError(errno.ENOENT, error.message, path) from None

    def _shown(self, did: Did, path: str) -> Any:
        try:
            return self._api.get(route("dids", *did))
        except DataIdentifierNotFound as error:
            raise FileNotFoundError(errno.ENOENT, error.message, path) from None

    def info(self, path: str, **_: Any) -> Info:
        did, name = self._did(path), self._strip_protocol(path)
        if not (known := self._slot(did)) or known[0].at < time.monotonic() - FRESH_FOR:
            if (shown := self._shown(did, name))["type"] != "FILE":
                return {"name": name, "type": "directory", "size": 0}
            return _file_info(name, shown["bytes"], shown["adler32"])
        return _file_info(name, known[0].copies.bytes, known[0].copies.adler32)

    def _type(self, path: str) -> str | None:
        """fsspec's own tests take every failure for an absence."""
        try:
            self._did(path)
        except (ValueError, FileNotFoundError):
            return None
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def exists(self, path: str, **_: Any) -> bool:
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def created(self, path: str) -> datetime:
        return parsedate_to_datetime(self._shown(self._did(path), path)["created_at"])

    def modified(self, path: str) -> datetime:
        """A file's name stands for one content. A collection may have changed at any moment."""
        return self.created(path) if self.info(path)["type"] == "file" else datetime.now(UTC)

    def _refuse(self, path: str, *_: Any, **__: Any) -> NoReturn:
        raise OSError(errno.EROFS, "kestrel:// only reads. To write, use `kestrel upload`", path)

    mkdir = makedirs = rmdir = rm = rm_file = cp_file = put_file = mv = _refuse

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Info] | list[str]:
        found = [own := self.info(path)]
        if own["type"] == "directory":
            found = [
                _file_info(f"{own['name']}/{_as_member(one.did)}", one.bytes, one.adler32)
                for one in self._api.files(self._did(path))
            ]
        return found if detail else [one["name"] for one in found]

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return self.read_range(self._did(path), start, end)[0]

    def cat_ranges(
        self, paths: list[str], starts: Any, ends: Any, max_gap: None = None, on_error: str = "return", **_: Any
    ) -> list[bytes | BaseException]:
        """Side by side."""
        if max_gap is not None:
            raise NotImplementedError("max_gap is not supported.")
        starts, ends = (one if isinstance(one, list) else [one] * len(paths) for one in (starts, ends))
        asked = [self._pool.own.submit(self.cat_file, *each) for each in zip(paths, starts, ends, strict=True)]
        return [one.result() if on_error == "raise" else one.exception() or one.result() for one in asked]

    def get_file(
        self, rpath: str, lpath: Any = None, callback: Any = DEFAULT_CALLBACK, outfile: Any = None, **_: Any
    ) -> None:
        """No byte arrives at its destination before all have passed the check."""
        outfile = outfile or (lpath if isfilelike(lpath) else None)
        if outfile is None and self.isdir(rpath):
            Path(lpath).mkdir(parents=True, exist_ok=True)
            return
        callback.set_size(self._copies(did := self._did(rpath)).bytes)
        if outfile is not None or _leads_elsewhere(Path(lpath)):
            with tempfile.TemporaryFile() as whole:
                self._read(did, whole, moved=callback.relative_update)
                whole.seek(0)
                with Path(lpath).open("wb") if outfile is None else nullcontext(outfile) as into:
                    shutil.copyfileobj(whole, into)
            return
        Path(lpath).parent.mkdir(parents=True, exist_ok=True)
        part = Path(lpath).with_name(f".kestrel-{secrets.token_hex(8)}.part")
        try:
            with part.open("x+b") as whole:
                self._read(did, whole, moved=callback.relative_update)
            part.replace(lpath)
        finally:
            part.unlink(missing_ok=True)

    def _open(self, path: str, mode: str = "rb", size: int | None = None, **options: Any) -> "KestrelFile":
        if mode != "rb":
            self._refuse(path)
        copies = self._copies(did := self._did(path))
        return KestrelFile(self, path, did, Facts(copies.bytes, int(copies.adler32, 16)), **options)

    def _copies(self, did: Did, since: float | None = None) -> Copies:
        """From a look-up that was made since then, or else lately."""
        known = self._slot(did)
        if known and known[0].at >= (time.monotonic() - FRESH_FOR if since is None else since):
            return known[0].copies
        if not known and self.info(f"{did.scope}/{did.name}")["type"] == "directory":
            raise IsADirectoryError(errno.EISDIR, f"It is no file. For its files: kestrel://{did.scope}/{did.name}/*")
        at = time.monotonic()
        if not (copies := self._reader.look_up([did]).get(did)):
            raise FileNotFoundError(errno.ENOENT, "It has been erased", str(did))
        known[:] = [_Known(copies, at)]
        return copies

    def read_range(self, did: Did, start: int | None, end: int | None) -> tuple[bytes, set[str]]:
        """The bytes, and the stores that sent them."""
        senders = self._read(did, into := io.BytesIO(), start, end)
        return into.getvalue(), senders

    def _read(
        self, did: Did, into: IO[bytes], start: int | None = None, end: int | None = None, moved: Moved = int
    ) -> set[str]:
        """Returns the stores that sent the bytes. A whole file is checked against its adler32."""
        began, copies = time.monotonic(), self._copies(did)
        facts = Facts(copies.bytes, int(copies.adler32, 16))
        start, end, _ = slice(start, end).indices(facts.size)
        if start >= end:
            return set()
        whole = end - start == facts.size

        def check(came: Facts | None) -> bool:
            return not whole or (came.adler32 if came else _adler32_of(into)) == facts.adler32

        piece, failures = Piece(facts.size, into, moved, check, start, None if whole else end), list[str]()
        for attempt in range(TRIES):
            if attempt:
                time.sleep(0.5 * (attempt - 1))
                self._reader.forgive()
                copies = self._copies(did, since=began if attempt == 1 else time.monotonic())
                if Facts(copies.bytes, int(copies.adler32, 16)) != facts:
                    raise OSError(errno.ESTALE, f"{did} is now another file. Open it again.")
            outcome = self._reader.read(piece, copies.disks, patient=attempt > 1)
            self._reader.report((did, store) for store in outcome.suspects)
            if outcome.done:
                self._demote(did, outcome.suspects)
                return piece.senders
            failures = outcome.failures or failures
        why = f"{'; '.join(reasons)}." if (reasons := failures + copies.away) else self._reader.why_none(copies)
        raise OSError(errno.EIO, f"{did} cannot be read. {why}")

    def _demote(self, did: Did, stores: list[str] | set[str]) -> None:
        for known in self._slot(did) if stores else ():
            known.copies.sources = sorted(known.copies.sources, key=lambda source: source.store in stores)

    def blame(self, did: Did, stores: set[str]) -> None:
        self._reader.report((did, store) for store in stores)
        self._demote(did, stores)


def _leads_elsewhere(path: Path) -> bool:
    """A link, a pipe or a device, which must be written to and not replaced."""
    return path.is_symlink() or (path.exists() and not path.is_file())


def _adler32_of(file: IO[bytes]) -> int:
    """It is left at its end."""
    adler32 = zlib.adler32(b"")
    file.seek(0)
    while chunk := file.read(CHUNK):
        adler32 = zlib.adler32(chunk, adler32)
    return adler32


def _as_member(did: str) -> str:
    path = did.replace(":", "/")
    return "_" * path.rpartition("/")[2].startswith(("_", ".")) + path.replace("/", "~")


def _file_info(name: str, size: int, adler32: str) -> Info:
    return {"name": name, "type": "file", "size": size, "adler32": adler32}


class KestrelFile(AbstractBufferedFile):  # type: ignore[misc]
    """Once all of it has been read in order, the read that gets its last byte fails if its adler32 is wrong."""

    def __init__(self, fs: KestrelFileSystem, path: str, did: Did, facts: Facts, **options: Any) -> None:
        self._system, self._did, self._facts = fs, did, facts
        self._summed, self._senders = Facts(0, zlib.adler32(b"")), set[str]()
        super().__init__(fs, path, size=facts.size, **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        data, senders = self._system.read_range(self._did, start, end)
        size, adler32 = self._summed
        if start <= size < start + len(data):
            self._summed = Facts(start + len(data), zlib.adler32(memoryview(data)[size - start :], adler32))
            self._senders |= senders
        if self._summed.size == self._facts.size and self._summed != self._facts:
            self._system.blame(self._did, self._senders)
            stores = " or ".join(sorted(self._senders))
            raise OSError(errno.EIO, f"{self._did} is damaged at {stores}. Discard what was read, and open it again.")
        return data
