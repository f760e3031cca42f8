"""A rule: an account's wish for copies of everything beneath a DID."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field, fields, replace
from datetime import UTC, datetime, timedelta
from enum import StrEnum
from itertools import repeat
from typing import Literal
from uuid import UUID

from msgspec import Struct

from kestrel.model.directory import draw_id
from kestrel.model.errors import InvalidObject
from kestrel.model.metadata import is_deeper
from kestrel.model.names import Did
from kestrel.model.stores import Store, as_place
from kestrel.model.timeline import Timeline

DEFAULT_ACTIVITY = "User Subscriptions"
DEFAULT_PRIORITY = 3
LONG_AGO = datetime.fromtimestamp(0, UTC)  # For a rule of whose age nothing is known.
LONGEST_META, DEEPEST_META = 4000, 20

Notify = Literal["N", "Y", "C", "P"]
NOTIFICATIONS: dict[Notify, str] = {"N": "NO", "Y": "YES", "C": "CLOSE", "P": "PROGRESS"}  # As Rucio shows them.


def meta_text(meta: object) -> str | None:
    """A caller's own note on a rule, as Rucio keeps it. Every reader of the feed must be able to parse it."""
    if is_deeper(meta, DEEPEST_META) or len(text := json.dumps(meta)) > LONGEST_META:
        raise InvalidObject(f"A rule's meta may have {LONGEST_META:,} characters as JSON, in {DEEPEST_META} levels.")
    return None if meta is None else text


def shown_state(state: str, *, paused: bool) -> str:
    return "SUSPENDED" if paused and state != RuleState.OK else state


class Grouping(StrEnum):
    """The unit that stays together."""

    ALL = "ALL"
    DATASET = "DATASET"
    NONE = "NONE"


class RuleState(StrEnum):
    OK = "OK"
    REPLICATING = "REPLICATING"
    STUCK = "STUCK"
    WAITING_APPROVAL = "WAITING_APPROVAL"  # Only in answers. Such a rule is not among the rules yet.


@dataclass(frozen=True, slots=True)
class Clause:
    """So many copies among these stores. No two clauses of a rule share a replica."""

    copies: int
    expression: str
    distinct_sites: bool = False  # Binding if set; otherwise only preferred.
    apart_by: str = "site"  # The attribute that must then differ, such as "continent".

    @property
    def words(self) -> str:
        """Its expression as it was given. See `Terms.reworded`."""
        words = self.expression
        while words.endswith("&*"):
            words = words[:-2]
        return words

    @property
    def apartness(self) -> str:
        if not self.distinct_sites:
            return ""
        return "at different sites" if self.apart_by == "site" else f"each with a different {self.apart_by}"

    @property
    def wish(self) -> str:
        return f"{self.copies} of {self.expression} {self.apartness}".rstrip()

    def place_of(self, store: Store) -> object:
        """No two of the clause's copies may have the same. None if the store cannot be told apart, and so is no use."""
        if not self.distinct_sites:
            return store.id
        value = self.spelt_at(store)
        return value and as_place(value)

    def spelt_at(self, store: Store) -> str | None:
        return store.site_name if self.apart_by == "site" else store.attributes.get(self.apart_by)


# For each clause, if some end before their rule does. None for one that lasts as long as the rule.
ClauseLifetimes = tuple[timedelta | None, ...] | None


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
    notify: Notify = "N"  # The feed tells of every rule's states. With P, also of each tenth that is done.
    meta: str | None = None  # From `meta_text`.
    # How many of its copies are on tape. Its first placement sets it, and only new clauses change it.
    # None before that, for rules of earlier releases, and if its data lay on both media: see `Placer.tapes_for`.
    tapes: int | None = None
    ignore_availability: bool = False  # If too few of its stores are open for writing, it waits for closed ones.

    @property
    def copies(self) -> int:
        return sum(clause.copies for clause in self.clauses)

    @property
    def wish(self) -> str:
        return ", ".join(clause.wish for clause in self.clauses)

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

    def reworded(self) -> "Terms":
        """The same in other words. Duplicates are told by their text, and two that end apart must both live."""
        first, *others = self.clauses
        return replace(self, clauses=(replace(first, expression=f"{first.expression}&*"), *others))


