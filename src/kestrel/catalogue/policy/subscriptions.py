"""Keeps subscriptions. `matching` applies them."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import datetime, timedelta
from functools import partial
from itertools import chain
from typing import Any, Literal, NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Tx
from kestrel.catalogue.names import metadata
from kestrel.catalogue.policy import rules
from kestrel.model.errors import (
    InsufficientTargetRSEs,
    InvalidObject,
    KestrelError,
    SubscriptionDuplicate,
    SubscriptionNotFound,
)
from kestrel.model.events import Event
from kestrel.model.filters import OWN_KEYS, Filter, check_spelling, fault_of
from kestrel.model.grid import Grid
from kestrel.model.measures import Refused
from kestrel.model.metadata import is_deeper
from kestrel.model.rules import Terms
from kestrel.model.subscriptions import Reading, Subscription, Template
from kestrel.model.sums import folded

SQL = statements_beside(__file__)

MOST_RULES = 20
DEEPEST_FILTER = 100
KEYS_COMPARED = 2000  # With one that may be misspelt.
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_. -]{0,63}")


class Standing(NamedTuple):
    subscription: Subscription
    owner: str
    waiting: int  # Matches whose rules are not all made.
    error: str | None
    unused_keys: list[str]  # Of its filter. No data has them yet.
    live: bool  # It is active, and has not expired.


def from_row(row: asyncpg.Record) -> Subscription:
    columns = {name: row[name] for name in Subscription.__slots__}
    columns["rules"] = msgspec.convert(row["rules"], list[Template])
    columns["readings"] = [one.by_clock(row["updated_at"]) for one in msgspec.convert(row["readings"], list[Reading])]
    return Subscription(**columns)


async def listed(tx: Tx, account: int | None = None, name: str | None = None) -> list[Standing]:
    rows = await tx.rows(SQL.listed, account, name)
    used = {*OWN_KEYS, *await metadata.keys_in_use(tx, {key for row in rows for key in row["filter"]})}
    now, found = await tx.now(), []
    for row in rows:
        one = from_row(row)
        error = fault_of(one.filter) or row["error"] or _unusable(one, tx.grid, now)
        unused = [key for key, value in one.filter.items() if key not in used and value is not False]
        found.append(Standing(one, row["owner"], row["waiting"], error, unused, row["live"]))
    return found


def of_all(each: Sequence[Sequence[Standing]]) -> list[Standing]:
    """From the lists of all cells. The first says which there are."""

    def catching_up(copies: list[Subscription]) -> Subscription:
        return replace(copies[0], next_did=next((one.next_did for one in copies if one.next_did is not None), None))

    return folded(
        each,
        "subscription.id",
        subscription=catching_up,
        waiting=sum,
        error=lambda errors: next(filter(None, errors), None),
        unused_keys=lambda lists: [key for key in lists[0] if all(key in keys for keys in lists)],
    )[: len(each[0])]


def _unusable(subscription: Subscription, grid: Grid, now: datetime) -> str | None:
    """Its rules were sound when they were given, but stores come and go, and dates pass."""
    try:
        for position in range(len(subscription.rules)):
            subscription.meaning(position, grid, now)
    except KestrelError as refusal:
        return refusal.message
    return None


async def unable_to_match(tx: Tx) -> list[Refused]:
    """The live subscriptions whose filters, which an earlier release accepted, cannot be run."""
    faults = ((owner, name, fault_of(wanted)) for owner, name, wanted in await tx.rows(SQL.filters))
    return [Refused(owner, name, 0, fault) for owner, name, fault in faults if fault]


async def take(tx: Tx, account: int, name: str) -> Subscription:
    if not (row := await tx.row(SQL.take, account, name)):
        raise SubscriptionNotFound(f"The account has no subscription {name[:100]!r}.")
    return from_row(row)


async def add(tx: Tx, account: int, name: str, **fields: Any) -> int:
    """Takes the fields of `change`."""
    if not _NAME.fullmatch(name):
        raise InvalidObject(
            f"{name[:100]!r} cannot name a subscription: use up to 64 letters, digits, spaces and _ . -."
        )
    if not await tx.value(SQL.add, account, name):
        raise SubscriptionDuplicate(f"The account already has a subscription {name!r}.")
    return await change(tx, await take(tx, account, name), **fields)


async def change(
    tx: Tx,
    old: Subscription,
    *,
    lifetime: timedelta | Literal[False] | None = None,
    retroactive: bool = False,
    **fields: Any,
) -> int:
    """Sets fields of a taken subscription. The rules that it has made stay as they are. False is for no lifetime."""
    new = replace(old, **fields)
    if is_deeper(fields.get("filter"), DEEPEST_FILTER):
        raise InvalidObject(f"A filter may have {DEEPEST_FILTER} levels.")
    if "filter" in fields or retroactive:
        keys = Filter(new.filter).metadata_keys
        if unused := set(keys) - old.filter.keys() - await metadata.keys_in_use(tx, keys):
            await _check_spelling(tx, unused)
    # While its filter could not be run, it saw none of the new collections.
    mended = "filter" in fields and bool(fault_of(old.filter))
    start = 0 if retroactive else old.first_did if mended else None
    if not 1 <= len(new.rules) <= MOST_RULES or not 1 <= new.priority <= 5:
        raise InvalidObject(f"A subscription has 1 to {MOST_RULES} rules, and a priority from 1 to 5.")
    now = await tx.value("SELECT catalogue_now()")  # Its `updated_at`.
    readings = _read(new.rules, old, tx.grid, now) if "rules" in fields else new.readings
    new = replace(new, readings=[msgspec.structs.replace(one, as_of=now) for one in readings])
    texts = [msgspec.json.encode(value).decode() for value in (new.filter, new.rules, new.readings, new.comment)]
    if any("\\u0000" in text for text in texts):
        raise InvalidObject("A subscription's text may not hold a NUL.")
    timing = None if lifetime is False else lifetime, start
    await tx.execute(SQL.pass_over, new.id)
    if tx.grid.cells:  # So that the other cells pass over the same.
        await tx.execute(SQL.expire, new.id)
    await tx.execute(
        SQL.change, new.id, *texts[:2], new.comment, new.priority, new.active, *timing, texts[2], lifetime is False
    )
    tx.events.append(Event("subscription.changed", detail=f"{new.name}: {texts[0]} -> {texts[1]}"[:1000]))
    return new.id


async def _check_spelling(tx: Tx, unused_here: set[str]) -> None:
    used = await tx.elsewhere(partial(metadata.keys_in_use, keys=unused_here))
    if unused := unused_here.difference(*used.values()):
        some = partial(metadata.some_keys, most=KEYS_COMPARED)
        check_spelling(unused, list(dict.fromkeys(chain(await some(tx), *(await tx.elsewhere(some)).values()))))


def _read(templates: list[Template], old: Subscription, grid: Grid, now: datetime) -> list[Reading]:
    readings = [one.read(grid, now, list(zip(old.rules, old.readings, strict=True))) for one in templates]
    for template, reading in zip(templates, readings, strict=True):
        terms, _ = template.meaning(reading, grid, now)
        # Its clauses have been checked, but may name a store that has gone since.
        rules.check_terms(terms, grid, replace(terms, source_expression=None))
        if template not in old.rules:
            _check_enough_stores(terms, grid)
    return [_dated(reading, old, grid) for reading in readings]


def _check_enough_stores(terms: Terms, grid: Grid) -> None:
    """Stores that are full or switched off count, since a match can wait for them."""
    each = [grid.stores_for(clause, anyway=True) & grid.stores.keys() for clause in terms.clauses]
    for clause, ids in zip(terms.clauses, each, strict=True):
        if (places := len({clause.place_of(grid.stores[id_]) for id_ in ids})) < clause.copies:
            raise InsufficientTargetRSEs(
                f"The rule asks for {clause.copies} of {clause.expression!r}, which has separate places for {places}. "
                "So no data would get it."
            )
    if len(set[int]().union(*each)) < terms.copies:
        raise InsufficientTargetRSEs(f"There are too few stores for {terms.copies} separate copies.")


def _dated(reading: Reading, old: Subscription, grid: Grid) -> Reading:
    """Words that stay keep their age, and so their heirs."""
    words = {clause.expression for clause in reading.clauses}
    kept = (one.drained for one in old.readings if any(clause.expression in words for clause in one.clauses))
    return msgspec.structs.replace(reading, drained=tuple(sorted(set(grid.heirs).intersection(*kept))))


async def any_expired(tx: Tx) -> bool:
    """Whether `expire` has work."""
    return bool(tx.grid.cells and not tx.grid.cell and await tx.value(SQL.any_expired))


async def expire(tx: Tx) -> None:
    """In cell 0, by whose clock the ends are shown. The other cells need not ask for those any more."""
    await tx.execute(SQL.expire, None)


async def ended_unheard(tx: Tx, rows: Iterable[asyncpg.Record]) -> dict[int, datetime] | None:
    """Those whose end has come in cell 0, though the grid does not say so yet. None if cell 0 does not answer.

    Each has the latest moment, by this cell's clock, at which that can have been.
    """
    if not (ends := {row["id"]: row["expires_at"] for row in rows if _awaits_end(tx, row)}):
        return {}
    with suppress(Away, KestrelError):
        ages = await tx.glance(0, lambda first: first.rows(SQL.ended, list(ends)))
        now = await tx.now()
        return {id_: tx.grid.timeline.before(now, age) for id_, age in ages}
    return None


def _awaits_end(tx: Tx, row: asyncpg.Record) -> bool:
    return bool(tx.grid.cell and row["expires_at"] and not row["expired"])


async def remove(tx: Tx, subscription: Subscription) -> None:
    await tx.execute(SQL.remove, subscription.id)
    tx.events.append(Event("subscription.removed", detail=subscription.name))
