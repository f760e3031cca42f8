"""Queued work on files at one store."""

from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum, StrEnum
from typing import NamedTuple

STUCK_AFTER = 3  # Failed attempts at a copy before its rule is reported stuck.
SHUN_AFTER = 6  # Failed attempts, in some 15 s, after which a copy turns to its worse sources. A recall is dear.
LONGEST_RETRY = 3600.0  # Seconds by which a task is put off at most.
NO_ROOM = "is full: it has no room for"  # In the reason of a copy that would take a store past its capacity.
UNFIT = "takes no such file."  # After the name of a store that never will.
INTERNAL_ERROR = "Internal error"  # Begins the reason for a failure of our own, which blames no store.


class Job(StrEnum):
    COPY = "copy"
    REAP = "reap"
    UPLOAD = "upload"  # Verify or give up an open upload.
    ARCHIVE = "archive"  # Confirm arrival on tape, or see that an upload on disk is saved.
    CHECK = "check"  # Ask the store for an available replica's size and checksum.
    RECHECK = "recheck"  # The same, once a new replica has settled.
    PROBE = "probe"  # Really read an available replica.
    RESCUE = "rescue"  # Look for good bytes of a lost file.


class Urgency(IntEnum):
    REPAIR = 0
    ORDINARY = 1
    BULK = 2


class Queue(NamedTuple):
    """Files that agree in all of this share a task."""

    job: Job
    store: int
    urgency: Urgency = Urgency.ORDINARY
    rule: int | None = None
    account: int | None = None
    due: datetime | None = None
    sources: tuple[int, ...] = ()  # For copies: the stores that have the files.


@dataclass(frozen=True, slots=True)
class Task:
    id: int
    job: Job
    store: int
    urgency: int
    rule: int | None
    account: int | None
    files: list[int]
    bytes: int
    since: datetime
    attempts: int


class Later(Exception):
    """A file's work cannot be finished now. Without a delay it counts as a failure, and backs off."""

    def __init__(self, reason: str, *, delay: float | None = None, blamed: int | None = None) -> None:
        super().__init__(reason)
        self.reason, self.delay, self.blamed = reason, delay, blamed


class Kept(Later):
    """Nothing is failing: the work is not wanted yet. Its task forgets the failures that it has had."""


class Recalling(Later):
    """Nothing is failing, but what the tape brings leaves its buffer again unless the task comes back in time."""


class Awaited(Later):
    """What a tape brings for it keeps others out of the buffer, so its task goes ahead of those that have not begun."""


class Obstructed(Later):
    """Trying again will not help until something changes, so its rule is stuck at once."""
