"""Reads the cluster's measures. They come from running totals and queues, never from a scan of files."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from datetime import timedelta
from functools import partial

from kestrel.catalogue.admin import drain_reports
from kestrel.catalogue.audit import findings
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.filling import fills
from kestrel.catalogue.policy import subscriptions
from kestrel.catalogue.queues import recalls
from kestrel.catalogue.queues.workers import SILENCE
from kestrel.catalogue.restoring import reports
from kestrel.catalogue.views import machines, overview, webhooks
from kestrel.decisions.deletion.dooming import RECALLING
from kestrel.model.counts import Occupancy
from kestrel.model.funds import Fund
from kestrel.model.measures import (
    Amount,
    Blockage,
    Contents,
    Crossings,
    Failing,
    Hidden,
    Inflow,
    Measures,
    Queue,
    QuotaUse,
    Refused,
    Server,
    SetAside,
    Survey,
    Unevaluated,
    Waits,
    Worker,
)
from kestrel.model.node import BACKUP_CLIENT
from kestrel.model.tasks import INTERNAL_ERROR, STUCK_AFTER

SQL = statements_beside(__file__)

HIDDEN_EXAMINED = 20_000  # Replicas. A whole server's may be hidden, and the status must still answer.
UPLOADS_EXAMINED = 5_000  # Likewise, while no verifier runs.
FOLLOWED_WITHIN = timedelta(seconds=30)


async def take(tx: Tx, survey: Survey) -> Measures:
    """Of one cell. A spread rule counts at its home."""
    waited = await tx.rows(SQL.waits) + await tx.rows(SQL.policy_waits, tx.grid.cell)
    waits = [seconds or 0 for row in waited for seconds in row]
    taken = Measures(
        grid=tx.grid,
        time=await tx.now(),
        workers=[replace(Worker(*row), cell=tx.grid.cell) for row in await tx.rows(SQL.workers, SILENCE)],
        queues=[
            Queue(*row)
            for row in (*await tx.rows(SQL.queues, RECALLING), *await tx.rows(SQL.upload_queue, UPLOADS_EXAMINED))
        ],
        waits=Waits(*waits),
        failing=[Failing(*row) for row in await tx.rows(SQL.failing, STUCK_AFTER, INTERNAL_ERROR)],
        unevaluated=[Unevaluated(*row) for row in await tx.rows(SQL.unevaluated)],
        set_aside=[SetAside(*row) for row in await tx.rows(SQL.set_aside, SILENCE)],
        stuck_rules=await tx.value(SQL.stuck_rules, tx.grid.cell),
        refused=[Refused(*row) for row in await tx.rows(SQL.refused)] + await subscriptions.unable_to_match(tx),
        lost=await overview.lost(tx),
        held=Amount(*(await tx.rows(SQL.held))[0]),
        server=Server(*(await tx.rows(SQL.server, BACKUP_CLIENT))[0]),
        backups=await reports.listed(tx),
        machines=await machines.listed(tx),
        stored=await stored(tx, tx.grid.stores),
        recalls=await recalls.totals(tx),
        broken_links=list(tx.grid.network.broken.values()),
        webhooks=await webhooks.standing(tx),
        fills=await fills.left(tx) if tx.grid.filling else (),
        inflows={store: Inflow(*rates) for store, *rates in await tx.rows(SQL.copies)},
        survey=survey,
    )
    if not tx.grid.cells:
        return taken
    [crossings], due = await tx.rows(SQL.crossings, SILENCE), await tx.value(SQL.due_revision, FOLLOWED_WITHIN)
    return replace(taken, crossings=Crossings(*crossings), due_revision=due or 0)


async def stored(tx: Tx, stores: Collection[int]) -> dict[int, Contents]:
    rows = await tx.rows(SQL.stored, Occupancy.AVAILABLE, Occupancy.UNPAID, list(stores))
    return dict.fromkeys(stores, Contents()) | {store: Contents(*figures) for store, *figures in rows}


async def survey(tx: Tx) -> Survey:
    """Of one cell. With several, it lacks what `survey_all` has."""
    drains = [await drain_reports.report(tx, name) for name in await tx.column(SQL.being_drained)]
    return Survey(
        stuck=await overview.stuck(tx),
        spread=await overview.spread_stuck(tx),
        quotas=[] if tx.grid.cells else await _quotas(tx),
        audits=[] if tx.grid.cells else await findings.overview(tx, tx.grid.stores.values()),
        blockages=[Blockage(one.store, g.files, g.why) for one in drains for g in one.groups if g.blocked],
        hidden=[Hidden(*row) for row in await tx.rows(SQL.hidden, HIDDEN_EXAMINED)],
    )


async def survey_all(db: Database) -> Survey:
    """What can be read only from all cells together."""
    audits = await findings.of_all(db, db.grid.stores.values())
    limited = await db.read(_limited)
    drawn = await db.everywhere(lambda each: each.read(partial(_drawn, limited=limited)))
    return Survey(quotas=_uses(limited, drawn.values()), audits=audits)


async def _quotas(tx: Tx) -> list[QuotaUse]:
    limited = await _limited(tx)
    return _uses(limited, [await _drawn(tx, limited)])


async def _limited(tx: Tx) -> dict[Fund, str]:
    """The finite limits, each with its account's name."""
    return {Fund.of_limit(tx.grid, *limit): name for name, *limit in await tx.rows(SQL.finite_limits)}


async def _drawn(tx: Tx, limited: Collection[Fund]) -> Sequence[int]:
    return await tx.value(SQL.drawn, list(limited)) if limited else ()


def _uses(limited: Mapping[Fund, str], by_cell: Iterable[Sequence[int]]) -> list[QuotaUse]:
    return [
        QuotaUse(name, fund.expression, sum(drawn), fund.whole or 0)
        for (fund, name), *drawn in zip(limited.items(), *by_cell, strict=True)
    ]
