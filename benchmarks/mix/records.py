"""What passes from one step of a run to the next. Times are seconds from its start."""

import gc
import math
import zlib
from collections import Counter
from contextlib import contextmanager
from typing import Literal

import msgspec
from msgspec import Struct

from benchmarks.mix.scenario import Scenario
from kestrel.model.names import own_name

NEVER = math.inf


class Run(Struct):
    """All that a machine needs to play its part."""

    scenario: Scenario
    urls: list[str]
    authority: str  # The certificate.
    tokens: dict[str, str]


class Upload(Struct, array_like=True, gc=False):
    name: str
    rule: str
    due: float
    available: float = NEVER
    sent: float = NEVER  # When the store had its last byte.


class Sighting(Struct, array_like=True, gc=False):
    """A replica that a look-up listed."""

    asked: float
    answered: float
    store: str
    path: str


class Tally(Struct):
    calls: int = 0
    failures: dict[str, int] = msgspec.field(default_factory=Counter)


class Seen(Struct):
    """What one part of the load saw."""

    uploads: list[Upload] = []
    lookups: dict[int, list[float]] = {}  # Delays, by the second in which they were due.
    accepted: dict[str, float] = {}  # By rule: when it was acknowledged.
    ok_asked: dict[str, float] = {}  # By rule: when the question was put whose answer was OK.
    ok_at: dict[str, float] = {}  # When that answer came.
    repaired_at: dict[str, float] = {}  # By the path that was lost.
    big_failures: list[str] = []  # Of the calls that stated it.
    big_progress: list[int] = []  # Verified copies, at each end of the measured time.
    sightings: list[Sighting] = []
    breaches: list[str] = []
    warm_up: Tally = msgspec.field(default_factory=Tally)
    measured: Tally = msgspec.field(default_factory=Tally)
    lags: list[float] = []
    connections: int = 0


class Change(Struct, array_like=True, gc=False):
    """A write of the right bytes, or a deletion, from a store's log."""

    time: float
    op: Literal["put", "copy", "move", "delete"]  # So that millions share four strings.
    path: str


class Evidence(Struct):
    """What one store has to show."""

    changes: list[Change]
    read: int  # Files read from its disk.
    damaged: list[str]
    readings: list[tuple[float, float, str]] = []  # When a whole file's began and ended, and its name.
    spans: list[tuple[str, float, float, str]] = []  # Likewise for each stage of a file there, which comes first.
    written: int = 0  # Bytes, within the measured time.


class Machine(Struct):
    start: float  # Unix time.
    cores: int
    cpu: dict[str, float]  # Seconds within the measured time, by role.
    restarts: dict[str, int]
    loads: list[Seen]
    stores: dict[str, Evidence]
    tally: dict[str, int] = {}  # Its stores' work within the measured time, as go/store/tally.go counts it.
    cells: dict[int, dict[str, float]] = {}  # Its part in each, if there are several: see cells.py.
    harmed: list[str] = []  # The files of which a power cut or rot has spoilt a copy.


@contextmanager
def uncollected():
    """Python's collector would walk the millions of records again and again, and they make no cycles."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def ahead(reading):
    """By how much our clock is ahead of another. A reading gives ours, then the other, then ours again."""
    asked, theirs, answered = min((reading() for _ in range(9)), key=lambda times: times[2] - times[0])
    return (asked + answered) / 2 - theirs


def name_in(path):
    return own.name if (own := own_name(path)) else ""


def save(record, file):
    file.touch(0o600)  # A Run holds tokens.
    file.write_bytes(zlib.compress(msgspec.msgpack.encode(record), 1))


def read(kind, file):
    return msgspec.msgpack.decode(zlib.decompress(file.read_bytes()), type=kind)
