"""Tries each operation on an S3 store, and says what is wrong."""

import os
from functools import partial
from typing import TYPE_CHECKING

from kestrel.model.stores import Seal, Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Check, Driver
from kestrel.storage.errors import CanOverwrite, Failure
from kestrel.storage.s3.calls import document
from kestrel.storage.s3.labels import adler32_in, etag_of
from kestrel.storage.s3.signing import signed_url
from kestrel.storage.tokens import url_of
from kestrel.storage.trial import ADVICE, FOLDER, Trial, Untried, Wrong, run_step

if TYPE_CHECKING:
    from kestrel.storage.s3.driver import S3

_ADVICE = ADVICE | {Failure.DENIED: "Check its keys, their region, and their rights in the bucket."}


async def check_store(driver: "S3", store: Store, peer: Store | None, drivers: Driver) -> list[Check]:
    trial = _Trial(driver, drivers, store, peer or store)
    checks = [await run_step("write", trial.write, _ADVICE)]
    if checks[0].problem:
        return checks
    steps = {"checksum": trial.checksum, "read": trial.read, "folders": trial.folders, "upload": trial.upload}
    steps |= {"copy": partial(trial.while_on_disk, trial.copy), "no versions": trial.no_versions}
    steps |= {"signatures required": trial.signatures_required}
    steps |= {"signatures expire": trial.signatures_expire, "delete": trial.delete}
    return checks + [await run_step(name, step, _ADVICE) for name, step in steps.items()]


class _Trial(Trial):
    def __init__(self, driver: "S3", drivers: Driver, store: Store, peer: Store) -> None:
        super().__init__(drivers, store, peer)
        self._driver, self._data = driver, os.urandom(4096)

    async def write(self) -> None:
        if not await self._driver.has_folder(self._store, ""):
            raise Wrong("The store has no such bucket. Its URL must be https://HOST/BUCKET/, or a folder in that.")
        self._path = await self._put()

    async def checksum(self) -> None:
        driver, store = self._driver, self._store
        head = await driver.calls.send(store, "HEAD", self._path)
        if head.header("etag").strip('"') != etag_of([self._sums.md5 or b""]):
            raise Wrong("Its ETags are not MD5s, so it cannot verify a copy. Some kinds of encryption cause that.")
        if adler32_in(head.header, self._sums.size) is None:
            raise Wrong("It does not keep an object's metadata.")
        write = await driver.writes.begin(store, self._new_path(store), self._sums)
        await driver.calls.send(store, "PUT", write.path, write.part(1), body=self._data[::-1])
        if await driver.writes.complete(store, write, [(self._sums.md5 or b"").hex()], self._sums.size):
            raise Wrong("It completes a write whose bytes have another MD5 than Kestrel names.")

    async def read(self) -> None:
        await self._expect_copy(self._path)
        if (status := await self._status("GET", self._driver.sign(self._store, "read", self._path, _soon()))) != 200:
            raise Wrong(f"The store answered {status} to a signed URL, so users cannot download.")

    async def folders(self) -> None:
        if self._path not in [
            f"{FOLDER}/{one.name}" for one in await self._driver.list_folder(self._store, FOLDER) or ()
        ]:
            raise Wrong("Its listing lacks a new object, so Kestrel could trust neither its marker nor its dumps.")

    async def upload(self) -> None:
        driver, store, final = self._driver, self._store, self._new_path(self._store)
        try:
            server = await driver.server_for_upload(store, final, self._sums)
        except CanOverwrite as refusal:
            raise Untried(f"{refusal} Until then it takes no uploads, and Kestrel carries its copies.") from None
        [(url, _)] = driver.sign_parts(store, "", self._sums.size, _soon(), server)
        if await self._status("PUT", url, self._data + b"more") < 300:
            raise Wrong("An uploader can write more bytes than its URL was signed for.")
        if (status := await self._status("PUT", url, self._data)) >= 300:
            raise Wrong(f"The store answered {status} to an upload.")
        await driver.seal(store, "", final, Seal.MOVE, server, sums=self._sums)
        await self._status("PUT", url, self._data[::-1])
        await self._expect_copy(final)

    async def no_versions(self) -> None:
        answer = await self._driver.calls.send(self._store, "GET", None, {"versioning": ""}, allow=(501,))
        if answer.status != 501 and document(self._store, answer, "VersioningConfiguration").findtext("Status"):
            raise Wrong("The bucket keeps versions, so a deletion would free no room. Use one that never had them.")

    async def signatures_required(self) -> None:
        await self._status("DELETE", url_of(self._store, path := await self._put()))
        if not await self._driver.exists(self._store, path):
            raise Wrong("Anyone can delete files at this store without a key.")

    async def signatures_expire(self) -> None:
        await self._status("DELETE", signed_url(self._store, "DELETE", path := await self._put(), clock.seconds() - 60))
        if not await self._driver.exists(self._store, path):
            raise Wrong("A request that expired a minute ago deleted a file: check the store's clock.")

    async def _status(self, method: str, url: str, body: bytes | None = None) -> int:
        return (await self._driver.calls.session.call(self._store, method, url, {}, body)).status

    async def _expect_copy(self, path: str) -> None:
        if await self._driver.read_facts(self._store, path) != self._facts:
            raise Wrong(f"It does not give back the bytes that were written at {path}.")


def _soon() -> float:
    return clock.seconds() + 600
