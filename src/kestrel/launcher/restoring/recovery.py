"""After a restore, gives the files that are newer than the backup back to their owners, where they lie."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Container, Iterable
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field, replace
from functools import cache, partial
from itertools import compress
from uuid import UUID

from asyncpg import InvalidCatalogNameError

from kestrel.catalogue.audit import dumps, findings
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger, settings
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.restoring import differences, newer, refilling, reprieves, successors, witnesses
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.catalogue.restoring.successors import Succession
from kestrel.catalogue.restoring.witnesses import Witnesses
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.launcher.database.one_primary import one_primary
from kestrel.launcher.database.postgres import with_database
from kestrel.launcher.errors import LaunchError
from kestrel.model.audit import DarkState, did_in_path
from kestrel.model.cells import home_of
from kestrel.model.errors import Duplicate, FileConsistencyMismatch, KestrelError, ReplicaNotFound, ServiceUnavailable
from kestrel.model.files import File, ReplicaState
from kestrel.model.names import Did, incarnation_of, replica_path
from kestrel.model.node import NodeConfig
from kestrel.model.settings import AUDIT_GRACE
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.model.units import format_duration
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification import dead_tries
from kestrel.verification.adoption import adopt
from kestrel.verification.checks import fault_of
from kestrel.verification.looks import MAY_BE_AWAY
from kestrel.verification.sealing import Sealer

Pairs = list[tuple[int, int]]  # Files and stores.
_ONLY_DARK = "so only dark files come back"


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
        ledgers = await context.db.everywhere(lambda db: db.read(ledger.listed))
        if not any(ledgers.values()):
            raise LaunchError("This catalogue has not been restored, so there is nothing to recover.")
        while left := await context.db.read(settings.old_tokens_left):
            say(f"Waiting {format_duration(left)}, until no deletion from before the restore can land ...")
            await asyncio.sleep(left.total_seconds())
        recovery, cells = _Recovery(context, await context.db.read(newer.account_ids)), list[Witnesses]()
        async with AsyncExitStack() as stack:
            for cell in filter(ledgers.get, ledgers):
                url = context.db.grid.cells[cell].url(config.database_url) if cell else config.database_url
                chosen = await stack.enter_async_context(one_primary(url, "It is safe to try again."))
                called = witnesses.called(partial(with_database, chosen.url(url)), ledgers[cell])
                cells.append(await stack.enter_async_context(called))
            await recovery.from_catalogues(cells)
            unjudged = await context.db.read(dumps.unjudged_since_restore)
            await recovery.from_dark_files(cells)
        for old in cells:
            for one, error in old.unreadable.items():
                dropped = isinstance(error.__cause__, InvalidCatalogNameError)  # As the manual says, once recovered.
                missing = one.replaced.endswith(ledger.MISSING)
                if one is old.restore or not (dropped or missing):
                    fate = "is gone" if missing else f"{one.replaced} cannot be read ({error})"
                    say(f"The replaced catalogue {fate}, {_ONLY_DARK}.")
        if unjudged and any(old.has_gaps for old in cells):
            recovery.result.notes.append(
                f"Files that no catalogue here knows are found only by an audit, and none has ended since the restore "
                f"at {', '.join(unjudged)}. Run `kestrel audit collect STORE`, and repeat this once that dump is "
                f"judged, which is {format_duration(context.db.grid[AUDIT_GRACE])} later ({AUDIT_GRACE.key})."
            )
        return recovery.result
    finally:
        await context.close()


def _does_no_harm(refusal: KestrelError, file: File, path: str) -> bool:
    """For a path that is accounted for. An open upload stands for it only if the bytes are there."""
    if isinstance(refusal, ReplicaNotFound):
        return bool(file.available or path in map(file.path, file.replicas))
    return isinstance(refusal, Duplicate)


class _Recovery:
    def __init__(self, context: Context, accounts: dict[str, int]) -> None:
        self._context, self._db, self._accounts = context, context.db, accounts
        self._sealer = cache(lambda cell: Sealer(context.at(cell)))
        self.result = Recovered()
        self._ownerless: set[Did] = set()
        self._writable: set[str] = set()  # Paths that a client can still change.
        self._unfinished = 0
        self._storeless: list[Existing] = []  # At stores that this catalogue lacks.
        self._unshown: Pairs = []  # Yet to be probed.
        self._left_out, self._spared = Counter[Did](), Counter[Did]()
        self._gathered = Counter[Did]()  # Files that only their paths have named, by the dataset that they were given.
        self._beside = Counter[tuple[Did, Did]]()  # Files, by their dataset's former name and its new one.

    async def from_catalogues(self, cells: list[Witnesses]) -> None:
        """All replicas come before any membership, or a dataset's rule would make the copies that are there.

        Datasets that are to be erased come last, when it is known which of their files another dataset keeps.
        """
        for old in cells:
            await old.each(partial(self._replicas, old))
        await self._report_storeless()
        for old in [old for old in cells if any(await old.each(partial(self._memberships, old, False)))]:
            await old.each(partial(self._memberships, old, True))
        for old in cells:
            await old.each(self._keep_monotonic)
        self.result.notes += reprieves.in_words(self._spared) + [
            f"The erasure of {dataset} was asked for since, so these files were not put back in it: {count:,}."
            for dataset, count in self._left_out.items()
        ]
        self.result.notes += [
            f"{was} is now another dataset, so these of its former files are in {name}: {count:,}. "
            "If it is meant to be the same, attach them to it."
            for (was, name), count in self._beside.items()
        ]
        if self._unfinished:
            self.result.notes.append(f"Uploads that were cut short, and must be made again: {self._unfinished:,}.")

    async def _report_storeless(self) -> None:
        """Unless their files are shown by other stores. What the backup lists may have been deleted since."""
        for start in range(0, len(self._storeless), newer.PAGE):
            listed = await newer.accounted_for(self._db, some := self._storeless[start : start + newer.PAGE])
            safe = set(compress(listed, await asyncio.gather(*map(self._is_shown, listed.values()))))
            for upload in (upload for upload, path in some if path not in safe):
                why = f"No other store shows it, and there is no store {upload.store}. Add that store again."
                self.result.failed[f"{upload.did} at {upload.store}"] = why

    async def _keep_monotonic(self, restore: Restore, catalogue: Replaced) -> None:
        """A dataset that was made again may have another home."""
        for cell in self._db.grid.cells or [0]:
            await differences.keep_monotonic(self._db.cell(cell), catalogue)

    async def _replicas(self, old: Witnesses, restore: Restore, catalogue: Replaced) -> None:
        async for rows in newer.replicas(catalogue, restore):
            ended = await self._erased([old.after(restore)], [Did(row["scope"], row["name"]) for row in rows])
            wanted, unchecked = [], set()
            for row in rows:
                did = Did(row["scope"], row["name"])
                if did in ended or not (owner := self._account(row["owner"], did)):
                    continue
                facts = (row["bytes"], row["adler32"], row["store"], Author(owner, admin=True))
                path = row["path"] or replica_path(*did, row["file"], row["incarnation"])
                if row["writable"]:
                    self._writable.add(path)
                if row["state"] == ReplicaState.UPLOADING:
                    unchecked.add(path)
                unlisted = row["state"] != ReplicaState.AVAILABLE
                upload = Upload(did, *facts, md5=row["md5"], guid=row["guid"], recovered=True, unsettled=unlisted)
                wanted.append(Existing(replace(upload, unpaid=row["unpaid"]), path))
            await self._register(wanted, unchecked)

    async def _memberships(self, old: Witnesses, threatened: bool, restore: Restore, catalogue: Replaced) -> bool:
        """Of the datasets that are to be erased, or of the others. Returns whether it has passed any over."""
        passed_over = False
        async for id_, was, owner_name, files in newer.memberships(catalogue, restore):
            succession = await successors.of(self._db, catalogue, id_, was)
            dataset, later = succession.name, old.after(restore)
            home = self._db.cell((await homes.locate(self._db, [dataset])).get(dataset, 0))
            if await home.read(partial(reprieves.is_threatened, did=dataset)) != threatened:
                passed_over = True
            elif not await self._erased([later], [dataset]) and (owner := self._account(owner_name, dataset)):
                wanted = set(files).difference(
                    *await later.ask(partial(refilling.detached, dataset=dataset, files=files))
                )
                refill = partial(refilling.refill, self._db, catalogue, old.restore, succession, owner)
                await self._put_back(succession, refill, wanted)
        return passed_over

    async def _put_back(
        self,
        succession: Succession,
        refill: Callable[[Collection[Did]], Awaitable[refilling.Refilled]],
        files: Collection[Did],
    ) -> None:
        """One that is refused keeps no other out."""
        try:
            done = await refill(files)
        except KestrelError as refusal:
            if len(files) > 1 and not isinstance(refusal, ServiceUnavailable):
                for file in sorted(files):
                    await self._put_back(succession, refill, [file])
            else:
                self.result.failed[str(succession.name)] = refusal.message
            return
        self.result.attached += done.attached
        self._left_out += done.left_out
        self._spared += done.spared
        if succession.beside and done.attached:
            self._beside[succession.was, succession.name] += done.attached

    async def _erased(self, cells: list[Witnesses], names: list[Did]) -> set[Did]:
        erased = partial(newer.erased, names=names)
        now = await self._db.everywhere(lambda db: db.read(erased))
        return set[Did]().union(*now.values(), *[found for old in cells for found in await old.ask(erased)])

    async def from_dark_files(self, old: list[Witnesses]) -> None:
        """Only a path says whose such a file is, so it goes to the owner of its scope."""
        for store in list(self._db.grid.stores.values()):
            for state in (DarkState.SUSPECTED, DarkState.CONFIRMED, DarkState.HELD, DarkState.CONDEMNED):
                async for page in findings.pages(self._db, findings.dark_page, UUID(int=0), store.id, state):
                    await self._register_dark(store, [file.path for file in page], old)
        self.result.notes += [
            f"Nothing says which datasets these files were in, so they are in {dataset}: {count:,}. "
            "Their owner should attach them where they belong, and detach them from that."
            for dataset, count in self._gathered.items()
        ]

    async def _register_dark(self, store: Store, paths: list[str], old: list[Witnesses]) -> None:
        named = [one for one in await asyncio.gather(*(self._name(store, path) for path in paths)) if one]
        names = [did for did, *_ in named]
        unwanted = self._ownerless | await self._erased(old, names)
        owners = await self._db.read(partial(dids.scope_owners, scopes=[did.scope for did in names]))

        async def existing(did: Did, size: int, adler32: int, path: str) -> Existing:
            author = Author(owners.get(did.scope, 0), admin=True)  # A scope that does not exist is refused by name.
            young = await self._may_be_unsettled(store, path)
            return Existing(Upload(did, size, adler32, store.name, author, unsettled=young), path)

        wanted = await asyncio.gather(*(existing(*one) for one in named if one[0] not in unwanted))
        await dead_tries.clear(self._context, wanted)
        known = await homes.read(self._db, names, dids.find_part)
        await self._register(wanted)
        if new := {one.upload.did for one in wanted} - known.keys():
            latest = max(cell.restore.at for cell in old)
            self._gathered += await refilling.gather(self._db, new, latest)

    async def _may_be_unsettled(self, store: Store, path: str) -> bool:
        with suppress(StorageError):
            if store.settling and (node := await self._context.driver.describe(store, path)) and node.modified:
                return clock.seconds() - node.modified.timestamp() <= store.settling.total_seconds()
        return bool(store.settling)

    async def _name(self, store: Store, path: str) -> tuple[Did, int, int, str] | None:
        try:
            async with self._context.driver.mounted(store):
                facts = await self._context.driver.facts_of_stranger(store, path)
        except StorageError as error:
            self.result.failed[f"{path} at {store.name}"] = str(error)
            return None
        if facts and (did := did_in_path(path, facts.bytes, facts.adler32)):
            return did, facts.bytes, facts.adler32, path
        if not facts and incarnation_of(path) and not trust_in(store).knows_absence:
            self.result.failed[f"{path} at {store.name}"] = f"{MAY_BE_AWAY} If it is gone, a new dump will show that."
        self.result.unnamed += bool(facts)
        return None

    def _account(self, name: str, did: Did) -> int | None:
        if name not in self._accounts:
            self._ownerless.add(did)
            self.result.failed[str(did)] = f"Its owner, {name}, is newer than the backup. Add that account again."
        return self._accounts.get(name)

    async def _register(self, wanted: Iterable[Existing], unchecked: Container[str] = ()) -> None:
        """Those at the `unchecked` paths are attempts, which may never have been written whole."""
        by_store = defaultdict(list)
        for one in wanted:
            by_store[one.upload.store].append(one)
        for name in by_store.keys() - {store.name for store in self._db.grid.stores.values()}:
            self._storeless += [one for one in by_store.pop(name) if one.path not in unchecked]
        for name, some in by_store.items():
            steady = [one for one in some if one.path not in self._writable]
            await self._finish_uploads([one for one in steady if one.path not in unchecked])
            outcome_of = await self._adopt(name, steady)
            twice = [one for one in steady if isinstance(outcome_of[one.path], Duplicate)]
            if in_their_place := await self._unlist_stale(name, twice):
                outcome_of |= await self._adopt(name, in_their_place)
            safe = await newer.accounted_for(self._db, some)
            passed_over = []
            for upload, path in some:
                outcome = outcome_of.get(path, Duplicate("Its upload URL is still valid, so it cannot be checked yet."))
                if outcome is True:
                    self.result.replicas += 1
                    self.result.bytes += upload.bytes
                elif not outcome:
                    continue
                elif path in safe and _does_no_harm(outcome, safe[path], path):
                    passed_over.append((safe[path], path))
                elif path in unchecked and isinstance(outcome, ReplicaNotFound | FileConsistencyMismatch):
                    self._unfinished += path not in safe
                else:
                    self.result.failed[f"{upload.did} at {name}"] = outcome.message
            await asyncio.gather(*(self._note_if_unshown(file, path, name) for file, path in passed_over))
            await self._in_their_cells(self._unshown, replicas.suspect)
            self._unshown = []

    async def _finish_uploads(self, confirmed: list[Existing]) -> None:
        """Those that the backup has as open hold their paths, so cannot be adopted. A verifier may be at them too."""

        async def finish(file: File, path: str) -> bool:
            if upload := file.bound_for(path):
                with suppress(StorageError, Later):  # It stays the verifier's, and adoption reports the store's error.
                    return await self._sealer(home_of(file.id)).finish_if_sealed(file, upload)
            return False

        known = await newer.accounted_for(self._db, confirmed) if confirmed else {}
        finished = await asyncio.gather(*(finish(file, path) for path, file in known.items()))
        self.result.replicas += sum(finished)
        self.result.bytes += sum(file.bytes for file in compress(known.values(), finished))

    async def _in_their_cells(self, pairs: Pairs, work: Callable[[Tx, Pairs], Awaitable[object]]) -> None:
        async def for_some(some: Pairs, tx: Tx) -> None:
            await work(tx, some)

        for cell, some in homes.by_cell({pair: home_of(pair[0]) for pair in pairs}).items():
            await self._db.cell(cell).run(partial(for_some, some))

    async def _adopt(self, store: str, wanted: list[Existing]) -> dict[str, bool | KestrelError]:
        try:
            outcomes = await adopt(self._context, self._db.grid.store_named(store), wanted)
        except KestrelError as refusal:
            outcomes = [refusal] * len(wanted)
        return {one.path: outcome for one, outcome in zip(wanted, outcomes, strict=True)}

    async def _unlist_stale(self, name: str, refused: list[Existing]) -> list[Existing]:
        """Returns those whose place was taken by a path of the backup's that the store does not show.

        Unlisting that needs no proof, since its bytes go only once the newer copy has passed as a witness.
        """
        store = self._db.grid.store_named(name).id
        known = await newer.accounted_for(self._db, refused) if refused else {}

        async def is_stale(file: File, path: str) -> bool:
            for replica in file.at(store, ReplicaState.AVAILABLE) if path not in map(file.path, file.replicas) else ():
                with suppress(StorageError):
                    return bool(await fault_of(self._context, file, replica))
            return False

        verdicts = await asyncio.gather(*(is_stale(file, path) for path, file in known.items()))
        if stale := {path: file.id for (path, file), verdict in zip(known.items(), verdicts, strict=True) if verdict}:
            why = "the restored backup lists it, and the store has a newer copy in its place"
            pairs = [(id_, store) for id_ in set(stale.values())]
            await self._in_their_cells(pairs, lambda tx, some: replicas.declare_bad(tx, some, why, None))
        return [one for one in refused if one.path in stale]

    async def _is_shown(self, file: File) -> bool:
        for replica in file.available:
            with suppress(StorageError):
                if not await fault_of(self._context, file, replica):
                    return True
        return False

    async def _note_if_unshown(self, file: File, path: str, store: str) -> None:
        """The replicas that the backup lists may have been deleted since. The verifier is asked to judge that."""
        if path in map(file.path, file.replicas) or file.bound_for(path) or await self._is_shown(file):
            return
        self._unshown += [(file.id, replica.store) for replica in file.available]
        self.result.notes.append(
            f"No store shows a listed copy of {file.did}, and {path} at {store} was not registered. "
            "The listed ones are being probed. If the file is found lost, repeat this."
        )
