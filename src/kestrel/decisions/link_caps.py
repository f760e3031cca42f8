"""Holds links to their caps. Stores move bytes as fast as they can, so it is the starts of copies that are paced."""

from collections.abc import Collection, Mapping

from kestrel.model.links import LinkTerms

AHEAD = 1.0  # Seconds' worth that may begin at once, so that a link stays busy while its mover comes back.
UNSHARED_WAIT = 0.2  # Seconds, for a mover that has yet to be given its share.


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
