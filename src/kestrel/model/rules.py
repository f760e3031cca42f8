"""A rule: an account's wish for copies of everything beneath a DID."""

from dataclasses import dataclass, field, fields
from datetime import datetime, timedelta
from enum import StrEnum
from uuid import UUID, uuid4

from msgspec import Struct

from kestrel.model.names import Did

DEFAULT_ACTIVITY = "User Subscriptions"
DEFAULT_PRIORITY = 3


class Grouping(StrEnum):
    """The unit that stays together."""

    ALL = "ALL"
    DATASET = "DATASET"
    NONE = "NONE"


class RuleState(StrEnum):
    OK = "OK"
    REPLICATING = "REPLICATING"
    STUCK = "STUCK"


@dataclass(frozen=True, slots=True)
class Clause:
    """So many copies among these stores. No two clauses of a rule share a replica."""

    copies: int
    expression: str
    distinct_sites: bool = False  # Binding if set; otherwise only preferred.


@dataclass(frozen=True, slots=True)
class Terms:
    """What the owner asks for."""

    clauses: tuple[Clause, ...]
    grouping: Grouping = Grouping.DATASET
    weight: str | None = None
    source_expression: str | None = None
    activity: str = DEFAULT_ACTIVITY
    priority: int = DEFAULT_PRIORITY
    locked: bool = False
    purge: bool = False
    comment: str | None = None

    @property
    def copies(self) -> int:
        return sum(clause.copies for clause in self.clauses)

    @property
    def wish(self) -> str:
        return ", ".join(
            f"{one.copies} of {one.expression}{' at different sites' * one.distinct_sites}" for one in self.clauses
        )

    @property
    def expressions(self) -> list[str]:
        source = [] if self.source_expression is None else [self.source_expression]
        return [clause.expression for clause in self.clauses] + source

    @property
    def expression(self) -> str:
        """Every store that the rule may use."""
        if len(self.clauses) == 1:
            return self.clauses[0].expression
        return "|".join(f"({clause.expression})" for clause in self.clauses)


OPTIONS = tuple(one.name for one in fields(Terms) if one.name != "clauses")  # They are columns of `rules` too.


@dataclass(frozen=True, slots=True)
class RuleRequest:
    did: Did
    account: int
    terms: Terms
    lifetime: timedelta | None = None
    uuid: UUID = field(default_factory=uuid4)  # A request repeated with the same one makes no second rule.
    subscription: int | None = None
    actor: str | None = None
    erases: bool = False  # Its expiry erases the DID, if the account owns that.
    by_upload: bool = False  # Such an erasure ends this rule too.


@dataclass(frozen=True, slots=True)
class Rule:
    id: int
    uuid: UUID
    did: int
    account: int
    terms: Terms
    stores: tuple[int, ...] | None  # None if they are chosen for each dataset or file.
    expires_at: datetime | None
    created_at: datetime
    updated_at: datetime
    subscription: int | None
    shortfall: str | None
    stuck_since: datetime | None
    avoid: tuple[int, ...] = ()  # Stores that get new copies only if nothing else fits.
    erases: bool = False

    @property
    def each_file_alone(self) -> bool:
        return self.stores is None and self.terms.grouping is Grouping.NONE


class Progress(Struct, frozen=True):
    state: RuleState
    ok: int  # Locks.
    replicating: int
    stuck: int
    bytes: int  # Of all its locks.
    bytes_ok: int
    pending: bool  # Some locks are still to be worked out.
    error: str | None
