"""A lifetime campaign gives many datasets a lifetime, tells those whom it concerns, and can take all back.

Each order is an ordinary one, whose person is the campaign. So it waits for others' rules, and has its undo window.
"""

import re
from collections.abc import Collection
from datetime import datetime, timedelta
from typing import Literal, NamedTuple

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.erasure import erasures, orders, subjects
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.decisions.deletion.ending import Cause
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.settings import ERASURE_WINDOW
from kestrel.model.timeline import WallTime
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

PAGE = 200
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,59}")

Outcome = Literal["added", "in it already", "has its own lifetime or erasure", "no dataset", "not found"]


class Campaign(msgspec.Struct):
    name: str
    account: str
    reason: str
    started_at: datetime
    undone: bool
    datasets: int
    to_be_erased: int  # Of those. If it is undone and has any, the undo was cut short.


class Member(msgspec.Struct):
    did: str
    owner: str
    readers: list[str]  # The accounts that have lately looked its files up.
    stage: str  # That of its erasure, or "erased", or "spared" if the campaign's order is gone.
    due: datetime | None = None
    waits_for: list[str] = []


class Order(NamedTuple):
    did: int
    serial: int
    campaign: str
    begins: datetime | None  # None if it has.


class Opened(NamedTuple):
    account: int
    reason: str
    undone: bool


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise InvalidObject(f"{name[:100]!r} cannot name a campaign: use up to 60 letters, digits and _ . -.")


def was_undone(name: str) -> UnsupportedOperation:
    return UnsupportedOperation(f"The campaign {name} was undone. Start another, under a new name.")


async def named(tx: Tx, name: str) -> Opened | None:
    return next((Opened(*row) for row in await tx.rows(SQL.named, name)), None)


async def every(tx: Tx) -> list[Campaign]:
    return [Campaign(*row) for row in await tx.rows(SQL.all)]


async def add(
    tx: Tx, names: list[Did], name: str, reason: str, notice: timedelta, author: Author
) -> dict[Did, Outcome]:
    """Invariant: a dataset joins once, so no repeat overrides its owner's undo. No erasure comes sooner for it."""
    await take_turn(tx)
    if await tx.value(SQL.note, name, author.account, reason, False):
        raise was_undone(name)
    found = await dids.find_part(tx, names)
    outcomes: dict[Did, Outcome] = dict.fromkeys(names, "not found")
    entries, added = {entry.id: entry for entry in found.values()}, {}
    in_force = await orders.in_force(tx, await subjects.load(tx, entries))  # With those of "delete after".
    for id_, member, ordered, excepted in await tx.rows(SQL.standing, name, sorted(entries)):
        if (entry := entries[id_]).kind is not DidKind.DATASET:
            outcomes[entry.did] = "no dataset"
        elif member or ordered or in_force.get(id_):
            outcomes[entry.did] = "in it already" if member else "has its own lifetime or erasure"
        else:
            outcomes[entry.did], added[id_] = "added", await order(tx, entry, name, notice, excepted, author)
    await tx.execute(SQL.join, name, list(added))
    for id_, _, owner, readers, *_ in await tx.rows(SQL.people, list(added)):
        begins, read = f"{tx.grid.timeline.to_wall(added[id_]):%F %T} UTC", ", ".join(readers) or "nobody"
        detail = f"{name} erases it from {begins}. Its owner is {owner}. It was read by {read}. The reason: {reason}"
        tx.events.append(Event("campaign.notice", id_, detail=detail, actor=author.person))
    return outcomes


async def order(
    tx: Tx, entry: Entry, name: str, notice: timedelta, excepted: WallTime | None, author: Author
) -> datetime:
    """For a dataset that has no order."""
    delay = max(notice, excepted - clock.wall()) if excepted else notice
    return await erasures.schedule(tx, entry, author._replace(person=f"campaign {name}"), Cause.LIFETIME, delay)


async def orders_on(tx: Tx, ids: Collection[int]) -> list[Order]:
    return [Order(*row) for row in await tx.rows(SQL.orders, list(ids))]


async def call_off(tx: Tx, given: Collection[Order], author: Author) -> list[int]:
    """The rules that they have ended are stated again, each with its owner's "delete after"."""
    ids, serials = {one.did for one in given}, {one.serial for one in given}
    return await erasures.take_back(tx, ids, lambda one: one.serial in serials, author.person, rearm=True)


async def take_turn(tx: Tx) -> None:
    """First in whatever changes a campaign's orders."""
    await tx.lock(Gate.CAMPAIGNS, [0])


async def close(tx: Tx, name: str, opened: Opened) -> None:
    """The first step of its undo. From now on it gives no order in this cell."""
    await take_turn(tx)
    await tx.execute(SQL.note, name, opened.account, opened.reason, True)


async def page(tx: Tx, name: str, after: int) -> list[int]:
    return await tx.column(SQL.page, name, after, PAGE)


async def undo(tx: Tx, ids: list[int], name: str, author: Author) -> list[str]:
    """Spares these datasets of a campaign that is closed. Returns those that it was still to erase."""
    await take_turn(tx)
    spared = await call_off(tx, [one for one in await orders_on(tx, ids) if one.campaign == name], author)
    tx.events += [Event("campaign.undone", id_, detail=name, actor=author.person) for id_ in spared]
    return [row[1] for row in await tx.rows(SQL.people, spared)]


async def members(tx: Tx, name: str, after: int, account: str | None) -> tuple[list[Member], int | None]:
    """A page, and where to go on. With an account, only those that it owns or has read."""
    ids = await page(tx, name, after)
    rows = [row for row in await tx.rows(SQL.people, ids) if account in (None, row[2], row[5], *row[3])]
    ordered = {one.did: one for one in await orders_on(tx, [row[0] for row in rows]) if one.campaign == name}
    begun = await tx.rows(erasures.SQL.of_dids, [*ordered], tx.grid[ERASURE_WINDOW])
    stages = {one.did: one for one in reversed(await erasures.describe(tx, begun))}
    found = []
    for id_, did, owner, readers, erased, _ in rows:
        if id_ not in ordered or did not in stages:
            found.append(Member(did, owner, readers, "erased" if erased else "spared"))
        else:
            found.append(Member(did, owner, readers, stages[did].stage, stages[did].due, stages[did].waits_for))
    return found, ids[-1] if len(ids) == PAGE else None
