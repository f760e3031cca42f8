"""Reads the queued copies at a mover's stores. Nothing here writes."""

from collections.abc import Collection, Iterable

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.settings import ACTIVITY_ACCOUNTS, ACTIVITY_WEIGHTS, PAUSED_ACTIVITIES
from kestrel.model.transfers import Standing, Ticket

SQL = statements_beside(__file__)

_TICKET_COLUMNS = Ticket.__struct_fields__.index("known_since")
Position = tuple[int, int, int]  # A store, a transaction and a task.


async def arrivals(tx: Tx, stores: Collection[int], since: str | None) -> tuple[list[Ticket], str]:
    """The tasks committed after the snapshot `since`, and the snapshot to pass next time.

    Ids would not do as a watermark, since transactions commit out of order.
    """
    rows = await tx.rows(SQL.arrivals, list(stores), since)
    return _tickets(rows), rows[0]["snapshot"]


async def survey(tx: Tx, stores: Collection[int], after: Position, limit: int) -> tuple[list[Ticket], Position | None]:
    """A page of all the tasks at the stores, and where the next page starts, if there may be one."""
    rows = await tx.rows(SQL.survey, list(stores), *after, limit)
    tickets = _tickets(rows)
    return tickets, (tickets[-1].store, rows[-1]["written"], tickets[-1].id) if len(rows) == limit else None


def _tickets(rows: list[asyncpg.Record]) -> list[Ticket]:
    return msgspec.convert([row[:_TICKET_COLUMNS] for row in rows if row["id"]], list[Ticket])


async def files_of(tx: Tx, tasks: Iterable[int]) -> dict[int, list[int]]:
    """Tasks that are gone are left out."""
    return {row["id"]: row["files"] for row in await tx.last_rows(SQL.files, list(tasks))}


async def standings(tx: Tx, rules: Collection[int]) -> dict[int, Standing]:
    """Rules that have ended and released all their locks are left out."""
    rows: list[asyncpg.Record] = await tx.last_rows(SQL.standings, list(rules)) if rules else []
    weights, resting, found = tx.grid[ACTIVITY_WEIGHTS], tx.grid[PAUSED_ACTIVITIES], {}
    for id_, account, share, activity, priority, sources, ended, since, paused, name, admin in rows:
        weight = weights.get(activity, 1)
        if weight > 1 and not (admin or name in tx.grid[ACTIVITY_ACCOUNTS].get(activity, ())):
            weight = 1  # Anyone may use the label.
        since += id_ % 1000 * 1e-6  # Rules that were stated together differ in age too.
        paused, party = paused or activity in resting, "" if weight == 1 else activity
        found[id_] = Standing(account, share * weight, activity, priority, sources, ended, since, paused, party)
    return found
