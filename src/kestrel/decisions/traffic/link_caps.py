"""Holds links to their caps. Stores move bytes as fast as they can, so it is the starts of copies that are paced."""

import math
from collections.abc import Callable, Collection, Mapping

from kestrel.model.links import LinkTerms

AHEAD = 1.0  # Seconds' worth that may begin at once, so that a link stays busy while its mover comes back.
UNSHARED_WAIT = 0.2  # Seconds, for a mover that has yet to be given its share.

Take = Callable[[Collection[LinkTerms], int], float]


class Credit:
    def __init__(self, rates: Mapping[str, float], owed: dict[str, float]) -> None:
        self._rates, self.owed = rates, owed  # By cap. Seconds until what has begun is paid for.

    def take(self, caps: Collection[LinkTerms], size: int) -> float:
        """Zero if the copy may begin, and else the seconds after which to ask again."""
        if (owed := max((self.owed[one.cap] for one in caps), default=0)) > AHEAD:
            return owed - AHEAD
        if not all(self._rates[one.cap] for one in caps):
            return UNSHARED_WAIT
        for one in caps:
            self.owed[one.cap] += size / self._rates[one.cap]
        return 0


class Debts:
    """With several cells: the bytes that one mover has begun, and that its shares of the caps have yet to pay for.

    It must go on asking for those shares meanwhile, or they would be spent again by the next mover.
    """

    def __init__(self, share_of: Callable[[LinkTerms], int], now: float) -> None:
        self._share_of, self._paid_at = share_of, now
        self.bytes: dict[LinkTerms, float] = {}

    def pay(self, now: float) -> None:
        """Call it often, since shares change."""
        passed, self._paid_at = now - self._paid_at, now
        left = {cap: size - passed * self._share_of(cap) for cap, size in self.bytes.items()}
        self.bytes = {cap: size for cap, size in left.items() if size > 0}

    def take(self, caps: Collection[LinkTerms], size: int) -> float:
        """Like `Credit.take`."""
        rates = {one.cap: self._share_of(one) for one in caps}
        owed = {one.cap: self.bytes.get(one, 0) / (rates[one.cap] or math.inf) for one in caps}
        if not (wait := Credit(rates, owed).take(caps, size)):
            self.bytes |= {one: self.bytes.get(one, 0) + size for one in caps}
        return wait
