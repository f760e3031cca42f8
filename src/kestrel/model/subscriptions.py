"""A subscription: a standing order for rules on every new collection that matches a filter."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, Literal, NamedTuple

import msgspec

from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.grid import Grid
from kestrel.model.metadata import BUILT_IN, as_text
from kestrel.model.rules import DEFAULT_ACTIVITY, DEFAULT_PRIORITY, Clause, Grouping, Terms
from kestrel.model.sentences import parse_sentence
from kestrel.model.units import lifetime_of

_UNSUPPORTED = {"min_avg_file_size", "max_avg_file_size", "split_rule", *BUILT_IN} - {"account"}


class Candidate(NamedTuple):
    id: int
    scope: str
    name: str
    kind: str
    account: str
    metadata: Mapping[str, object]


class Filter:
    """Rucio's form: every key must match, and any item of a list may. Patterns are anchored at the start only."""

    def __init__(self, given: Mapping[str, Any]) -> None:
        self._patterns: dict[str, list[re.Pattern[str]]] = {}
        for key, value in given.items():
            if key in _UNSUPPORTED and value is not False:
                raise UnsupportedOperation(f"Kestrel does not support the filter key {key!r}. Nothing was changed.")
            if key not in _UNSUPPORTED:
                self._patterns[key] = [_compiled(key, one) for one in (value if isinstance(value, list) else [value])]

    def matches(self, one: Candidate) -> bool:
        facts = {"pattern": one.name, "excluded_pattern": one.name, "scope": one.scope, "account": one.account}
        known = {**one.metadata, **facts, "did_type": one.kind}
        return all(
            key in known
            and any(pattern.match(as_text(known[key])) for pattern in patterns) != (key == "excluded_pattern")
            for key, patterns in self._patterns.items()
        )


def _compiled(key: str, value: object) -> re.Pattern[str]:
    text = as_text(value)
    if key == "did_type" and (text := text.lower()) not in ("dataset", "container"):
        raise InvalidObject("A subscription's did_type is DATASET or CONTAINER.")
    try:
        return re.compile(re.escape(text) + "$" if key == "account" or not isinstance(value, str) else text)
    except (re.error, RecursionError, OverflowError) as error:
        raise InvalidObject(f"The filter on {key} is not a regular expression: {error}.") from None


class Template(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """One of the rules to make: a sentence, or else copies and an expression."""

    sentence: str | None = None
    copies: int | Literal["*"] | None = None
    rse_expression: str | None = None
    lifetime: float | None = None
    grouping: Grouping = Grouping.DATASET
    weight: str | None = None
    source_replica_expression: str | None = None
    activity: str = DEFAULT_ACTIVITY
    priority: int = DEFAULT_PRIORITY
    locked: bool = False
    purge_replicas: bool = False
    comment: str | None = None

    def meaning(self, grid: Grid) -> tuple[Terms, timedelta | None]:
        clauses, lifetime = self._clauses(grid)
        options = (self.grouping, self.weight, self.source_replica_expression, self.activity, self.priority)
        return Terms(clauses, *options, self.locked, self.purge_replicas, self.comment), lifetime

    def _clauses(self, grid: Grid) -> tuple[tuple[Clause, ...], timedelta | None]:
        if self.sentence is not None and (self.copies, self.rse_expression, self.lifetime) == (None, None, None):
            clauses, lifetime, erases = parse_sentence(self.sentence, grid.index)
            if erases:
                raise InvalidObject('A subscription never erases. Say "for 180 days" in place of "delete after".')
            return clauses, lifetime
        if self.sentence is not None or self.copies is None or self.rse_expression is None:
            raise InvalidObject("A subscription's rule has a sentence, or else copies and an rse_expression.")
        stores = map(grid.stores.__getitem__, grid.index.checked(self.rse_expression))
        copies = sum(store.can_write and not store.draining for store in stores) if self.copies == "*" else self.copies
        return (Clause(copies, self.rse_expression),), lifetime_of(self.lifetime or None)


@dataclass(frozen=True, slots=True)
class Subscription:
    id: int
    account: int
    name: str
    filter: dict[str, Any]
    rules: list[Template]
    comment: str | None
    priority: int  # 1 is served first.
    active: bool
    first_did: int  # It applies to the collections from this id on.
    next_did: int | None  # Set while it is being applied to existing data.
    expires_at: datetime | None
    created_at: datetime
    updated_at: datetime
