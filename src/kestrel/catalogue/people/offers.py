"""The quotas of all groups, as a person's account last met them. They tell an entry's change from a token's."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.model.groups import GroupTerms
from kestrel.model.settings import OIDC_GROUPS

OFFERED = "oidc.offers"  # The account's label.
_NOTED = """SELECT account, value, (SELECT value FROM settings WHERE key = $3)
    FROM account_labels WHERE account = ANY($1::int[]) AND key = $2"""

Offers = list[GroupTerms]


async def note_set_by_hand(tx: Tx, limits: Iterable[tuple[int, str]]) -> None:
    """Of each account and expression. An entry's change from before now must not undo that."""
    expressions = defaultdict(set)
    for account, expression in limits:
        expressions[account].add(expression)
    for account, noted, groups in await tx.rows(_NOTED, list(expressions), OFFERED, OIDC_GROUPS.key):
        with suppress(msgspec.DecodeError):  # An administrator has written over it.
            present = [one for one in OIDC_GROUPS.parse(groups or OIDC_GROUPS.default) if not one.account]
            offers = _caught_up(msgspec.json.decode(noted, type=Offers), present, expressions[account])
            await tx.execute(accounts.SQL.set_label, account, OFFERED, msgspec.json.encode(offers).decode())


def _caught_up(noted: Offers, present: Offers, expressions: set[str]) -> Offers:
    merged = {(one.issuer, one.group): msgspec.structs.replace(one, quotas={}) for one in noted + present}
    for offers, are_present in (noted, False), (present, True):
        for one in offers:
            merged[one.issuer, one.group].quotas.update(
                (where, size) for where, size in one.quotas.items() if (where in expressions) == are_present
            )
    return list(merged.values())
