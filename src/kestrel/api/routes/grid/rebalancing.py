"""Moves whole datasets off a store, to others that their rules allow."""

from collections import defaultdict
from functools import partial
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.admin.rebalancing import choosing, reports, starting
from kestrel.catalogue.admin.rebalancing.survey import Survey
from kestrel.catalogue.policy import rule_listings
from kestrel.model.cells import home_of
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.stores import Store


class Rebalancing(Input):
    bytes: Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)] | None = None
    to_fill: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None  # Of its capacity.
    to: str = "*"
    dry_run: bool = False


class Rehoming(msgspec.Struct):
    dids: list[str]  # They share files, and so move together.
    destination: str
    files: int
    bytes: int
    rules: list[str]


class RebalancePlan(msgspec.Struct):
    store: str
    dry_run: bool
    files: int
    bytes: int
    bytes_under_way: int  # Of an unfinished rebalance. They count towards this one.
    bytes_short: int  # Their rules changed meanwhile, so they were left.
    moves: list[Rehoming]


@route("PUT", "/v1/stores/{name}/rebalance", Who.ADMIN, unbounded=True)
async def rebalance(call: Call, name: str, body: Rebalancing) -> RebalancePlan:
    """Copies come before deletions. If less can move than is asked for, nothing does."""
    db, store = call.context.db, await call.store(name)
    _check(call, store, body)
    wanted = body.bytes or await Survey(db, store).staying() - round((body.to_fill or 0) * (store.limit or 0))
    earlier, chosen = await reports.of(db, store), list[choosing.Moving]()
    # A repeat must add nothing. What has gone already shows in the store's fill, but not in an amount.
    counted = earlier.bytes - earlier.bytes_kept if body.bytes and not earlier.done else earlier.bytes_left
    if (wanted := wanted - counted) > 0:
        chosen = await choosing.choose(db, store, wanted, body.to)
    names = await _names(call, {choice.did for bundle, _ in chosen for choice in bundle.choices})
    stores = call.grid.stores
    if chosen and not body.dry_run:
        if earlier.done and earlier.started_at:
            await call.write(partial(reports.forget, store=store.id, finished=earlier))
        if not (chosen := await starting.start(call.write, store.id, chosen)):
            raise UnsupportedOperation(starting.CHANGED)
    moves = [
        Rehoming(
            sorted({names[choice.did] for choice in bundle.choices}),
            *(stores[to].name, bundle.files, bundle.bytes),
            sorted({choice.rule.uuid.hex for choice in bundle.choices}),
        )
        for bundle, to in chosen
    ]
    files, size = sum(one.files for one in moves), sum(one.bytes for one in moves)
    return RebalancePlan(name, body.dry_run, files, size, counted, max(0, wanted - size), moves)


def _check(call: Call, store: Store, body: Rebalancing) -> None:
    if (body.bytes is None) == (body.to_fill is None):
        raise InvalidObject("Say either how many bytes are to leave, or how full the store is to be.")
    if not call.grid.index.spelled(body.to) - {store.id}:
        raise InvalidObject(f"{body.to[:200]!r} matches no store besides {store.name}.")
    if store.draining:
        raise UnsupportedOperation(f"{store.name} is being drained, so everything is leaving it already.")
    if store.cache:
        raise UnsupportedOperation(f"{store.name} is a cache. It would keep the old copies, so no room would be freed.")
    if body.to_fill is not None and store.limit is None:
        raise UnsupportedOperation(f"{store.name} has no capacity. Set one, or say how many bytes are to leave.")


async def _names(call: Call, ids: set[int]) -> dict[int, str]:
    cells = defaultdict(list)
    for id_ in ids:
        cells[home_of(id_)].append(id_)
    found = [await call.read(partial(rule_listings.subjects, ids=own), at=cell) for cell, own in cells.items()]
    return {id_: str(did) for own in found for id_, (did, _) in own.items()}


@route("GET", "/v1/stores/{name}/rebalance", Who.ADMIN, unbounded=True)
async def show_rebalance(call: Call, name: str) -> reports.RebalanceReport:
    """Of the last one, together with any that were unfinished when it began."""
    return await reports.of(call.context.db, await call.store(name))
