"""Finds out whether a move shuts an upload's writer out at a store, and whether the store can be made to sync."""

import asyncio
import os
import re
import secrets
import time
import zlib
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import TYPE_CHECKING

from kestrel.decisions.stores.store_habits import habits_of, is_redirector
from kestrel.model.byte_scale import scaled
from kestrel.model.stores import Abilities, Store, Sync
from kestrel.net.clock import clock
from kestrel.storage.driver import UNSUMMED, Checked, Facts
from kestrel.storage.errors import Failure, Spoilt, StillOpen, StorageError
from kestrel.storage.tokens import url_of
from kestrel.storage.trial import FOLDER
from kestrel.storage.webdav.redirectors import at_server
from kestrel.storage.webdav.sealing import Checking, move
from kestrel.storage.webdav.selftest import put_large_enough
from kestrel.storage.webdav.session import time_to_drain

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav

HELD_BACK_FOR = 1.5  # Seconds, and ten times what a closed file takes. A check that hangs so long has not passed.
_HALF = scaled(3 << 20)  # Bytes of the held write, at least. XRootD keeps 1 MiB in its buffer.
_SHOWN_WITHIN = 3.0  # Seconds.
_OPENS_FIRST = (5, 7, 3)  # Before this version, XRootD sums a file and only then waits for its writer.
_LEFT_AFTER = 1800  # Seconds.
_DATED = re.compile(r"(\d{1,12})-[0-9a-f]{16}")
_VERSION = re.compile(r"XrootD/v?(\d+)\.(\d+)\.(\d+)", re.IGNORECASE)


class _Unsafe(Exception):
    pass


async def abilities_of(driver: "WebDav", store: Store) -> Abilities:
    """Raises if the store, or each of its data servers, fails in a way that says nothing of moves."""
    roots = sorted(url.removesuffix(store.marker or "") for url in store.marked_at if url not in store.unmarked)
    roots = (roots or [await driver.server_for_upload(store)]) if is_redirector(store) else [""]
    trials = {root: _Trial(driver, at_server(store, root)) for root in roots}
    errors = await asyncio.gather(*(trial.run() for trial in trials.values()))
    if not (done := {root: trials[root] for root, error in zip(roots, errors, strict=True) if not error}):
        raise next(filter(None, errors))
    safe = [root for root, trial in done.items() if not trial.problem]
    problem = next((f"{root} {trial.problem}".strip() for root, trial in done.items() if trial.problem), None)
    syncs, on_request = all(one.syncs for one in done.values()), all(one.syncs_on_request for one in done.values())
    sync_problem = next(filter(None, (trial.sync_problem for trial in done.values())), None)
    return Abilities(bool(safe), tuple(filter(None, safe)), problem, syncs, on_request, sync_problem)


