"""The scopes and stores whose held copies are erased after a set time."""

import re
from collections.abc import Iterable
from datetime import timedelta
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.units import parse_duration

_MARK = re.compile(r"(scope|store):([A-Za-z0-9][A-Za-z0-9._-]*)=(\S+)")


class Marks(NamedTuple):
    scopes: dict[str, timedelta]
    stores: dict[str, timedelta]

    @property
    def times(self) -> list[timedelta]:
        return [*self.scopes.values(), *self.stores.values()]

    def time_for(self, scope: str, stores: Iterable[str]) -> timedelta | None:
        """An erasure takes every copy. So stores count only if all that have the file are marked."""
        at = [self.stores.get(store) for store in stores]
        by_stores = max(one for one in at if one is not None) if at and None not in at else None
        return min((one for one in (self.scopes.get(scope), by_stores) if one is not None), default=None)


def parse_marks(text: str) -> Marks:
    marks = Marks({}, {})
    for word in text.replace(",", " ").split():
        if not (mark := _MARK.fullmatch(word)):
            raise InvalidObject(f"{word[:100]!r} is not a mark such as scope:logs=14d or store:LYON_SCRATCH=30d.")
        kind, name, time = mark.groups()
        if name in (own := marks.scopes if kind == "scope" else marks.stores):
            raise InvalidObject(f"The {kind} {name} is marked twice.")
        own[name] = parse_duration(time)
        if not timedelta(0) < own[name] <= timedelta(days=36500):
            raise InvalidObject(f"The time for {name} must be more than nothing, and at most 100 years.")
    return marks


def but_for_scratch(marks: str) -> str:
    """What must follow each promise that last copies stay. A rule's files may be of any scope, and end anywhere."""
    return f", except in scratch space ({marks}), where it is erased after that time" if marks.strip() else ""
