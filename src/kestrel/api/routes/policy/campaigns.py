"""Starts, shows and undoes lifetime campaigns."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from functools import partial
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.table import IN_STEPS, Input, Who, route
from kestrel.catalogue.db.database import Database, T, Work
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import campaigns
from kestrel.catalogue.erasure.campaigns import Campaign, Member, Opened, Outcome
from kestrel.catalogue.names import homes
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rules
from kestrel.model.errors import InvalidObject, NotFound, ServiceUnavailable
from kestrel.model.names import Did, parse_did
from kestrel.model.sums import folded
from kestrel.model.units import parse_duration

MOST_AT_ONCE = 2000
Reason = Annotated[str, msgspec.Meta(min_length=1, max_length=1000, pattern="^[^\\x00]*$")]


class Additions(Input):
    dids: Annotated[list[str], msgspec.Meta(max_length=MOST_AT_ONCE)]
    notice: str  # How long from now their erasure begins.
    reason: Reason


class Concern(Input):
    account: str | None = None  # Only the datasets that it owns or has read.


async def _for_these(work: Callable[[Tx, list[int]], Awaitable[T]], ids: list[int], tx: Tx) -> T:
    return await work(tx, ids)


class Absentees:
    """Healthy cells go on erasing while another is away. So a call spares what it can reach, and only then fails."""

    def __init__(self) -> None:
        self._outage: ServiceUnavailable | None = None

    @contextmanager
    def noted(self) -> Iterator[None]:
        try:
            yield
        except ServiceUnavailable as outage:
            self._outage = self._outage or outage

    async def read(self, call: Call, work: Work[T]) -> dict[int, T]:
        """In each cell that answers."""
        found = {}
        for cell in sorted((await call.current_grid()).cells or [0]):
            with self.noted():
                found[cell] = await call.read(work, at=cell)
        return found

    async def write(
        self, call: Call, cell: int, work: Callable[[Tx, list[int]], Awaitable[T]], ids: list[int]
    ) -> AsyncIterator[T]:
        """One dataset with a part in a cell that is away fails its whole page, so each is then tried alone."""
        with self.noted():
            yield await call.write(partial(_for_these, work, ids), at=cell)
            return
        for id_ in ids:
            call.require_caller()
            with self.noted():
                yield await call.write(partial(_for_these, work, [id_]), at=cell)

    def require_none(self) -> None:
        if self._outage:
            raise self._outage


async def _opened(call: Call, name: str) -> list[Opened]:
    """As each cell has it that has heard of it."""
    campaigns.check_name(name)
    return list(filter(None, await call.everywhere(partial(campaigns.named, name=name))))


def _no_campaign(name: str) -> NotFound:
    return NotFound(f"There is no campaign {name}.")


async def by_home(call: Call, names: list[Did]) -> list[tuple[int, list[Did]]]:
    """In pages. A name that no cell has is missed in cell 0."""
    cells = await name_cells.locate(call, names)
    groups, size = homes.by_cell({did: cells.get(did, 0) for did in names}), campaigns.PAGE
    return [(cell, own[start : start + size]) for cell, own in groups.items() for start in range(0, len(own), size)]


@route("PUT", "/v1/campaigns/{name}", Who.ADMIN, unbounded=True, repeats=IN_STEPS)
async def add_to_campaign(call: Call, name: str, body: Additions) -> dict[str, Outcome]:
    """Gives these datasets a lifetime, and their owners and readers notice. The first call starts the campaign."""
    rules.check_lifetime(notice := parse_duration(body.notice))
    if notice <= timedelta(0):
        raise InvalidObject("A campaign gives some notice, such as 30d.")
    if any(one.undone for one in await _opened(call, name)):
        raise campaigns.was_undone(name)

    async def add(tx: Tx, names: list[Did]) -> dict[str, Outcome]:
        added = await campaigns.add(tx, names=names, name=name, reason=body.reason, notice=notice, author=call.author)
        return {str(did): outcome for did, outcome in added.items()}

    outcomes: dict[str, Outcome] = {}
    for cell, own in await by_home(call, list(map(parse_did, body.dids))):
        outcomes |= await call.step(own, dict[str, Outcome], partial(add, names=own), at=cell)
    return outcomes


@route("DELETE", "/v1/campaigns/{name}", Who.ADMIN, unbounded=True, repeats="An undone campaign never starts again.")
async def undo_campaign(call: Call, name: str) -> AsyncIterator[list[str]]:
    """The datasets that it spares, each page once it is committed. Repeat the call to finish one that was cut short."""
    campaigns.check_name(name)
    reached = await (away := Absentees()).read(call, partial(campaigns.named, name=name))
    if not (opened := next(filter(None, reached.values()), None)):
        away.require_none()
        raise _no_campaign(name)
    undo = partial(campaigns.undo, name=name, author=call.author)

    async def of_cell(db: Database) -> AsyncIterator[list[str]]:
        cell, ids = db.grid.cell, [0]
        with away.noted():
            await call.write(partial(campaigns.close, name=name, opened=opened), at=cell)
            while ids := await call.read(partial(campaigns.page, name=name, after=ids[-1]), at=cell):
                async for spared in away.write(call, cell, undo, ids):
                    yield spared

    async for page in interleaved(call.context.db, of_cell, cells=reached):
        yield page
    away.require_none()


@route("GET", "/v1/campaigns", Who.USER, unbounded=True)
async def list_campaigns(call: Call) -> list[Campaign]:
    each = await call.everywhere(campaigns.every)
    whole = folded(each, "name", datasets=sum, to_be_erased=sum, undone=any)
    return sorted(whole, key=lambda one: one.name)


@route("GET", "/v1/campaigns/{name}", Who.USER, unbounded=True)
async def list_campaigns_datasets(call: Call, name: str, query: Concern) -> AsyncIterator[list[Member]]:
    if not await _opened(call, name):
        raise _no_campaign(name)
    if account := query.account:
        await call.read(lambda tx: accounts.named(tx, account))

    async def of_cell(db: Database) -> AsyncIterator[list[Member]]:
        after: int | None = 0
        while after is not None:
            found, after = await db.read(partial(campaigns.members, name=name, after=after, account=account))
            yield found

    async for page in interleaved(call.context.db, of_cell):
        yield page
