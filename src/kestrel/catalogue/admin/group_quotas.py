"""The labels that tell what an account's groups gave it from what it inherited, and from what was set by hand."""

import json
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import Account

GIVEN = "oidc.quotas"  # The limits that follow its groups, as they last were. One that differs was set by hand.
INHERITED = "oidc.inherited"  # The bytes of those that came from retired accounts.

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


async def note_inheritance(tx: Tx, heir: Account, grown: Quotas) -> None:
    """Before the heir's limits change. Those that followed its groups go on doing so."""
    labels, present = await accounts.labels(tx, heir.id), (await limits.of(tx, [heir.id]))[heir.id]
    given, gains = read(labels, GIVEN, Quotas) or {}, read(labels, INHERITED, dict[str, int]) or {}
    for where, before in given.items() & present.items():
        if before is not None and (after := grown.get(where)) is not None:
            given[where], gains[where] = after, gains.get(where, 0) + after - before
            await accounts.set_label(tx, heir.name, GIVEN, json.dumps(given))
            await accounts.set_label(tx, heir.name, INHERITED, json.dumps(gains))
