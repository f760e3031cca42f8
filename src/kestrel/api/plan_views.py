"""A rule's plan, as the answer to adding or changing the rule."""

import math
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


def placed(grid: Grid, id_: UUID, plan: Plan | None) -> Placed:
    if not plan:
        return Placed(id_.hex)
    stores = {*(plan.stores or ()), *plan.to_move, *plan.open_to}
    limits = (limit for store in stores for limit in plan.budget.covering(store))
    left = {limit.expression: None if limit.left == math.inf else max(0, int(limit.left)) for limit in limits}
    names = sorted(grid.stores[store].name for store in stores)
    return Placed(id_.hex, names, plan.files, plan.bytes, sum(plan.to_move.values()), left)
