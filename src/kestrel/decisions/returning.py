"""Where a rule that has come back had a file or dataset, if no record says."""

from collections.abc import Collection, Iterable

from kestrel.decisions.placement import Placer
from kestrel.model.rules import CameBack


def likeliest(holders: Iterable[int], used: Collection[int], came_back: CameBack, placer: Placer) -> set[int]:
    """The holders whose copies nothing else accounts for, and would be lost. `used` are those of other rules now."""
    allowed = [placer.stores[id_] for id_ in holders if id_ in placer.stores]
    allowed.sort(key=lambda store: (store.id in used, store.id in came_back.taken, not store.tape))
    return {store.id for store in allowed[: placer.terms.copies]}
