"""The summaries that the dashboard shows."""

from collections import ChainMap, Counter
from functools import partial
from typing import Annotated, Literal
from uuid import UUID

import msgspec

from kestrel.api.batching.subjects import ENTRIES
from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, homes, parts
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rules
from kestrel.catalogue.views import overview, summing, traffic_summary
from kestrel.model.cells import home_of
from kestrel.model.measures import Cause, Lost, Stuck, Survey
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
    before: Annotated[str, msgspec.Meta(pattern=r"^[0-9]{1,18}(_[0-9]{1,18})*$")] | None = None  # A page's `next`.
    limit: Limit = 50


class RulePage(msgspec.Struct):
    rules: list[overview.RuleSummary]
    next: int | str | None  # Text if it has a place in several cells.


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

    async def work(tx: Tx) -> tuple[Survey, list[Lost]]:
        return Survey(await overview.stuck(tx), spread=await overview.spread_stuck(tx)), await overview.lost(tx)

    stuck, lost = zip(*await call.everywhere(work), strict=True)
    return Problems(summing.stuck(stuck), summing.lost(lost))


@route("GET", "/v1/overview/rules", Who.USER, unbounded=True)
async def summarise_rules(call: Call, query: RuleChoice) -> RulePage:
    """A page of rules with their progress: the busiest if `state` is active, and otherwise the newest."""
    shown = [int(id_) for id_ in query.before.split("_")] if query.before else []
    ids = await _chosen(call, query, shown)
    groups = homes.by_cell({id_: home_of(id_) for id_ in ids}).items()
    each = await side_by_side(call.read(partial(overview.described, ids=own), at=cell) for cell, own in groups)
    found = ChainMap(*each)
    whole = await rule_cells.whole(call, (reading for reading, _, _ in found.values()))
    page = [
        overview.summary(whole[reading.rule.uuid], did, account)
        for reading, did, account in filter(None, map(found.get, ids))
        if reading.rule.uuid in whole
    ]
    if len(ids) < query.limit or query.state == "active":
        return RulePage(page, None)
    last = {home_of(id_): id_ for id_ in shown + ids}
    return RulePage(page, "_".join(map(str, last.values())) if call.grid.cells else ids[-1])


async def _chosen(call: Call, query: RuleChoice, shown: list[int]) -> list[int]:
    async def account(tx: Tx) -> int | None:
        return (await accounts.named(tx, query.account)).id if query.account else None

    async def active(tx: Tx) -> Counter[int]:
        return await overview.active_rules(tx, await account(tx), query.limit)

    async def stuck(tx: Tx) -> overview.Made:
        store = tx.grid.store_named(query.store).id if query.store else None
        return await overview.stuck_rules(tx, await account(tx), query.cause, store, shown, query.limit)

    async def newest(tx: Tx, on: dids.Entry | None = None) -> overview.Made:
        return await overview.newest_rules(tx, await account(tx), on.id if on else None, shown, query.limit)

    if query.id:
        found = await rule_cells.find(call, [query.id], lambda ids, at: call.read(partial(rules.get, uuids=ids), at=at))
        return [rule.id for rule in found.values()]
    if query.state == "active":
        return overview.busiest(await call.everywhere(active), query.limit)
    if query.state == "all" and query.did:
        return overview.newest([await rule_cells.about(call, parse_did(query.did), newest)], query.limit)
    return overview.newest(await call.everywhere(stuck if query.state == "stuck" else newest), query.limit)


@route("GET", "/v1/overview/datasets", Who.USER, unbounded=True)
async def find_collections(call: Call, query: NameSearch) -> list[overview.Collection]:
    """The newest datasets and containers whose names match, in any scope or in one."""
    return await overview.newest_collections(call.context.db, query.scope, query.pattern, query.limit)


@route("GET", "/v1/overview/lost", Who.USER)
async def count_lost_files(call: Call, query: OneCollection) -> LostFiles:
    """Those beneath a dataset or container that have no good copy left."""
    entry = await ENTRIES.one(call, parse_did(query.did))
    each = await parts.read_each(
        call.context.db, [entry.id], lambda tx, _: overview.lost_beneath(tx, entry.id, MOST_COUNTED + 1)
    )
    files = sum(each)
    return LostFiles(min(files, MOST_COUNTED), files > MOST_COUNTED)


@route("GET", "/v1/overview/traffic", Who.USER, unbounded=True)
async def summarise_traffic(call: Call, query: TrafficChoice) -> traffic_summary.Traffic:
    """Recent copies over time, and between groups of stores."""
    span = parse_duration(query.span)
    return await traffic_summary.summary(call.context.db, span, query.source, query.destination, query.most)
