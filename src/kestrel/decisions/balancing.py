"""How movers divide the stores, and each store's outbound slots, among themselves."""

from collections.abc import Collection, Iterable, Mapping

from kestrel.model.transfers import Lease

IDLE_WEIGHT = 1.0  # So that idle stores are spread too.
TOLERANCE = 0.25  # Of the mean load. A move pauses a store's traffic for a moment, so small gaps are left alone.


def assign(stores: Iterable[int], leases: Iterable[Lease], movers: Collection[int]) -> dict[int, int]:
    """A mover for each store, with few changes. All movers work out the same from the same rows."""
    known = {lease.store: lease for lease in leases}
    weights = {store: IDLE_WEIGHT + (known[store].load if store in known else 0) for store in stores}
    plan = {store: known[store].mover for store in weights if store in known and known[store].mover in movers}
    loads = dict.fromkeys(sorted(movers), 0.0)
    for store, mover in plan.items():
        loads[mover] += weights[store]
    tolerance = TOLERANCE * sum(weights.values()) / len(loads)
    for store in sorted(weights, key=lambda store: (-weights[store], store)):
        if store not in plan:
            plan[store] = min(loads, key=loads.__getitem__)
            loads[plan[store]] += weights[store]
    for store in sorted(weights, key=lambda store: (-weights[store], store)):
        lightest = min(loads, key=loads.__getitem__)
        gap = loads[plan[store]] - loads[lightest]
        if gap > tolerance and weights[store] < 0.6 * gap:
            loads[plan[store]] -= weights[store]
            loads[lightest] += weights[store]
            plan[store] = lightest
    return plan


def standing_share(cap: int, movers: int) -> int:
    """The outbound slots that a mover may use without asking. The rest, about half, are lent to those who need them."""
    return cap if movers <= 1 else cap // (2 * movers)


def loan(pool: int, wanted: int, others: Mapping[int, tuple[int, int]]) -> int:
    """Our max-min fair part of the pool, as far as it is free. `others` gives each borrower's slots and wishes."""
    wishes = sorted(wish for _, wish in others.values())
    left = pool
    while wishes and wishes[0] * (len(wishes) + 1) <= left:
        left -= wishes.pop(0)
    fair = -(-left // (len(wishes) + 1))
    return max(0, min(wanted, fair, pool - sum(slots for slots, _ in others.values())))
