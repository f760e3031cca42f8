"""Bounded summaries of rules and data, for people to look at."""

from dataclasses import dataclass
from datetime import datetime
from uuid import UUID

import asyncpg
from msgspec.structs import asdict

from kestrel.catalogue.db.statements import like_pattern, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import progress, rules
from kestrel.decisions.closures import closures
from kestrel.model.counts import LockStatus
from kestrel.model.measures import Cause, Lost, SpreadStuck, Stuck
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

NEWEST = 2**63 - 1


@dataclass(frozen=True, slots=True)
class RuleSummary:
    id: str
    did: str
    account: str
    copies: int
    where: str
    created_at: datetime
    expires_at: datetime | None
    state: str
    ok: int
    replicating: int
    stuck: int
    bytes: int
    bytes_ok: int
    pending: bool
    error: str | None


@dataclass(frozen=True, slots=True)
class Collection:
    did: str
    type: str
    owner: str
    files: int | None  # None for a container.
    bytes: int | None


async def stuck(tx: Tx) -> list[Stuck]:
    closed = closures(tx.grid, clock.of(tx.grid.cell).now())
    reasons = closed.unreadable | closed.unwritable
    return [
        Stuck(cause, store and tx.grid.stores[store].name, count, since, reasons.get(store, example))
        for cause, store, count, since, example in await _over_causes(tx, SQL.by_cause)
    ]


async def spread_stuck(tx: Tx) -> list[SpreadStuck]:
    rows = await _over_causes(tx, SQL.spread, tx.grid.cell) if tx.grid.cells else []
    return [SpreadStuck(cause, store and tx.grid.stores[store].name, rule) for cause, store, rule in rows]


async def _over_causes(tx: Tx, statement: str, *arguments: object) -> list[asyncpg.Record]:
    unwritable, unreadable = map(list, closures(tx.grid, clock.of(tx.grid.cell).now()))
    return await tx.rows(SQL.causes + statement, STUCK_AFTER, unwritable, unreadable, LockStatus.STUCK, *arguments)


async def lost(tx: Tx) -> list[Lost]:
    return [Lost(*row) for row in await tx.rows(SQL.lost)]


async def lost_beneath(tx: Tx, collection: int, most: int) -> int:
    return int(await tx.value(SQL.lost_beneath, collection, most))


async def active_rules(tx: Tx, account: int | None, limit: int) -> list[int]:
    """Those with the most files still to copy or to plan."""
    return await tx.column(SQL.active, account, limit)


async def stuck_rules(
    tx: Tx, account: int | None, cause: Cause | None, store: int | None, before: int, limit: int
) -> list[int]:
    return [row["id"] for row in await _over_causes(tx, SQL.with_cause, account, before, limit, cause, store)]


async def newest_rules(tx: Tx, account: int | None, did: int | None, before: int, limit: int) -> list[int]:
    if did is not None:
        return await tx.column(SQL.of_did, account, before, limit, did)
    if account is not None:
        return await tx.column(SQL.of_account, account, before, limit)
    return await tx.column(SQL.newest, before, limit)


async def rule_with(tx: Tx, uuid: UUID) -> list[int]:
    return [rule.id for rule in (await rules.get(tx, [uuid])).values()]


async def summaries(tx: Tx, ids: list[int]) -> list[RuleSummary]:
    """In the order given, without those that have ended meanwhile."""
    states = await progress.of(tx, ids)
    return [
        RuleSummary(
            id=rule.uuid.hex,
            did=row["did_name"],
            account=row["account_name"],
            copies=rule.terms.copies,
            where=rule.terms.expression,
            created_at=rule.created_at,
            expires_at=rule.expires_at,
            **asdict(states[rule.id]),
        )
        for row in await tx.rows(SQL.described, ids)
        if (rule := rules.from_row(row)).id in states
    ]


async def newest_collections(tx: Tx, scope: str | None, pattern: str, limit: int) -> list[Collection]:
    """In the pattern, * stands for any text, and case does not matter."""
    return [Collection(*row) for row in await tx.rows(SQL.collections, scope, like_pattern(pattern), limit)]
