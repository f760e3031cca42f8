"""Places a rule that an undo or a lapse states again. It goes back to where it was, since copies were kept there."""

from dataclasses import replace

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.decisions.plans import Plan
from kestrel.decisions.returning import likeliest
from kestrel.model.rules import CameBack, Grouping, RuleRequest


async def plan(tx: Tx, subject: planning.Subject, budget: Budget, placer: Placer, request: RuleRequest) -> Plan:
    """Its old stores come before a reservation, since its ended self may still be using the quota there."""

    came_back = request.came_back or CameBack()

    def as_before(unit: Unit) -> Unit:
        if stores := request.stores or (request.placements or {}).get(unit.id):
            return replace(unit, current=stores, taken=came_back.taken)
        complete = filter(unit.complete_at, unit.present)
        return replace(unit, awaited=likeliest(complete, (), came_back, placer, tx.grid))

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


def _agree(old: Stores | None, chosen: Stores | None) -> bool:
    return not old or set(old) == set(chosen or ())
