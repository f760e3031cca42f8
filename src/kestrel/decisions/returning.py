"""Where a rule that has come back had a file or dataset, if no record says."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from kestrel.decisions.placement import Placer
from kestrel.model.grid import Grid
from kestrel.model.rules import CameBack, Terms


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


def shared_out(ended: Sequence[Terms], unlocked: Collection[int], grid: Grid) -> list[set[int]]:
    """For each of the rules that one erasure ended: its stores, as far as its words and the `unlocked` copies tell.

    As many of those copies as can be get a rule of their own, tape first, so that no two are taken for one.
    """
    found: list[set[int]] = [set() for _ in ended]
    wishes: list[tuple[int, frozenset[int]]] = []  # One for each copy that had a choice.
    for n, terms in enumerate(ended):
        for clause in terms.clauses:
            if len(allowed := grid.index.matching(clause.expression)) <= clause.copies:
                found[n] |= allowed
            else:
                wishes += [(n, allowed)] * clause.copies
    met: dict[int, int] = {}  # The store of each wish.

    def give(store: int, tried: set[int]) -> bool:
        for wish, (_, allowed) in enumerate(wishes):
            if store in allowed and wish not in tried:
                tried.add(wish)
                if wish not in met or give(met[wish], tried):
                    met[wish] = store
                    return True
        return False

    for store in sorted(set(unlocked).difference(*found), key=lambda id_: (not grid.stores[id_].tape, id_)):
        give(store, set())
    for wish, store in met.items():
        found[wishes[wish][0]].add(store)
    return found
