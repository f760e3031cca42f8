"""Tries each operation on a store, and says what is wrong."""

import os
from collections.abc import AsyncIterator, Callable
from datetime import timedelta
from functools import partial
from typing import TYPE_CHECKING

from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY
from kestrel.model.units import format_duration
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Check, Driver, Facts
from kestrel.storage.errors import TooSmall
from kestrel.storage.tape import Locality
from kestrel.storage.tokens import url_of
from kestrel.storage.trial import FOLDER, Trial, Wrong, run_step
from kestrel.storage.webdav.session import no_answer
from kestrel.storage.webdav.uploading import prove_out_of_reach, prove_write_once

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

_UNSIGNED_LOOKS = 10
_LARGEST = 256 << 20  # Bytes, of a file for a store that takes no small ones.


async def check_store(
    driver: "WebDav", store: Store, peer: Store | None = None, drivers: Driver | None = None
) -> list[Check]:
    """Writes a few small files under FOLDER and deletes them. With a peer, copies to and from it as well.

    Raises StorageError if a store is too busy for that, which is no failure.
    """
    trial = _Trial(driver, drivers or driver, store, peer or store)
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


class _Trial(Trial):
    def __init__(self, driver: "WebDav", drivers: Driver, store: Store, peer: Store) -> None:
        super().__init__(drivers, store, peer)
        self._driver = driver

    async def write(self) -> None:
        self._path, self._data = await put_large_enough(self._driver, self._store, lambda: self._new_path(self._store))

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

    async def _expect_copy(self, path: str) -> None:
        self._expect_intact(await self._driver.stat(self._store, path))

    async def no_overwriting(self) -> None:
        place = await self._driver.place_for_upload(self._store)
        await prove_write_once(self._driver, place, self._new_path(place), self._data)
        await self._driver.put(place, listed := self._new_path(place), len(self._data), self._chunks)
        await prove_out_of_reach(self._driver, place, listed, self._new_path(place), self._data)

    async def tape(self) -> None:
        if (locality := await self._locality(self._store, self._path)) in (Locality.UNAVAILABLE, Locality.LOST):
            raise Wrong(f"The tape API calls a new file {locality}: does it use the paths of the URL?")

    async def tokens_required(self) -> None:
        path = await self._put()
        await self._status("DELETE", url_of(self._store, path))
        await self._expect_kept(path, "Anyone can delete files at this store without a token.")

    async def tokens_expire(self) -> None:
        path = await self._put()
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

    async def _status(self, method: str, url: str) -> int:
        return (await self._driver.session.call(self._store, method, url, {})).status

    async def _expect_kept(self, path: str, problem: str) -> None:
        if not await self._driver.exists(self._store, path):
            raise Wrong(problem)

    def _expect_intact(self, found: Facts | None) -> None:
        if found != self._facts:
            seen = f"{found.bytes} bytes with adler32 {found.adler32:08x}" if found else "no such file"
            raise Wrong(f"Wrote {self._facts.bytes} bytes with adler32 {self._facts.adler32:08x}, and found {seen}.")
