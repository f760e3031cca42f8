"""An account's limits and what is left of them."""

import math
from collections.abc import Iterable, Mapping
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

    @property
    def left(self) -> float:
        return self.bytes - self.used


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
        return min([limit.bytes - limit.used for limit in self.covering(store)], default=-math.inf)

    def charge(self, store: int, size: int) -> None:
        for limit in self.covering(store):
            limit.used += size

    def refusal(self, store: Store, size: int) -> InsufficientAccountLimit:
        needs = f"it needs {format_size(size)} at {store.name}, and account {self.account!r} has"
        if not self.covering(store.id):
            return InsufficientAccountLimit(f"Not enough quota: {needs} no quota there.", needed=size, left=0)
        tightest = min(self.covering(store.id), key=lambda limit: limit.left)
        left = max(0, int(tightest.left))
        return InsufficientAccountLimit(
            f"Not enough quota: {needs} {format_size(left)} of {format_size(tightest.bytes)} left "
            f"under its limit on {tightest.expression}.",
            needed=size,
            left=left,
            limit=int(tightest.bytes),
            expression=tightest.expression,
        )
