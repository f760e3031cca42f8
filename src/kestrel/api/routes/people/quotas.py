"""Limits and usage. Kestrel has one kind of limit; Rucio's "local" one is a limit whose expression names a store."""

import math
from collections import Counter
from collections.abc import AsyncIterator
from typing import Annotated, Any

import msgspec

from kestrel.api.call import Call
from kestrel.api.rucio_forms import rucio_id
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import limits
from kestrel.catalogue.policy.limits import Standing, total
from kestrel.model.grid import Grid
from kestrel.model.stores import Store

Amount = Annotated[Any, msgspec.Meta(description="Bytes, or Infinity.")]


class Limit(Input):
    bytes: Annotated[int, msgspec.Meta(ge=-1)]  # -1 for unlimited.


class QuotaFilter(Input):
    account: str | None = None


class Quota(msgspec.Struct):
    account: str
    expression: str
    limit: int | None  # None if unlimited.
    used: int  # Bytes locked by its rules or reserved for them.
    held: int  # Bytes of its uploads and last copies that no lock pays for. They count against uploads.
    spare: int  # Of those, the uploads that a rule keeps elsewhere. The others count against rules too.


class Usage(msgspec.Struct, omit_defaults=True):
    files: int
    bytes: int
    bytes_limit: Amount
    bytes_remaining: Amount
    rse: str | None = None
    rse_id: str | None = None
    rse_expression: str | None = None


class GlobalLimit(msgspec.Struct):
    resolved_rses: list[str]
    limit: Amount


def _amount(size: float | None) -> Amount:
    """Rucio's client expects Python's spelling of infinity, which strict JSON lacks."""
    return msgspec.Raw(b"Infinity") if size in (None, math.inf) else size


async def _standing(call: Call, account: str) -> tuple[Standing, Grid]:
    async def work(tx: Tx) -> tuple[Standing, Grid]:
        id_ = (await accounts.named(tx, account)).id
        return (await limits.standings(tx, [id_]))[id_], tx.grid

    return await call.read(work)


async def _limits(call: Call, account: str) -> tuple[Standing, Grid]:
    """With no usage, so it needs only cell 0."""

    async def work(tx: Tx) -> tuple[Standing, Grid]:
        id_ = (await accounts.named(tx, account)).id
        return Standing((await limits.of(tx, [id_]))[id_]), tx.grid

    return await call.read(work)


def _used(standing: Standing) -> Counter[int]:
    """By store, what counts against a new rule. Rucio has one figure, so it includes held bytes."""
    return standing.bytes + (standing.held - standing.spare)


def _room(standing: Standing, grid: Grid) -> dict[str, float]:
    counting = _used(standing)
    return {
        expression: math.inf if size is None else size - total(counting, grid.index.matching(expression))
        for expression, size in standing.limits.items()
    }


def _local_usage(standing: Standing, grid: Grid, wanted: list[Store]) -> list[Usage]:
    """Each store is shown with the limit that leaves it the least room. With none, it has no room."""
    room, sizes = _room(standing, grid), _used(standing)
    found = []
    for store in wanted:
        covering = [expression for expression in room if store.id in grid.index.matching(expression)]
        tightest = min(covering, key=room.__getitem__, default=None)
        limit, left = (standing.limits[tightest], room[tightest]) if tightest else (0, 0)
        used = standing.files[store.id], sizes[store.id]
        found.append(Usage(*used, _amount(limit), _amount(left), store.name, rucio_id(store.id)))
    return found


def _global_usage(standing: Standing, grid: Grid, expressions: list[str]) -> list[Usage]:
    room, sizes = _room(standing, grid), _used(standing)
    return [
        Usage(
            files=total(standing.files, grid.index.matching(expression)),
            bytes=total(sizes, grid.index.matching(expression)),
            bytes_limit=_amount(standing.limits[expression]),
            bytes_remaining=_amount(room[expression]),
            rse_expression=expression,
        )
        for expression in expressions
    ]


