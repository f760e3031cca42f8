"""An account's limits and what is left of them."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.stores import Store
from kestrel.model.units import format_size


@dataclass(slots=True)
class Limit:
    expression: str
    stores: frozenset[int]
    bytes: float  # Infinite if unlimited.
    used: int = 0
    held: int = 0  # The uploads and last copies that no lock pays for, unless `used` has them.
    spare: int = 0  # Of those, the uploads that a rule keeps elsewhere.
    burden: int = 0  # The part of the others that counts against the locks in question. See `Budget.weigh`.

    @property
    def left(self) -> float:
        return self.bytes - self.used - self.burden

    def under(self, sizes: Mapping[int, int]) -> int:
        return sum(size for store, size in sizes.items() if store in self.stores)


class Budget:
    """Some limit must cover a store, and all that cover it must hold."""

    def __init__(self, account: str, limits: Iterable[Limit], usage: Mapping[int, int] | None = None) -> None:
        self.account = account
        self.limits = list(limits)
        self._covering: dict[int, list[Limit]] = {}
        for store, size in (usage or {}).items():
            self.charge(store, size)

    def copy(self) -> "Budget":
        return Budget(self.account, [replace(limit) for limit in self.limits])

    def covering(self, store: int) -> list[Limit]:
        if store not in self._covering:
            self._covering[store] = [limit for limit in self.limits if store in limit.stores]
        return self._covering[store]

    def room(self, store: int) -> float:
        return min([limit.left for limit in self.covering(store)], default=-math.inf)

    def room_in_all(self, stores: Iterable[int]) -> float:
        """At most."""
        tightest = [min(limits, key=lambda one: one.left) for store in stores if (limits := self.covering(store))]
        return sum({limit.expression: max(0, limit.left) for limit in tightest}.values())

    def charge(self, store: int, size: int) -> None:
        for limit in self.covering(store):
            limit.used += size

    def set_held(self, held: Mapping[int, int], spare: Mapping[int, int]) -> None:
        for limit in self.limits:
            limit.held, limit.spare = limit.under(held), limit.under(spare)

    def bears_held(self, stores: Iterable[int]) -> bool:
        """Whether the limits on these stores would hold even if no held byte were taken over."""
        return all(limit.used + limit.held <= limit.bytes for store in stores for limit in self.covering(store))

    def weigh(self, taken: Mapping[int, int], claimed: Mapping[int, int]) -> None:
        """Lets the held bytes count, but for those `taken` over by the locks in question or `claimed` by others.

        What is taken over makes room even if the account holds too much, since locking it adds nothing.
        """
        for limit in self.limits:
            counting = min(limit.held - limit.spare - limit.under(claimed), limit.bytes - limit.used)
            limit.burden = int(max(0, counting - limit.under(taken)))

    def unburden(self) -> None:
        for limit in self.limits:
            limit.burden = 0

    def refusal(self, store: Store, size: int) -> InsufficientAccountLimit:
        """For a charge that does not fit."""
        refusal = self.refusal_of([(store, size)])
        return refusal or self._refusal([(store, size)], min(self.covering(store.id), key=lambda limit: limit.left))

    def refusal_of(self, charges: Sequence[tuple[Store, int]]) -> InsufficientAccountLimit | None:
        """None if they fit together. It gives all that they need under the limit that they pass by most."""
        if uncovered := [(store, size) for store, size in charges if not self.covering(store.id)]:
            return self._refusal(uncovered[:1], None)
        worst, excess = None, 0.0
        for limit in self.limits:
            under = [(store, size) for store, size in charges if store.id in limit.stores]
            if under and (over := sum(size for _, size in under) - limit.left) > excess:
                worst, excess = self._refusal(under, limit), over
        return worst

    def _refusal(self, charges: Sequence[tuple[Store, int]], limit: Limit | None) -> InsufficientAccountLimit:
        size, where = sum(size for _, size in charges), " and ".join(sorted(store.name for store, _ in charges))
        needs = f"Not enough quota: it needs {format_size(size)} at {where}, and account {self.account!r} has"
        if not limit:
            return InsufficientAccountLimit(f"{needs} no quota there.", needed=size, left=0)
        left = max(0, int(limit.left))
        held = " Its uploads and held copies count too. To see them: kestrel held files" if limit.burden else ""
        return InsufficientAccountLimit(
            f"{needs} {format_size(left)} of {format_size(limit.bytes)} left under its limit on {limit.expression}."
            + held,
            needed=size,
            left=left,
            limit=int(limit.bytes),
            expression=limit.expression,
        )
