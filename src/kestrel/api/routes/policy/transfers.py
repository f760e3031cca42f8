"""Why a rule is not done, and Rucio's view of queued copies."""

import re
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial
from uuid import UUID

import msgspec

from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.rucio_forms import rucio_adler32, rucio_date
from kestrel.api.rules import waiting
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import recall_lines
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import explanation, progress
from kestrel.catalogue.policy.explanation import Request
from kestrel.decisions.reports.explaining import FOR_RECALL, RECALLED, Explanation, with_waits
from kestrel.decisions.traffic.closures import closures
from kestrel.model.errors import InvalidObject, RequestNotFound, ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import Rule
from kestrel.net.clock import clock

MOST_EXAMINED = 100
_STATES = {"Q": "QUEUED", "S": "SUBMITTED", "W": "WAITING"}
_NEVER_HERE = set("GFDLNOAUMP")  # Rucio's other states: a finished or failed attempt is not kept as a request.


class StuckTransfer(msgspec.Struct):
    scope: str
    name: str
    rse: str
    attempts: int
    last_time: str | None
    last_error: str | None
    last_source: str | None
    sources: list[tuple[str, bool]]  # Each store that has the file, and whether it can be read.


class Analysis(msgspec.Struct):
    rule_error: str
    transfers: list[StuckTransfer]


class RequestInfo(msgspec.Struct, kw_only=True):
    id: str
    scope: str
    name: str
    bytes: int
    adler32: str | None
    state: str
    dest_rse: str
    source_rse: str | None
    rule_id: str
    account: str
    activity: str
    priority: int
    retry_count: int
    err_msg: str | None
    created_at: str | None
    request_type: str = "TRANSFER"
    did_type: str = "FILE"


class Link(Input):
    src_rse: str
    dst_rse: str
    request_states: str = "Q,S,W"


@route("GET", "/v1/rules/{rule_id}/explanation", Who.USER, unbounded=True)
async def explain_rule(call: Call, rule_id: UUID) -> Explanation:
    """The rule's unfinished copies by cause and store. The counts go by whole tasks, so they may be a little high."""
    look = partial(rule_cells.in_each_part, call, rule_id, explanation.of)
    each, whole = await waiting.either(call, rule_id, look)
    told = explanation.of_all(each, whole) if whole else each[0]
    if any(group.cause in (FOR_RECALL, RECALLED) for group in told.groups):
        [rule] = (await rule_cells.read(call, [rule_id])).values() or [None]
        with suppress(ServiceUnavailable):
            waits = await call.read(partial(recall_lines.waiting, rule=rule.rule.id)) if rule else []
            return with_waits(told, call.grid, clock.of(0).now(), waits)
    return told


@route("GET", "/rules/{rule_id}/analysis", Who.USER, unbounded=True)
async def examine_rule(call: Call, rule_id: UUID) -> Analysis:
    """Lists up to 100 of the files that are failing or waiting for a store."""

    async def look(tx: Tx, rule: Rule) -> tuple[str | None, list[StuckTransfer]]:
        now = (await progress.here(tx, [rule.id])).get(rule.id)
        stuck = (await explanation.stuck_requests(tx, rule.id))[:MOST_EXAMINED]
        return now.error if now else None, [_stuck(tx.grid, each) for each in stuck]

    found, whole = await waiting.either(call, rule_id, partial(rule_cells.in_each_part, call, rule_id, look))
    error = whole.error if whole else found[0][0]
    return Analysis(error or "This rule is not stuck.", [one for _, stuck in found for one in stuck][:MOST_EXAMINED])


def _hindrance(grid: Grid, request: Request) -> str | None:
    return closures(grid, clock.of(grid.cell).now()).cause(request.store, request.file.holders)


def _stuck(grid: Grid, request: Request) -> StuckTransfer:
    file, unreadable = request.file, closures(grid, clock.of(grid.cell).now()).unreadable
    return StuckTransfer(
        file.scope,
        file.name,
        grid.stores[request.store].name,
        request.attempts,
        None,  # Only the time of the next attempt is kept.
        _hindrance(grid, request) or request.error,
        grid.stores[request.blamed].name if request.blamed and request.blamed in file.holders else None,
        [(grid.stores[id_].name, id_ not in unreadable) for id_ in file.holders],
    )


def _info(grid: Grid, request: Request) -> RequestInfo:
    file, hindrance = request.file, _hindrance(grid, request)
    return RequestInfo(
        id=f"{request.task:016x}{file.id:016x}",
        scope=file.scope,
        name=file.name,
        bytes=file.bytes,
        adler32=rucio_adler32(file.adler32),
        state=_STATES["S" if request.running else "W" if hindrance else "Q"],
        dest_rse=grid.stores[request.store].name,
        source_rse=grid.stores[file.holders[0]].name if len(file.holders) == 1 else None,
        rule_id=request.rule,
        account=request.account,
        activity=request.activity,
        priority=request.priority,
        retry_count=request.attempts,
        err_msg=hindrance or request.error,
        created_at=rucio_date(request.since),
    )


@route("GET", "/requests/list", Who.USER, unbounded=True)
async def list_requests(call: Call, query: Link) -> AsyncIterator[list[RequestInfo]]:
    """The copies to `dst_rse` that may come from `src_rse`. The states are Q, S (running) and W (waiting)."""
    codes = set(re.findall(r"\w+", query.request_states))
    if unknown := codes - _STATES.keys() - _NEVER_HERE:
        raise InvalidObject(f"{min(unknown)!r} is not a request state: use Q, S or W.")
    wanted = {_STATES[code] for code in codes & _STATES.keys()}
    source, store = await call.store(query.src_rse), await call.store(query.dst_rse)

    async def page(tasks: list[int], tx: Tx) -> list[RequestInfo]:
        return [_info(tx.grid, request) for request in await explanation.requests_in(tx, tasks)]

    async def pages(db: Database) -> AsyncIterator[list[RequestInfo]]:
        for tasks in await db.read(lambda tx: explanation.tasks_on_link(tx, source.id, store.id)):
            yield await db.read(partial(page, tasks))

    async for found in interleaved(call.context.db, pages):
        yield [info for info in found if info.state in wanted]


@route("GET", "/requests/{scope}/{name}/{rse}", Who.USER)
async def show_request(call: Call, scope: str, name: str, rse: str) -> RequestInfo:
    did = Did(scope, name)

    async def look(tx: Tx, file: dids.Entry) -> RequestInfo:
        for request in await explanation.requests_for(tx, file.id, tx.grid.store_named(rse).id):
            return _info(tx.grid, request)
        raise RequestNotFound(f"No copy of {did} is queued for {rse}.")

    return await rule_cells.about(call, did, look)
