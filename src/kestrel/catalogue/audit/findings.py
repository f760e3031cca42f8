"""Reads what the audit has found."""

from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from datetime import timedelta
from functools import partial
from typing import NamedTuple, TypeVar
from uuid import UUID

import asyncpg
import msgspec

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.audit import DarkState, Dump, DumpState, LossOutcome
from kestrel.model.findings import NO_COPY_LEFT, DarkFinding, Loss, StoreAudit
from kestrel.model.settings import PATIENCE
from kestrel.model.stores import Store
from kestrel.model.units import format_duration

SQL = statements_beside(__file__)

Key = TypeVar("Key")
Item = TypeVar("Item")

PAGE = 2000


class Share(NamedTuple):
    """What one cell has found of its own replicas."""

    losses: list[asyncpg.Record]
    obstacles: list[tuple[int, int, int, str | None]]  # A store, its suspects, those that fail, and what stops probes.


async def _share(tx: Tx, ids: list[int]) -> Share:
    share = Share(await tx.rows(SQL.loss_totals, ids), [])
    for id_, suspected, failing, error in await tx.rows(SQL.obstacles, ids):
        down = suspected and id_ in tx.grid.down
        share.obstacles.append((id_, suspected, failing, tx.grid.stores[id_].sickness if down else error))
    return share


async def of_all(db: Database, stores: Collection[Store]) -> list[StoreAudit]:
    """The `overview` of the whole catalogue."""
    if not db.grid.cells:
        alone = await db.read(partial(overview, stores=stores))
        if not db.grid.cells:  # The read has brought the grid up to date.
            return alone
    ids = [store.id for store in stores]
    shares = await db.everywhere(lambda cell: cell.read(partial(_share, ids=ids if cell.grid.cell else [])))
    return await db.cell(0).read(partial(overview, stores=stores, others=shares.values()))


async def overview(tx: Tx, stores: Collection[Store], others: Collection[Share] = ()) -> list[StoreAudit]:
    ids = [store.id for store in stores]
    audits = {store.id: StoreAudit(store.name, None, None, 0, {}, {}, 0, []) for store in stores}
    for dump in map(dumps.from_row, await tx.rows(SQL.last_dumps, ids)):
        audits[dump.store].last_dump = dump
        if dump.state is DumpState.JUDGED:
            audits[dump.store].last_judged = dump
    for id_, state, count, size in await tx.rows(SQL.dark_totals, ids):
        audits[id_].dark[DarkState(state)] = count
        audits[id_].dark_bytes += 0 if state in (DarkState.DELETED, DarkState.ADOPTED) else size
    failing: Counter[int] = Counter()
    errors: dict[int, str | None] = {}
    for share in await _share(tx, ids), *others:
        for id_, outcome, count in share.losses:
            audits[id_].losses[LossOutcome(outcome)] = audits[id_].losses.get(outcome, 0) + count
        for id_, suspected, count, error in share.obstacles:
            audits[id_].suspected += suspected
            failing[id_] += count
            errors[id_] = errors.get(id_) or error
    to_dumps = {id_: problems for id_, *problems in await tx.rows(SQL.obstacles_to_dumps, ids)}
    for store in stores:
        audits[store.id].waiting = _for_an_operator(audits[store.id], errors[store.id], *to_dumps[store.id])
        if failing[store.id]:
            audits[store.id].waiting.append(_failing(store, failing[store.id], tx.grid[PATIENCE]))
    return sorted(audits.values(), key=lambda audit: audit.store)


def _failing(store: Store, count: int, patience: timedelta) -> str:
    advice = "" if store.kind else f" If it cannot be, say so: kestrel store set {store.name} --kind KIND"
    return (
        f"Replicas that are not found or not served: {count:,}. They count as lost after "
        f"{format_duration(patience)} of that, since a data server may be away.{advice}"
    )


def _for_an_operator(
    audit: StoreAudit,
    probing: str | None,
    collecting: str | None,
    holding: str | None,
    stalled: str | None,
    refusal: str | None,
) -> list[str]:
    name, dump, waiting = audit.store, audit.last_dump, []
    if lost := audit.losses.get(LossOutcome.LOST):
        waiting.append(f"{NO_COPY_LEFT}: {lost:,}. See: kestrel audit lost --store {name}")
    if held := audit.dark.get(DarkState.HELD):
        waiting.append(f"Dark files held: {held:,}, as {holding}. To delete them: kestrel audit approve {name}")
    if refusal:
        waiting.append(f"Some dark files cannot be looked at: {refusal}")
    if probing:
        bare = "lacks its marker" in probing or "mount may be away" in probing
        advice = f" If it has really lost everything: kestrel audit accept {name}" if bare else ""
        waiting.append(f"Replicas cannot be probed: {probing}{advice}")
    if dump and dump.state is DumpState.REFUSED:
        waiting.append(f"Dump {dump.id} was refused: {dump.note}")
    if stalled:
        waiting.append(stalled)
    if collecting:
        waiting.append(f"No dump was collected: {collecting}")
    return waiting


async def recent_dumps(tx: Tx, store: int) -> list[Dump]:
    return [dumps.from_row(row) for row in await tx.rows(SQL.recent_dumps, store)]


async def pages(
    db: Database, page: Callable[..., Awaitable[dict[Key, Item]]], start: Key, *filters: object
) -> AsyncIterator[list[Item]]:
    """Reads one of the listings below from `start` on, each page in a statement of its own."""

    async def read(tx: Tx) -> dict[Key, Item]:
        return await page(tx, *filters, start)

    while items := await db.read(read):
        yield list(items.values())
        start = next(reversed(items))


async def pages_of_all(
    db: Database, page: Callable[..., Awaitable[dict[int, Item]]], *filters: object
) -> AsyncIterator[list[Item]]:
    """Like `pages`, for what each cell has its own of. All have answered before anything is given."""
    starts = await db.everywhere(lambda cell: cell.read(lambda tx: page(tx, *filters, 0)))
    for cell, items in starts.items():
        if items:
            yield list(items.values())
            async for more in pages(db.cell(cell), page, next(reversed(items)), *filters):
                yield more


async def dark_page(tx: Tx, store: int, state: DarkState, after: UUID) -> dict[UUID, DarkFinding]:
    rows = await tx.rows(SQL.dark_page, store, state, after, PAGE)
    return {row["key"]: msgspec.convert(dict(row.items()), DarkFinding) for row in rows}


async def losses_page(tx: Tx, store: int, outcome: LossOutcome, after: int) -> dict[int, Loss]:
    return {row["id"]: _loss(row) for row in await tx.rows(SQL.losses_page, store, outcome, after, PAGE)}


async def lost_page(tx: Tx, owner: str | None, store: int | None, written_off: bool, after: int) -> dict[int, Loss]:
    """By file: those that have no copy now, each with its latest loss."""
    return {row["file"]: _loss(row) for row in await tx.rows(SQL.lost_page, owner, store, after, written_off, PAGE)}


def _loss(row: asyncpg.Record) -> Loss:
    return msgspec.convert(dict(row.items()), Loss)
