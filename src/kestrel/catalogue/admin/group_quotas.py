"""Keeps what an account has inherited apart from what its groups gave it."""

import json

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.people.offers import GIVEN, INHERITED, Quotas, read
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import Account


async def note_inheritance(tx: Tx, heir: Account, grown: Quotas) -> None:
    """Before the heir's limits change. Those that followed its groups go on doing so."""
    labels, present = await accounts.labels(tx, heir.id), (await limits.of(tx, [heir.id]))[heir.id]
    given, gains = read(labels, GIVEN, Quotas) or {}, read(labels, INHERITED, dict[str, int]) or {}
    for where, before in given.items() & present.items():
        if before is not None and (after := grown.get(where)) is not None:
            given[where], gains[where] = after, gains.get(where, 0) + after - before
            await accounts.set_label(tx, heir.name, GIVEN, json.dumps(given))
            await accounts.set_label(tx, heir.name, INHERITED, json.dumps(gains))
