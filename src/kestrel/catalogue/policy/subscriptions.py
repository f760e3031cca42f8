"""Keeps subscriptions, and applies them.

A collection is queued in the transaction that makes it or changes its metadata. The evaluator turns that into a
match, and the match into rules, so no crash loses one. A match whose rules are refused is tried again.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from datetime import timedelta
from typing import Any, NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import metadata
from kestrel.catalogue.policy import rules
from kestrel.model.errors import (
    DataIdentifierNotFound,
    DuplicateRule,
    InvalidObject,
    KestrelError,
    SubscriptionDuplicate,
    SubscriptionNotFound,
)
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.rules import RuleRequest
from kestrel.model.subscriptions import Candidate, Filter, Subscription, Template

SQL = statements_beside(__file__)

MATCHED_AT_ONCE = 1000
APPLIED_AT_ONCE = 50
MOST_RULES = 20
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_. -]{0,63}")


class Standing(NamedTuple):
    subscription: Subscription
    owner: str
    waiting: int  # Matches whose rules are not all made.
    error: str | None


def _from_row(row: asyncpg.Record) -> Subscription:
    columns = {name: row[name] for name in Subscription.__slots__}
    columns["rules"] = msgspec.convert(row["rules"], list[Template])
    return Subscription(**columns)


async def listed(tx: Tx, account: int | None = None, name: str | None = None) -> list[Standing]:
    rows = await tx.rows(SQL.listed, account, name)
    return [Standing(_from_row(row), row["owner"], row["waiting"], row["error"]) for row in rows]


async def take(tx: Tx, account: int, name: str) -> Subscription:
    if not (row := await tx.row(SQL.take, account, name)):
        raise SubscriptionNotFound(f"The account has no subscription {name[:100]!r}.")
    return _from_row(row)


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
    tx: Tx, old: Subscription, *, lifetime: timedelta | None = None, retroactive: bool = False, **fields: Any
) -> int:
    """Sets fields of a taken subscription. The rules that it has made stay as they are."""
    new = replace(old, **fields)
    Filter(new.filter)
    if not 1 <= len(new.rules) <= MOST_RULES or not 1 <= new.priority <= 5:
        raise InvalidObject(f"A subscription has 1 to {MOST_RULES} rules, and a priority from 1 to 5.")
    for template in new.rules if "rules" in fields else ():
        rules.check_terms(template.meaning(tx.grid)[0], tx.grid)
    texts = [msgspec.json.encode(value).decode() for value in (new.filter, new.rules, new.comment)]
    if any("\\u0000" in text for text in texts):
        raise InvalidObject("A subscription's text may not hold a NUL.")
    await tx.execute(SQL.change, new.id, *texts[:2], new.comment, new.priority, new.active, lifetime, retroactive)
    tx.events.append(Event("subscription.changed", detail=f"{new.name}: {texts[0]} -> {texts[1]}"[:1000]))
    return new.id


async def remove(tx: Tx, subscription: Subscription) -> None:
    await tx.execute(SQL.remove, subscription.id)
    tx.events.append(Event("subscription.removed", detail=subscription.name))


async def has_work(tx: Tx) -> bool:
    return bool(await tx.value(SQL.has_work))


async def match_new(tx: Tx) -> bool:
    offered = await tx.rows(SQL.take_offered, MATCHED_AT_ONCE)
    anew = {did for did, again in offered if again}
    candidates = await _candidates(tx, [did for did, _ in offered])
    matches = []
    for subscription in map(_from_row, await tx.rows(SQL.live) if offered else ()):
        wanted = Filter(subscription.filter)
        recent = (one for one in candidates if one.id >= subscription.first_did or one.id in anew)
        matches += [(subscription.id, one.id, one.id in anew) for one in recent if wanted.matches(one)]
    await tx.for_all(SQL.match, sorted(matches))
    return len(offered) == MATCHED_AT_ONCE


async def match_existing(tx: Tx) -> bool:
    if not (row := await tx.row(SQL.take_retroactive)):
        return False
    subscription, wanted = _from_row(row), Filter(row["filter"])
    ids = await tx.column(SQL.collections_from, subscription.next_did, MATCHED_AT_ONCE)
    matches = [(subscription.id, one.id, False) for one in await _candidates(tx, ids) if wanted.matches(one)]
    await tx.for_all(SQL.match, matches)
    await tx.execute(SQL.advance, subscription.id, ids[-1] + 1 if len(ids) == MATCHED_AT_ONCE else None)
    return True


async def _candidates(tx: Tx, ids: Sequence[int]) -> list[Candidate]:
    if not ids:
        return []
    values = await metadata.of(tx, ids)
    return [Candidate._make((*row, values[row["id"]])) for row in await tx.rows(SQL.candidates, ids)]


async def make_rules(tx: Tx) -> bool:
    due = await tx.rows(SQL.take_due, APPLIED_AT_ONCE)
    live = {row["id"]: _from_row(row) for row in await tx.rows(SQL.live)} if due else {}
    errors: dict[tuple[int, int], str] = {}
    requests: list[tuple[tuple[int, int], RuleRequest]] = []
    for id_, did, scope, name in sorted((row for row in due if row[0] in live), key=lambda row: live[row[0]].priority):
        actor = f"subscription {live[id_].name}"
        for template in live[id_].rules:
            try:
                terms, lifetime = template.meaning(tx.grid)
            except KestrelError as refusal:
                errors[id_, did] = refusal.message
                continue
            request = RuleRequest(Did(scope, name), live[id_].account, terms, lifetime, subscription=id_, actor=actor)
            requests.append(((id_, did), request))
    outcomes = await rules.add(tx, [request for _, request in requests]) if requests else []
    for (match, request), outcome in zip(requests, outcomes, strict=True):
        if isinstance(outcome, KestrelError) and not isinstance(outcome, DuplicateRule | DataIdentifierNotFound):
            errors[match] = f"{request.did}: {outcome.message}"
    await tx.for_all(SQL.conclude, ((id_, did, errors.get((id_, did))) for id_, did, _, _ in due if id_ in live))
    await tx.for_all(SQL.forget, ((id_, did) for id_, did, _, _ in due if id_ not in live))
    return len(due) == APPLIED_AT_ONCE
