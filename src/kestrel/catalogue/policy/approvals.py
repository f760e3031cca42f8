"""Rules that wait for approval. Until then one is no rule: it has no stores, takes no quota, and keeps no data."""

from collections.abc import Collection
from dataclasses import replace
from datetime import datetime, timedelta
from typing import Any, NamedTuple
from uuid import UUID

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import rule_homes, rule_ids, rules
from kestrel.catalogue.policy.rules import Accepted
from kestrel.decisions.placing import approving
from kestrel.model.directory import DrawnId, mark_of, marked
from kestrel.model.errors import (
    AccessDenied,
    Duplicate,
    DuplicateRule,
    InsufficientAccountLimit,
    KestrelError,
    RuleNotFound,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import ClauseLifetimes, RuleRequest, Terms

SQL = statements_beside(__file__)

MOST_WAITING = 10_000  # Of one account, in each cell.


class Asked(msgspec.Struct, frozen=True):
    """The fields of a `RuleRequest` that wait."""

    terms: Terms
    lifetime: timedelta | None
    clause_lifetimes: ClauseLifetimes
    sentence: str | None
    actor: str | None
    by_upload: bool
    paused: bool
    own_word: bool


class Waiting(NamedTuple):
    uuid: UUID
    subject: int
    did: Did
    did_type: str
    account: int
    account_name: str
    active: bool  # Its account.
    asked_at: datetime
    asked: Asked

    def excuse(self, grid: Grid) -> str:
        return _excuse(grid, self.asked.terms)


def _excuse(grid: Grid, terms: Terms) -> str:
    return f"It waits for approval by {approving.in_words(approving.approvers(grid, terms))}."


def cell_of(grid: Grid, id_: UUID) -> int:
    """The only one in which a rule can wait under that id."""
    return cell if (cell := mark_of(id_)) is not None and cell in grid.cells else 0


async def add(tx: Tx, requests: list[RuleRequest], **options: Any) -> list[Accepted | KestrelError]:
    """Like `rules.add`, for what users ask. One that must wait is refused now for all but its quota."""
    waits = [approving.must_wait(tx.grid, one) for one in requests]
    if not any(waits):
        return await rules.add(tx, requests, **options)
    others = [one for one, waiting in zip(requests, waits, strict=True) if not waiting]
    asking = [_with_mark(tx.grid, one) for one, waiting in zip(requests, waits, strict=True) if waiting]
    stated = iter(await rules.add(tx, others, **options) if others else ())
    dry_run = options.pop("dry_run", False)
    tried = await rules.add(tx, asking, dry_run=True, **options)
    entries = await dids.find_part(tx, [one.did for one in asking])
    room = {id_: MOST_WAITING - await tx.value(SQL.count, id_) for id_ in sorted({one.account for one in asking})}

    async def ask(request: RuleRequest, trial: Accepted | KestrelError) -> Accepted | KestrelError:
        if not (trial.plan if isinstance(trial, Accepted) else isinstance(trial, InsufficientAccountLimit)):
            return trial  # A refusal, or the repeat of one that has been approved.
        if request.erases or request.wall_ahead is not None:
            return UnsupportedOperation(
                'This rule needs approval, and its time counts from then. Say "for 30 days", with no date and no '
                '"delete after". You can change that once it is approved.'
            )
        waiting = Accepted(request.uuid, None, threatened=False, waits=_excuse(tx.grid, request.terms))
        try:
            if await _is_new(tx, request, subject := entries[request.did].id):
                room[request.account] -= 1
                if room[request.account] < 0:
                    return UnsupportedOperation(f"The account has {MOST_WAITING:,} rules that wait for approval.")
                if not dry_run:
                    await _record(tx, request, subject)
        except (Duplicate, DuplicateRule) as refusal:
            return refusal
        return waiting._replace(plan=trial.plan) if dry_run and isinstance(trial, Accepted) else waiting

    asked = iter([await ask(*pair) async for pair in tx.paced(zip(asking, tried, strict=True))])
    return [next(asked if waiting else stated) for waiting in waits]


def _with_mark(grid: Grid, request: RuleRequest) -> RuleRequest:
    """Even an id that the client chose, since the directory knows nothing of what waits."""
    unmarked = not grid.cells and mark_of(request.uuid) is None
    return request if unmarked else replace(request, uuid=marked(request.uuid, grid.cell))


def _asked(request: RuleRequest) -> Asked:
    return Asked(*(getattr(request, name) for name in Asked.__struct_fields__))


def _key(request: RuleRequest, subject: int) -> tuple[object, ...]:
    return request.uuid, subject, request.account, str(rules.columns_of(request.terms)[0])


async def _is_new(tx: Tx, request: RuleRequest, subject: int) -> bool:
    """False for a repeat."""
    for uuid, did, account, asked in await tx.rows(SQL.earlier, *_key(request, subject)):
        same = (did, account, msgspec.json.decode(asked, type=Asked)) == (subject, request.account, _asked(request))
        if uuid != request.uuid:
            message = f"The account already has this rule on {request.did}, and it waits for approval: {uuid.hex}."
            raise DuplicateRule(message, rule=uuid.hex, same_request=same)
        if not same:
            raise Duplicate(f"The id {uuid.hex} was used for a rule with other terms. Choose a new one.")
        return False
    return True


async def _record(tx: Tx, request: RuleRequest, subject: int) -> None:
    if not await tx.value(SQL.add, *_key(request, subject), msgspec.json.encode(_asked(request)).decode()):
        raise Retry("the same rule was asked for meanwhile")
    detail = f"{request.terms.wish}. {_excuse(tx.grid, request.terms)}"
    tx.events.append(Event("rule.asked", subject, request.uuid, detail=detail, actor=request.actor))


async def with_ids(tx: Tx, ids: Collection[UUID]) -> list[Waiting]:
    """The oldest first. One whose data has gone waits no longer."""
    return [
        Waiting(uuid, subject, Did(scope, name), *rest, msgspec.json.decode(asked, type=Asked))  # type: ignore[call-arg]
        for uuid, subject, scope, name, *rest, asked in (await tx.rows(SQL.with_ids, list(ids)) if ids else ())
    ]


async def find(tx: Tx, *, subject: int | None = None, account: int | None = None) -> list[Waiting]:
    """This cell's: on that DID, or else of that account, or else all."""
    if subject is not None:
        return await with_ids(tx, await tx.column(SQL.on_did, subject))
    return await with_ids(tx, await (tx.column(SQL.all) if account is None else tx.column(SQL.of_account, account)))


async def _take(tx: Tx, one: Waiting, author: Author, event: str, detail: str | None = None) -> None:
    """Invariant: of an approval, a denial and a withdrawal, only one finds the row."""
    if not await tx.value(SQL.take, one.uuid):
        raise RuleNotFound(f"Rule {one.uuid.hex} has just been approved, denied or withdrawn.")
    tx.events.append(Event(event, one.subject, one.uuid, detail=detail, actor=author.person))


async def _end(tx: Tx, one: Waiting, author: Author, event: str, detail: str | None = None) -> None:
    """Its id is kept like that of any rule that has ended, so that a repeat does not ask again."""
    await _take(tx, one, author, event, detail)
    await rule_homes.require(tx, {(request := _request_of(one)).uuid: one.subject})
    await tx.execute(SQL.note_ended, one.uuid, one.subject, rule_ids.digest(request))


def _request_of(one: Waiting) -> RuleRequest:
    uuid = one.uuid if mark_of(one.uuid) is None else DrawnId(int=one.uuid.int)
    return RuleRequest(one.did, one.account, uuid=uuid, **msgspec.structs.asdict(one.asked))


def _check_approver(grid: Grid, one: Waiting, author: Author, name: str) -> None:
    if not author.admin and name not in approving.approvers(grid, one.asked.terms):
        raise AccessDenied(f"{name} may not approve or deny rule {one.uuid.hex}. {one.excuse(grid)}")


async def approve(tx: Tx, one: Waiting, author: Author, name: str) -> None:
    """States the rule. If that is refused, as for its quota, it goes on waiting."""
    _check_approver(tx.grid, one, author, name)
    if not one.active:
        raise UnsupportedOperation(f"The account {one.account_name} is not active, so its rule can only be denied.")
    await _take(tx, one, author, "rule.approved")
    [outcome] = await rules.add(tx, [_request_of(one)])
    if isinstance(outcome, KestrelError):
        raise outcome


async def deny(tx: Tx, one: Waiting, author: Author, name: str, reason: str | None) -> None:
    _check_approver(tx.grid, one, author, name)
    rules.check_terms(replace(one.asked.terms, comment=reason), tx.grid, one.asked.terms)
    await _end(tx, one, author, "rule.denied", reason)


async def withdraw(tx: Tx, one: Waiting, author: Author) -> None:
    if not author.admin and one.account != author.account:
        raise AccessDenied(f"Only the owner of rule {one.uuid.hex} or an administrator may withdraw it.")
    await _end(tx, one, author, "rule.withdrawn")
