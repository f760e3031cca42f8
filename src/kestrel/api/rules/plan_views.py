"""A rule's plan, as the answer to adding or changing the rule."""

import math
from collections.abc import Mapping
from dataclasses import replace
from uuid import UUID

import msgspec

from kestrel.api.replies import Failure
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import sharing
from kestrel.decisions.placing import plans
from kestrel.decisions.placing.plans import Plan
from kestrel.decisions.traffic.closures import closures
from kestrel.model.grid import Grid
from kestrel.model.rules import Grouping, Terms
from kestrel.model.units import format_size
from kestrel.net.clock import clock

MOST_NOTES = 10


class Placed(msgspec.Struct):
    id: str | None = None
    stores: list[str] = []  # This and the figures are empty if a change needed no planning.
    files: int = 0
    bytes: int = 0
    bytes_to_move: int = 0
    quota_left: dict[str, int | None] = {}  # Afterwards, under each limit on those stores. None if unlimited.
    understood: list[str] = []  # What a sentence was taken to mean.
    at_most: bool = False  # The figures may count a file once for each of its datasets.
    notes: list[str] = []  # On what its copies would wait for, and on terms that no store matches.
    error: Failure | None = None
    waits: bool = False  # For approval. A note says whose.
    seen: str | msgspec.UnsetType = msgspec.UNSET  # Of a dry run. See `previews`.


async def counted_once(tx: Tx, plan: Plan, did: int, terms: Terms) -> Plan:
    """For the answer only. Of a very large container, the figures stay upper bounds."""
    if not plan.may_share or (groups := await sharing.files_beneath(tx, did, in_all_parts=True)) is None:
        return plan
    alone = terms.grouping is Grouping.NONE
    return plans.counted_once(plan, groups, alone=alone) if groups else replace(plan, may_share=False)


def notes_on(grid: Grid, terms: Terms) -> list[str]:
    idle = dict.fromkeys(term for expression in terms.expressions for term in grid.index.idle_terms(expression))
    return [f"No store has {term} at present." for term in idle][:MOST_NOTES]


def _obstacles(grid: Grid, plan: Plan) -> list[str]:
    """What its copies would wait for."""
    if not (moving := +plan.to_move):
        return []
    now, notes = clock.of(grid.cell).now(), []
    for id_, size in moving.items() if moving.keys() >= set(plan.open_to) else ():
        if size > plan.room.get(id_, math.inf) or grid.stores[id_].is_full(now):
            needs = f"{'up to ' * plan.may_share}{format_size(size)}"
            notes.append(f"{grid.stores[id_].name} has no room at present for the {needs} that it would get.")
    unwritable, unreadable = closures(grid, now)
    notes += (f"Its copies would wait. {unwritable[id_]}" for id_ in moving if id_ in unwritable)
    holders = [id_ for id_ in +plan.present if id_ in grid.stores]
    if sum(plan.present[id_] for id_ in holders if id_ not in unreadable) < plan.bytes:
        notes += (
            f"{grid.stores[id_].name} has data to be copied, and cannot be read at present. {unreadable[id_]}"
            for id_ in holders
            if id_ in unreadable
        )
    return notes


def placed(grid: Grid, id_: UUID, plan: Plan | None, held: Mapping[int, int] | None = None) -> Placed:
    """`held` is what the account will hold beside the rule, if that may be less than it holds now."""
    if not plan:
        return Placed(id_.hex)
    stores = {*(plan.stores or ()), *plan.to_move, *plan.open_to}
    limits = (limit for store in stores for limit in plan.budget.covering(store))
    rooms = {one.expression: one.left - (one.held - one.spare if held is None else one.under(held)) for one in limits}
    left = {expression: None if room == math.inf else max(0, int(room)) for expression, room in rooms.items()}
    if plan.budget.uncounted is not None:  # A cell is silent.
        left = {expression: room for expression, room in left.items() if room is None}
    notes = _obstacles(grid, plan)[:MOST_NOTES]
    names = sorted(grid.stores[store].name for store in stores)
    return Placed(
        id_.hex, names, plan.files, plan.bytes, sum(plan.to_move.values()), left, at_most=plan.may_share, notes=notes
    )