SAME_END = timedelta(hours=1)  # Rules of one lifetime, made one after the other, end within this.
FIXED = ("tapes", "ignore_availability")  # No change of a rule names them. They and the others are columns of `rules`.
OPTIONS = tuple(one.name for one in fields(Terms) if one.name not in ("clauses", *FIXED))


class CameBack(Struct, frozen=True):
    """What is known of where a rule that an erasure had ended kept its copies."""

    unrecorded: bool = False  # Version 0.2 ended it, and kept no record of its locks.
    taken: tuple[int, ...] = ()  # The chosen stores of the other rules that were ended with it.
    rivals: tuple[Clause, ...] = ()  # The clauses of those among them whose stores are not on record.


class Reason(StrEnum):
    DRAIN = "drain"  # Its store is being drained.
    FULL = "full"  # Its store is full or keeps failing. That one gets new copies only if nothing else fits.
    DIVIDED = "divided"  # What it chose this store for fits none whole. Each such file may go to another.
    REBALANCE = "rebalance"  # An operator wants room at its store.
    DRIFT = "drift"  # Its store has changed, and is outside its terms now.
    LAPSE = "lapse"  # Some of its clauses have ended, and their copies are to go.
    UNDO = "undo"  # An erasure had ended the rule, and it goes back to where it was.
    REVIEW = "review"  # It is too wide to be placed again at once. The evaluator judges each dataset as it meets it.


class MoveState(StrEnum):
    DUE = "due"  # The rule is to be placed again.
    MOVING = "moving"
    DONE = "done"  # The rule has been met since.


class Move(Struct, frozen=True, omit_defaults=True):
    """Why a rule's copies go elsewhere, though its owner changed nothing. Its words stay as they are."""

    reason: Reason
    source: int | None = None  # The store that it leaves.
    to: dict[str, tuple[int, ...]] = {}  # The heirs that it has used and may keep, by the words of each clause.
    state: MoveState = MoveState.MOVING
    since: datetime | None = None
    back: CameBack | None = None
    until: datetime | None = None  # When a drain's was found done.
    sheds: tuple[float, float] | None = None  # Which finished copies leave a full store too. See `leaving.not_shed`.
    lapsed: tuple[Clause, ...] = ()


Moves = tuple[Move, ...]


def granted(moves: Moves, clause: Clause) -> frozenset[int]:
    """The heirs that the clause has used."""
    return frozenset([store for move in moves for store in move.to.get(clause.words, ())])


def avoided(moves: Moves) -> tuple[int, ...]:
    return tuple(move.source for move in moves if move.reason is Reason.FULL and move.source)


def sources(moves: Moves, *reasons: Reason) -> frozenset[int]:
    return frozenset([move.source for move in moves if move.reason in reasons and move.source])


def divided(moves: Moves) -> frozenset[int]:
    return sources(moves, Reason.DIVIDED)


def came_back(moves: Moves) -> CameBack | None:
    """From when an undo states the rule again until it is met."""
    return next((move.back or CameBack() for move in moves if move.reason is Reason.UNDO), None)


