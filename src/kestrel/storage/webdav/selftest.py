"""Tries each operation on a store, and says what is wrong."""

import asyncio
import os
import secrets
import time
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import suppress
from datetime import timedelta
from functools import partial
from typing import TYPE_CHECKING

from kestrel.decisions.store_kinds import trust_in
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY
from kestrel.model.units import format_duration
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Check, Facts
from kestrel.storage.errors import Failure, StorageError, TooSmall
from kestrel.storage.tape import Locality
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.session import no_answer
from kestrel.storage.webdav.uploading import prove_out_of_reach, prove_write_once

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

FOLDER = ".kestrel-test"  # No scope starts with a dot.
_UNSIGNED_LOOKS = 10
_REWRITES = 5
_HOLD = 600  # Seconds for which a tape is asked to keep a file on disk.
_STAGING = 30.0  # Seconds that one test waits for that, in all.
_LARGEST = 256 << 20  # Bytes, of a file for a store that takes no small ones.
ADVICE = {
    Failure.UNREACHABLE: "Check the URL, the firewall, and that the store's certificate names its host and is trusted.",
    Failure.TIMEOUT: "Check that the store is running and not overloaded.",
    Failure.DENIED: "Check its kind and token base, and that it trusts Kestrel's issuer with its URL as audience.",
    Failure.MISSING: "Check that the URL's path exists at the store and is mounted.",
    Failure.FULL: "Make room at the store.",
}


class Wrong(Exception):
    pass


async def check_store(driver: "WebDav", store: Store, peer: Store | None = None) -> list[Check]:
    """Writes a few small files under FOLDER and deletes them. With a peer, copies to and from it as well.

    Raises StorageError if a store is too busy for that, which is no failure.
    """
    trial = _Trial(driver, store, peer or store)
    checks = [await run_step("write", trial.write)]
    if not checks[0].problem:
        steps = {"checksum": trial.checksum, "read": trial.read, "folders": trial.folders}
        steps |= {"signed URL": trial.signed_url, "upload": trial.upload, "copy": trial.copy}
        steps |= {"no overwriting": trial.no_overwriting}
        steps |= {"tape API": trial.tape} if store.tape else {}
        steps |= {"tokens required": trial.tokens_required, "tokens expire": trial.tokens_expire}
        steps |= {"Rucio's client": trial.unsigned_looks}
        steps |= {name: partial(trial.while_on_disk, steps[name]) for name in ("read", "signed URL", "copy")}
        checks += [await run_step(name, step) for name, step in steps.items()]
    return [*checks, await run_step("delete", trial.delete)]


async def run_step(name: str, step: Callable[[], Awaitable[None]], advice: Mapping[Failure, str] = ADVICE) -> Check:
    try:
        await step()
    except StorageError as error:
        if error.kind is Failure.BUSY:
            raise
        return Check(name, f"{error} {advice.get(error.kind, '')}".strip())
    except Wrong as error:
        return Check(name, str(error))
    return Check(name, None)


async def put_large_enough(
    driver: "WebDav", store: Store, new_path: Callable[[], str], size: int = 4096
) -> tuple[str, bytes]:
    """Writes random bytes at a new path, and more of them if the store asks for that."""
    path, data = new_path(), os.urandom(size)

    async def chunks() -> AsyncIterator[bytes]:
        yield data

    try:
        await driver.put(store, path, size, chunks)
    except TooSmall as error:
        if not size < error.least <= _LARGEST:
            raise
        return await put_large_enough(driver, store, new_path, error.least)
    return path, data


