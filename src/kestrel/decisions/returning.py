"""Where a rule that has come back had a file or dataset, if no record says."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from kestrel.decisions.placement import Placer
from kestrel.model.grid import Grid
from kestrel.model.rules import CameBack


def likeliest(
    holders: Iterable[int], used: Collection[int], came_back: CameBack, placer: Placer, grid: Grid
) -> set[int]:
    """The holders whose copies nothing else accounts for, and would be lost. `used` are those of other rules now."""
    present = set(holders)
    claims: dict[int, float] = defaultdict(float)  # The fewer holders a clause may use, the surer that it had each.
    for clause in came_back.rivals:
        for id_ in (open_to := grid.index.matching(clause.expression) & present):
            claims[id_] += clause.copies / len(open_to)
    allowed = [placer.stores[id_] for id_ in sorted(present) if id_ in placer.stores]
    allowed.sort(key=lambda store: (store.id in used, store.id in came_back.taken, claims[store.id], not store.tape))
    return {store.id for store in allowed[: placer.terms.copies]}
