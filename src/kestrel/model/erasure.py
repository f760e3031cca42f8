"""The stages of an erasure, what it keeps for an undo, and what it takes with it."""

from collections.abc import Mapping
from datetime import datetime, timedelta
from typing import Any, Literal, NamedTuple
from uuid import UUID

import msgspec

from kestrel.model.files import DidKind
from kestrel.model.rules import Moves, Reason, Rule, Terms

Stage = Literal["scheduled", "waiting", "window", "final"]


class DeleteAfter(NamedTuple):
    giver: int
    person: str | None
    serial: int


class EndedRule(msgspec.Struct):
    uuid: UUID
    account: int
    terms: Terms
    expires_at: datetime | None
    subscription: int | None
    by_upload: bool
    clause_ends: tuple[datetime | None, ...] | None = None
    stores: tuple[int, ...] | None = None
    ended_at: datetime | None = None  # None if version 0.2 ended it.
    unrecorded: bool = True  # As in `CameBack`.
    moves: Moves = ()  # Those of drains, divisions and changed stores.
    worded_at: datetime | None = None
    completed: bool = False
    paused: bool = False
    wall_ahead: timedelta | None = None  # As in `RuleRequest`.
    gained: int = 0  # When it passed to its account, in the sequence of orders and rights.
    order: DeleteAfter | None = None  # Its own, which only an undo cancels.
    ended_by: tuple[int, ...] = ()  # The serials of the orders that ended it, or would have.

    @classmethod
    def of(cls, rule: Rule, now: datetime, *, by_upload: bool, **more: Any) -> "EndedRule":
        kept = rule.expires_at, rule.subscription, by_upload, rule.clause_ends, rule.stores, now
        unrecorded = bool(rule.came_back and rule.came_back.unrecorded)
        moves = tuple(move for move in rule.moves if move.reason in (Reason.DRAIN, Reason.DIVIDED, Reason.DRIFT))
        marks = rule.worded_at, rule.completed, rule.paused
        return cls(rule.uuid, rule.account, rule.terms, *kept, unrecorded, moves, *marks, **more)


class Undoable(NamedTuple):
    """An erasure whose time has come. One that is final may yet give a file in its dataset a window of its own."""

    stage: Stage
    due: datetime
    ended: list[EndedRule]
    had: Mapping[UUID, frozenset[int]] = {}  # The stores at which such rules had the file in question locked.


WHAT_GOES = {
    DidKind.FILE: "Every copy of the file goes, the last one included.",
    DidKind.DATASET: "The owner's files in it go too, last copies included, unless another dataset or rule has them.",
    DidKind.CONTAINER: "Only the container goes. Its datasets and their files stay.",
}