class _Trial:
    def __init__(self, driver: "WebDav", store: Store, peer: Store) -> None:
        self._driver, self._store, self._peer = driver, store, peer
        self._written: list[tuple[Store, str]] = []
        self._path, self._data = "", b""
        self._peers_copy = ""
        self._holding = False  # A tape has been quicker than a step.
        self._holds: list[tuple[Store, str, str]] = []  # With the request and the path.
        self._staging_left = _STAGING

    @property
    def _facts(self) -> Facts:
        return Facts(len(self._data), zlib.adler32(self._data))

    async def write(self) -> None:
        self._path, self._data = await put_large_enough(self._driver, self._store, lambda: self._new_path(self._store))

    async def while_on_disk(self, step: Callable[[], Awaitable[None]]) -> None:
        """For a step that reads the file. A tape may have archived it by then, so it is written anew, and held."""
        for _ in range(_REWRITES if self._store.tape or self._peer.tape else 0):
            try:
                return await step()
            except (StorageError, Wrong):
                places = (self._store, self._path), (self._peer, self._peers_copy)
                if not any([await self._has_left_buffer(*place) for place in places]):
                    raise
            self._holding = True
            await self.write()
            await self._hold(self._store, self._path)
        await step()

    async def _has_left_buffer(self, store: Store, path: str) -> bool:
        with suppress(StorageError):
            return store.tape and bool(path) and await self._locality(store, path) is Locality.TAPE
        return False

    async def _locality(self, store: Store, path: str) -> Locality:
        return (await self._driver.tape(store).localities(store, [path]))[path]

    async def _hold(self, store: Store, path: str) -> None:
        """Stages a file that has just been written. If that fails, the step may still be quick enough."""
        if not (self._holding and store.tape):
            return
        tape, until = self._driver.tape(store), time.monotonic() + self._staging_left
        with suppress(StorageError):
            self._holds.append((store, request := await tape.stage(store, [path], _HOLD), path))
            while time.monotonic() < until:
                recall = (await tape.poll(store, request) or {}).get(path)
                if not recall or recall.on_disk or recall.error:
                    break
                await asyncio.sleep(0.2)
        self._staging_left = until - time.monotonic()

    async def checksum(self) -> None:
        self._expect_intact(await self._driver.stat(self._store, self._path))

    async def read(self) -> None:
        self._expect_intact(await self._driver.read_facts(self._store, self._path))
        self._expect_intact(await self._driver.sample(self._store, self._path, self._facts.bytes))

    async def folders(self) -> None:
        if not await self._driver.has_folder(self._store, FOLDER):
            raise Wrong(f"The store does not show the folder {FOLDER}, so Kestrel could not tell if it is mounted.")

    async def signed_url(self) -> None:
        url = self._driver.session.signer().signed_url(self._store, "read", self._path, clock.seconds() + 600)
        if (status := await self._status("GET", url)) != 200:
            raise Wrong(f"The store answered {status} to a token in a URL, so users cannot download. Check its kind.")

    async def upload(self) -> None:
        """As a user's client does it, into a folder that is new."""
        folder = self._new_path(self._store)
        self._written.insert(0, (self._store, path := f"{folder}/file"))
        await self._driver.prepare_upload(self._store, path)
        place = await self._driver.place_for_upload(self._store)
        url = self._driver.session.signer().signed_url(place, "create", path, clock.seconds() + 600)
        if (status := (await self._driver.session.call(self._store, "PUT", url, {}, self._data)).status) >= 300:
            advice = "Check its kind." if place.url == self._store.url else f"It must take the audience {place.url}."
            raise Wrong(f"The store answered {status} to an upload into a new folder. {advice}")
        self._expect_intact(await self._driver.stat(self._store, path))

    async def copy(self) -> None:
        there, back = self._new_path(self._peer), self._new_path(self._store)
        await self._driver.copy(self._store, self._path, self._peer, there)
        self._peers_copy = there
        await self._hold(self._peer, there)
        await self._driver.copy(self._peer, there, self._store, back)
        self._expect_intact(await self._driver.stat(self._store, back))

    async def no_overwriting(self) -> None:
        place = await self._driver.place_for_upload(self._store)
        await prove_write_once(self._driver, place, self._new_path(place), self._data)
        await self._driver.put(place, listed := self._new_path(place), len(self._data), self._chunks)
        await prove_out_of_reach(self._driver, place, listed, self._new_path(place), self._data)

    async def tape(self) -> None:
        if (locality := await self._locality(self._store, self._path)) in (Locality.UNAVAILABLE, Locality.LOST):
            raise Wrong(f"The tape API calls a new file {locality}: does it use the paths of the URL?")

    async def tokens_required(self) -> None:
        path = self._new_path(self._store)
        await self._put(path)
        await self._status("DELETE", url_of(self._store, path))
        await self._expect_kept(path, "Anyone can delete files at this store without a token.")

    async def tokens_expire(self) -> None:
        path = self._new_path(self._store)
        await self._put(path)
        ago = timedelta(minutes=1) + trust_in(self._store).token_overrun
        expires = clock.seconds() - ago.total_seconds()
        expired = "Bearer " + self._driver.session.signer().token(self._store, "delete", [path], expires)
        await self._driver.session.call(self._store, "DELETE", url_of(self._store, path), {"Authorization": expired})
        problem = f"A token that expired {format_duration(ago)} ago deleted a file: check the store's clock and kind."
        await self._expect_kept(path, problem)

    async def unsigned_looks(self) -> None:
        """That client asks for the root with no token whenever it connects, which is several times for each file."""
        for _ in range(2):  # One refusal may be of mere load.
            await self._driver.exists(self._store, self._path)  # It sits out a block.
            if TOO_MANY not in [await self._unsigned_status() for _ in range(_UNSIGNED_LOOKS)]:
                return
        raise Wrong(
            "The store blocks an address after a few requests with no token, and Rucio's client sends such requests. "
            "At dCache, raise webdav.limits.error.max-allowed."
        )

    async def _unsigned_status(self) -> int:
        session, url = self._driver.session, self._store.url
        try:
            with await session.http.send("HEAD", url, {}, session.timeout) as reply:
                return reply.status
        except HttpError as error:
            raise no_answer(self._store, "HEAD", url, error) from None

    async def delete(self) -> None:
        for store, request, path in self._holds:
            with suppress(StorageError):  # A hold ends by itself.
                await self._driver.tape(store).release(store, request, [path])
                await self._driver.tape(store).forget(store, request)
        for store, path in self._written:
            await self._driver.delete(store, path, clock.seconds() + 600)
            if await self._driver.exists(store, path):
                raise Wrong(f"{store.name} still shows {path} after deleting it.")

    def _new_path(self, store: Store) -> str:
        self._written.append((store, f"{FOLDER}/{secrets.token_hex(8)}"))
        return self._written[-1][1]

    async def _put(self, path: str) -> None:
        await self._driver.put(self._store, path, len(self._data), self._chunks)

    async def _chunks(self) -> AsyncIterator[bytes]:
        yield self._data

    async def _status(self, method: str, url: str) -> int:
        return (await self._driver.session.call(self._store, method, url, {})).status

    async def _expect_kept(self, path: str, problem: str) -> None:
        if not await self._driver.exists(self._store, path):
            raise Wrong(problem)

    def _expect_intact(self, found: Facts | None) -> None:
        if found != self._facts:
            seen = f"{found.bytes} bytes with adler32 {found.adler32:08x}" if found else "no such file"
            raise Wrong(f"Wrote {self._facts.bytes} bytes with adler32 {self._facts.adler32:08x}, and found {seen}.")
