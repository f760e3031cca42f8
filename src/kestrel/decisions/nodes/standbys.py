"""Which standby should confirm a primary's commits. A wrong choice costs time, and never a write."""

from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

LAG = 5.0  # Seconds. PostgreSQL drops a standby that is silent for as long.
_MEMORY = 300.0  # Seconds for which a stall counts as one of a standby's habits.
_MARGIN = 1.5
_CRAWL = 10  # Times the least patience. A standby that stands still for so much of that, in short stalls, is slow.
_CRAWLING_SHARE = 0.35
_OFTEN = 4  # Looks in a row.
_LONGEST_STEP = 0.15  # Seconds. A longer time between two looks may be the primary's own pause.


class Follower(NamedTuple):
    sender: int  # The process that feeds it.
    flushed: int


class _Stall(NamedTuple):
    at: Follower
    seconds: float


class Chooser:
    """Each standby is judged by the other, so a primary that is slow, idle or cut off blames neither."""

    def __init__(self, least_patience: float) -> None:
        self._least_patience = least_patience
        self._furthest: deque[tuple[float, int]] = deque()
        self._stalls: dict[str, _Stall] = {}
        # Where each began. It stays there while it is sent that segment again, which says nothing of its habits.
        self._joined: dict[str, Follower] = {}
        self._habits: dict[str, list[tuple[float, float]]] = defaultdict(list)  # The length and the end of each stall.
        self._stood: dict[str, deque[tuple[float, float]]] = defaultdict(deque)  # When, and for how long.
        self._behind = 0  # The latest looks at which the named one was.
        self.round_trips: Mapping[str, float] = {}  # A stall within two of them is only distance.

    @property
    def is_suspicious(self) -> bool:
        return any(stall.seconds for stall in self._stalls.values())

    @property
    def wants_closer_looks(self) -> bool:
        """Short stalls would pass between the usual ones."""
        return self._behind >= _OFTEN

    def choose(
        self, now: float, named: str | None, followers: Mapping[str, Follower], preferred: Collection[str]
    ) -> str | None:
        """Is asked several times a second."""
        furthest = max((each.flushed for each in followers.values()), default=0)
        troubled = self._silent(now, followers, furthest) | self._lagging(now, followers, furthest)
        troubled |= self._crawling(now, followers)
        self._behind = self._behind + 1 if named in self._stalls else max(0, min(self._behind, 3 * _OFTEN) - 1)

        def merit(name: str) -> tuple[int, ...]:
            if named in followers:
                return name not in troubled, name in preferred, name == named
            return followers[name].flushed, name in preferred

        return max(followers, key=merit, default=None)

    def _silent(self, now: float, followers: Mapping[str, Follower], furthest: int) -> set[str]:
        """Those that have not moved for unusually long, although the other had more."""
        step = min(now - self._furthest[-1][0], _LONGEST_STEP) if self._furthest else 0
        before = self._stalls
        self._stalls = {name: _Stall(each, 0) for name, each in followers.items() if each.flushed < furthest}
        for name in before.keys() & followers.keys():
            then, seconds = before[name]
            if followers[name] == then and name in self._stalls:
                self._stalls[name] = _Stall(then, seconds + step)
                if 2 * self.round_trips.get(name, 0) <= seconds < self._least_patience:
                    self._stood[name].append((now, step))
            elif followers[name].sender == then.sender and then != self._joined[name]:
                self._learn(now, name, seconds + step)
        for name, each in followers.items():
            if self._joined.setdefault(name, each).sender != each.sender:
                self._joined[name] = each
        return {name for name, stall in self._stalls.items() if stall.seconds >= self._patience(now, name)}

    def _crawling(self, now: float, followers: Mapping[str, Follower]) -> set[str]:
        """Those that stand still much of the time, and far more than the other."""
        window = _CRAWL * self._least_patience
        for stood in self._stood.values():
            while stood and stood[0][0] < now - window:
                stood.popleft()
        shares = {name: sum(step for _, step in self._stood[name]) / window for name in followers}
        return {name for name, share in shares.items() if share >= max(_CRAWLING_SHARE, 4 * min(shares.values()))}

    def _learn(self, now: float, name: str, seconds: float) -> None:
        if seconds * _MARGIN > self._least_patience:
            self._habits[name] = [*self._recent(now, name), (seconds, now)]

    def _patience(self, now: float, name: str) -> float:
        """It grows with the stalls that ended by themselves, as under load or at a distance. One alone is no habit."""
        usual = max((seconds for seconds, _ in sorted(self._recent(now, name))[:-1]), default=0)
        return max(self._least_patience, _MARGIN * usual)

    def _recent(self, now: float, name: str) -> list[tuple[float, float]]:
        return [(seconds, end) for seconds, end in self._habits[name] if now - end < _MEMORY]

    def _lagging(self, now: float, followers: Mapping[str, Follower], furthest: int) -> set[str]:
        """Those that lack WAL which the other has had for long. In bytes, any large commit would look so."""
        self._furthest.append((now, furthest))
        while len(self._furthest) > 1 and self._furthest[1][0] <= now - LAG:
            self._furthest.popleft()
        then, due = self._furthest[0]
        if not LAG <= now - then < 3 * LAG:  # An older look may be from an earlier time as the primary.
            return set()
        return {name for name, each in followers.items() if each.flushed < due <= furthest}
