"""The summaries that the dashboard shows."""

from typing import Annotated, Literal
from uuid import UUID

import msgspec

from kestrel.api.call import Call
from kestrel.api.subjects import ENTRIES
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids
from kestrel.catalogue.people import accounts
from kestrel.catalogue.views import overview, traffic_summary
from kestrel.model.measures import Cause, Lost, Stuck
from kestrel.model.names import parse_did
from kestrel.model.units import parse_duration

MOST_COUNTED = 1000
Limit = Annotated[int, msgspec.Meta(ge=1, le=500)]


class Problems(msgspec.Struct):
    stuck: list[Stuck]
    lost: list[Lost]


class RuleChoice(Input):
    state: Literal["active", "stuck", "all"] = "all"
    account: str | None = None
    did: str | None = None  # With state=all.
    id: UUID | None = None
    cause: Cause | None = None  # With state=stuck.
    store: str | None = None  # With cause=failing.
    before: int = overview.NEWEST  # The last page's `next`.
    limit: Limit = 50


class RulePage(msgspec.Struct):
    rules: list[overview.RuleSummary]
    next: int | None


class NameSearch(Input):
    pattern: str = "*"
    scope: str | None = None
    limit: Limit = 100


class OneCollection(Input):
    did: str


class LostFiles(msgspec.Struct):
    files: int
    more: bool  # They were not all counted.


class TrafficChoice(Input):
    span: str = "15min"
    source: str | None = None  # store:NAME, site:NAME or continent:NAME.
    destination: str | None = None
    most: Annotated[int, msgspec.Meta(ge=1, le=100)] = 12  # Rows, and columns.


@route("GET", "/v1/overview/problems", Who.USER)
async def list_problems(call: Call) -> Problems:
    """Stuck rules by cause, and lost files by owner."""

    async def work(tx: Tx) -> Problems:
        return Problems(await overview.stuck(tx), await overview.lost(tx))

    return await call.read(work)


@route("GET", "/v1/overview/rules", Who.USER, unbounded=True)
async def summarise_rules(call: Call, query: RuleChoice) -> RulePage:
    """A page of rules with their progress: the busiest if `state` is active, and otherwise the newest."""

    async def work(tx: Tx) -> RulePage:
        ids = await _chosen(tx, query)
        more = len(ids) == query.limit and query.state != "active"
        return RulePage(await overview.summaries(tx, ids), ids[-1] if more else None)

    return await call.read(work)


async def _chosen(tx: Tx, query: RuleChoice) -> list[int]:
    if query.id:
        return await overview.rule_with(tx, query.id)
    account = (await accounts.named(tx, query.account)).id if query.account else None
    if query.state == "active":
        return await overview.active_rules(tx, account, query.limit)
    if query.state == "stuck":
        store = tx.grid.store_named(query.store).id if query.store else None
        return await overview.stuck_rules(tx, account, query.cause, store, query.before, query.limit)
    did = parse_did(query.did) if query.did else None
    did_id = (await dids.find(tx, [did]))[did].id if did else None
    return await overview.newest_rules(tx, account, did_id, query.before, query.limit)


@route("GET", "/v1/overview/datasets", Who.USER, unbounded=True)
async def find_collections(call: Call, query: NameSearch) -> list[overview.Collection]:
    """The newest datasets and containers whose names match, in any scope or in one."""
    return await call.read(lambda tx: overview.newest_collections(tx, query.scope, query.pattern, query.limit))


@route("GET", "/v1/overview/lost", Who.USER)
async def count_lost_files(call: Call, query: OneCollection) -> LostFiles:
    """Those beneath a dataset or container that have no good copy left."""
    entry = await ENTRIES.one(call, parse_did(query.did))
    files = await call.read(lambda tx: overview.lost_beneath(tx, entry.id, MOST_COUNTED + 1))
    return LostFiles(min(files, MOST_COUNTED), files > MOST_COUNTED)


@route("GET", "/v1/overview/traffic", Who.USER, unbounded=True)
async def summarise_traffic(call: Call, query: TrafficChoice) -> traffic_summary.Traffic:
    """Recent copies over time, and between groups of stores."""
    span = parse_duration(query.span)
    return await call.read(lambda tx: traffic_summary.summary(tx, span, query.source, query.destination, query.most))


ONE_CELL_ONLY = True