class _Trial:
    def __init__(self, driver: "WebDav", store: Store) -> None:
        self.problem: str | None = None
        self.syncs = self.syncs_on_request = False
        self.sync_problem: str | None = None
        self._driver, self._store = driver, store
        self._paths: list[str] = []

    async def run(self) -> StorageError | None:
        try:
            await self._try()
        except _Unsafe as why:
            self.problem = str(why)
        except StorageError as error:
            return error
        finally:
            for path in (*self._paths, *await self._left_over()):
                with suppress(StorageError):
                    await self._driver.delete(self._store, path, clock.seconds() + 600)
        return None

    async def _left_over(self) -> list[str]:
        """By trials that were killed. No audit looks into this folder."""
        with suppress(StorageError):
            names = (entry.name for entry in await self._driver.list_folder(self._store, FOLDER) or ())
            dated = (found for name in names if (found := _DATED.fullmatch(name)))
            return [f"{FOLDER}/{found[0]}" for found in dated if int(found[1]) < clock.seconds() - _LEFT_AFTER]
        return []

    async def _try(self) -> None:
        first, data = await put_large_enough(self._driver, self._store, self._new_path)
        facts, final = Facts(len(data), zlib.adler32(data)), self._new_path()
        self.syncs = (await self._require_intact(first, facts)).synced
        if habits_of(self._store).speaks_root and not self._store.tape and self._store.sync is not Sync.OFF:
            await self._sync(first, facts)
        status = await move(self._driver.session, self._store, first, final)
        if status >= 300 or await self._driver.exists(self._store, first):
            raise _Unsafe(f"It answers a MOVE with {status}, and moves nothing.")
        await self._require_intact(final, facts)
        other, _ = await put_large_enough(self._driver, self._store, self._new_path, len(data))
        await move(self._driver.session, self._store, other, final)
        began = time.monotonic()
        found = await self._check(final, facts)
        if not found or found.facts != facts or not await self._driver.exists(self._store, other):
            raise _Unsafe("A MOVE replaces a file that is there.")
        await self._hold_open(final, facts, HELD_BACK_FOR + 10 * (time.monotonic() - began))
        await self._require_opening_first()

    async def _sync(self, path: str, facts: Facts) -> None:
        """No trial can see a sync reach the disk. This shows that the server takes one, and shuts others out."""

        async def is_shut() -> bool:
            return not await self._passes(path, facts.bytes, HELD_BACK_FOR)

        try:
            try:
                self.syncs_on_request = await self._driver.sync(self._store, path, facts.bytes, is_shut)
            except Spoilt:  # A server that has answered out of turn is asked step by step from then on.
                self.syncs_on_request = await self._driver.sync(self._store, path, facts.bytes, is_shut)
        except StorageError as error:
            self.sync_problem = str(error)
            return
        if not self.syncs_on_request:
            self.sync_problem = (
                "It serves a file that is open for writing over root://, as an export with `nolock` does."
            )
        await self._require_intact(path, facts)

    async def _hold_open(self, closed: str, facts: Facts, patience: float) -> None:
        path, half, go_on = self._new_path(), os.urandom(max(_HALF, facts.bytes)), asyncio.Event()

        async def chunks() -> AsyncIterator[bytes]:
            yield half
            await go_on.wait()
            yield half

        size = 2 * len(half)
        writing = asyncio.create_task(self._driver.put(self._store, path, size, chunks, patience=time_to_drain(size)))
        try:
            await self._wait_until_shown(path)
            await move(self._driver.session, self._store, path, final := self._new_path())
            node = await self._driver.describe(self._store, final)
            passed = bool(node) and await self._passes(final, node.bytes or 0 if node else 0, patience)
            shown = node or await self._driver.exists(self._store, path)  # Then it was not moved, which is safe too.
            async with asyncio.timeout(patience):  # Else it was only slow.
                await self._require_intact(closed, facts)
        except TimeoutError:
            raise StorageError(f"{self._store.name} is too slow.", store=self._store.id, kind=Failure.BUSY) from None
        finally:
            go_on.set()
            await asyncio.wait([writing])
            error = writing.exception()
        if passed:
            raise _Unsafe(
                "It serves a file that is still being written. For XRootD, see `ofs.persist` in docs/storage.md."
            )
        if error and not node:
            raise error
        if error or not shown:
            raise _Unsafe(f"A write could not be held open and moved, so nothing is proved. {error or ''}".strip())

    async def _wait_until_shown(self, path: str) -> None:
        """With some bytes. A store that has a database of names shows none until the end."""
        until = time.monotonic() + _SHOWN_WITHIN
        while time.monotonic() < until and not (
            (node := await self._driver.describe(self._store, path)) and node.bytes
        ):
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.2)

    async def _passes(self, path: str, size: int, patience: float) -> bool:
        """In either way of checking it."""

        async def passes(whole: bool) -> bool:
            try:
                async with asyncio.timeout(patience):
                    found = await Checking(self._driver, self._store, path, size, None).run(whole=whole)
            except (TimeoutError, StillOpen):
                return False
            except StorageError as error:
                if error.kind is not Failure.OTHER:
                    raise
                return False
            return found is not None and found.facts.adler32 != UNSUMMED

        return any(await asyncio.gather(passes(False), passes(True)))

    async def _require_opening_first(self) -> None:
        session = self._driver.session
        headers = {"Authorization": session.store_wide(self._store, "read"), "Depth": "0"}
        answer = await session.call(self._store, "PROPFIND", url_of(self._store, FOLDER), headers)
        if (version := _VERSION.search(answer.header("server"))) and tuple(map(int, version.groups())) < _OPENS_FIRST:
            raise _Unsafe("XRootD before 5.7.3 can give the checksum that a file had while it was being written.")

    async def _check(self, path: str, facts: Facts) -> Checked | None:
        return await Checking(self._driver, self._store, path, *facts).run()

    async def _require_intact(self, path: str, facts: Facts) -> Checked:
        if not (found := await self._check(path, facts)) or found.facts != facts:
            message = f"{self._store.name} does not show a file as it was written."
            raise StorageError(message, store=self._store.id, kind=Failure.OTHER)
        return found

    def _new_path(self) -> str:
        self._paths.append(f"{FOLDER}/{int(clock.seconds())}-{secrets.token_hex(8)}")
        return self._paths[-1]