@dataclass(frozen=True, slots=True)
class RuleRequest:
    did: Did
    account: int
    terms: Terms
    lifetime: timedelta | None = None
    uuid: UUID = field(default_factory=draw_id)  # A request repeated with the same one makes no second rule.
    subscription: int | None = None
    actor: str | None = None
    erases: bool = False  # Its expiry erases the DID, if the account owns that.
    by_upload: bool = False  # Such an erasure ends this rule too.
    clause_lifetimes: ClauseLifetimes = None
    sentence: str | None = None  # If one was given. Its "until" gives another lifetime each time that it is read.
    moves: Moves = ()
    worded_at: datetime | None = None  # If not now.
    # For a rule that comes back: the stores that it had for all its files, or else for each dataset.
    stores: tuple[int, ...] | None = None
    placements: Mapping[int, tuple[int, ...]] | None = None
    giver: int | None = None  # The account that asks, which may be an administrator's. By default the rule's own.
    # If an end was given as a date: the time of day less the catalogue's, when it was read. Both must reach that end.
    wall_ahead: timedelta | None = None
    completed: bool = False  # It comes back, and was announced as complete before.
    paused: bool = False
    awaits_upload: bool = False  # It counts as `by_upload` only once an upload to its store has joined the dataset.
    own_word: bool = False  # It did not come from Rucio's client, so `by_upload` need not be guessed.
    of_contents: bool = False  # As in `Sentence`.
    asker: str | None = None  # The calling account, unless it is an administrator. Marked stores make its rule wait.
    ask_approval: bool = False  # It waits wherever it is.
    seen: str | None = None  # The name of the state that its preview saw. It is refused in any other.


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
    moves: Moves = ()
    erases: bool = False
    clause_ends: tuple[datetime | None, ...] | None = None  # When the clause lifetimes are over.
    worded_at: datetime | None = None  # When its owner chose its expressions.
    by_upload: bool = False
    completed: bool = False  # It has been announced as complete.
    paused: bool = False

    @property
    def avoid(self) -> tuple[int, ...]:
        return avoided(self.moves) if self.moves else ()

    @property
    def came_back(self) -> CameBack | None:
        return came_back(self.moves) if self.moves else None

    @property
    def heirless(self) -> tuple[str, ...]:
        """The expressions that get no new heirs."""
        return tuple(clause.expression for clause in self.terms.clauses) if self.terms.locked else ()

    @property
    def due(self) -> bool:
        return any(move.state is MoveState.DUE for move in self.moves)

    @property
    def is_displaced(self) -> bool:
        """Whether a drain has sent it to heirs, is still moving it, or may be why it is stuck."""
        drains = (move for move in self.moves if move.reason is Reason.DRAIN)
        return any(move.to or move.state is not MoveState.DONE or self.shortfall for move in drains)

    def has_move(self, reason: Reason, *states: MoveState) -> bool:
        return any(move.reason is reason and (not states or move.state in states) for move in self.moves)

    def wish(self, timeline: Timeline) -> str:
        ends = (f" until {timeline.to_wall(end):%F %R} UTC" if end else "" for end in self.clause_ends or repeat(None))
        return ", ".join(clause.wish + end for clause, end in zip(self.terms.clauses, ends, strict=False))

    def ends_beside(self, request: RuleRequest) -> list[tuple[datetime | None, timedelta | None]]:
        """Each clause's end, with its lifetime in this request for the same ones."""
        ends = [end or self.expires_at for end in self.clause_ends or [None] * len(self.terms.clauses)]
        wanted = [own or request.lifetime for own in request.clause_lifetimes or [None] * len(ends)]
        return list(zip(ends, wanted, strict=True))

    def ends_before(self, request: RuleRequest, now: datetime) -> bool:
        return any(end and (own is None or end + SAME_END < now + own) for end, own in self.ends_beside(request))

    def fulfils(self, request: RuleRequest) -> bool:
        """Whether it is what the request's subscription made for the same clauses, and asked no less of.

        No other rule stands in for a subscription's, since its owner may pause, change or remove it unawares.
        """
        if not self.subscription or self.subscription != request.subscription:
            return False
        weaker = self.erases or self.terms.locked < request.terms.locked
        return not (weaker or self.ends_before(request, self.created_at))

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
    complete: bool = False  # It is OK, and its DID and all beneath are closed.

    @classmethod
    def of_waiting(cls, excuse: str) -> "Progress":
        return cls(RuleState.WAITING_APPROVAL, 0, 0, 0, 0, 0, True, excuse)