def _global(standing: Standing, grid: Grid) -> list[str]:
    names = {store.name for store in grid.stores.values()}
    return [expression for expression in standing.limits if expression not in names]


@route("GET", "/v1/quotas", Who.USER)
async def list_quotas(call: Call, query: QuotaFilter) -> list[Quota]:
    """Of one account, or of all."""

    async def work(tx: Tx) -> list[Quota]:
        owners = [await accounts.named(tx, query.account)] if query.account else await accounts.everyone(tx)
        standings = await limits.standings(tx, [owner.id for owner in owners])
        return [
            Quota(
                owner.name,
                expression,
                size,
                *(total(sums, stores) for sums in (standing.bytes, standing.held, standing.spare)),
            )
            for owner in owners
            for standing in [standings[owner.id]]
            for expression, size in standing.limits.items()
            for stores in [tx.grid.index.matching(expression)]
        ]

    return await call.read(work)


@route("GET", "/accounts/{account}/usage/local", Who.USER)
async def list_usage_by_store(call: Call, account: str) -> AsyncIterator[list[Usage]]:
    standing, grid = await _standing(call, account)
    in_use = standing.files + _used(standing)
    stores = [store for store in grid.stores.values() if store.name in standing.limits or store.id in in_use]
    yield _local_usage(standing, grid, stores)


@route("GET", "/accounts/{account}/usage/local/{rse}", Who.USER)
async def show_usage_at_store(call: Call, account: str, rse: str) -> AsyncIterator[list[Usage]]:
    standing, grid = await _standing(call, account)
    yield _local_usage(standing, grid, [grid.store_named(rse)])


@route("GET", "/accounts/{account}/usage/global", Who.USER)
async def list_usage_by_expression(call: Call, account: str) -> AsyncIterator[list[Usage]]:
    standing, grid = await _standing(call, account)
    yield _global_usage(standing, grid, _global(standing, grid))


@route("GET", "/accounts/{account}/usage/global/{expression}", Who.USER)
async def show_usage_of_expression(call: Call, account: str, expression: str) -> AsyncIterator[list[Usage]]:
    standing, grid = await _standing(call, account)
    yield _global_usage(standing, grid, [expression] if expression in standing.limits else [])


@route("GET", "/accounts/{account}/limits/local", Who.USER)
async def list_limits_by_store(call: Call, account: str) -> dict[str, Amount]:
    standing, grid = await _limits(call, account)
    wider = _global(standing, grid)
    return {name: _amount(size) for name, size in standing.limits.items() if name not in wider}


@route("GET", "/accounts/{account}/limits/global", Who.USER)
async def list_limits_by_expression(call: Call, account: str) -> dict[str, GlobalLimit]:
    standing, grid = await _limits(call, account)
    return {
        expression: GlobalLimit(
            sorted(grid.stores[id_].name for id_ in grid.index.matching(expression)),
            _amount(standing.limits[expression]),
        )
        for expression in _global(standing, grid)
    }


@route("GET", "/accounts/{account}/limits/local/{expression}", Who.USER)
@route("GET", "/accounts/{account}/limits/global/{expression}", Who.USER)
async def show_limit(call: Call, account: str, expression: str) -> dict[str, Amount]:
    standing, _ = await _limits(call, account)
    return {expression: _amount(standing.limits[expression]) if expression in standing.limits else None}


@route("POST", "/accounts/{account}/limits/local/{expression}", Who.ADMIN, status=201)
@route("POST", "/accounts/{account}/limits/global/{expression}", Who.ADMIN, status=201)
async def set_limit(call: Call, account: str, expression: str, body: Limit) -> None:
    await call.change_grid(
        lambda tx: limits.set_limits(tx, {(account, expression): None if body.bytes < 0 else body.bytes})
    )


@route("DELETE", "/accounts/{account}/limits/local/{expression}", Who.ADMIN)
@route("DELETE", "/accounts/{account}/limits/global/{expression}", Who.ADMIN)
async def remove_limit(call: Call, account: str, expression: str) -> None:
    await call.change_grid(lambda tx: limits.remove(tx, account, expression))
