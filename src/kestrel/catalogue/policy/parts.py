"""Places a rule again that is too large to plan in one transaction.

No quota is reserved for it. The evaluator pays for each lock as it makes it, and notes what does not fit.
"""

from collections.abc import Collection, Iterable
from datetime import datetime

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import neighbours, pending, planning, rules
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.model.counts import LockStatus
from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

MOVING = "moving"
SAMPLED = 100  # Datasets that are read anew, where all go together. A survey has the rest.


async def mark(tx: Tx, rule: Rule, state: str | None) -> None:
    if state != rule.in_parts:
        await tx.execute(SQL.mark, rule.id, state)


async def as_one(tx: Tx, rule: Rule) -> Unit:
    """All that lies beneath a rule that keeps it together, by the rule's own totals."""
    current = rule.stores or ()
    files, size = await _one_copy(tx, rule, rule.terms.copies - len(current))
    sample = await tx.column(SQL.some_datasets, rule.did, SAMPLED, planning.MOST_UNITS)
    taken = (await neighbours.surveyed_in_all(tx, rule)).union(*(await neighbours.of_leaver(tx, rule, sample)).values())
    present = {store: size for store in current if store not in rule.avoid}
    return Unit(rule.did, files, size, present, current, dict.fromkeys(current, size), taken=taken)


async def _one_copy(tx: Tx, rule: Rule, missing: int) -> tuple[int, int]:
    """Its files and bytes, at most. The totals have the leaving locks too, but none is among the `missing` copies'."""
    [(files, size, short_files, short_size, walking)] = await tx.rows(SQL.totals, rule.id, LockStatus.UNPLACED)
    bound = files // rule.terms.copies, size // rule.terms.copies
    if missing > 0 and short_files and not walking:
        return min(bound, (short_files // missing, short_size // missing))
    return bound


async def check_quota(tx: Tx, old: Rule, placer: Placer, budget: Budget) -> None:
    """Raises the refusal unless, by the rule's totals, the clauses that the placer has in other words could be met."""
    clauses = zip(old.terms.clauses, placer.terms.clauses, placer.eligible, strict=True)
    moved = [(clause, stores) for was, clause, stores in clauses if clause != was]
    _, size = await _one_copy(tx, old, sum(clause.copies for clause, _ in moved))
    left = budget.copy()
    for clause, stores in moved:
        needed = size * clause.copies
        writable = [store for store in stores.values() if store.takes_rules]
        if len(set(map(clause.place_of, writable))) < clause.copies:
            raise InsufficientTargetRSEs(f"{clause.expression!r} has too few writable stores for {clause.copies}.")
        for store in writable:
            left.charge(store.id, share := int(max(0, min(needed, size, left.room(store.id)))))
            needed -= share
        if needed or sum(bool(left.covering(store.id)) for store in writable) < clause.copies:
            tightest = min(writable, key=lambda store: (left.room(store.id), budget.room(store.id)))
            raise budget.refusal(tightest, size)


async def unplace(tx: Tx, rows: Collection[tuple[int, int, Stores]]) -> None:
    """Each is a rule, a dataset and its old stores. The dataset is walked, since some of its files may have passed."""
    await tx.for_all(SQL.unplace, sorted((rule, dataset, array_text(stores)) for rule, dataset, stores in rows))
    await pending.add_walks(tx, (pending.Walk(dataset, rule) for rule, dataset, _ in rows))


async def end_moves(tx: Tx, settled: Iterable[tuple[int, datetime]]) -> None:
    """Drops the outdated placements of empty and detached datasets, which would keep their stores from being removed.

    Each is a rule with nothing pending, and when it had last been changed by then.
    """
    for id_, updated_at in sorted(settled):
        if row := await tx.row(SQL.end_move, id_, updated_at):
            terms = rules.from_row(row).terms
            await tx.execute(SQL.drop_unmet, id_, list(planning.placer_for(terms, tx.grid).stores), terms.copies)
