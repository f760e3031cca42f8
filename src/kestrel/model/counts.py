"""The running totals that the catalogue keeps. Each is a number of files and their bytes."""

from enum import IntEnum, StrEnum


class Counter(StrEnum):
    """What is counted, with the subject and the part that identify one total."""

    CONTENT = "content"  # Dataset, 0: its files.
    PRESENT = "present"  # Dataset, store: its files that are available there.
    RULE = "rule"  # Rule, LockStatus: its locks.
    USAGE = "usage"  # Account, store: its locks there.
    HELD = "held"  # Account, store: copies that stay with no lock, of the files that it owns or is the keeper of.
    FRESH = "fresh"  # Account, store: other uploads of its files, open or finished, that no lock has taken over.
    CHARGED = "charged"  # Account, Charge: one of those three, at all stores.
    SPARE = "spare"  # Account, store: the finished uploads among the fresh ones, of files that a rule keeps elsewhere.
    LOST = "lost"  # Account, 0: its registered files with no available replica.
    STORED = "stored"  # Store, Occupancy: its replicas.


PAID_FOR = frozenset({Counter.USAGE, Counter.HELD, Counter.FRESH})


class LockStatus(IntEnum):
    OK = 0
    REPLICATING = 1
    STUCK = 2  # The file is lost.
    UNPLACED = 3  # No store could take the copy.


class Charge(IntEnum):
    LOCKED = 0
    HELD = 1
    FRESH = 2


class Occupancy(IntEnum):
    AVAILABLE = 0
    ARRIVING = 1
    LEAVING = 2
    UNPAID = 3  # Paths that were given up, and at which no bytes were seen.
    RESERVED = 4  # For the copy that will seal an open upload.


CounterKey = tuple[Counter, int, int]
