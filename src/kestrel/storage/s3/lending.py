"""Finds by trial how a URL for writing must be signed at a store, so that its bearer cannot copy other objects."""

import asyncio
import secrets
import time
from collections import defaultdict
from contextlib import suppress
from math import inf

from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.errors import CanOverwrite, Failure, StorageError
from kestrel.storage.s3.calls import Calls, refusal
from kestrel.storage.s3.signing import COPY_SOURCE, Ban, Fields, as_source
from kestrel.storage.s3.writes import Write, Writes
from kestrel.storage.trial import FOLDER
from kestrel.storage.webdav.session import Answer

BANS = list(Ban)  # In the order of trying.
GOOD_FOR = 3600.0  # Seconds. The server may be replaced by another version.


class Lending:
    def __init__(self, calls: Calls, writes: Writes) -> None:
        self._calls, self._writes = calls, writes
        self._found: dict[str, tuple[Ban, float]] = {}
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._failures: dict[str, StorageError] = {}

    async def ban_at(self, store: Store) -> Ban:
        """Raises `CanOverwrite` if there is none. Those who wait for a trial share its failure."""
        earlier = self._failures.get(store.url)
        async with self._turns[store.url]:
            if (failure := self._failures.get(store.url)) and failure is not earlier:
                raise failure
            ban, at = self._found.get(store.url, (Ban.IMPLIED, -inf))
            if time.monotonic() - at > GOOD_FOR:
                try:
                    self._found[store.url] = (ban := await self._try(store)), time.monotonic()
                except StorageError as error:
                    self._failures[store.url] = error
                    raise
            return ban

    async def _try(self, store: Store) -> Ban:
        source = f"{FOLDER}/{secrets.token_hex(8)}"
        write = await self._writes.begin(store, f"{source}-copy", None)
        try:
            await self._calls.send(store, "PUT", source, body=b"1")
            for lent in (write._replace(ban=ban) for ban in BANS):
                if (await self._put(store, lent, {}, b"2")).status == 200:
                    copying = await self._put(store, lent, {COPY_SOURCE: as_source(store, source)}, b"")
                    if b"CopyPartResult" not in copying.body:
                        return lent.ban
        finally:
            with suppress(StorageError):
                await self._writes.abort(store, write)
                await self._calls.send(store, "DELETE", source)
        message = (
            f"At {store.name}, no URL for an upload both works and refuses the header {COPY_SOURCE}, "
            "by which it would reach other objects. Its server needs a newer version."
        )
        raise CanOverwrite(message, store=None, kind=Failure.OTHER)

    async def _put(self, store: Store, write: Write, headers: Fields, body: bytes) -> Answer:
        url = write.url(store, 1, len(body), clock.seconds() + 600)
        answer = await self._calls.session.call(store, "PUT", url, headers, body)
        if answer.status not in (200, 400, 401, 403, 501):  # That is no refusal.
            raise refusal(store, "PUT", write.path, answer)
        return answer
