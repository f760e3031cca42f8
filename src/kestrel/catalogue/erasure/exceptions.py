"""Exceptions to lifetime campaigns. Anyone asks, and an approval moves the campaign's order to the exception's end."""

from datetime import datetime, timedelta
from typing import Literal, NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import campaigns, erasures, orders, subjects
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

PAGE = 1000
Verdict = Literal["APPROVED", "REJECTED"]


class Plea(NamedTuple):
    id: UUID
    account: int
    pattern: str | None
    reason: str
    until: WallTime


class Asked(NamedTuple):
    """For one dataset."""

    id: UUID
    did: int
    scope: str
    name: str
    account: str
    pattern: str | None
    reason: str
    state: str
    created_at: datetime
    until: WallTime


async def ask(tx: Tx, names: list[Did], plea: Plea, person: str | None) -> dict[Did, tuple[Entry, bool]]:
    """For each name that is known: whether a campaign is to erase it. Only then is anything asked."""
    found = await dids.find_part(tx, names)
    affected = sorted({one.did for one in await campaigns.orders_on(tx, [one.id for one in found.values()])})
    await tx.execute(SQL.ask, plea.id, affected, *plea[1:])
    detail = f"{plea.id.hex}, until {plea.until:%F %T} UTC: {plea.reason}"
    tx.events += [Event("exception.asked", id_, detail=detail, actor=person) for id_ in affected]
    return {did: (entry, entry.id in affected) for did, entry in found.items()}


async def states(tx: Tx, id_: UUID) -> list[str]:
    return await tx.column(SQL.states, id_)


async def erased(tx: Tx, id_: UUID) -> int:
    """How many of its datasets are."""
    return sum(row[4] for row in await tx.rows(campaigns.SQL.people, await tx.column(SQL.datasets, id_)))


async def waiting(tx: Tx, id_: UUID, after: int) -> list[int]:
    """A page of its datasets that are yet to be decided."""
    return await tx.column(SQL.waiting, id_, after, campaigns.PAGE)


async def decide(tx: Tx, ids: list[int], id_: UUID, verdict: Verdict, author: Author) -> None:
    """For those of these datasets that still wait."""
    await campaigns.take_turn(tx)
    ends = dict(map(tuple, await tx.rows(SQL.decide, id_, verdict, ids)))
    if verdict == "APPROVED":
        await _put_off(tx, ends, author)
    tx.events += [Event(f"exception.{verdict.lower()}", did, detail=id_.hex, actor=author.person) for did in ends]


async def _put_off(tx: Tx, ends: dict[int, WallTime], author: Author) -> None:
    """Invariant: no erasure comes sooner for it, and none that was called off or has lost its force comes back."""
    taken = await campaigns.orders_on(tx, await erasures.take(tx, ends))
    opened = {name: await campaigns.named(tx, name) for name in {one.campaign for one in taken}}
    undone = {name for name, one in opened.items() if not one or one.undone}
    sooner = {one.did: one for one in taken if not one.begins or tx.grid.timeline.to_wall(one.begins) < ends[one.did]}
    standing = await orders.in_force(tx, await subjects.load(tx, sooner))
    givers = {did: old.giver.account for did, own in standing.items() if (old := own.get(sooner[did].serial))}
    off = await campaigns.call_off(tx, sooner.values(), author)
    bare = {did for did in givers.keys() & off if sooner[did].campaign not in undone}
    bare -= (await orders.of(tx, off)).keys()
    found = await dids.find_part(tx, [Did(*row) for row in await tx.rows(SQL.names, list(bare))])
    for entry in sorted(found.values()):
        giver = author._replace(account=givers[entry.id])
        await campaigns.order(tx, entry, sooner[entry.id].campaign, timedelta(0), ends[entry.id], giver)


async def page(tx: Tx, after: tuple[UUID, int], last: UUID) -> list[Asked]:
    return [Asked(*row) for row in await tx.rows(SQL.page, *after, last, PAGE)]
