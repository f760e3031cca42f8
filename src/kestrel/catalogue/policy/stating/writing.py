"""Stores the rules that a batch has accepted, with their placements and their quota."""

from collections.abc import Mapping, Sequence
from datetime import timedelta

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.policy import moves, pending, placements, planning, quotas, rule_homes, rule_ids, windows
from kestrel.catalogue.policy.rule_rows import columns_of
from kestrel.catalogue.policy.stating.judging import Planned
from kestrel.catalogue.policy.stating.reading import Batch, Manner
from kestrel.model.events import Event
from kestrel.model.rules import ClauseLifetimes, Grouping

SQL = statements_beside(__file__)

A_STATEMENT = 2000  # Rules. Encoding more would hold up the process's other calls.


async def write(tx: Tx, batch: Batch, accepted: Sequence[Planned], manner: Manner) -> None:
    windows.note_kept(tx, (target.id for _, target, _ in accepted if target.id in batch.held and not manner.draining))
    for start in range(0, len(accepted), A_STATEMENT):
        await _store(tx, accepted[start : start + A_STATEMENT])
    charged = {(request.account, store) for request, _, plan in accepted for store in +plan.cost}
    await quotas.confirm(tx, batch.budgets, charged, beside_held=not manner.anyhow)
    for request, _, plan in () if manner.anyhow else accepted:
        quotas.confirm_choice(tx, request.account, plan)


async def _store(tx: Tx, accepted: Sequence[Planned]) -> None:
    rows = [
        (
            request.uuid,
            target.id,
            request.account,
            *columns_of(request.terms),
            None if plan.stores is None else array_text(plan.stores),
            request.subscription,
            request.lifetime,
            request.erases and request.account in (target.owner, target.scope_owner),
            request.by_upload,
            rule_ids.digest(request),
            *((request.giver or request.account, request.actor) if request.erases else (None, None)),
            request.awaits_upload,
            plan.tapes,
            request.terms.ignore_availability,
        )
        for request, target, plan in accepted
    ]
    await rule_homes.require(tx, {request.uuid: target.id for request, target, _ in accepted})
    ids = {row["uuid"]: row["id"] for row in await tx.for_all(SQL.add, rows)}
    if len(ids) < len(rows):
        raise Retry("the same rule was stated meanwhile")
    for request, _, _ in accepted:
        if request.clause_lifetimes:
            await set_clause_lifetimes(tx, ids[request.uuid], request.clause_lifetimes)
    await note_dates(tx, {ids[one.uuid]: one.wall_ahead for one, _, _ in accepted if one.wall_ahead is not None})
    older = ((one, plan) for one, _, plan in accepted if plan.moves or (one.worded_at and tx.grid.heirs))
    past = ((ids[one.uuid], moves.as_text(plan.moves), one.worded_at) for one, plan in older)
    await tx.for_all(SQL.note_past, past)
    await tx.for_all(SQL.note_completed, ((ids[one.uuid],) for one, _, _ in accepted if one.completed))
    await tx.for_all(SQL.note_paused, ((ids[one.uuid],) for one, _, _ in accepted if one.paused))
    await tx.for_all(
        SQL.note_shortfall, ((ids[one.uuid], plan.shortfall) for one, _, plan in accepted if plan.shortfall)
    )
    await placements.put(
        tx,
        ((ids[request.uuid], *placed) for request, _, plan in accepted for placed in plan.placements.items()),
        runs={ids[request.uuid] for request, _, _ in accepted if request.terms.grouping is Grouping.NONE},
    )
    for request, _, plan in accepted:
        await quotas.reserve(
            tx, ids[request.uuid], request.account, plan, alone=request.terms.grouping is Grouping.NONE
        )
    await pending.add_walks(tx, (pending.Walk(target.id, ids[request.uuid]) for request, target, _ in accepted))
    for request, target, plan in accepted:
        detail = f"{request.terms.wish} for {plan.budget.account}"
        tx.events.append(Event("rule.added", target.id, request.uuid, detail=detail, actor=request.actor))
    await planning.keep_grid(tx)


async def note_dates(tx: Tx, wall_ahead: Mapping[int, timedelta | None]) -> None:
    """For taken rules. See `RuleRequest.wall_ahead`."""
    await tx.for_all(SQL.note_dates, wall_ahead.items())


async def set_clause_lifetimes(tx: Tx, id_: int, lifetimes: ClauseLifetimes) -> None:
    """For a taken rule. They are counted from now."""
    await tx.execute(SQL.set_clause_ends, id_, lifetimes)
