"""Queued copies, as a mover sees them."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct


class Portion(NamedTuple):
    """One mover's part of the copies to a store. It goes by file, so that two movers never make the same copy."""

    number: int  # 0 for the lease's holder.
    of: int

    def pick(self, files: Iterable[int]) -> list[int]:
        return [file for file in files if file % self.of == self.number]

    def slots(self, cap: int) -> int:
        """The portions' slots add up to the cap."""
        return (cap + self.of - 1 - self.number) // self.of


WHOLE = Portion(0, 1)


class Ticket(Struct, array_like=True):
    """A copy task."""

    id: int
    store: int
    rule: int | None  # None if it only settles copies that no rule wants any more. See also `guard_rule`.
    urgency: int
    sources: tuple[int, ...]
    size: int  # Its number of files.
    bytes: int
    attempts: int
    blamed: int | None
    wait: float  # Seconds until it is due.
    files: list[int] | None  # None until they are needed, since a giant rule has millions.
    known_since: float = 0.0  # To the mover, by its monotonic clock.
    portion: Portion = WHOLE  # Of the task's files, which are all that this mover lists and settles.
    failures: int = 0  # Those of its attempts that this mover has seen fail. A wait for room is none.
    shared_out: bool = False  # Its files have been counted towards the libraries that are to recall them.

    def keep(self, files: list[int]) -> None:
        self.bytes = self.bytes * len(files) // max(self.size, 1)
        self.files, self.size = files, len(files)


class Standing(NamedTuple):
    """What the scheduler needs to know of a rule."""

    account: int
    share: float  # Its account's, times its activity's weight.
    activity: str
    priority: int
    source_expression: str | None
    ended: bool
    since: float = 0.0  # When it was stated, in seconds.
    paused: bool = False
    party: str = ""  # Its activity, if that has a weight. It then shares as an account of its own would.


class Reserved(NamedTuple):
    """A store's room for the rest of the datasets that are being recalled to it."""

    datasets: frozenset[int]
    bytes: int
    waiting: frozenset[tuple[int, int]]  # Rules and datasets. Those of their files that are on disk wait too.


class Waiting(NamedTuple):
    """A rule's datasets whose recall waits for room at a store."""

    store: int
    datasets: int
    files: int
    bytes: int
    ahead: int  # Datasets that wait before its first.
    short: int  # The bytes that must be freed until that can begin.
    seconds: float | None  # Until then, if there is anything to go by.


class Lease(NamedTuple):
    store: int
    mover: int
    load: float  # Of each of its movers.
    helpers: tuple[int, ...] = ()


class Loan(NamedTuple):
    """A mover's, at one source."""

    slots: int
    wanted: int
    age: float  # Seconds for which it has had slots, or has had none.


class Wish(NamedTuple):
    """For slots at a source, beyond a mover's standing share."""

    wanted: int
    held: int  # Those that may be in use until the answer has come.
