"""Checks files that are said to lie at a store, and registers those that do."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from kestrel.catalogue.audit import dark
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import twins
from kestrel.catalogue.db.database import Database, Work, side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import space_reports, stores
from kestrel.catalogue.lifecycle import adoption
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.names import claims, homes
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.audit import is_data_path
from kestrel.model.errors import (
    Duplicate,
    FileConsistencyMismatch,
    InvalidObject,
    KestrelError,
    ReplicaNotFound,
    ServiceUnavailable,
    UnsupportedOperation,
)
from kestrel.model.names import Did, is_within_clients_path
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts, Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.checks import MISSING, difference
from kestrel.verification.overlaps import Place, one_copy

Outcomes = list[bool | KestrelError]
Write = Callable[..., Awaitable[Outcomes]]  # Runs a transaction in cell 0, or `at` another.


async def adopt(context: Context, store: Store, wanted: list[Existing], write: Write | None = None) -> Outcomes:
    """Returns, for each, whether its replica is new. Each succeeds or is refused by itself."""

    def plainly(work: Work[Outcomes], at: int = 0) -> Awaitable[Outcomes]:
        return context.db.cell(at).run(work)

    try:
        listed = await adoption.foresee(context.db, store, wanted)
        refusals = await _refusals(context, store, wanted, listed)
        checked = [one for index, one in enumerate(wanted) if index not in refusals]
        known = {one.path for one, outcome in zip(wanted, listed, strict=True) if outcome is True}
        if checked and not store.adopts:
            await grid_changes.note(context.db, partial(twins.expect_at, store=store.id))
            with suppress(ServiceUnavailable):  # Whoever deletes asks cell 0.
                await grid_changes.spread(context.db)
        outcomes = iter(await _register(context, store, checked, known, write or plainly, refused=bool(refusals)))
    except ServiceUnavailable as error:
        if error.details.get("cell"):  # Cell 0 is there, and goes on judging dumps.
            await note_refusal(context, store)
        raise
    return [refusals.get(index) or next(outcomes) for index in range(len(wanted))]


async def _refusals(
    context: Context, store: Store, wanted: list[Existing], listed: Outcomes
) -> dict[int, KestrelError]:
    refusals = {index: outcome for index, outcome in enumerate(listed) if isinstance(outcome, KestrelError)}
    new = {index: one for index, one in enumerate(wanted) if listed[index] is False}
    others = (
        await homes.read(context.db, {one.upload.did for one in new.values()}, adoption.other_places) if new else {}
    )
    faults = await asyncio.gather(
        *(_fault_of(context, store, one, others.get(one.upload.did, [])) for one in new.values())
    )
    refusals |= {index: fault for index, fault in zip(new, faults, strict=True) if fault}
    if store.tape:
        refusals |= await _not_on_tape(context, store, {i: one for i, one in new.items() if i not in refusals})
    return refusals


async def _register(
    context: Context, store: Store, checked: list[Existing], known: set[str], write: Write, *, refused: bool
) -> Outcomes:
    """In a transaction for each cell. `refused` says that others of the call were."""
    alone = not context.db.grid.cells
    cells, unfit = await adoption.cells_for(context.db, checked)
    outcomes: dict[int, bool | KestrelError] = {
        index: unfit[name] for index, one in enumerate(checked) if (name := one.upload.dataset) and name in unfit
    }
    refused_whole: list[KestrelError] = []
    failures: list[KestrelError] = []  # One for each cell that has registered nothing, or cannot say.

    async def register(tx: Tx, own: list[Existing]) -> Outcomes:
        try:
            if alone and tx.grid.cells:
                raise claims.Elsewhere("The catalogue has gained a cell. It is safe to try again.")
            claims.present(tx, cells)
            await stores.keep(tx, store)
            made = await adoption.register(tx, store, own, known) if own else []
        except KestrelError as refusal:
            refused_whole.append(refusal)
            raise
        if refused or unfit or any(isinstance(outcome, KestrelError) for outcome in made):
            await dark.note_refusal(tx, store.id)
        return made

    async def in_cell(cell: int, indexes: list[int]) -> None:
        work = partial(register, own=[checked[index] for index in indexes])
        try:
            outcomes.update(zip(indexes, await (write(work, at=cell) if cell else write(work)), strict=True))
        except KestrelError as error:  # The other cells may have registered theirs.
            outcomes.update(dict.fromkeys(indexes, error))
            failures.append(error)

    groups = homes.by_cell({index: cells[one.upload.did] for index, one in enumerate(checked) if index not in outcomes})
    reports = {db: db.grid.stores.get(store.id) for db in map(context.db.cell, context.db.grid.cells or [0])}
    await side_by_side(in_cell(*group) for group in (groups or {0: []}).items())
    in_part = 0 < len(failures) < len(groups)
    if in_part or any(error in refused_whole for error in failures):  # Otherwise the catalogue is away.
        await note_refusal(context, store)
    if failures and not in_part:
        raise failures[0]
    size = sum(checked[index].upload.bytes for index, outcome in outcomes.items() if outcome is True)
    if size:
        await side_by_side(_count_in_report(db, reported, size) for db, reported in reports.items() if reported)
    return [outcomes[index] for index in range(len(checked))]


async def _count_in_report(db: Database, reported: Store, size: int) -> None:
    if reported.reported_capacity is not None and not db.silent:
        with suppress(ServiceUnavailable):  # The files are registered, and the next report mends the figure.
            await db.run(partial(space_reports.add_adopted, store=reported, size=size))


async def note_refusal(context: Context, store: Store) -> None:
    """For files that were meant to be registered there, and did not get as far as a verdict of their own."""
    await context.db.run(lambda tx: dark.note_refusal(tx, store.id))


async def _has_md5(context: Context, store: Store, path: str, wanted: Sums) -> bool:
    if await context.readers.vouch(store, path, wanted):
        return True
    read = await context.driver.check(store, path, wanted.size, md5=True)
    return bool(read and read.md5 == wanted.md5)


async def _fault_of(context: Context, store: Store, one: Existing, others: list[Place]) -> KestrelError | None:
    upload, path = one
    if not is_data_path(path):
        return InvalidObject(f"{path[:300]!r} is not a plain path under the root of {store.name}, outside dumps/.")
    if is_within_clients_path(path) and not upload.recovered:
        return UnsupportedOperation(f"{path} is or lies within an upload's path, which its URL can change. Rename it.")
    ask = context.driver.stat if store.tape or trust_in(store).asks_its_disks else context.driver.sample
    try:
        async with context.driver.mounted(store):
            # Whoever writes an object at S3 also writes its label, and the store has never summed it.
            facts = await (context.driver.read_facts(store, path) if is_s3(store) else ask(store, path, upload.bytes))
        if facts:
            await context.driver.require_own_mount(store, path)
        if facts == (upload.bytes, upload.adler32) and one.checks_md5(store, context.db.grid):
            wanted = Sums(upload.bytes, upload.adler32, upload.md5)
            if not await _has_md5(context, store, path, wanted):
                return FileConsistencyMismatch(f"{upload.did} is not at {store.url}{path}: that has another MD5.")
    except StorageError as error:
        return _unchecked(upload.did, error)
    fault = difference(Facts(upload.bytes, upload.adler32), facts)
    for other in () if fault else others:
        with suppress(StorageError):  # Another store's outage must not stop this. The reaper asks again.
            if not other[0].down and await one_copy(context.driver, other, (store, path)):
                return Duplicate(f"{store.url}{path} is the replica at {other[0].name}: they are the same storage.")
    kind = ReplicaNotFound if fault == MISSING else FileConsistencyMismatch
    return kind(f"{upload.did} is not at {store.url}{path}: {fault}.") if fault else None


def _unchecked(did: Did, error: StorageError) -> KestrelError:
    away = error.kind in (Failure.UNREACHABLE, Failure.TIMEOUT, Failure.BUSY)
    return (ServiceUnavailable if away else UnsupportedOperation)(f"{did} could not be checked: {error}")


async def _not_on_tape(context: Context, store: Store, present: dict[int, Existing]) -> dict[int, KestrelError]:
    asked = {index: one for index, one in present.items() if one.upload.bytes}
    try:
        found = await context.tape.localities(store, [one.path for one in asked.values()]) if asked else {}
    except StorageError as error:
        return {index: _unchecked(one.upload.did, error) for index, one in asked.items()}
    return {
        index: UnsupportedOperation(f"{one.upload.did} is not on tape at {store.name}. Register it once it is.")
        for index, one in asked.items()
        if not found[one.path].on_tape
    }
