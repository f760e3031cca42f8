"""Places a rule again that is too large to plan in one transaction.

No quota is reserved for it. The evaluator pays for each lock as it makes it, and notes what does not fit.
"""

from collections.abc import Collection, Iterable
from datetime import datetime

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import neighbours, pending, planning, rules
from kestrel.decisions.placement import Stores, Unit
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

MOVING = "moving"
SAMPLED = 100  # Datasets that stand for all, where all go together.


async def mark(tx: Tx, rule: Rule, state: str | None) -> None:
    if state != rule.in_parts:
        await tx.execute(SQL.mark, rule.id, state)


async def as_one(tx: Tx, rule: Rule) -> Unit:
    """All that lies beneath a rule that keeps it together, by the rule's own totals."""
    current = rule.stores or ()
    [(files, size)] = await tx.rows(SQL.totals, rule.id)
    files, size = (total // max(len(current), 1) for total in (files, size))
    sample = await tx.column(SQL.some_datasets, rule.did, SAMPLED, planning.MOST_UNITS)
    taken = set[int]().union(*(await neighbours.of_leaver(tx, rule, sample)).values())
    present = {store: size for store in current if store not in rule.avoid}
    return Unit(rule.did, files, size, present, current, dict.fromkeys(current, size), taken=taken)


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
