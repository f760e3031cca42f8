"""Bounded summaries of rules and data, for people to look at."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from heapq import merge
from itertools import groupby, islice

import asyncpg
from msgspec.structs import asdict

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import like_pattern, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import readings, rules
from kestrel.catalogue.policy.readings import Reading
from kestrel.decisions.traffic.closures import closures
from kestrel.model.cells import ID_BITS, home_of
from kestrel.model.counts import LockStatus
from kestrel.model.measures import Amount, Cause, Lost, SpreadStuck, Stuck
from kestrel.model.rules import shown_state
from kestrel.model.sums import added_by_key
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

Made = dict[int, datetime]  # When each of some rules was stated.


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
    complete: bool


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


async def active_rules(tx: Tx, account: int | None, limit: int) -> Counter[int]:
    """Those with the most files still to copy or to plan. One of several cells gives all, since they add up."""
    return Counter(dict(map(tuple, await tx.rows(SQL.active, account, None if tx.grid.cells else limit))))


def busiest(each: Iterable[Counter[int]], limit: int) -> list[int]:
    files = Counter[int]()
    for own in each:
        files.update(own)
    return sorted(files, key=lambda id_: (-files[id_], id_))[:limit]


async def stuck_rules(
    tx: Tx, account: int | None, cause: Cause | None, store: int | None, shown: Sequence[int], limit: int
) -> Made:
    """`shown` has the oldest rule of each home that has been listed so far."""
    rows = await _over_causes(tx, SQL.with_cause, account, shown, limit, cause, store)
    return {id_: made for id_, made in rows if made}


async def newest_rules(tx: Tx, account: int | None, did: int | None, shown: Sequence[int], limit: int) -> Made:
    own = _own_ids(tx)
    before = min((id_ for id_ in shown if id_ in own), default=own.stop)
    if did is not None:
        rows = await tx.rows(SQL.of_did, account, before, limit, did)
    elif account is not None:
        rows = await tx.rows(SQL.of_account, account, before, limit, own.start)
    else:
        rows = await tx.rows(SQL.newest, before, limit, own.start)
    return dict(map(tuple, rows))


def _own_ids(tx: Tx) -> range:
    return range(tx.grid.cell << ID_BITS, tx.grid.cell + 1 << ID_BITS)


def newest(each: Iterable[Made], limit: int) -> list[int]:
    """Those of one home come in the order of their ids, so that a page can go on from the last of each."""
    made = {id_: clock.to_wall(moment) for own in each for id_, moment in own.items()}
    homes = [list(ids) for _, ids in groupby(sorted(made, reverse=True), home_of)]
    return list(islice(merge(*homes, key=made.__getitem__, reverse=True), limit))


async def described(tx: Tx, ids: list[int]) -> dict[int, tuple[Reading, str, str]]:
    """Those of them that live and are at home here, each with the names of its DID and its account."""
    rows = {row["id"]: row for row in await tx.rows(SQL.described, ids)}
    found = await readings.at_home(tx, list(map(rules.from_row, rows.values())))
    return {one.rule.id: (one, rows[one.rule.id]["did_name"], rows[one.rule.id]["account_name"]) for one in found}


def summary(whole: Reading, did: str, account: str) -> RuleSummary:
    rule, progress = whole.rule, asdict(whole.progress)
    progress["state"] = shown_state(progress["state"], paused=rule.paused)
    return RuleSummary(
        *(rule.uuid.hex, did, account, rule.terms.copies, rule.terms.expression, rule.created_at, rule.expires_at),
        **progress,
    )


async def newest_collections(db: Database, scope: str | None, pattern: str, limit: int) -> list[Collection]:
    """In the pattern, * stands for any text, and case does not matter."""

    async def search(tx: Tx) -> list[asyncpg.Record]:
        return await tx.rows(
            SQL.collections, scope, like_pattern(pattern), limit, _own_ids(tx).start, _own_ids(tx).stop
        )

    async def count(tx: Tx) -> dict[int, Amount]:
        return {id_: Amount(*figures) for id_, *figures in await tx.rows(SQL.contents, list(found))}

    rows = {row["id"]: row for own in (await db.everywhere(lambda cell: cell.read(search))).values() for row in own}
    made = {id_: row["created_at"] for id_, row in rows.items()}
    found = {id_: Collection(*rows[id_][2:]) for id_ in newest([made], limit)}
    if db.grid.cells:
        for id_, total in added_by_key((await db.everywhere(lambda cell: cell.read(count))).values()).items():
            if found[id_].files is not None:
                found[id_] = replace(found[id_], files=total.files, bytes=total.bytes)
    return list(found.values())
