"""Queued copies, as a mover sees them."""

from typing import NamedTuple

from msgspec import Struct


class Ticket(Struct, array_like=True):
    """A copy task."""

    id: int
    store: int
    rule: int | None  # None if it only settles copies that no rule wants any more.
    urgency: int
    sources: tuple[int, ...]
    size: int  # Its number of files.
    bytes: int
    attempts: int
    blamed: int | None
    wait: float  # Seconds until it is due.
    files: list[int] | None  # None until they are needed, since a giant rule has millions.
    known_since: float = 0.0  # To the mover, by its monotonic clock.

    def keep(self, files: list[int]) -> None:
        self.bytes = self.bytes * len(files) // max(self.size, 1)
        self.files, self.size = files, len(files)


class Standing(NamedTuple):
    """What the scheduler needs to know of a rule."""

    account: int
    share: float
    activity: str
    priority: int
    source_expression: str | None
    ended: bool


class Lease(NamedTuple):
    store: int
    mover: int
    load: float


class Wish(NamedTuple):
    """For slots at a source, beyond a mover's standing share."""

    wanted: int
    held: int  # Those that may be in use until the answer has come.
