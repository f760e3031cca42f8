"""What Kestrel does to an S3 store. A folder is a prefix with an object beneath it."""

import hashlib
import zlib
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Mapping
from contextlib import aclosing, asynccontextmanager, nullcontext
from math import inf

from kestrel.decisions.stores.store_habits import is_s3, part_sizes
from kestrel.model.markers import Roll, what_to_make
from kestrel.model.stores import Abilities, Seal, Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Check, Checked, Driver, Entry, Facts, Node, Part, Permit, Purpose, Served, Sums
from kestrel.storage.errors import Failure, OffMarker, StillOpen, StorageError
from kestrel.storage.s3 import labels, listings
from kestrel.storage.s3.calls import Calls, document, refusal, size_in
from kestrel.storage.s3.lending import Lending
from kestrel.storage.s3.selftest import check_store
from kestrel.storage.s3.signing import COPY_SOURCE, as_source, signed_url
from kestrel.storage.s3.writes import JOINING_RATE, Write, Writes
from kestrel.storage.webdav.driver import WebDav, moment_in, require_file_path
from kestrel.storage.webdav.mounts import Mounts
from kestrel.storage.webdav.session import TOKEN_LIFE, Answer, answer_of

KEEPER = ".kestrel-folder"  # The empty object that makes a folder.


