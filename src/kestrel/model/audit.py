"""Dumps, dark files and losses. The tables of the same names say what each field means."""

import re
from datetime import datetime
from enum import StrEnum

from msgspec import Struct

from kestrel.model.names import Did, incarnation_of, name_in, sealed
from kestrel.model.timeline import WallTime

DUMPS_FOLDER = "dumps"
LARGEST_PART = 8 << 20  # Of a dump, in one request and one row.
_DEEPEST = 30  # Folders in front of a store's root.
# Servers read ? and \ in ways of their own, so a path with one could reach another file than it names.
UNFINISHED = "?uploads"  # In a bucket's listing, it follows a key that has both an object and an unfinished write.
_PLAIN_SEGMENT = re.compile(r"(?!\.\.?$)[^\x00-\x1f\x7f?\\]+")


def is_data_path(path: str) -> bool:
    """Whether the path names exactly one place under a store's root, other than its dumps and Kestrel's own folders."""
    return not is_reserved(path) and len(path) <= 4096 and all(map(_PLAIN_SEGMENT.fullmatch, path.split("/")))


def is_reserved(path: str) -> bool:
    segments = path.split("/")
    return segments[0] == DUMPS_FOLDER or any(one.startswith(".kestrel-") for one in segments[:-1] or segments)


def tails(path: str) -> list[str]:
    """The path, and what is left of it after each folder: any of them may be relative to a store's root."""
    return [path.split("/", depth)[-1] for depth in range(min(_DEEPEST, path.count("/") + 1))]


def did_in_path(path: str, size: int, adler32: int) -> Did | None:
    """The file for which Kestrel wrote this path, if these are its bytes and it spells out the name."""
    if not (ids := incarnation_of(path)) or sealed(ids[1], size, adler32) != ids[1]:
        return None
    return Did(path.partition("/")[0], name) if (name := name_in(path)) else None


class DumpState(StrEnum):
    RECEIVING = "receiving"
    RECEIVED = "received"  # Whole, and not yet looked at.
    WAITING = "waiting"  # For its grace period to pass. What it lacks is looked for meanwhile.
    JUDGING = "judging"
    JUDGED = "judged"
    REFUSED = "refused"


class Dump(Struct, frozen=True):
    id: int
    store: int
    name: str
    sender: str
    state: DumpState
    received_at: datetime
    parts: int
    earliest: WallTime | None
    latest: WallTime | None
    prefix: str | None
    judged_at: datetime | None
    digest: str | None
    files: int | None
    missing: int | None
    differing: int | None
    unlisted: int | None
    note: str | None
    searched: bool = False


class DarkState(StrEnum):
    SIGHTED = "sighted"  # In a dump and not in the catalogue. Most were simply deleted since the dump.
    SUSPECTED = "suspected"  # And it is at the store.
    CONFIRMED = "confirmed"  # And a second dump shows it.
    HELD = "held"  # Until an operator agrees.
    CONDEMNED = "condemned"
    DELETING = "deleting"
    DELETED = "deleted"
    ADOPTED = "adopted"  # It has the bytes of a registered file, and became one of that file's replicas.


class LossOutcome(StrEnum):
    REPAIRING = "repairing"
    LOST = "lost"  # The file has no copy left.
    REPAIRED = "repaired"
    UNNEEDED = "unneeded"  # The file's rules are satisfied by other copies.
    WRITTEN_OFF = "written_off"
