"""A hierarchical fair queue, and the path that a rule's work takes through it."""

from bisect import bisect_left, insort
from collections.abc import Callable, Hashable, Sequence
from heapq import heappop, heappush, heapreplace
from itertools import count
from typing import Any, Generic, Protocol, TypeVar

from kestrel.model.byte_scale import scaled
from kestrel.model.transfers import Standing

T = TypeVar("T", bound=Hashable)
Path = Sequence[tuple[Hashable, float]]  # The key and the weight at each level.

BYTES_LIKE_A_FILE = scaled(1 << 20)  # So many bytes cost a store about as much as one more file.
OLDEST_GETS = 2  # Times as much as the smallest.
_arrivals = count()


class Equals(int):
    """In a path, a priority. The work beneath it stands in a `Line`, and the weights of that multiply its own."""


class Work(Hashable, Protocol):
    since: float  # Its place by age.
    stint: float  # What it may yet use as the oldest. Nothing until it has been that.

    @property
    def cost_left(self) -> float: ...


def cost_of(size: float, files: int = 1) -> float:
    return files + size / BYTES_LIKE_A_FILE


def path_of(standing: Standing, work: Work, links: int = 1, parts: int = 1) -> Path:
    """Accounts share by their weights, an account's activities equally, and an activity's rules by priority.

    Each link has its own queue. So that using many gains nothing, an account's weight is divided among the `links`
    that it uses to one store, and a rule's among its `parts` there.
    """
    equals = Equals(standing.priority), 2.0**standing.priority
    return (
        ((standing.account, standing.party), standing.share / links),
        (standing.activity, 1),
        equals,
        (work, 1 / parts),
    )


class FairQueue(Generic[T]):
    """Start-time fair queuing at each level. Items are the last keys of their paths, and stay until popped."""

    __slots__ = ("_children", "_clock", "_heap", "_weight", "_weights")

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Any, FairQueue[T] | None]] = []
        self._children: dict[Hashable, FairQueue[T] | None] = {}
        self._weights: dict[Hashable, float] = {}
        self._clock = 0.0
        self._weight = 0.0

    def __bool__(self) -> bool:
        return bool(self._heap)

    def add(self, path: Path) -> None:
        """If the item is there, only the weights change."""
        key, weight = path[0]
        if key not in self._children:
            kind = Line if type(key) is Equals else FairQueue
            child = self._children[key] = kind() if len(path) > 1 else None
            heappush(self._heap, (self._clock, next(_arrivals), key, child))
        if (child := self._children[key]) is not None:
            child.add(path[1:])
            if type(key) is Equals:
                weight *= child._weight
        self._weigh(key, weight)

    def _weigh(self, key: Hashable, weight: float) -> None:
        self._weight += weight - self._weights.get(key, 0)
        self._weights[key] = weight

    def head(self) -> T:
        entry = self._heap[0]
        while (child := entry[3]) is not None:
            entry = child._heap[0]
        head: T = entry[2]
        return head

    def charge(self, cost: float) -> None:
        """The head has had a turn of this cost."""
        start, _, key, child = self._heap[0]
        weight = self._weights[key]
        if child is not None:
            child.charge(cost)
        heapreplace(self._heap, (start + cost / weight, next(_arrivals), key, child))
        # The clock runs even while only newcomers are served, or an endless stream of them would starve the rest.
        self._clock = max(self._clock + cost / max(self._weight, weight), self._heap[0][0])

    def bring_forward(self, eligible: Callable[[T], bool]) -> bool:
        """Lets the first top-level key whose head is eligible pass those before it. Returns whether there is one."""
        heap, passed = self._heap, []
        while heap and not eligible(self.head()):
            passed.append(heappop(heap))
        found = bool(heap)
        for entry in passed:
            heappush(heap, (heap[0][0], next(_arrivals), *entry[2:]) if found else entry)
        return found

    def pop(self) -> None:
        """Removes the head."""
        _, _, key, child = self._heap[0]
        if child is not None:
            before = child._weight
            child.pop()
            if child and type(key) is Equals:
                self._weigh(key, self._weights[key] * child._weight / before)
        if not child:
            heappop(self._heap)
            del self._children[key]
            self._weight -= self._weights.pop(key)


class Line(FairQueue[Any]):
    """Equal rules. The oldest and the smallest take turns, so some finish early and a small one passes a backlog.

    Age is the same on every link and in every cell, so they all favour the same rule. The oldest goes to the back once
    it has had what it lacked when it came first: one that keeps growing holds up no other for ever.
    """

    __slots__ = ("_by_age", "_by_size", "_entries", "_lead")

    def __init__(self) -> None:
        super().__init__()
        self._by_age: list[tuple[float, int, Work, None]] = []
        self._by_size: list[tuple[float, int, Work, None]] = []
        self._entries: dict[Work, tuple[Any, Any]] = {}
        self._lead = 0.0  # Of the oldest's turns.

    def add(self, path: Path) -> None:
        work: Any = path[0][0]
        self._weigh(*path[0])
        if work not in self._entries:
            self._enter(work)
            self._choose()

    def charge(self, cost: float) -> None:
        if len(self._entries) == 1:
            return
        self._leave(work := self.head())
        if self._lead >= 0:
            self._lead -= cost
        else:
            self._lead += cost / OLDEST_GETS
            work.stint = work.stint - cost if work.stint > 0 else work.cost_left
            if work.stint <= 0:
                work.since = max(work.since, self._by_age[-1][0])
        self._enter(work)
        self._choose()

    def pop(self) -> None:
        self._leave(work := self.head())
        self._weight -= self._weights.pop(work)
        self._choose()

    def _enter(self, work: Work) -> None:
        age = work.since, next(_arrivals), work, None
        self._entries[work] = age, (size := (work.cost_left, *age[1:]))
        insort(self._by_age, age)
        insort(self._by_size, size)

    def _leave(self, work: Work) -> None:
        age, size = self._entries.pop(work)
        del self._by_age[bisect_left(self._by_age, age)], self._by_size[bisect_left(self._by_size, size)]

    def _choose(self) -> None:
        self._heap[:] = (self._by_size if self._lead >= 0 else self._by_age)[:1]
