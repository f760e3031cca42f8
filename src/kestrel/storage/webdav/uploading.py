"""Makes a folder ready for a client's upload, at a store that needs that."""

import asyncio
import contextvars
import secrets
import time
import zlib
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

from kestrel.decisions.stores.store_habits import habits_of, needs_preparing
from kestrel.model.errors import KestrelError
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Facts
from kestrel.storage.errors import CanOverwrite, Failure, StorageError
from kestrel.storage.tokens import READ_ONLY, WRITE_ONCE, Operation, url_of
from kestrel.storage.webdav.session import refusal

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

READY_FOR = 600.0  # Seconds for which a folder is taken to stay as it was found.
_MOST_REMEMBERED = 10_000
_LAST_TIDYING = 1.0  # Seconds.


class _Preparation(NamedTuple):
    began: float
    task: asyncio.Task[None]


class UploadFolders:
    def __init__(self, driver: "WebDav") -> None:
        self._driver = driver
        self._known: dict[tuple[str, str], _Preparation] = {}
        self._tidying: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        if self._tidying:
            for task in (await asyncio.wait(self._tidying, timeout=_LAST_TIDYING))[1]:
                task.cancel()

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
                self._tidying.add(task := asyncio.create_task(self._tidy(store, path)))
                task.add_done_callback(self._tidying.discard)

    async def _tidy(self, store: Store, path: str) -> None:
        """No upload waits for this. A deletion may have to hear from every store first, and one of them may hang."""
        with suppress(StorageError, KestrelError):  # It is then dark, and goes as such.
            await self._driver.delete(store, path, clock.seconds() + 600)


async def prove_write_once(driver: "WebDav", store: Store, path: str, data: bytes = b"1") -> None:
    """Writes a new file with an uploader's token, and raises unless that can then neither delete nor replace it.

    XRootD may drop a file whose second PUT it refuses. That harms only its writer, as the path is never listed.
    """
    url, headers = url_of(store, path), _holder_of(driver, store, "create", path)
    answer = await driver.session.call(store, "PUT", url, headers, data)
    if answer.status not in (200, 201, 204):
        raise refusal(store, "PUT", url, answer)
    cure = f" Map the subject {WRITE_ONCE} to a write-once account." * habits_of(store).writes_by_modifying
    for method, body, deed in (("DELETE", None, "delete"), ("PUT", data + b"2", "overwrite")):
        answer = await driver.session.call(store, method, url, headers, body)
        found = await driver.stat(store, path)
        dropped = found is None and method == "PUT" and not habits_of(store).writes_by_modifying
        if answer.status < 300 or not (dropped or found == Facts(len(data), zlib.adler32(data))):
            message = f"An uploader's token can {deed} a file at {store.name}, so it could damage a replica.{cure}"
            raise CanOverwrite(message, store=store.id, kind=Failure.OTHER)
        if answer.status in (502, 503, 504):  # That is no refusal.
            raise refusal(store, method, url, answer)


async def prove_out_of_reach(driver: "WebDav", store: Store, listed: str, own: str, data: bytes) -> None:
    """Raises if a client's token changes the file at `listed`, which has that data. `own` is the uploader's path."""
    url, own_url = url_of(store, listed), url_of(store, own)
    writer, reader = _holder_of(driver, store, "create", own), _holder_of(driver, store, "read", listed)
    await driver.session.call(store, "PUT", own_url, writer, data + b"2")
    cure = f" Map the subject {READ_ONLY} to an account that can only read." * habits_of(store).moves_by_account
    for who, method, target, headers, body in (
        ("An uploader", "PUT", f"{url}?ofs.posc=1", writer, data + b"2"),
        ("An uploader", "MOVE", own_url, writer | {"Destination": url}, None),
        ("An uploader", "DELETE", url, writer, None),
        ("A reader", "MOVE", url, reader | {"Destination": f"{own_url}-moved"}, None),
    ):
        answer = await driver.session.call(store, method, target, headers, body)
        if await driver.stat(store, listed) != Facts(len(data), zlib.adler32(data)):
            await driver.delete(store, f"{own}-moved", clock.seconds() + 600)
            message = f"{who}'s token can change a replica at {store.name}, by a {method}.{cure * (who == 'A reader')}"
            raise CanOverwrite(message, store=store.id, kind=Failure.OTHER)
        if answer.status in (502, 503, 504):
            raise refusal(store, method, target, answer)


def _holder_of(driver: "WebDav", store: Store, operation: Operation, path: str) -> dict[str, str]:
    return {"Authorization": "Bearer " + driver.session.signer().token(store, operation, [path], clock.seconds() + 600)}
