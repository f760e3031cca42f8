"""A subscription: a standing order for rules on every new collection that matches a filter."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from hashlib import blake2b
from typing import Any, Literal

import msgspec

from kestrel.model.errors import InvalidObject, InvalidRSEExpression, KestrelError
from kestrel.model.grid import Grid
from kestrel.model.rules import DEFAULT_ACTIVITY, DEFAULT_PRIORITY, LONG_AGO, Clause, Grouping, Notify, Terms, meta_text
from kestrel.model.sentences import Sentence, parse_sentence
from kestrel.model.sentences.lifetimes import FOREVER
from kestrel.model.units import lifetime_of


class Reading(msgspec.Struct, frozen=True):
    """What a template meant when it was given. Its words are never read again."""

    digest: int  # By which the subscription's matches know the rule.
    clauses: tuple[Clause, ...]  # There are none if the upgrade could not read an old sentence.
    ends: tuple[float | datetime | None, ...]  # Of each clause: seconds from the making of a rule, a moment, or never.
    wall_ahead: timedelta | None = None  # As in `RuleRequest`.
    drained: tuple[int, ...] = ()  # The stores whose present heirs were named before its own stores were.
    as_of: datetime | None = None  # The subscription's `updated_at`, by the clock that its ends go by.

    def by_clock(self, updated_at: datetime) -> "Reading":
        """For the cell in which the subscription has that date."""
        if not (self.as_of and (ahead := updated_at - self.as_of)):
            return self
        ends = tuple(end + ahead if isinstance(end, datetime) else end for end in self.ends)
        wall_ahead = None if self.wall_ahead is None else self.wall_ahead - ahead
        return msgspec.structs.replace(self, ends=ends, wall_ahead=wall_ahead, as_of=updated_at)


class Template(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """One of the rules to make, as it was given: a sentence, or else copies and an expression."""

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
    notify: Notify = "N"
    meta: Any = None

    def read(self, grid: Grid, now: datetime, earlier: Sequence[tuple["Template", Reading]] = ()) -> Reading:
        """A sentence among the `earlier` ones keeps its meaning, unless no rule can be made of that any more."""
        digest = int.from_bytes(blake2b(msgspec.json.encode(self), digest_size=8).digest(), signed=True)
        digest = next((reading.digest for template, reading in earlier if template == self), digest)
        if self.sentence is not None and (self.copies, self.rse_expression, self.lifetime) == (None, None, None):
            for reading in (reading for template, reading in earlier if template.sentence == self.sentence):
                with suppress(KestrelError):
                    self.meaning(reading, grid, now)
                    return Reading(digest, reading.clauses, reading.ends, reading.wall_ahead)
            wall = grid.timeline.to_wall(now)
            if (sentence := parse_sentence(self.sentence, grid.index, wall)).erases:
                raise InvalidObject('A subscription never erases. Say "for 180 days" in place of "delete after".')
            ends = (now + (end - wall) if isinstance(end, datetime) else end for end in sentence.ends)
            return Reading(digest, sentence.clauses, tuple(map(_stored, ends)), wall - now if sentence.dated else None)
        if self.sentence is not None or self.copies is None or self.rse_expression is None:
            raise InvalidObject("A subscription's rule has a sentence, or else copies and an rse_expression.")
        lifetime_of(self.lifetime)
        if all(template.rse_expression != self.rse_expression for template, _ in earlier):
            grid.index.spelled(self.rse_expression)
        clause = Clause(0 if self.copies == "*" else self.copies, self.rse_expression)
        return Reading(digest, (clause,), (self.lifetime or None,))

    def meaning(
        self, reading: Reading, grid: Grid, now: datetime, worded_at: datetime | None = None
    ) -> tuple[Terms, Sentence]:
        """The rule to make now. It lacks the clauses whose date has passed by both clocks."""
        if not reading.clauses:
            raise InvalidObject(f"A place in {self.sentence!r} was unknown or unclear at the upgrade. Give it again.")
        if (source := self.source_replica_expression) and not grid.sources_for(source):
            raise InvalidRSEExpression(f"No store matches the source {source!r}, so its rules could never copy a file.")
        clauses, lengths = [], []
        reached = now if reading.wall_ahead is None else min(now, grid.timeline.to_wall(now) - reading.wall_ahead)
        for clause, end in zip(reading.clauses, reading.ends, strict=True):
            if isinstance(end, datetime) and end <= reached:
                continue
            if not grid.stores_for(replace(clause, copies=1)):
                raise InvalidRSEExpression(f"No store matches {clause.expression!r}.")
            if self.copies == "*":
                clause = _at_every_store(clause, grid, worded_at)
            clauses.append(clause)
            if isinstance(end, datetime):
                lengths.append(max(end - now, timedelta(seconds=1)))
            else:
                lengths.append(FOREVER if end is None else timedelta(0, end))
        if not clauses:
            raise InvalidObject(f"The date in {self.sentence!r} has passed.")
        options = (self.grouping, self.weight, self.source_replica_expression, self.activity, self.priority)
        terms = Terms(
            tuple(clauses), *options, self.locked, self.purge_replicas, self.comment, self.notify, meta_text(self.meta)
        )
        return terms, Sentence.lasting(terms.clauses, lengths)


def _at_every_store(clause: Clause, grid: Grid, worded_at: datetime | None) -> Clause:
    """A store that was drained since it was worded still counts, as far as there are heirs to stand in."""

    def writable(ids: frozenset[int]) -> int:
        return sum(
            grid.stores[id_].takes_rules for id_ in ids - grid.closed - grid.index.switched_out(clause.expression)
        )

    bequests = [grid.heirs[id_].heirs_at for id_ in grid.named_by(clause.expression) & grid.heirs.keys()]
    drained = sum(not (at and worded_at) or at >= worded_at for at in bequests)
    wanted = replace(clause, copies=writable(grid.index.matching(clause.expression)) + drained)
    possible = min(wanted.copies, writable(grid.stores_for(wanted, worded_at=worded_at)))
    return replace(clause, copies=max(possible, int(bool(bequests))))


def _stored(end: timedelta | datetime | None) -> float | datetime | None:
    return end.total_seconds() if isinstance(end, timedelta) else end


@dataclass(frozen=True, slots=True)
class Subscription:
    id: int
    account: int
    name: str
    filter: dict[str, Any]
    filter_version: int
    rules: list[Template]
    readings: list[Reading]  # One for each of `rules`.
    comment: str | None
    priority: int  # 1 is served first.
    active: bool
    first_did: int  # It applies to the collections from this id on.
    next_did: int | None  # Set while it is being applied to existing data.
    expires_at: datetime | None
    created_at: datetime
    updated_at: datetime

    @property
    def wishes(self) -> list[str]:
        return [
            f"* of {template.rse_expression}" if template.copies == "*" else Terms(reading.clauses).wish
            for template, reading in zip(self.rules, self.readings, strict=True)
        ]

    def worded_at(self, position: int, grid: Grid) -> datetime:
        """By the clock of the grid's cell, and as far as heirs tell."""
        known = (grid.heirs[id_].heirs_at for id_ in grid.heirs.keys() & self.readings[position].drained)
        return max((at + timedelta.resolution for at in known if at), default=LONG_AGO)

    def meaning(self, position: int, grid: Grid, now: datetime) -> tuple[Terms, Sentence]:
        return self.rules[position].meaning(self.readings[position], grid, now, self.worded_at(position, grid))
