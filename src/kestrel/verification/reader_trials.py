"""Tries each reader on fresh random bytes, whose sums it can know only by reading. None is used until it passes."""

import asyncio
import hashlib
import logging
import os
import secrets
import time
import zlib
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.model.byte_scale import scaled
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.runner.readers import NoAnswer
from kestrel.storage.driver import Sums
from kestrel.storage.errors import StorageError, TooSmall
from kestrel.storage.trial import FOLDER

log = logging.getLogger(__name__)

AGAIN_AFTER, LOOK_EVERY, FIRST_RETRY = 3600.0, 60.0, 1.0  # Seconds. Between trials it is only asked if it is alive.
SIZE = scaled(2_000_000)
AT_ONCE = 16
UNTRIABLE = "it must also read a disk store at which Kestrel can write and delete, to be tried there"


class ReaderTrials:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._passed_at: dict[tuple[str, str], float] = {}  # By store's and reader's URL, like the next.
        self._due: dict[tuple[str, str], tuple[float, float]] = {}  # The next look, and the rest before it.

    async def step(self) -> None:
        known, now = self._context.db.grid.stores.values(), time.monotonic()
        pairs = [(store, url) for store in known for url in store.readers if store.in_use]
        self._due = {key: self._due[key] for store, url in pairs if (key := (store.url, url)) in self._due}
        due = [(store, url) for store, url in pairs if self._due.get((store.url, url), (0, 0))[0] <= now]
        due = [(store, url) for store, url in due if _takes_trials(store) and not store.sick][:AT_ONCE]
        await asyncio.gather(*(self._look(*pair) for pair in due))
        for store, url in pairs:
            if not _takes_trials(store):
                others = [one.reader_tests.get(url) for one, its in pairs if its == url and _takes_trials(one)]
                if None not in others:
                    await self._note(store, url, max(map(str, others), default=UNTRIABLE))

    async def _look(self, store: Store, url: str) -> None:
        key, problem = (store.url, url), None
        try:
            await self._context.readers.require_alive(url)
            if (
                url not in store.sound_readers
                or time.monotonic() - self._passed_at.get(key, -AGAIN_AFTER) >= AGAIN_AFTER
            ):
                await self._try(store, url)
                self._passed_at[key] = time.monotonic()
            problem = ""
        except NoAnswer as error:
            problem = str(error)
        except StorageError as error:  # Which says nothing of the reader.
            log.info("the reader %s could not be tried at %s: %s", url, store.name, error)
        earlier = self._due.get(key, (0, LOOK_EVERY))[1]
        first = earlier == LOOK_EVERY and store.reader_tests.get(url) in (None, "")
        rest = LOOK_EVERY if problem == "" else FIRST_RETRY if first else min(2 * earlier, LOOK_EVERY - 1)
        self._due[key] = time.monotonic() + rest, rest
        if problem is not None:
            await self._note(store, url, problem)

    async def _note(self, store: Store, url: str, problem: str) -> None:
        if store.reader_tests.get(url) != problem:
            await grid_changes.note(
                self._context.db, partial(stores.note_reader, tried=store, url=url, problem=problem)
            )

    async def _try(self, store: Store, url: str) -> None:
        try:
            await self._try_on(store, url, os.urandom(int(SIZE)))
        except TooSmall as refusal:
            await self._try_on(store, url, os.urandom(refusal.least))

    async def _try_on(self, store: Store, url: str, data: bytes) -> None:
        async def chunks() -> AsyncIterator[bytes]:
            yield data

        driver, path = self._context.driver, f"{FOLDER}/{int(clock.seconds())}-{secrets.token_hex(8)}"
        await driver.require_mount(store)
        try:
            await driver.put(store, path, len(data), chunks)
            found = await self._context.readers.ask(url, store, path, len(data), md5=True)
        finally:
            with suppress(StorageError):
                await driver.delete(store, path, clock.seconds() + 600)
        if found != Sums(len(data), zlib.adler32(data), hashlib.md5(data, usedforsecurity=False).digest()):
            raise NoAnswer("it gave wrong sums for a file of random bytes")


def _takes_trials(store: Store) -> bool:
    return store.can_write and store.can_delete and not (store.tape or store.draining or store.awaits_marker)
