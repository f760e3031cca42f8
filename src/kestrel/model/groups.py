"""The setting `oidc.groups`: what the members of an issuer's groups get."""

import msgspec

from kestrel.model.accounts import ROOT, checked_account
from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.units import parse_limit


class GroupTerms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    group: str
    account: str | None = None  # That they share. Without one, each gets an account of their own.
    quotas: dict[str, str] = {}
    issuer: str | None = None  # The first one, unless given.


def parse_groups(text: str) -> tuple[GroupTerms, ...]:
    try:
        terms = msgspec.json.decode(text or "[]", type=tuple[GroupTerms, ...])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidObject(f"This is not a JSON list of groups: {error}.") from None
    for one in terms:
        if one.account is not None and checked_account(one.account) == ROOT:
            raise InvalidObject("No group may act as root.")
        for expression, size in one.quotas.items():
            StoreIndex(()).matching(expression)
            StoreIndex(()).refuse_switches(expression, "a limit")
            parse_limit(size)
    return terms
