"""A carousel passes a container's datasets from tape through a stated amount of disk."""

from datetime import datetime
from enum import StrEnum

from msgspec import Struct

ACTIVITY = "Carousel"  # Of its rules.
MADE_BY = "Made by carousel "  # Their comment, with its id.


class Stage(StrEnum):
    WAITING = "waiting"
    RECALLING = "recalling"
    READY = "ready"  # Whole on disk, until it is freed.
    FREED = "freed"  # Its rule is yet to be ended.
    LEAVING = "leaving"  # Its copies are being deleted.
    GONE = "gone"


class Dataset(Struct):
    did: str
    state: Stage
    files: int
    bytes: int
    rule: str | None
    ready_at: datetime | None  # None if it is gone without having been whole.
    note: str | None  # Why it is stuck, or was skipped.


class Carousel(Struct, kw_only=True):
    id: str
    did: str
    account: str
    store: str | None  # None if it has been removed.
    disk: int
    disk_used: int  # Also by what is yet to arrive of the datasets that have begun.
    state: str  # running, stopping, stopped or done.
    created_at: datetime
    ended_at: datetime | None
    error: str | None
    bytes: int
    bytes_recalled: int  # Of the datasets that have been whole.
    waiting: int  # These six count datasets.
    recalling: int
    ready: int
    leaving: int
    done: int
    skipped: int
    seconds_left: float | None  # Until the last is freed. None until there is something to go by.
