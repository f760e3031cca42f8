"""A subscription: a standing order for rules on every new collection that matches a filter."""

from dataclasses import dataclass, replace
from datetime import datetime
from hashlib import blake2b
from typing import Any, Literal

import msgspec

from kestrel.model.errors import InvalidObject, InvalidRSEExpression, KestrelError
from kestrel.model.grid import Grid
from kestrel.model.rules import DEFAULT_ACTIVITY, DEFAULT_PRIORITY, Clause, Grouping, Terms
from kestrel.model.sentences import Sentence, parse_sentence
from kestrel.model.stores import Store
from kestrel.model.units import lifetime_of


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
    or_binds_first: bool = False  # In its sentence, as in version 0.1.

    @property
    def digest(self) -> int:
        """The same words are the same rule, whichever version they were given to."""
        unmarked = msgspec.structs.replace(self, or_binds_first=False)
        return int.from_bytes(blake2b(msgspec.json.encode(unmarked), digest_size=8).digest(), signed=True)

    def meaning(self, grid: Grid, now: datetime) -> tuple[Terms, Sentence]:
        wish = self._wish(grid, now)
        options = (self.grouping, self.weight, self.source_replica_expression, self.activity, self.priority)
        return Terms(wish.clauses, *options, self.locked, self.purge_replicas, self.comment), wish

    def _wish(self, grid: Grid, now: datetime) -> Sentence:
        if self.sentence is not None and (self.copies, self.rse_expression, self.lifetime) == (None, None, None):
            sentence = parse_sentence(
                self.sentence, grid.index, grid.timeline.to_wall(now), or_binds_first=self.or_binds_first
            )
            if sentence.erases:
                raise InvalidObject('A subscription never erases. Say "for 180 days" in place of "delete after".')
            return sentence
        if self.sentence is not None or self.copies is None or self.rse_expression is None:
            raise InvalidObject("A subscription's rule has a sentence, or else copies and an rse_expression.")
        stores = map(grid.stores.__getitem__, grid.index.checked(self.rse_expression))
        copies = (
            sum(store.takes_rules and not store.draining for store in stores) if self.copies == "*" else self.copies
        )
        return Sentence((Clause(copies, self.rse_expression),), lifetime_of(self.lifetime or None))


@dataclass(frozen=True, slots=True)
class Subscription:
    id: int
    account: int
    name: str
    filter: dict[str, Any]
    filter_version: int
    rules: list[Template]
    comment: str | None
    priority: int  # 1 is served first.
    active: bool
    first_did: int  # It applies to the collections from this id on.
    next_did: int | None  # Set while it is being applied to existing data.
    expires_at: datetime | None
    created_at: datetime
    updated_at: datetime
    former_stores: list[Store]  # Removed since its rules were given.
    former_digests: dict[str, int]  # The first digest of each rule that a drain has reworded, by its present one.

    def digest(self, template: Template) -> int:
        """By which its matches know the rule."""
        return self.former_digests.get(str(template.digest), template.digest)

    def meaning(self, template: Template, grid: Grid, now: datetime) -> tuple[Terms, Sentence]:
        """Words that name a store which has gone mean what they did. It is no longer among their choices."""
        if (source := template.source_replica_expression) and not grid.index.matching(source):
            raise InvalidRSEExpression(f"No store matches the source {source!r}, so its rules could never copy a file.")
        try:
            return template.meaning(grid, now)
        except KestrelError:
            names = {store.name for store in grid.stores.values()}
            if not (
                gone := {one.name: replace(one, draining=True) for one in self.former_stores if one.name not in names}
            ):
                raise
        return template.meaning(Grid([*grid.stores.values(), *gone.values()]), now)
