"""Reads what the audit has found."""

from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from datetime import timedelta
from typing import TypeVar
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


async def overview(tx: Tx, stores: Collection[Store]) -> list[StoreAudit]:
    ids = [store.id for store in stores]
    audits = {store.id: StoreAudit(store.name, None, None, 0, {}, {}, 0, []) for store in stores}
    for dump in map(dumps.from_row, await tx.rows(SQL.last_dumps, ids)):
        audits[dump.store].last_dump = dump
        if dump.state is DumpState.JUDGED:
            audits[dump.store].last_judged = dump
    for id_, state, count, size in await tx.rows(SQL.dark_totals, ids):
        audits[id_].dark[DarkState(state)] = count
        audits[id_].dark_bytes += 0 if state in (DarkState.DELETED, DarkState.ADOPTED) else size
    for id_, outcome, count in await tx.rows(SQL.loss_totals, ids):
        audits[id_].losses[LossOutcome(outcome)] = count
    obstacles = defaultdict(list)
    for id_, suspected, *problems in await tx.rows(SQL.obstacles, ids):
        audits[id_].suspected, obstacles[id_] = suspected, problems
    for id_, *problems in await tx.rows(SQL.obstacles_to_dumps, ids):
        obstacles[id_] += problems
    for store in stores:
        failing, probing, *others = obstacles[store.id]
        if store.down and audits[store.id].suspected:
            probing = store.sickness
        audits[store.id].waiting = _for_an_operator(audits[store.id], probing, *others)
        if failing:
            audits[store.id].waiting.append(_failing(store, failing, tx.grid[PATIENCE]))
    return sorted(audits.values(), key=lambda audit: audit.store)


def _failing(store: Store, count: int, patience: timedelta) -> str:
    advice = "" if store.kind else f" If it cannot be, say so: kestrel store set {store.name} --kind KIND"
    return (
        f"Replicas that are not found or not served: {count:,}. They count as lost after "
        f"{format_duration(patience)} of that, since a data server may be away.{advice}"
    )


def _for_an_operator(
    audit: StoreAudit, probing: str | None, collecting: str | None, holding: str | None, stalled: str | None
) -> list[str]:
    name, dump, waiting = audit.store, audit.last_dump, []
    if lost := audit.losses.get(LossOutcome.LOST):
        waiting.append(f"{NO_COPY_LEFT}: {lost:,}. See: kestrel audit lost --store {name}")
    if held := audit.dark.get(DarkState.HELD):
        waiting.append(f"Dark files held: {held:,}, as {holding}. To delete them: kestrel audit approve {name}")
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
