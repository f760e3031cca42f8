"""After a restore, gives the files that are newer than the backup back to their owners, where they lie."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from uuid import UUID

from kestrel.catalogue.audit import findings
from kestrel.catalogue.grid import ledger, settings
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.restoring import newer, replaced, reprieves
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.postgres import with_database
from kestrel.model.audit import DarkState, did_in_path
from kestrel.model.errors import Duplicate, KestrelError
from kestrel.model.names import Did, replica_path
from kestrel.model.node import NodeConfig
from kestrel.model.stores import Store
from kestrel.model.units import format_duration
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.adoption import adopt


@dataclass
class Recovered:
    replicas: int = 0
    bytes: int = 0
    attached: int = 0  # Files that were put back in a dataset.
    unnamed: int = 0  # Dark files whose paths do not say what they are.
    failed: dict[str, str] = field(default_factory=dict)
    notes: list[str] = field(default_factory=list)


async def recover(config: NodeConfig, say: Callable[[str], None]) -> Recovered:
    """It makes no rule, and so no copy. A repeat does no harm."""
    context = Context("recover", config)
    try:
        if not (restores := await context.db.read(ledger.listed)):
            raise LaunchError("This catalogue has not been restored, so there is nothing to recover.")
        while left := await context.db.read(settings.old_tokens_left):
            say(f"Waiting {format_duration(left)}, until no deletion from before the restore can land ...")
            await asyncio.sleep(left.total_seconds())
        recovery = _Recovery(context, restores[-1], await context.db.read(newer.account_ids))
        try:
            async with replaced.opened(with_database(config.database_url, restores[-1].replaced)) as old:
                await old.bring_up_to_date()
                await recovery.from_catalogue(old)
                await recovery.from_dark_files(old)
        except Unreadable as error:
            say(f"The replaced catalogue cannot be read ({error}), so only dark files are recovered.")
            await recovery.from_dark_files(None)
        return recovery.result
    finally:
        await context.close()


class _Recovery:
    def __init__(self, context: Context, restore: Restore, accounts: dict[str, int]) -> None:
        self._context, self._db, self._restore, self._accounts = context, context.db, restore, accounts
        self.result = Recovered()
        self._ownerless: set[Did] = set()

    async def from_catalogue(self, old: Replaced) -> None:
        """All replicas come before any membership, or a dataset's rule would make the copies that are there."""
        async for rows in newer.replicas(old, self._restore):
            wanted = []
            for row in rows:
                did = Did(row["scope"], row["name"])
                if owner := self._account(row["owner"], did):
                    facts = (row["bytes"], row["adler32"], row["store"], Author(owner, admin=True))
                    path = row["path"] or replica_path(*did, row["file"], row["incarnation"])
                    wanted.append(Existing(Upload(did, *facts, md5=row["md5"], guid=row["guid"]), path))
            await self._register(wanted)
        async for dataset, owner_name, files in newer.memberships(old, self._restore):
            if owner := self._account(owner_name, dataset):
                try:
                    self.result.attached += await self._db.run(
                        partial(newer.fill, dataset=dataset, owner=owner, files=files)
                    )
                except KestrelError as refusal:
                    self.result.failed[str(dataset)] = refusal.message
        # A file comes back without its own rules, which may be all that kept it from its dataset's erasure.
        self.result.notes += await reprieves.keep_saved(self._db, old, self._restore)

    async def from_dark_files(self, old: Replaced | None) -> None:
        """Only a path says whose such a file is, so it goes to the owner of its scope."""
        for store in list(self._db.grid.stores.values()):
            for state in (DarkState.SUSPECTED, DarkState.CONFIRMED, DarkState.HELD, DarkState.CONDEMNED):
                async for page in findings.pages(self._db, findings.dark_page, UUID(int=0), store.id, state):
                    await self._register_dark(store, [file.path for file in page], old)

    async def _register_dark(self, store: Store, paths: list[str], old: Replaced | None) -> None:
        named = [one for one in await asyncio.gather(*(self._name(store, path) for path in paths)) if one]
        names = [did for did, *_ in named]
        unwanted = self._ownerless | await self._db.read(partial(newer.erased, names=names))
        if old:
            unwanted |= await old.read(partial(newer.erased, names=names))
        owners = await self._db.read(partial(dids.scope_owners, scopes=[did.scope for did in names]))
        await self._register(  # A scope that does not exist is refused by name, whoever the owner is.
            Existing(Upload(did, size, adler32, store.name, Author(owners.get(did.scope, 0), admin=True)), path)
            for did, size, adler32, path in named
            if did not in unwanted
        )

    async def _name(self, store: Store, path: str) -> tuple[Did, int, int, str] | None:
        try:
            facts = await self._context.driver.stat(store, path)
        except StorageError as error:
            self.result.failed[f"{path} at {store.name}"] = str(error)
            return None
        if facts and (did := did_in_path(path, facts.bytes, facts.adler32)):
            return did, facts.bytes, facts.adler32, path
        self.result.unnamed += bool(facts)
        return None

    def _account(self, name: str, did: Did) -> int | None:
        if name not in self._accounts:
            self._ownerless.add(did)
            self.result.failed[str(did)] = f"Its owner, {name}, is newer than the backup. Add that account again."
        return self._accounts.get(name)

    async def _register(self, wanted: Iterable[Existing]) -> None:
        by_store = defaultdict(list)
        for one in wanted:
            by_store[one.upload.store].append(one)
        for name, some in by_store.items():
            try:
                outcomes = await adopt(self._context, self._db.grid.store_named(name), some, self._db.run)
            except KestrelError as refusal:
                outcomes = [refusal] * len(some)
            for one, outcome in zip(some, outcomes, strict=True):
                if outcome is True:
                    self.result.replicas += 1
                    self.result.bytes += one.upload.bytes
                elif isinstance(outcome, KestrelError) and not isinstance(outcome, Duplicate):  # Known at that store.
                    self.result.failed[f"{one.upload.did} at {name}"] = outcome.message