class S3:
    """A `storage.driver.Driver`. It shares the connections of `webdav`, through which it reaches other stores."""

    def __init__(
        self,
        webdav: WebDav,
        new_markers: Callable[[Driver, Store], Awaitable[Store]] | None = None,
        may_delete: Callable[[Store, float], Awaitable[None]] | None = None,
    ) -> None:
        self._webdav, self._new_markers, self._may_delete = webdav, new_markers, may_delete
        self.calls = Calls(webdav.session)
        self.writes = Writes(self.calls)
        self._lending = Lending(self.calls, self.writes)
        self._mounts = Mounts(webdav.session, self.require_mount)

    async def close(self) -> None:
        self._mounts.close()

    def driver_of(self, store: Store) -> Driver:
        return self if is_s3(store) else self._webdav

    # Looking and reading.

    async def _head(self, store: Store, path: str) -> Answer | None:
        answer = await self.calls.send(store, "HEAD", path, allow=(404,))
        return answer if answer.status == 200 else None

    async def stat(self, store: Store, path: str, expected_bytes: int | None = None) -> Facts | None:
        checked = await self._ask(store, path, from_disk=False)
        return checked.facts if checked else None

    async def sample(self, store: Store, path: str, expected_bytes: int) -> Facts | None:
        checked = await self._ask(store, path, from_disk=True)
        return checked.facts if checked else None

    async def _ask(self, store: Store, path: str, *, from_disk: bool) -> Checked | None:
        """An object with no label that fits it is read."""
        if not (head := await self._head(store, path)):
            return None
        size = size_in(store, head.header("content-length"))
        if (adler32 := labels.adler32_in(head.header, size)) is None:
            return await self._read(store, path)
        if from_disk and size:
            last = await self.calls.send(store, "GET", path, None, {"Range": f"bytes={size - 1}-"}, allow=(404,))
            if last.status == 404:
                return None
            if not last.body:
                raise refusal(store, "GET", path, last)
        return Checked(Facts(size, adler32), read=False, synced=False)

    async def read_facts(self, store: Store, path: str) -> Facts | None:
        checked = await self._read(store, path)
        return checked.facts if checked else None

    async def passes(self, store: Store, path: str, facts: Facts) -> bool | None:
        return None

    async def facts_of_stranger(self, store: Store, path: str, expected_bytes: int | None = None) -> Facts | None:
        return await self.read_facts(store, path)  # It may be an upload that nobody has checked against its label.

    async def _read(self, store: Store, path: str, md5: bool = False) -> Checked | None:
        try:
            sums = await _sums_of(self.get(store, path), md5)
        except StorageError as error:
            if error.kind is Failure.MISSING:
                return None
            raise
        return Checked(Facts(sums.size, sums.adler32), read=True, synced=False, md5=sums.md5)

    async def get(self, store: Store, path: str, to: Store | None = None) -> AsyncGenerator[bytes]:
        url = signed_url(store, "GET", path, clock.seconds() + TOKEN_LIFE)
        with await self.calls.session.downloading(store, url, self._webdav.stall, to) as reply:
            if reply.status != 200:
                raise refusal(store, "GET", path, await answer_of(reply))
            while chunk := await reply.chunk():
                yield chunk

    async def relay(self, store: Store, method: str, path: str, asked: Mapping[str, str]) -> Served:
        raise StorageError(f"Every path at {store.name} has a URL of its own.", store=None, kind=Failure.OTHER)

    async def describe(self, store: Store, path: str, server: str = "") -> Node | None:
        """A write that has not ended shows as a file of the parts that it has, so that it is cleaned up like one.

        An attempt's own shows at whichever of its paths is asked about, as if its completion moved it.
        """
        if server and (parts := await self.writes.parts(store, Write.named(server))):
            return Node(sum(part.bytes for part in parts), None)
        if path and (head := await self._head(store, path)):
            return Node(size_in(store, head.header("content-length")), moment_in(head.header("last-modified")))
        if server:
            return None
        for one in await self._unfinished(store, path):
            parts = await self.writes.parts(store, Write(path, one.id))
            times = filter(None, (one.begun, *(part.at for part in parts)))  # SeaweedFS does not say when it began.
            return Node(sum(part.bytes for part in parts), max(times, default=None))
        return Node(None, None) if await self.has_folder(store, path) else None

    async def _unfinished(self, store: Store, path: str) -> list[listings.Unfinished]:
        return [one for one in await listings.unfinished(self.calls, store, path) if one.path == path] if path else []

    async def exists(self, store: Store, path: str) -> bool:
        return await self.describe(store, path) is not None

    async def has_folder(self, store: Store, path: str) -> bool:
        async with aclosing(listings.objects(self.calls, store, _as_prefix(path), page=1)) as pages:
            async for page in pages:
                if page or not path:
                    return True
        return False

    async def list_folder(self, store: Store, path: str) -> list[Entry] | None:
        found = [
            one async for page in listings.objects(self.calls, store, _as_prefix(path), folders=True) for one in page
        ]
        if not found and not await self.has_folder(store, path):
            return None
        entries = (Entry(name.rstrip("/"), size) for name, size in found if name not in ("", KEEPER))
        return sorted(entries, key=lambda entry: entry.name)

    def dump(self, store: Store) -> AsyncIterator[bytes]:
        return listings.dump(self.calls, store)

    # Writing.

    async def put(
        self, store: Store, path: str, size: int, chunks: Callable[[], AsyncIterable[bytes]], not_after: float = inf
    ) -> None:
        """The bytes are read twice, since the label comes first."""
        sums = (await _sums_of(chunks(), md5=True))._replace(size=size)
        await self._require_free(store, path, not_after)
        async with self.writes.begun(store, path, sums) as write:
            await self.writes.carry(store, write, sums, aiter(chunks()), None)

    async def _require_free(self, store: Store, path: str, not_after: float | None) -> None:
        """Not every store heeds the condition on a write's completion."""
        if await self._head(store, path):
            raise StorageError(f"{store.name} has {path} already.", store=store.id, kind=Failure.EXISTS)
        if clock.seconds() > (not_after or inf):
            raise StorageError(f"The write of {path} was held up for too long.", store=store.id, kind=Failure.BUSY)

    def permit_ahead(self, source: Store, path: str, destination: Store) -> None:
        return None

    async def copy(
        self,
        source: Store,
        source_path: str,
        destination: Store,
        path: str,
        progress: Callable[[int], None] | None = None,
        token: Permit | None = None,
        not_after: float | None = None,
        sums: Sums | None = None,
    ) -> bool:
        """The source pushes, and the store checks the MD5. Where that cannot be, the bytes pass through us."""
        await self._require_free(store := await self._marked(destination), path, not_after)
        if not sums:
            if not (facts := await self.driver_of(source).stat(source, source_path)):
                raise StorageError(f"{source.name} lacks {source_path}.", store=source.id, kind=Failure.MISSING)
            sums = Sums(*facts)
        if sums.md5 and not is_s3(source) and len(part_sizes(store, sums.size)) == 1:
            try:
                await self.push(source, source_path, store, path, sums, progress)
                return False
            except StorageError as error:
                if error.store == store.id:
                    raise
        async with (
            self.writes.begun(store, path, sums._replace(md5=None)) as write,  # The catalogue's may be wrong.
            aclosing(self.driver_of(source).get(source, source_path, store)) as chunks,
        ):
            await self.writes.carry(store, write, sums, chunks, progress)
        return False

    async def push(
        self,
        source: Store,
        source_path: str,
        store: Store,
        path: str,
        sums: Sums,
        progress: Callable[[int], None] | None,
    ) -> None:
        assert sums.md5
        ban = await self._lending.ban_at(store)
        async with self.writes.begun(store, path, sums) as write:
            url = write._replace(ban=ban).url(store, 1, sums.size, clock.seconds() + TOKEN_LIFE)
            await self._webdav.push(source, source_path, store, url, progress)
            if not await self.writes.complete(store, write, [sums.md5.hex()], sums.size):
                message = f"What {source.name} pushed to {store.name} has another MD5 than the file."
                raise StorageError(message, store=None, kind=Failure.OTHER)

    async def make_folder(self, store: Store, path: str) -> None:
        if prefix := _as_prefix(path):
            await self.calls.send(store, "PUT", prefix + KEEPER, body=b"")

    # Clients.

    def sign(self, store: Store, operation: Purpose, path: str, expires: float, server: str = "") -> str:
        if operation == "create":
            return Write.named(server).url(store, 1, None, expires)
        return signed_url(store, "HEAD" if operation == "look" else "GET", path, expires)

    def sign_parts(self, store: Store, path: str, size: int, expires: float, server: str = "") -> list[Part]:
        write, sizes = Write.named(server), part_sizes(store, size)
        return [Part(write.url(store, number, each, expires), each) for number, each in enumerate(sizes, 1)]

    async def server_for_upload(self, store: Store, path: str = "", sums: Sums | None = None) -> str:
        ban = await self._lending.ban_at(store := await self._marked(store))
        return (await self.writes.begin(store, path, sums))._replace(ban=ban).name

    async def prepare_upload(self, store: Store, path: str) -> None:
        return None

    async def seal(
        self,
        store: Store,
        path: str,
        final: str,
        how: Seal,
        server: str = "",
        not_after: float | None = None,
        *,
        relay: int | None = None,
        sums: Sums | None = None,
    ) -> bool:
        """Completes the client's write once it has all its bytes, which ends its URLs."""
        if how is Seal.COPY or not sums:
            await self.copy(store, path, store, final, not_after=not_after, sums=sums)
            return False
        write = Write.named(server)
        parts = await self.writes.parts(store, write) if server else []
        if parts and sum(part.bytes for part in parts) == sums.size:
            await self._complete(store, write, [part.etag for part in parts], sums.size)
        if write.path == path:  # It was not begun for this upload, and is only its source.
            await self._copy_within(store, path, final, sums)
        return False

    async def require_closed(self, store: Store, path: str, server: str = "") -> None:
        """An object has no writer."""

    async def _complete(self, store: Store, write: Write, etags: list[str], size: int) -> None:
        """Another process may be doing the same."""
        try:
            if not await self.writes.complete(store, write, etags, size):
                raise StillOpen(f"{write.path} is being written at {store.name}.", store=store.id, kind=Failure.BUSY)
        except StorageError:
            if not await self._head(store, write.path):
                raise

    async def _copy_within(self, store: Store, path: str, final: str, sums: Sums) -> None:
        if not await self._head(store, path):
            return
        if not await self._head(store, final):
            origin = {COPY_SOURCE: as_source(store, path)}
            # A copied part's ETag need not be its MD5, and would then belie a label that has one.
            async with self.writes.begun(store, final, sums._replace(md5=None)) as write:
                answer = await self.calls.send(
                    store, "PUT", final, write.part(1), origin, b"", patience=sums.size / JOINING_RATE
                )
                etag = document(store, answer, "CopyPartResult").findtext("ETag", "").strip('"')
                await self._complete(store, write, [etag], sums.size)

    async def check(
        self,
        store: Store,
        path: str,
        size: int,
        server: str = "",
        *,
        adler32: int | None = None,
        whole: bool = False,
        md5: bool = False,
        listed: bool = False,
    ) -> Checked | None:
        async with nullcontext() if listed else self.mounted(store):
            return await (self._read(store, path, md5) if whole or md5 else self._ask(store, path, from_disk=True))

    # Deleting.

    async def delete(self, store: Store, path: str, expires: float) -> bool:
        """A store answers alike whether it had the object or not. So only its marker shows that it is the right one."""
        require_file_path(store, path)
        if self._may_delete:
            await self._may_delete(store, expires)
        async with self._mounts.shown(store := await self._marked(store)):
            for one in await self._unfinished(store, path):
                await self.writes.abort(store, Write(path, one.id), expires)
            await self.calls.send(store, "DELETE", path, not_after=expires)
        return store.marker is not None

    async def empty_folder(self, store: Store, path: str, expires: float) -> None:
        for name in await self._names_under(store, path):
            await self.delete(store, name, expires)

    async def remove_if_empty(self, store: Store, path: str, expires: float) -> None:
        """A bucket has no folders."""

    async def _names_under(self, store: Store, path: str) -> list[str]:
        require_file_path(store, path)
        return [f"{path}/{one.name}" async for page in listings.objects(self.calls, store, f"{path}/") for one in page]

    # Proving that it is the right bucket.

    @asynccontextmanager
    async def mounted(self, store: Store) -> AsyncIterator[None]:
        async with self._mounts.shown(await self._marked(store)):
            yield

    async def _marked(self, store: Store) -> Store:
        if not store.awaits_marker:
            return store
        if not self._new_markers:
            raise OffMarker(what_to_make(store), store=store.id, kind=Failure.OTHER)
        return await self._new_markers(self, store)

    async def has_marker(self, store: Store) -> bool:
        return await self.has_folder(store, store.marker or "")

    async def require_mount(self, store: Store) -> None:
        if not await self.has_marker(await self._marked(store)):
            message = f"{store.name} lacks its marker folder, so its bucket may be gone or be another."
            raise StorageError(message, store=store.id, kind=Failure.OTHER)

    async def require_own_mount(self, store: Store, path: str) -> None:
        return None

    async def dangles(self, store: Store, path: str) -> bool:
        return False

    async def pass_marker_on(self, store: Store, former: str, marker: str) -> None:
        if await self.has_folder(store, former):
            await self.make_folder(store, marker)

    async def remove_marker(self, store: Store, former: str) -> None:
        if await self.has_folder(store, store.marker or former):
            for name in await self._names_under(store, former):
                await self.calls.send(store, "DELETE", name, not_after=clock.seconds() + 60)
        if await self.has_folder(store, former):
            raise StorageError(f"{store.url}{former} is still there.", store=store.id, kind=Failure.OTHER)

    async def call_roll(self, store: Store) -> Roll:
        return Roll(store.marker or "", [], [])

    # The rest.

    def reports_space(self, store: Store) -> bool:
        return False

    async def free_space(self, store: Store) -> None:
        return None

    def tape(self, store: Store) -> None:
        return None

    async def test(self, store: Store, peer: Store | None = None, drivers: Driver | None = None) -> list[Check]:
        return await check_store(self, store, peer, drivers or self)

    async def sync(
        self, store: Store, path: str, size: int, allowed: Callable[[], Awaitable[bool]], server: str = ""
    ) -> bool:
        return False

    async def abilities(self, store: Store) -> Abilities:
        return Abilities(moves_safely=True)


def _as_prefix(folder: str) -> str:
    return f"{folder.strip('/')}/".lstrip("/")


async def _sums_of(chunks: AsyncIterable[bytes], md5: bool) -> Sums:
    size, adler32, hashed = 0, 1, hashlib.md5(usedforsecurity=False)
    async for chunk in chunks:
        size, adler32 = size + len(chunk), zlib.adler32(chunk, adler32)
        if md5:
            hashed.update(chunk)
    return Sums(size, adler32, hashed.digest() if md5 else None)
