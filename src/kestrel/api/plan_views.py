"""A rule's plan, as the answer to adding or changing the rule."""

import math
from collections.abc import Mapping
from uuid import UUID

import msgspec

from kestrel.api.replies import Failure
from kestrel.decisions.plans import Plan
from kestrel.model.grid import Grid


class Placed(msgspec.Struct):
    id: str | None = None
    stores: list[str] = []  # This and the figures are empty if a change needed no planning.
    files: int = 0
    bytes: int = 0
    bytes_to_move: int = 0
    quota_left: dict[str, int | None] = {}  # Afterwards, under each limit on those stores. None if unlimited.
    understood: list[str] = []  # What a sentence was taken to mean.
    error: Failure | None = None


def placed(grid: Grid, id_: UUID, plan: Plan | None, held: Mapping[int, int] | None = None) -> Placed:
    """`held` is what the account will hold beside the rule, if that may be less than it holds now."""
    if not plan:
        return Placed(id_.hex)
    stores = {*(plan.stores or ()), *plan.to_move, *plan.open_to}
    limits = (limit for store in stores for limit in plan.budget.covering(store))
    rooms = {one.expression: one.left - (one.held - one.spare if held is None else one.under(held)) for one in limits}
    left = {expression: None if room == math.inf else max(0, int(room)) for expression, room in rooms.items()}
    names = sorted(grid.stores[store].name for store in stores)
    return Placed(id_.hex, names, plan.files, plan.bytes, sum(plan.to_move.values()), left)
