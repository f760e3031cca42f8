"""Asks a store about its dark files, and deletes those that are condemned."""

import asyncio
from collections.abc import Awaitable
from functools import partial
from uuid import UUID

from kestrel.catalogue.audit import dark, dark_verdicts
from kestrel.catalogue.audit.dark import Change, DarkFile
from kestrel.catalogue.audit.dark_verdicts import Sighting, Warrant
from kestrel.catalogue.copies.twins import Doomed
from kestrel.catalogue.db.database import T, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.audit import DarkState
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.names import is_own_path
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Node
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.last_look import Enclaves, Fate, Judged, LastLook

PROBING_REST = 1.0  # Seconds. Another cell's last probe does not wake this one's auditors.
PAGES_AT_ONCE = 4  # So that the store has work while others wait for the catalogue.
_AFTER = {
    Fate.GONE: DarkState.DELETED,
    Fate.NOT_FOUND: DarkState.SUSPECTED,
    Fate.CHANGED: DarkState.SUSPECTED,
    Fate.LEFT: DarkState.HELD,
}


async def clean(context: Context, store: Store) -> None:
    if store.in_downtime(await context.db.read(Tx.now)):
        raise UnsupportedOperation(f"{store.name} is in downtime.")
    cleaner = Cleaner(context, store)
    if context.db.grid.cells and not all(await cleaner.ask_cells(partial(dark.is_probed, store=store.id))):
        return await asyncio.sleep(PROBING_REST)
    await cleaner.go_through(DarkState.SIGHTED)
    await context.db.run(lambda tx: dark.review(tx, store.id), long=True)
    if store.can_delete and not context.db.grid[DELETION_PAUSED]:
        await cleaner.go_through(DarkState.DELETING)
        await cleaner.go_through(DarkState.CONDEMNED)
    if cleaner.failure:
        raise cleaner.failure


class Cleaner:
    def __init__(self, context: Context, store: Store) -> None:
        self._db, self._driver, self._store = context.db, context.driver, store
        self._last_look, self._enclaves = LastLook(context), Enclaves(context.driver, store)
        self.failure: StorageError | None = None

    async def ask_cells(self, work: Work[T]) -> list[T]:
        return list((await self._db.everywhere(lambda cell: cell.read(work))).values())

    async def go_through(self, state: DarkState) -> None:
        """A file that the store refuses holds up no other. A store that does not answer ends the pass."""
        after, pages = UUID(int=0), set[asyncio.Task[None]]()
        try:
            while page := await self._db.read(partial(dark.page, store=self._store.id, state=state, after=after)):
                pages.add(asyncio.create_task(self._deal_with(page)))
                await self._until_fewer(pages, PAGES_AT_ONCE)
                after = page[-1].key
            await self._until_fewer(pages, 1)
        except Exception:
            await asyncio.gather(*pages, return_exceptions=True)  # What they have deleted is to go on record.
            raise
        finally:
            for unfinished in pages:
                unfinished.cancel()

    async def _until_fewer(self, pages: set[asyncio.Task[None]], than: int) -> None:
        while len(pages) >= than:
            done, _ = await asyncio.wait(pages, return_when=asyncio.FIRST_COMPLETED)
            pages.remove(page := done.pop())
            page.result()
            if self.failure and self.failure.kind in (Failure.UNREACHABLE, Failure.TIMEOUT):
                raise self.failure

    async def _deal_with(self, page: list[DarkFile]) -> None:
        sightings = await asyncio.gather(*(self._noting_failure(file, self._look_at(file)) for file in page))
        if unfound := [one.file for one in sightings if one.bytes is None and not one.error]:
            await self._driver.require_mount(self._store)
            sightings = [one for one in sightings if one.bytes is not None or one.error]
            sightings += await asyncio.gather(*(self._noting_failure(file, self._look_again(file)) for file in unfound))
        present = [one for one in sightings if one.bytes is not None]
        originals = await self.ask_cells(lambda tx: dark_verdicts.originals(tx, present))
        alike = set[str]().union(*originals)
        sightings = [one for one in sightings if one.bytes is None]
        sightings += await asyncio.gather(
            *(self._noting_failure(one.file, self._weigh(one, one.file.path in alike)) for one in present)
        )
        warrant = await self._db.run(partial(self._decide, sightings))
        if warrant.files:
            seen = {one.file.key: one for one in sightings}
            ends = (
                self._delete(seen[one.key]._replace(file=one), warrant.expires.timestamp()) for one in warrant.files
            )
            await self._db.run(partial(self._record, await asyncio.gather(*ends)))

    async def _decide(self, sightings: list[Sighting], tx: Tx) -> Warrant:
        await stores.keep(tx, self._store)
        return await dark_verdicts.decide(tx, self._store.id, sightings)

    async def _look_at(self, file: DarkFile) -> Sighting:
        """A folder is no file: deleting one could take all that is in it."""
        node = await self._driver.describe(self._store, file.path)
        return Sighting(file, node.bytes, node.modified) if node else Sighting(file)

    async def _look_again(self, file: DarkFile) -> Sighting:
        """The mount may have come back only just now."""
        async with self._driver.mounted(self._store):
            return await self._look_at(file)

    async def _weigh(self, sighting: Sighting, may_be_a_copy: bool) -> Sighting:
        """What is in doubt is held before its path is claimed, so that it can still be registered."""
        file = sighting.file
        may_be_ours = file.state is not DarkState.SIGHTED and not self._store.exclusive and is_own_path(file.path)
        sighting = await self._sum(sighting) if may_be_a_copy or may_be_ours else sighting
        if sighting.bytes is None or sighting.file.state is DarkState.SIGHTED:
            return sighting
        doubt, adler32 = await self._last_look.shared(self._doomed(sighting))
        return sighting._replace(adler32=adler32, doubt=doubt or await self._enclaves.around(sighting.file.path))

    def _doomed(self, one: Sighting) -> Doomed:
        return Doomed(self._store.id, one.file.path, one.bytes or 0, one.adler32, unapproved=not one.file.approved_at)

    async def _sum(self, sighting: Sighting) -> Sighting:
        async with self._driver.mounted(self._store):
            facts = await self._driver.facts_of_stranger(self._store, sighting.file.path, sighting.bytes)
        return sighting._replace(bytes=facts.bytes, adler32=facts.adler32) if facts else Sighting(sighting.file)

    async def _delete(self, one: Sighting, expires: float) -> Change:
        judged = Judged(self._doomed(one)._replace(approved=True), ours=False, seen=Node(one.bytes, one.modified))
        try:
            fate, why = await self._last_look.delete(judged, expires)
        except StorageError as error:
            self.failure = error
            return Change(one.file, DarkState.DELETING, note=str(error))
        return Change(one.file, _AFTER[fate], note=why or None, afresh=fate is Fate.CHANGED)

    async def _noting_failure(self, file: DarkFile, asking: Awaitable[Sighting]) -> Sighting:
        try:
            return await asking
        except StorageError as error:
            self.failure = error
            return Sighting(file, error=str(error))

    async def _record(self, ends: list[Change], tx: Tx) -> None:
        unchanged = await dark.hold(tx, self._store.id, [end.file for end in ends])
        await dark.change(tx, self._store.id, [end for end in ends if end.file in unchanged])
