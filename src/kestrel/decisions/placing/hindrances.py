"""Why a store cannot be given a copy now. `reaching` adds what lies between it and the file."""

from datetime import datetime
from enum import StrEnum

from kestrel.model.stores import Store


class Hindrance(StrEnum):
    """Each can follow the store's name."""

    CLOSED = "is closed for writing"
    SICK = "is out of service"
    UNMARKED = "has no marker yet"
    FULL = "is full"
    NO_SOURCE = "has no source that can be read and that the rule allows"
    UNREACHABLE = "has no working link from any source, and no way round"


def at(store: Store, now: datetime) -> Hindrance | None:
    """A store that only fails to be read has none. Whoever needs to read the copy asks for that too."""
    if not store.writable(now):
        return Hindrance.CLOSED
    if store.sick_writing_since:
        return Hindrance.SICK
    if store.awaits_marker:
        return Hindrance.UNMARKED
    return Hindrance.FULL if store.is_full(now) else None


def is_sound(store: Store, now: datetime) -> bool:
    """For a copy that is made to be read soon."""
    return not (store.sick or at(store, now))
