"""How movers divide the stores, and each store's outbound slots, among themselves."""

from collections.abc import Collection, Container, Iterable, Mapping

from kestrel.model.transfers import Lease, Loan, Wish

IDLE_WEIGHT = 1.0  # So that idle stores are spread too.
TOLERANCE = 0.25  # Of the mean load. A move pauses a store's traffic for a moment, so small gaps are left alone.
CATCH_UP = 30.0  # Seconds after a store's return.
HELP_ABOVE = 600.0  # Copies a second. A mover is full at about 1,800, and must find help well before that.
SMOOTHING = 0.3
CLEARED_IN = 4.0  # Seconds, at a store whose copies are quick.
HELP_BELOW = 200.0  # That each would make with one helper fewer.
TURN = 2.0  # Seconds for which a mover keeps a slot that others want, in which it can start a copy.
FADING = 0.97  # Of a store's usual load, in each round. It must outlast the seconds before a breaker trips.


class Comebacks:
    """Makes room for a store that is back, whose mover has been given other stores meanwhile.

    Its measured load would not: movers that are all at their limit show equal loads, however much waits for them.
    """

    def __init__(self) -> None:
        self._usual: dict[int, float] = {}

    def weigh(self, leases: list[Lease], out: Container[int], back_for: Mapping[int, float]) -> list[Lease]:
        """Call it each round. A store that is catching up counts double, or its last neighbour would not move."""
        usual, weighed = {}, []
        for lease in leases:
            store, before = lease.store, self._usual.get(lease.store, 0)
            if store in out:
                usual[store] = before
            elif back_for.get(store, CATCH_UP) < CATCH_UP:
                usual[store], lease = before, lease._replace(load=max(lease.load, 2 * before))
            else:
                usual[store] = max(lease.load, FADING * before)
            weighed.append(lease)
        self._usual = usual
        return weighed


def load_of(earlier: float | None, rate: float, waiting: int) -> float:
    """A store's, from the copies a second that it has had lately, and those that wait.

    A mover that is full makes fewer than are wanted, and must not seem to cope. So a busy store's rises at once.
    """
    if (wanted := rate + min(rate, waiting / CLEARED_IN)) > max(HELP_ABOVE, earlier or 0):
        return wanted
    return rate if earlier is None else earlier + SMOOTHING * (rate - earlier)


def assign(
    stores: Iterable[int],
    leases: Iterable[Lease],
    movers: Collection[int],
    blind: Mapping[int, Container[int]] | None = None,
) -> dict[int, int]:
    """A mover for each store, with few changes. All movers work out the same from the same rows.

    `blind` gives the stores that a mover cannot reach. It gets none of them, unless no mover reaches it.
    """
    known = {lease.store: lease for lease in leases}
    weights = {store: IDLE_WEIGHT + (known[store].load if store in known else 0) for store in stores}
    loads, unseen = dict.fromkeys(sorted(movers), 0.0), blind or {}
    able = {store: [mover for mover in loads if store not in unseen.get(mover, ())] or list(loads) for store in weights}
    plan = {store: known[store].mover for store in weights if store in known and known[store].mover in able[store]}
    for store, mover in plan.items():
        for each in (mover, *(helper for helper in known[store].helpers if helper in loads)):
            loads[each] += weights[store]
    shared = {store for store in plan if known[store].helpers}
    tolerance = TOLERANCE * (sum(loads.values()) + sum(weights[s] for s in weights.keys() - plan.keys())) / len(loads)
    for store in sorted(weights, key=lambda store: (-weights[store], store)):
        if store not in plan:
            plan[store] = min(able[store], key=loads.__getitem__)
            loads[plan[store]] += weights[store]
    for store in sorted(weights.keys() - shared, key=lambda store: (-weights[store], store)):
        lightest = min(able[store], key=loads.__getitem__)
        gap = loads[plan[store]] - loads[lightest]
        if gap > tolerance and weights[store] < 0.6 * gap:
            loads[plan[store]] -= weights[store]
            loads[lightest] += weights[store]
            plan[store] = lightest
    return plan


def helpers_for(lease: Lease, leases: Iterable[Lease], able: Collection[int], slots: int) -> tuple[int, ...]:
    """One more if the store alone is over a mover's share of all work, and one fewer once it is quiet.

    `able` are the live movers that reach the store. Each change has its movers read their tasks again, so few are made.
    Each needs one of the store's inbound `slots`, since no other mover copies its files.
    """
    if (helpers := tuple(helper for helper in lease.helpers if helper in able)[: max(0, slots - 1)]) != lease.helpers:
        return helpers
    if helpers and lease.load * (len(helpers) + 1) / len(helpers) < HELP_BELOW:
        return helpers[:-1]
    loads = dict.fromkeys(sorted(able), 0.0)
    for other in leases:
        for mover in loads.keys() & {other.mover, *other.helpers}:
            loads[mover] += other.load
    free = [mover for mover in loads if mover != lease.mover and mover not in helpers]
    wanted = free and lease.load > max(HELP_ABOVE, sum(loads.values()) / len(loads))
    if wanted and len(helpers) + 1 < slots:
        return (*helpers, min(free, key=loads.__getitem__))
    return helpers


def standing_share(cap: int, movers: int) -> int:
    """The outbound slots that a mover may use without asking. The rest, about half, are lent to those who need them."""
    return cap if movers <= 1 else cap // (2 * movers)


def loan_pool(cap: int, movers: int) -> int:
    return cap - movers * standing_share(cap, movers)


def free_share(cap: int, movers: int, lent: int) -> int:
    """What is left of a standing share. Others may still run copies from when they were fewer, or the cap higher."""
    return max(0, standing_share(cap, movers) - max(0, lent - loan_pool(cap, movers)))


def renew_loan(pool: int, wish: Wish, earlier: Loan | None, others: Collection[Loan]) -> tuple[int, Loan]:
    """The slots in which a mover may start copies, and its new record. Each wish that is older is left a free slot."""
    age = abs(earlier.age) if earlier else 0.0  # The clock may have been set back.
    had = bool(earlier and earlier.slots)
    unmet = [other for other in others if other.wanted and not other.slots]
    ahead = 0 if wish.held else sum(had or abs(other.age) > age for other in unmet)
    free = pool - sum(other.slots for other in others) - ahead
    granted = max(0, min(free, loan(pool, wish.wanted, dict(enumerate(other[:2] for other in others)))))
    if pool < 2 * len(others) + 2 and wish.held and unmet and age > TURN:
        granted = 0  # Too few to share, so they go round.
    slots = max(granted, wish.held)
    goes_on = bool(slots) == had and (wish.held or not slots)
    return granted, Loan(slots, wish.wanted, age if goes_on else 0.0)


def loan(pool: int, wanted: int, others: Mapping[int, tuple[int, int]]) -> int:
    """Our max-min fair part of the pool, as far as it is free. `others` gives each borrower's slots and wishes."""
    wishes = sorted(wish for _, wish in others.values())
    left = pool
    while wishes and wishes[0] * (len(wishes) + 1) <= left:
        left -= wishes.pop(0)
    fair = -(-left // (len(wishes) + 1))
    return max(0, min(wanted, fair, pool - sum(slots for slots, _ in others.values())))
