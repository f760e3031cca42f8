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
_NOTED = """SELECT id, name, kind = 'user', (SELECT value FROM settings WHERE key = $3) FROM accounts
    WHERE id IN (SELECT account FROM account_labels WHERE account = ANY($1::int[]) AND key = ANY($2::text[]))"""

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
    for account, name, personal, groups in await tx.rows(_NOTED, list(expressions), [OFFERED, GIVEN], OIDC_GROUPS.key):
        labels, entries = await accounts.labels(tx, account), OIDC_GROUPS.parse(groups or OIDC_GROUPS.default)
        by_hand = expressions[account]
        if personal and (noted := read(labels, OFFERED, Offers)) is not None:
            if (offers := _caught_up(noted, [one for one in entries if not one.account], by_hand)) != noted:
                await tx.execute(accounts.SQL.set_label, account, OFFERED, msgspec.json.encode(offers).decode())
        elif not personal and (given := read(labels, GIVEN, Quotas)) is not None:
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
