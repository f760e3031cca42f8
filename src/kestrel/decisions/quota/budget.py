"""An account's limits and what is left of them."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, cast

from kestrel.model.errors import InsufficientAccountLimit, KestrelError
from kestrel.model.funds import Uncounted
from kestrel.model.stores import Store
from kestrel.model.units import exact_size, format_size

MOST_NAMED = 10  # Limits, in a refusal's text. Its details have all.

Charges = Sequence[tuple[Store, int]]


@dataclass(slots=True)
class Limit:
    expression: str
    stores: frozenset[int]
    bytes: float  # Infinite if unlimited.
    used: int = 0
    held: int = 0  # The uploads and last copies that no lock pays for, unless `used` has them.
    spare: int = 0  # Of those, the uploads that a rule keeps elsewhere.
    burden: int = 0  # The part of the others that counts against the locks in question. See `Budget.weigh`.
    weighed: tuple[int, int] = (0, 0)  # All that would count under a larger limit, and what those locks take over.

    @property
    def left(self) -> float:
        return self.bytes - self.used - self.burden

    def enough_for(self, size: int) -> int:
        """The least limit under which so many more bytes would fit."""
        counting, taken = self.weighed
        return self.used + size + (max(0, counting - taken) if size > taken else 0)

    def under(self, sizes: Mapping[int, int]) -> int:
        return sum(size for store, size in sizes.items() if store in self.stores)


class Budget:
    """Some limit must cover a store, and all that cover it must hold."""

    def __init__(self, account: str, limits: Iterable[Limit], usage: Mapping[int, int] | None = None) -> None:
        self.account = account
        self.limits = list(limits)
        self.uncounted: int | None = None  # The account's id, if this has its use in only one of several cells.
        self.unheard: int | None = None  # A cell that is away. All that it may have used is taken as used.
        self._covering: dict[int, list[Limit]] = {}
        for store, size in (usage or {}).items():
            self.charge(store, size)

    def copy(self) -> "Budget":
        twin = Budget(self.account, [replace(limit) for limit in self.limits])
        twin.uncounted, twin.unheard = self.uncounted, self.unheard
        return twin

    def require_whole(self) -> None:
        """One cell's use will do for a charge that fits, since its commit is judged. It will not for a refusal."""
        if self.uncounted is not None:
            raise Uncounted(self.uncounted)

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
            counting, own = limit.weighed = limit.held - limit.spare - limit.under(claimed), limit.under(taken)
            limit.burden = int(max(0, min(counting, limit.bytes - limit.used) - own))

    def unburden(self) -> None:
        for limit in self.limits:
            limit.burden, limit.weighed = 0, (0, 0)

    def refusal(self, store: Store, size: int) -> InsufficientAccountLimit:
        """For a charge that does not fit."""
        refusal = self.refusal_of([(store, size)])
        return refusal or self._refusal([([(store, size)], min(self.covering(store.id), key=lambda one: one.left))])

    def refusal_of(self, charges: Charges) -> InsufficientAccountLimit | None:
        """None if they fit together. It names every limit that they pass, the worst first, and by how much."""
        short = []
        for limit in self.limits:
            under = [(store, size) for store, size in charges if store.id in limit.stores]
            if under and _total(under) > limit.left:
                short.append((under, limit))
        short.sort(key=lambda one: one[1].left - _total(one[0]))
        uncovered = [([(store, size)], None) for store, size in charges if not self.covering(store.id)]
        return self._refusal([*uncovered, *short]) if uncovered or short else None

    def _refusal(self, short: Sequence[tuple[Charges, Limit | None]]) -> InsufficientAccountLimit:
        if any(limit for _, limit in short):
            self.require_whole()
        sentences, details = [], list[dict[str, Any]]()
        for charges, limit in short:
            size, names = _total(charges), sorted(store.name for store, _ in charges)
            left = max(0, int(limit.left)) if limit else 0
            shown = exact_size if not limit or format_size(size) == format_size(left) else format_size
            needs = f"needs {shown(size)} at {' and '.join(names)}, and account {self.account!r} has"
            details.append({"needed": size, "left": left, "stores": names, "shortfall": size})
            if not limit:
                sentences.append(f"{needs} no quota there.")
                continue
            enough = limit.enough_for(size)
            shortfall = max(0, enough - int(limit.bytes))
            details[-1] |= {"limit": int(limit.bytes), "expression": limit.expression, "shortfall": shortfall}
            sentences.append(
                f"{needs} {shown(left)} of {shown(int(limit.bytes))} left under its limit on {limit.expression}. "
                f"That limit is {exact_size(shortfall)} short of the {exact_size(enough)} that would do."
            )
        more = f" So it is at {len(short) - MOST_NAMED} more." if len(short) > MOST_NAMED else ""
        burdened = any(limit and (limit.burden or limit.weighed[0] > limit.weighed[1]) for _, limit in short)
        held = " Its uploads and held copies count too. To see them: kestrel held files" if burdened else ""
        message = f"Not enough quota: it {' It also '.join(sentences[:MOST_NAMED])}{more}{held}"
        if self.unheard is not None:
            message += f" This counts all that cell {self.unheard} may have used, since it is not answering."
        return InsufficientAccountLimit(message, **details[0], short=details)


def limits_named(refusal: KestrelError) -> int:
    return len(cast("list[object]", refusal.details["short"]))


def _total(charges: Charges) -> int:
    return sum(size for _, size in charges)
