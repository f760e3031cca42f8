"""Finds the rules that wait for approval, for the routes that would otherwise say that there is no such rule."""

from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar
from uuid import UUID

from kestrel.api.call import Call
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.names import homes
from kestrel.catalogue.policy import approvals
from kestrel.catalogue.policy.approvals import Waiting
from kestrel.model.errors import RuleNotFound, UnsupportedOperation

T = TypeVar("T")


async def among(call: Call, ids: Collection[UUID]) -> dict[UUID, Waiting]:
    groups = homes.by_cell({id_: approvals.cell_of(call.grid, id_) for id_ in ids})
    each = await side_by_side(call.read(partial(approvals.with_ids, ids=own), at=cell) for cell, own in groups.items())
    return {one.uuid: one for found in each for one in found}


async def either(
    call: Call, id_: UUID, live: Callable[[], Awaitable[T]], waiting: Callable[[Waiting], Awaitable[T]] | None = None
) -> T:
    """`live` comes first, so that the usual call costs no more, and again last, since an approval may come between."""
    try:
        return await live()
    except RuleNotFound:
        one = (await among(call, [id_])).get(id_)
    if one and not waiting:
        raise UnsupportedOperation(
            f"Rule {id_.hex} has no copies yet, and cannot be changed. {one.excuse(call.grid)} Its owner can remove it."
        )
    try:
        return await (waiting(one) if one and waiting else live())
    except RuleNotFound:
        if not one:
            raise
    return await live()
