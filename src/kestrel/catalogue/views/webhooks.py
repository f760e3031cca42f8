"""Webhooks, and each one's place in this cell's feed. See journal/webhooks.md."""

import secrets
from dataclasses import astuple, replace
from typing import Any, NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.queues.workers import SILENCE
from kestrel.catalogue.views import history
from kestrel.catalogue.views.history import Happening
from kestrel.model.errors import Duplicate, InvalidObject, NotFound
from kestrel.model.events import Event, check_kinds, kinds_meant
from kestrel.model.measures import Delivery
from kestrel.model.webhooks import Webhook, check_secret, check_url, shown_url

SQL = statements_beside(__file__)

MOST = 100
BATCHES_AT_ONCE, EVENTS_AT_ONCE = 2000, 1000
PAUSED = "Nothing is sent after this restore, which may be a trial, until: kestrel deletion resume."

Place = tuple[int, int]  # An event's transaction and id.


class Stretch(NamedTuple):
    webhook: Webhook
    failures: int
    events: list[tuple[Place, Happening]]  # All that it wants, from its place up to the end.
    end: Place
    more: bool


async def add(tx: Tx, url: str, kinds: list[str], secret: str, *, from_start: bool = False) -> str:
    """Returns its id."""
    others, new = await _hold(tx), Webhook(secrets.token_hex(4), url, sorted(set(kinds)), secret)
    for one in others:
        if replace(new, id=one.id) == one:
            if from_start and not await tx.value(SQL.from_start, one.id):
                raise Duplicate(
                    f"Webhook {one.id} has that URL already, without the past events. "
                    f"To get them, add it again after: kestrel webhook remove {one.id}"
                )
            return one.id
    _check(new, others)
    if len(others) >= MOST:
        raise InvalidObject(f"There may be {MOST} webhooks. Remove one first.")
    await tx.execute(SQL.add, *astuple(new), from_start)
    tx.events.append(Event("webhook.added", detail=new.label))
    return new.id


async def change(tx: Tx, id_: str, **fields: Any) -> None:
    """It keeps its place."""
    old = _among(all_ := await _hold(tx), id_)
    if (new := replace(old, **fields)) != old:
        _check(new, all_)
        await tx.execute(SQL.change, *astuple(new))
        tx.events.append(Event("webhook.changed", detail=f"{new.label}: {', '.join(fields)}"))
    if "url" in fields:
        await tx.execute(SQL.resume, id_)


async def sending(tx: Tx) -> list[str]:
    return await tx.column(SQL.sending)


async def pause_others(tx: Tx, own: list[str]) -> list[str]:
    """In a restore. Those that this cluster was not `sending` to may be another's, which still runs. Returns notes."""
    paused = any(await tx.column(SQL.pause_others, own))
    return ["Webhooks that this cluster was not sending to wait until deletion is resumed."] * paused


async def remove(tx: Tx, id_: str) -> None:
    tx.events.append(Event("webhook.removed", detail=_among(await _hold(tx), id_).label))
    await tx.execute(SQL.remove, id_)


async def _hold(tx: Tx) -> list[Webhook]:
    await tx.lock(Gate.WEBHOOKS, [0])
    return [Webhook(*row) for row in await tx.rows(SQL.all)]


def _among(all_: list[Webhook], id_: str) -> Webhook:
    for one in all_:
        if one.id == id_:
            return one
    raise NotFound("No webhook has that id. See: kestrel webhook list")


def _check(new: Webhook, all_: list[Webhook]) -> None:
    check_url(new.url)
    check_kinds(new.kinds)
    check_secret(new.secret)
    for one in all_:
        if one.url == new.url and one.id != new.id:
            raise Duplicate(f"Webhook {one.id} has that URL already. To change it: kestrel webhook set {one.id}")


async def standing(tx: Tx) -> list[Delivery]:
    rows = await tx.rows(SQL.standing, PAUSED)
    return [Delivery(id_, shown_url(url), kinds, behind, error) for id_, url, kinds, error, behind in rows]


async def claim(tx: Tx, worker: int) -> list[str]:
    """Those that the worker should send to now."""
    due = await tx.rows(SQL.due, worker, SILENCE)
    return [id_ for id_, sender in due if sender == worker or await tx.value(SQL.claim, id_, sender, worker)]


async def next_stretch(tx: Tx, id_: str, worker: int) -> Stretch | None:
    """Read it with a fence, so that no failover can take back an event that was sent."""
    if not (row := await tx.row(SQL.stretch, id_, worker, BATCHES_AT_ONCE)):
        return None
    webhook, end = Webhook(*row[:4]), (row["tx"], row["last_id"])
    kinds = list(kinds_meant(webhook.kinds)) if webhook.kinds else None
    rows = await tx.rows(SQL.events, id_, row["after_tx"], row["after_id"], *end, kinds, EVENTS_AT_ONCE)
    places = [(one["tx"], one["id"]) for one in rows]
    events = list(zip(places, await history.describe(tx, rows), strict=True)) if rows else []
    cut = len(rows) == EVENTS_AT_ONCE
    return Stretch(webhook, row["failures"], events, places[-1] if cut else end, cut or row["count"] == BATCHES_AT_ONCE)


async def advance(tx: Tx, id_: str, to: Place) -> Webhook | None:
    """Invariant: the receiver has acknowledged all that it wants up to there. So any sender may say so.

    Returns the webhook as it is now, unless it is gone or another sender is ahead.
    """
    row = await tx.row(SQL.advance, id_, *to)
    return Webhook(*row) if row else None


async def fail(tx: Tx, id_: str, worker: int, error: str, rest: float) -> None:
    await tx.execute(SQL.fail, id_, worker, error, rest)
