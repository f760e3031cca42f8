"""What the tests of all kinds of store share: a step's outcome, the copies with a peer, and clearing up."""

import asyncio
import hashlib
import secrets
import time
import zlib
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import suppress

from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Check, Driver, Facts, Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality, Tape

FOLDER = ".kestrel-test"  # No scope starts with a dot.
_REWRITES = 5
_HOLD = 600  # Seconds for which a tape is asked to keep a file on disk.
_STAGING = 30.0  # Seconds that one test waits for that, in all.
ADVICE = {
    Failure.UNREACHABLE: "Check the URL, the firewall, and that the store's certificate names its host and is trusted.",
    Failure.TIMEOUT: "Check that the store is running and not overloaded.",
    Failure.DENIED: "Check its kind and token base, and that it trusts Kestrel's issuer with its URL as audience.",
    Failure.MISSING: "Check that the URL's path exists at the store and is mounted.",
    Failure.FULL: "Make room at the store.",
}


class Wrong(Exception):
    pass


class Untried(Exception):
    """The step could not be tried, which is nothing against the store."""


async def run_step(name: str, step: Callable[[], Awaitable[None]], advice: Mapping[Failure, str] = ADVICE) -> Check:
    try:
        await step()
    except StorageError as error:
        if error.kind is Failure.BUSY:
            raise
        return Check(name, f"{error} {advice.get(error.kind, '')}".strip())
    except Wrong as error:
        return Check(name, str(error))
    except Untried as why:
        return Check(name, None, str(why))
    return Check(name, None)


class Trial(ABC):
    def __init__(self, drivers: Driver, store: Store, peer: Store) -> None:
        """`drivers` serves both stores."""
        self._drivers, self._store, self._peer = drivers, store, peer
        self._written: list[tuple[Store, str]] = []
        self._path, self._data = "", b""
        self._peers_copy = ""
        self._holding = False  # A tape has been quicker than a step.
        self._holds: list[tuple[Store, str, str]] = []  # With the request and the path.
        self._staging_left = _STAGING
        self._staging: set[str] = set()  # The paths whose recall was still under way when that time ran out.

    @abstractmethod
    async def write(self) -> None:
        """Puts `_data` at a new `_path`."""

    @abstractmethod
    async def _expect_copy(self, path: str) -> None: ...

    @property
    def _facts(self) -> Facts:
        return Facts(len(self._data), zlib.adler32(self._data))

    @property
    def _sums(self) -> Sums:
        return Sums(*self._facts, hashlib.md5(self._data, usedforsecurity=False).digest())

    async def while_on_disk(self, step: Callable[[], Awaitable[None]]) -> None:
        """For a step that reads the file. A tape may have archived it by then, so it is written anew, and held."""
        for rewrites in range(_REWRITES, -1, -1):
            try:
                return await step()
            except (StorageError, Wrong):
                places = (self._store, self._path), (self._peer, self._peers_copy)
                gone = [(store, path) for store, path in places if await self._has_left_buffer(store, path)]
                if slow := [store.name for store, path in gone if path in self._staging]:
                    raise Untried(f"{slow[0]} archived the file at once, and is still recalling it.") from None
                if not (gone and rewrites):
                    raise
            self._holding, self._peers_copy = True, ""
            await self.write()
            await self._hold(self._store, self._path)

    async def _has_left_buffer(self, store: Store, path: str) -> bool:
        with suppress(StorageError):
            return store.tape and bool(path) and await self._locality(store, path) is Locality.TAPE
        return False

    def _tape(self, store: Store) -> Tape:
        if not (tape := self._drivers.tape(store)):
            raise StorageError(f"A store of {store.name}'s kind has no tape.", store=store.id, kind=Failure.OTHER)
        return tape

    async def _locality(self, store: Store, path: str) -> Locality:
        return (await self._tape(store).localities(store, [path]))[path]

    async def _hold(self, store: Store, path: str) -> None:
        """Stages a file that has just been written. If that fails, the step may still be quick enough."""
        if not (self._holding and store.tape):
            return
        tape, until = self._tape(store), time.monotonic() + self._staging_left
        with suppress(StorageError):
            self._holds.append((store, request := await tape.stage(store, [path], _HOLD), path))
            while recall := (await tape.poll(store, request) or {}).get(path):
                if recall.on_disk or recall.error:
                    break
                if time.monotonic() >= until:
                    self._staging.add(path)
                    break
                await asyncio.sleep(0.2)
        self._staging_left = until - time.monotonic()

    async def copy(self) -> None:
        there, back = self._new_path(self._peer), self._new_path(self._store)
        await self._drivers.copy(self._store, self._path, self._peer, there, sums=self._sums)
        self._peers_copy = there
        await self._hold(self._peer, there)
        await self._drivers.copy(self._peer, there, self._store, back, sums=self._sums)
        await self._expect_copy(back)

    async def delete(self) -> None:
        """A store that fails keeps no files at the other."""
        for store, request, path in self._holds:
            with suppress(StorageError):  # A hold ends by itself.
                await self._tape(store).release(store, request, [path])
                await self._tape(store).forget(store, request)
        failures: dict[int, StorageError | Wrong] = {}
        for store, path in self._written:
            try:
                if store.id not in failures:
                    await self._delete(store, path)
            except (StorageError, Wrong) as failure:
                failures[store.id] = failure
        if failures:
            raise next(iter(failures.values()))

    async def _delete(self, store: Store, path: str) -> None:
        await self._drivers.delete(store, path, clock.seconds() + 600)
        if await self._drivers.exists(store, path):
            raise Wrong(f"{store.name} still shows {path} after deleting it.")

    def _new_path(self, store: Store) -> str:
        self._written.append((store, f"{FOLDER}/{secrets.token_hex(8)}"))
        return self._written[-1][1]

    async def _put(self) -> str:
        await self._drivers.put(self._store, path := self._new_path(self._store), len(self._data), self._chunks)
        return path

    async def _chunks(self) -> AsyncIterator[bytes]:
        yield self._data
