"""The running totals that the catalogue keeps. Each is a number of files and their bytes."""

from enum import IntEnum, StrEnum


class Counter(StrEnum):
    """What is counted, with the subject and the part that identify one total."""

    CONTENT = "content"  # Dataset, 0: its files.
    PRESENT = "present"  # Dataset, store: its files that are available there.
    RULE = "rule"  # Rule, LockStatus: its locks.
    USAGE = "usage"  # Account, store: its locks there.
    HELD = "held"  # Account, store: last copies of its files that no rule wants.
    CHARGED = "charged"  # Account, 0: its locks at all stores. Account, 1: its held copies at all stores.
    LOST = "lost"  # Account, 0: its registered files with no available replica.
    STORED = "stored"  # Store, Occupancy: its replicas.


class LockStatus(IntEnum):
    OK = 0
    REPLICATING = 1
    STUCK = 2  # The file is lost.
    UNPLACED = 3  # No store could take the copy.


class Occupancy(IntEnum):
    AVAILABLE = 0
    ARRIVING = 1
    LEAVING = 2


CounterKey = tuple[Counter, int, int]
