"""Usage and traffic by day, and the most read datasets. Sums need every cell."""

from collections.abc import AsyncIterator
from datetime import timedelta
from functools import partial
from itertools import chain
from typing import Annotated, Literal

import msgspec

from kestrel.api.batching.subjects import ENTRIES
from kestrel.api.call import Call
from kestrel.api.monitoring.accounting import days_up_to_today
from kestrel.api.rucio_forms import rucio_id, rucio_wall_date
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.accounting import reports
from kestrel.catalogue.names import reads
from kestrel.catalogue.queues.traffic import label_of
from kestrel.model.accounting import ALL, Carrier, Holder, Report, end_of
from kestrel.model.cells import home_of
from kestrel.model.errors import AccountNotFound, ScopeNotFound, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.net.clock import clock

MOST_DAYS = 3660
Days = Annotated[int, msgspec.Meta(ge=1, le=MOST_DAYS)]
Limit = Annotated[int, msgspec.Meta(ge=1, le=10_000)]
Name = Annotated[str, msgspec.Meta(max_length=250)]


class UsageChoice(Input):
    by: Holder = "store"
    name: Name = ALL
    store: Name = ALL
    days: Days = 30
    limit: Limit = 10


class TrafficChoice(Input):
    by: Carrier = "link"
    source: Name = ALL
    destination: Name = ALL
    activity: str = ALL
    order: Literal["bytes", "failed"] = "bytes"
    days: Days = 30
    limit: Limit = 10


class ReadsChoice(Input):
    scope: Name = ALL
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 20


class HistoryFilter(Input):
    source: str = "rucio"


class RseUsageThen(msgspec.Struct):
    rse: str
    rse_id: str
    source: str
    files: int
    used: int
    total: int
    free: int
    updated_at: str | None


class AccountUsageThen(msgspec.Struct):
    files: int
    bytes: int
    updated_at: str | None


async def _require(call: Call, kind: Holder, name: str) -> None:
    """A slip must not read as no usage. What has been removed keeps its history."""
    if not name or any(await call.everywhere(partial(reports.is_on_record, kind=kind, name=name))):
        return
    if kind == "store":
        await call.store(name)
    else:
        raise (AccountNotFound if kind == "account" else ScopeNotFound)(f"There is no {kind} {name!r}.")


@route("GET", "/v1/usage", Who.USER, unbounded=True)
async def report_usage(call: Call, query: UsageChoice) -> Report:
    """What the largest stores, accounts or scopes held at the end of each day, at one store or at all."""
    await _require(call, query.by, query.name)
    await _require(call, "store", query.store)
    days = days_up_to_today(query.days, 1 if query.name else query.limit)
    return await reports.usage(call.context.db, query.by, days, query.limit, query.name, query.store)


@route("GET", "/v1/usage/traffic", Who.USER, unbounded=True)
async def report_traffic(call: Call, query: TrafficChoice) -> Report:
    """The copies and failed attempts of each day. A link is named `SOURCE > DESTINATION`."""
    for store in query.source, query.destination:
        await _require(call, "store", store)
    which = reports.Copies(query.source or None, query.destination or None, label_of(query.activity) or None)
    days, by_failures = days_up_to_today(query.days, query.limit), query.order == "failed"
    return await reports.traffic(call.context.db, query.by, days, query.limit, which, by_failures=by_failures)


@route("GET", "/v1/usage/reads", Who.USER, unbounded=True)
async def list_most_read(call: Call, query: ReadsChoice) -> list[reads.Popular]:
    """The datasets whose files have been looked up most often."""
    await _require(call, "scope", query.scope)
    each = await call.everywhere(partial(reads.most_read, scope=query.scope, most=query.limit))
    return sorted(chain(*each), key=lambda one: (-one.reads, one.did))[: query.limit]


@route("GET", "/v1/collections/{scope}/{name}/reads", Who.USER)
async def show_reads(call: Call, scope: str, name: str) -> reads.Reads:
    """How often a dataset's files have been looked up, and when last. It needs only the dataset's home."""
    entry = await ENTRIES.one(call, Did(scope, name))
    if entry.kind is not DidKind.DATASET:
        raise UnsupportedOperation(f"{entry.did} is a {entry.kind}. Reads are counted for datasets.")
    return (await call.read(partial(reads.of, ids=[entry.id]), at=home_of(entry.id)))[0]


async def _history(call: Call, kind: Holder, name: str, store: str) -> list[AccountUsageThen]:
    report = await report_usage(call, UsageChoice(kind, name, store, MOST_DAYS))
    dates = [*(end_of(day) - timedelta(seconds=1) for day in report.days[:-1]), report.counted_at or clock.wall()]
    return list(map(AccountUsageThen, report.total.files, report.total.bytes, map(rucio_wall_date, dates)))


@route("GET", "/rses/{rse}/usage/history", Who.USER)
async def list_rse_usage_history(call: Call, rse: str, query: HistoryFilter) -> AsyncIterator[list[RseUsageThen]]:
    """One for each day, the newest first. Past capacities are not kept, so `total` is `used`."""
    grid = await call.current_grid()
    ever = {store.name: store for _, store in sorted((grid.former | grid.stores).items())}
    id_ = rucio_id((ever.get(rse) or await call.store(rse)).id)
    days = await _history(call, "store", rse, ALL) if query.source == "rucio" else []
    yield [RseUsageThen(rse, id_, "rucio", one.files, one.bytes, one.bytes, 0, one.updated_at) for one in days[::-1]]


@route("GET", "/accounts/{account}/usage/history/{rse}", Who.USER)
async def list_account_usage_history(call: Call, account: str, rse: str) -> list[AccountUsageThen]:
    """One for each day, the oldest first."""
    return await _history(call, "account", account, rse)
