"""Exceptions to lifetime campaigns, by Rucio's routes."""

from collections.abc import AsyncIterator
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import partial
from itertools import chain
from typing import Annotated, Literal
from uuid import UUID

import msgspec

from kestrel.api.call import Call
from kestrel.api.routes.policy.campaigns import MOST_AT_ONCE, Absentees, Reason, by_home
from kestrel.api.rucio_forms import Named, rucio_date, rucio_wall_date
from kestrel.api.rules.rule_forms import payer
from kestrel.api.table import IN_STEPS, Input, Who, nothing, route
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import exceptions
from kestrel.catalogue.erasure.exceptions import Asked, Plea, Verdict
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.policy import rules
from kestrel.model.errors import InvalidObject, LifetimeExceptionNotFound, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime
from kestrel.net.clock import clock

_FIRST, _LAST = UUID(int=0), UUID(int=2**128 - 1)
State = Literal["A", "APPROVED", "R", "REJECTED", "W", "WAITING"]


class NewException(Input):
    dids: Annotated[list[Named], msgspec.Meta(max_length=MOST_AT_ONCE)]
    comments: Reason
    expires_at: str
    account: str | None = None
    pattern: Annotated[str, msgspec.Meta(max_length=255, pattern="^[^\\x00]*$")] | None = None  # Only kept.


class Subject(msgspec.Struct):
    scope: str
    name: str
    did_type: str


class Filed(msgspec.Struct):
    exceptions: dict[str, list[Subject]]
    unknown: list[Subject]
    not_affected: list[Subject]  # No campaign is to erase these.


class Choice(Input):
    exception_id: UUID | None = None
    states: list[State] = msgspec.field(default_factory=list)


class Decision(Input):
    state: Literal["A", "APPROVED", "R", "REJECTED"]


class ExceptionInfo(msgspec.Struct):
    id: str
    scope: str
    name: str
    account: str
    pattern: str | None
    comments: str
    state: str
    created_at: str | None
    expires_at: str
    did_type: str = "DATASET"


def _end(text: str) -> WallTime:
    try:
        date = datetime.fromisoformat(text) if text[:1].isdigit() else parsedate_to_datetime(text)
        date = (date if date.tzinfo else date.replace(tzinfo=UTC)).astimezone(UTC)
    except (ValueError, OverflowError):
        raise InvalidObject(f"{text[:100]!r} is not a date, such as 2030-06-01.") from None
    if date <= clock.wall():
        raise InvalidObject(f"An exception must end in the future, not on {date:%F %R} UTC.")
    rules.check_lifetime(date - clock.wall())
    return date


@route("POST", "/lifetime_exceptions", Who.OWNER, status=201, adds=nothing, unbounded=True, repeats=IN_STEPS)
async def ask_for_exception(call: Call, body: NewException) -> Filed:
    """Anyone may ask to keep datasets that a campaign is to erase. Until it is approved, that holds nothing up."""
    plea = Plea(
        call.id_for("exception"), await payer(call, body.account), body.pattern, body.comments, _end(body.expires_at)
    )

    async def ask(tx: Tx, names: list[Did]) -> list[tuple[Did, str, bool]]:
        found = await exceptions.ask(tx, names, plea, call.caller.person)
        return [(did, entry.kind.upper(), affected) for did, (entry, affected) in found.items()]

    for did, entry in (await homes.read(call.context.db, [one.did for one in body.dids], dids.find_part)).items():
        if entry.kind is not DidKind.DATASET:  # To call it not affected would hide that it goes with its datasets.
            raise InvalidObject(
                f"{did} is a {entry.kind}, and exceptions are for datasets. Nothing was asked for. "
                f"To see those that concern it: kestrel erase --list {did}"
            )
    filed = Filed({}, [], [])
    for cell, own in await by_home(call, [one.did for one in body.dids]):
        found = await call.step(own, list[tuple[Did, str, bool]], partial(ask, names=own), at=cell)
        known = {did for did, _, _ in found}
        filed.unknown += [Subject(*did, "DATASET") for did in own if did not in known]
        for did, kind, affected in found:
            into = filed.exceptions.setdefault(plea.id.hex, []) if affected else filed.not_affected
            into.append(Subject(*did, kind))
    return filed


def _info(one: Asked) -> ExceptionInfo:
    dates = rucio_date(one.created_at), rucio_wall_date(one.until)
    return ExceptionInfo(one.id.hex, one.scope, one.name, one.account, one.pattern, one.reason, one.state, *dates)


@route("GET", "/lifetime_exceptions", Who.USER, unbounded=True)
async def list_exceptions(call: Call, query: Choice) -> AsyncIterator[list[ExceptionInfo]]:
    """A line for each dataset of each."""
    letters = {state[0] for state in query.states} or "ARW"

    async def of_cell(db: Database) -> AsyncIterator[list[Asked]]:
        after = query.exception_id or _FIRST, 0
        while found := await db.read(partial(exceptions.page, after=after, last=query.exception_id or _LAST)):
            yield found
            after = found[-1].id, found[-1].did

    async for page in interleaved(call.context.db, of_cell, lambda one: one.id):
        yield [_info(one) for one in page if one.state[0] in letters]


def _no_exception(id_: UUID) -> LifetimeExceptionNotFound:
    return LifetimeExceptionNotFound(f"There is no exception {id_.hex}. A later one may have taken its place.")


@route("GET", "/lifetime_exceptions/{exception_id}", Who.USER)
async def show_exception(call: Call, exception_id: UUID) -> AsyncIterator[list[ExceptionInfo]]:
    if not any(await call.everywhere(partial(exceptions.states, id_=exception_id))):
        raise _no_exception(exception_id)
    async for page in list_exceptions(call, Choice(exception_id)):
        yield page


@route("PUT", "/lifetime_exceptions/{exception_id}", Who.ADMIN, status=201, unbounded=True, repeats="A verdict stands.")
async def decide_exception(call: Call, exception_id: UUID, body: Decision) -> None:
    """An approval moves the campaign's erasures to the exception's end. Repeat a call that was cut short."""
    verdict: Verdict = "APPROVED" if body.state[0] == "A" else "REJECTED"
    reached = await (away := Absentees()).read(call, partial(exceptions.states, id_=exception_id))
    if verdict == "REJECTED" or not any(reached.values()):  # A cell that is away may have approved it.
        away.require_none()
    if not (states := set(chain(*reached.values()))):
        raise _no_exception(exception_id)
    if other := states - {verdict, "WAITING"}:
        raise UnsupportedOperation(f"The exception {exception_id.hex} has been {min(other).lower()}, and that stands.")
    decide = partial(exceptions.decide, id_=exception_id, verdict=verdict, author=call.author)
    for cell in reached:
        with away.noted():
            ids = [0]
            while ids := await call.read(partial(exceptions.waiting, id_=exception_id, after=ids[-1]), at=cell):
                async for _ in away.write(call, cell, decide, ids):
                    call.require_caller()
    away.require_none()
    if verdict == "APPROVED" and (gone := sum(await call.everywhere(partial(exceptions.erased, id_=exception_id)))):
        raise UnsupportedOperation(
            f"It is approved, but too late for {gone:,} of its datasets, whose erasure is final."
        )
