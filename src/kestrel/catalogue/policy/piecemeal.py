"""Places a rule again that is too large to plan in one transaction.

No quota is reserved for it. The evaluator pays for each lock as it makes it, and notes what does not fit.
"""

from collections.abc import Collection

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import pending, planning
from kestrel.decisions.placing.placement import Stores, Unit
from kestrel.model.counts import LockStatus
from kestrel.model.rules import MoveState, Rule

SQL = statements_beside(__file__)


async def as_one(tx: Tx, rule: Rule) -> Unit:
    """All that lies beneath a rule that keeps it together, by the rule's own totals."""
    current = rule.stores or ()
    files, size = await _one_copy(tx, rule, rule.terms.copies - len(current))
    # Nothing tells how much lies at the stores that it is leaving, so some may.
    present = {move.source: 0 for move in rule.moves if move.source and move.state is not MoveState.DONE}
    present |= {store: size for store in current if store not in rule.avoid}
    return Unit(rule.did, files, size, present, current, dict.fromkeys(current, size), placed=True)


async def _one_copy(tx: Tx, rule: Rule, missing: int) -> tuple[int, int]:
    """Its files and bytes, at most. The totals have the leaving locks too, but none is among the `missing` copies'."""
    totals = [(await one.rows(SQL.totals, rule.id, LockStatus.UNPLACED))[0] for one in await parts.of(tx, rule.did)]
    files, size, short_files, short_size, walking = map(sum, zip(*totals, strict=True))
    bound = files // rule.terms.copies, size // rule.terms.copies
    if missing > 0 and short_files and not walking:
        return min(bound, (short_files // missing, short_size // missing))
    return bound


async def unplace(tx: Tx, rows: Collection[tuple[int, int, Stores]]) -> None:
    """Each is a rule, a dataset and its old stores. The dataset is walked, since some of its files may have passed."""
    for part, ids in (await parts.of_each(tx, {dataset for _, dataset, _ in rows})).items():
        has = set(ids)
        own = sorted((rule, dataset, array_text(stores)) for rule, dataset, stores in rows if dataset in has)
        await part.for_all(SQL.unplace, own)
        await pending.add_walks(part, (pending.Walk(dataset, rule) for rule, dataset, _ in own))


async def drop_outdated(tx: Tx, rule: Rule) -> None:
    """The placements of empty and detached datasets, which no walk meets, and would keep their stores from removal."""
    stores = list(planning.placer_for(rule, tx.grid).stores)
    for part in await parts.of(tx, rule.did):
        await part.execute(SQL.drop_unmet, rule.id, stores, rule.terms.copies)
