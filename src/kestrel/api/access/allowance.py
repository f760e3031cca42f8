"""Limits on how often something may be done."""

from collections.abc import Hashable

_REMEMBERED = 100_000


class Allowance:
    """A leaky bucket for each key, kept as the time at which it will be empty. It holds `depth` seconds."""

    def __init__(self, depth: float) -> None:
        self._depth = depth
        self._empty_at: dict[Hashable, float] = {}

    def spend(self, key: Hashable, seconds: float, now: float) -> bool:
        """Spends nothing, and says so, if the bucket is full. A refund always succeeds."""
        empty_at = self._empty_at.get(key, 0)
        if empty_at - now >= self._depth and seconds > 0:
            return False
        if len(self._empty_at) >= _REMEMBERED:
            self._empty_at = dict(sorted(self._empty_at.items(), key=lambda item: item[1])[_REMEMBERED // 2 :])
        self._empty_at[key] = (empty_at if empty_at > now else now) + seconds
        return True
