"""Places a rule that an undo or a lapse states again. It goes back to where it was, since copies were kept there."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import neighbours, planning
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.decisions.plans import Plan
from kestrel.decisions.returning import likeliest
from kestrel.model.rules import CameBack, Grouping, RuleRequest

DISPLACED = "It cannot go back to all of its stores, and has yet to be given others."


async def plan(
    tx: Tx,
    subject: planning.Subject,
    budget: Budget,
    placer: Placer,
    request: RuleRequest,
    earlier: Sequence[tuple[RuleRequest, Plan]],
) -> Plan:
    """Its old stores come before a reservation, since its ended self may still be using the quota there.

    Where it cannot go back it keeps off other rules' copies. The `earlier` ones have just come back to the same DID.
    """
    came_back = request.came_back or CameBack()
    displaced: dict[Stores, list[int]] = defaultdict(list)
    async for unit in tx.paced(subject.units):
        if not placer.stores.keys() >= set(had := _had(request, unit.id)):
            displaced[had].append(unit.id)
    by_id = {unit.id: unit for unit in subject.units}
    if subject.grouping is not Grouping.NONE and any(
        neighbours.read_in_part([by_id[id_] for id_ in ids]) for ids in displaced.values()
    ):
        return await _for_the_evaluator(tx, subject, budget, placer, request)
    taken: dict[int, set[int]] = {}
    for had, ids in displaced.items():
        left = set(had) - placer.stores.keys()
        taken |= await neighbours.of_returning(tx, request.uuid, ids, had, left)
        async for id_ in tx.paced(ids):
            apart = (made for other, made in earlier if left.isdisjoint(_had(other, id_)))
            taken.setdefault(id_, set()).update(*(made.stores or made.placements.get(id_, ()) for made in apart))

    def as_before(unit: Unit) -> Unit:
        if stores := _had(request, unit.id):
            return replace(unit, current=stores, taken={*came_back.taken, *taken.get(unit.id, ())})
        complete = filter(unit.complete_at, unit.present)
        return replace(unit, awaited=likeliest(complete, (), came_back, placer, tx.grid), shared=())

    units = [as_before(unit) async for unit in tx.paced(subject.units)]
    made = await planning.plan_anyhow(tx, subject._replace(units=units), budget, placer)
    if made.shortfall:  # It has kept stores for which it has no quota now.
        made = Plan(budget, made.stores, made.placements, shortfall=made.shortfall)
    if subject.grouping is Grouping.ALL and request.stores:
        kept = placer.keeps(Unit(subject.did, 0, 0, current=request.stores))
        return made if _agree(kept, made.stores) else Plan(budget, kept)
    if subject.grouping is Grouping.DATASET:
        back = {
            unit.id: kept
            async for unit in tx.paced(units)
            if not _agree(tuple(unit.current), made.placements.get(unit.id)) and (kept := placer.keeps(unit))
        }
        return Plan(budget, placements=made.placements | back) if back else made
    return made


async def _for_the_evaluator(
    tx: Tx, subject: planning.Subject, budget: Budget, placer: Placer, request: RuleRequest
) -> Plan:
    """It keeps the stores that it can go back to, and gets the rest at its next try, which reads all its files."""
    if subject.grouping is Grouping.ALL:
        return Plan(budget, placer.salvage(Unit(subject.did, 0, 0, current=request.stores or ())), shortfall=DISPLACED)
    known = [replace(unit, current=had) async for unit in tx.paced(subject.units) if (had := _had(request, unit.id))]
    return Plan(budget, placements={one.id: placer.salvage(one) async for one in tx.paced(known)}, shortfall=DISPLACED)


def _had(request: RuleRequest, unit: int) -> Stores:
    return tuple(request.stores or (request.placements or {}).get(unit, ()))


def _agree(old: Stores | None, chosen: Stores | None) -> bool:
    return not old or set(old) == set(chosen or ())
