"""Moves whole datasets off a store, to others that their rules allow."""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import chain
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import IN_STEPS, Input, Who, route
from kestrel.catalogue.admin.rebalancing import choosing, reports, starting
from kestrel.catalogue.admin.rebalancing.survey import Survey
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rule_listings
from kestrel.model.cells import home_of
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.stores import Store


class Rebalancing(Input):
    bytes: Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)] | None = None
    to_fill: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None  # Of its capacity.
    to: str = "*"
    dry_run: bool = False
    again: bool = False  # Otherwise the last rebalance counts towards the same amount, also once it has ended.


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
    bytes_under_way: int  # Of a rebalance that is unfinished, or asked for as much. They count towards this one.
    bytes_short: int  # Their rules changed meanwhile, so they were left.
    moves: list[Rehoming]


@route("PUT", "/v1/stores/{name}/rebalance", Who.ADMIN, unbounded=True, repeats=IN_STEPS)
async def rebalance(call: Call, name: str, body: Rebalancing) -> RebalancePlan:
    """Copies come before deletions. If less can move than is asked for, nothing does."""
    db, store = call.context.db, await call.store(name)
    _check(call, store, body)
    begun = await _begun_by_earlier_tries(call)
    wanted = body.bytes or await Survey(db, store).staying() - round((body.to_fill or 0) * (store.limit or 0))
    earlier, chosen = await reports.of(db, store), list[choosing.Moving]()
    # A repeat must add nothing. What has gone already shows in the store's fill, but not in an amount.
    own, goes_on = sum(one.bytes for one in begun), bool(begun) or not earlier.done
    goes_on |= body.bytes in earlier.amounts_asked and not body.again
    counted = max(own, earlier.bytes - earlier.bytes_kept) if body.bytes and goes_on else earlier.bytes_left
    if (wanted := wanted - counted) > 0:
        try:
            chosen = await choosing.choose(db, store, wanted, body.to)
        except UnsupportedOperation:
            if not begun:  # Otherwise "nothing was changed" would be untrue.
                raise
    names = await _names(call, {choice.did for bundle, _ in chosen for choice in bundle.choices})

    def described(some: Sequence[choosing.Moving]) -> list[Rehoming]:
        return [
            Rehoming(
                sorted({names[choice.did] for choice in bundle.choices}),
                *(call.grid.stores[to].name, bundle.files, bundle.bytes),
                sorted({choice.rule.uuid.hex for choice in bundle.choices}),
            )
            for bundle, to in some
        ]

    async def write(work: Work[None], some: Sequence[choosing.Moving]) -> None:
        async def noted(tx: Tx) -> None:
            await work(tx)
            await reports.note_asked(tx, store.id, body.bytes)
            await tries.note_part(tx, call.numbered_try, described(some))

        await call.write(noted)

    if chosen and not body.dry_run:
        if earlier.started_at and not goes_on:
            await call.write(partial(reports.forget, store=store.id, finished=earlier))
        if not (chosen := await starting.start(write, store.id, chosen)) and not begun:
            raise UnsupportedOperation(starting.CHANGED)
    elif goes_on and not body.dry_run:
        await call.write(partial(reports.note_asked, store=store.id, size=body.bytes))
    moves = begun + described(chosen)
    files, size = sum(one.files for one in moves), sum(one.bytes for one in moves)
    return RebalancePlan(name, body.dry_run, files, size, max(0, counted - own), max(0, wanted + own - size), moves)


async def _begun_by_earlier_tries(call: Call) -> list[Rehoming]:
    if not (this_try := call.numbered_try) or not this_try.number:
        return []
    return list(chain(*await call.write(lambda tx: tries.parts(tx, this_try, list[Rehoming]))))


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
