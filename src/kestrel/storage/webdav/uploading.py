"""Makes a folder ready for a client's upload, at a store that needs that."""

import asyncio
import contextvars
import secrets
import time
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

from kestrel.decisions.store_habits import habits_of, needs_preparing
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Facts
from kestrel.storage.errors import CanOverwrite, Failure, StorageError
from kestrel.storage.tokens import WRITE_ONCE, url_of
from kestrel.storage.webdav.session import refusal

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

READY_FOR = 600.0  # Seconds for which a folder is taken to stay as it was found.
_MOST_REMEMBERED = 10_000
_FIRST = Facts(1, 0x320032)  # Of b"1". EOS lets anyone who may write delete an empty file.


class _Preparation(NamedTuple):
    began: float
    task: asyncio.Task[None]


class UploadFolders:
    def __init__(self, driver: "WebDav") -> None:
        self._driver = driver
        self._known: dict[tuple[str, str], _Preparation] = {}

    async def prepare(self, store: Store, path: str) -> None:
        """No URL for writing this path may be signed unless this has returned."""
        if not needs_preparing(store):
            return
        key = store.url, path.rpartition("/")[0]
        known, now = self._known.get(key), time.monotonic()
        if not known or now - known.began > READY_FOR or (known.task.done() and known.task.exception()):
            if len(self._known) >= _MOST_REMEMBERED:
                self._known.clear()
            task = asyncio.create_task(self._prepare(store, key[1]), context=contextvars.Context())
            known = self._known[key] = _Preparation(now, task)
        await asyncio.shield(known.task)

    async def _prepare(self, store: Store, folder: str) -> None:
        await self._driver.make_folder(store, folder)
        if habits_of(store).writes_by_modifying:  # Access lists are set folder by folder.
            path = f"{folder}/.kestrel-trial-{secrets.token_hex(8)}"
            try:
                await prove_write_once(self._driver, store, path)
            finally:
                with suppress(StorageError):  # It is then dark, and goes as such.
                    await self._driver.delete(store, path, clock.seconds() + 600)


async def prove_write_once(driver: "WebDav", store: Store, path: str) -> None:
    """Writes a new file with an uploader's token, and raises unless that can then neither replace nor delete it."""
    url = url_of(store, path)
    headers = {
        "Authorization": "Bearer " + driver.session.signer().token(store, "create", [path], clock.seconds() + 600)
    }
    answer = await driver.session.call(store, "PUT", url, headers, b"1")
    if answer.status not in (200, 201, 204):
        raise refusal(store, "PUT", url, answer)
    for method, body, deed in (("PUT", b"22", "overwrite"), ("DELETE", None, "delete")):
        answer = await driver.session.call(store, method, url, headers, body)
        if answer.status < 300 or await driver.stat(store, path) != _FIRST:
            cure = f" Map the subject {WRITE_ONCE} to a write-once account." * habits_of(store).writes_by_modifying
            message = f"An uploader's token can {deed} a file at {store.name}, so it could damage a replica.{cure}"
            raise CanOverwrite(message, store=store.id, kind=Failure.OTHER)
        if answer.status in (502, 503, 504):  # That is no refusal.
            raise refusal(store, method, url, answer)
