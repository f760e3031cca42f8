"""The labels that say what an account's groups gave it, and which of their entries it has met."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import TypeVar

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.model.groups import GroupTerms
from kestrel.model.settings import OIDC_GROUPS
from kestrel.model.units import parse_limit

OFFERED = "oidc.offers"  # All entries, as a person last met them. They tell an entry's change from a token's.
GIVEN = "oidc.quotas"  # The limits that follow its groups, as they last were. One that differs was set by hand.
INHERITED = "oidc.inherited"  # The bytes of those that came from retired accounts.
BY_HAND = -1  # In a person's `GIVEN`, in place of a size. No limit equals it.
_ENTRIES = "SELECT value FROM settings WHERE key = $1"
_FOLLOWING = """SELECT id, name, kind = 'user' FROM accounts a WHERE id = ANY($1::int[])
    AND (name = ANY($3::text[])
         OR EXISTS (SELECT FROM account_labels WHERE account = a.id AND key = ANY($2::text[])))"""

Offers = list[GroupTerms]
Quotas = dict[str, int | None]
T = TypeVar("T")


def read(labels: Mapping[str, str], key: str, kind: type[T]) -> T | None:
    try:
        return msgspec.json.decode(labels.get(key, ""), type=kind)
    except msgspec.DecodeError:  # There is none, or an administrator has written over it.
        return None


def with_inherited(offered: Quotas, labels: Mapping[str, str]) -> Quotas:
    gains = read(labels, INHERITED, dict[str, int]) or {}
    return offered | {
        where: size + gain for where, gain in gains.items() if (size := offered.get(where, 0)) is not None
    }


def largest(terms: Iterable[GroupTerms]) -> Quotas:
    sizes = [(where, parse_limit(size)) for one in terms for where, size in one.quotas.items()]
    return dict(sorted(sizes, key=lambda pair: math.inf if pair[1] is None else pair[1]))


async def note_set_by_hand(tx: Tx, limits: Iterable[tuple[int, str]]) -> None:
    """Of each account and expression. An entry's change from before now must not undo that."""
    expressions = defaultdict(set)
    for account, expression in limits:
        expressions[account].add(expression)
    entries = OIDC_GROUPS.parse(await tx.value(_ENTRIES, OIDC_GROUPS.key) or OIDC_GROUPS.default)
    shared = [one.account for one in entries if one.account]
    for account, name, personal in await tx.rows(_FOLLOWING, list(expressions), [OFFERED, GIVEN], shared):
        labels, by_hand = await accounts.labels(tx, account), expressions[account]
        given = read(labels, GIVEN, Quotas) or {}
        if personal:
            met = given | dict.fromkeys(sorted(by_hand), BY_HAND)
            noted = read(labels, OFFERED, Offers)
            own = [one for one in entries if not one.account]
            if noted is not None and (offers := _caught_up(noted, own, by_hand)) != noted:
                await tx.execute(accounts.SQL.set_label, account, OFFERED, msgspec.json.encode(offers).decode())
        else:
            due = with_inherited(largest(one for one in entries if one.account == name), labels)
            met = {where: size for where, size in given.items() if where not in by_hand}
            met |= {where: size for where, size in due.items() if where in by_hand}
        if met != given:
            await tx.execute(accounts.SQL.set_label, account, GIVEN, json.dumps(met))


def _caught_up(noted: Offers, present: Offers, expressions: set[str]) -> Offers:
    merged = {(one.issuer, one.group): msgspec.structs.replace(one, quotas={}) for one in noted + present}
    for offers, are_present in (noted, False), (present, True):
        for one in offers:
            merged[one.issuer, one.group].quotas.update(
                (where, size) for where, size in one.quotas.items() if (where in expressions) == are_present
            )
    return list(merged.values())
