"""Gives people the accounts that their groups at an issuer entitle them to. See journal/browser-login.md."""

import hashlib
import json
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from kestrel.catalogue.admin import handover
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids
from kestrel.catalogue.people import access, accounts, scopes
from kestrel.catalogue.people.offers import GIVEN, OFFERED, Offers, Quotas, largest, read, with_inherited
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import Kind, Membership
from kestrel.model.errors import NotFound
from kestrel.model.groups import GroupTerms
from kestrel.model.settings import OIDC_GROUPS

SQL = statements_beside(__file__)

LONGEST_SCOPE = 25


class Person(NamedTuple):
    identity: str
    name: str  # As they call themselves, so it proves nothing.
    groups: Sequence[GroupTerms]
    email: str | None = None


class Seat(NamedTuple):
    account: str
    kind: Kind
    taken: bool
    quotas: Quotas
    given: Quotas | None  # None if the account is yet to be made.
    offers: Offers | None = None  # If they are to be noted.

    @property
    def ready(self) -> bool:
        return self.taken and self.quotas == self.given and self.offers is None


async def seats(tx: Tx, person: Person) -> list[Seat]:
    """Invariant: no group leads into another person's account, or back into Kestrel for someone who was put out."""
    joined = await tx.rows(SQL.memberships, person.identity)
    own = [(name, by_group) for name, kind, by_group in joined if kind == "user"]
    if await handover.retired_among(tx, [person.identity]) or (not own and await obstacle(tx, person)):
        return []
    removed = await tx.column(SQL.removals, person.identity)
    wanted: dict[str, tuple[Kind, Quotas]] = {
        name: ("group", largest(one for one in tx.grid[OIDC_GROUPS] if one.account == name))
        for terms in person.groups
        if (name := terms.account) and name not in removed
    }
    if personal := [one for one in person.groups if not one.account]:
        names = [name for name, by_group in own if by_group] if own else await _free_names(tx, person)
        wanted |= dict.fromkeys(names[:1], ("user", largest(personal)))
    known, found = await accounts.find(tx, wanted), []
    for name, (kind, quotas) in wanted.items():
        if not (account := known.get(name)):
            found.append(Seat(name, kind, False, quotas, None, (kind == "user" and _offers(tx)) or None))
        elif account.status == "active" and (account.kind == "user") == (kind == "user"):
            labels = await accounts.labels(tx, account.id)
            taken, given = any(row[0] == name for row in joined), read(labels, GIVEN, Quotas) or {}
            seat = Seat(name, kind, taken, with_inherited(quotas, labels), given)
            if kind == "user":
                seat = await _of_own_account(tx, seat, account.id, personal, labels)
            found.append(seat)
    return found


def _offers(tx: Tx) -> Offers:
    return [one for one in tx.grid[OIDC_GROUPS] if not one.account]


async def _of_own_account(tx: Tx, seat: Seat, account: int, groups: Offers, labels: Mapping[str, str]) -> Seat:
    """People choose which groups a token lists. So a limit that was set by hand yields only to an entry's change."""
    given, quotas, listed = seat.given or {}, dict(seat.quotas), {(one.issuer, one.group) for one in groups}
    earlier = read(labels, OFFERED, Offers)
    if quotas != given:
        present = (await limits.of(tx, [account]))[account]
        then = groups if earlier is None else [one for one in earlier if (one.issuer, one.group) in listed]
        before = with_inherited(largest(then), labels)
        kept = {where for where, _ in present.items() ^ given.items()} - dict(before.items() ^ quotas.items()).keys()
        quotas = {where: size for where, size in quotas.items() if where not in kept}
        quotas |= {where: size for where, size in given.items() if where in kept}
    seen = {(one.issuer, one.group): one for one in (_offers(tx) if earlier is None else earlier)}
    noted = list((seen | {(one.issuer, one.group): one for one in groups}).values())  # The others' changes still wait.
    return seat._replace(quotas=quotas, offers=None if noted == earlier else noted)


async def enrol(tx: Tx, person: Person) -> list[Seat]:
    """A change of the grid."""
    await accounts.hold_names(tx)
    for seat in (found := await seats(tx, person)):
        name, given = seat.account, seat.given or {}
        if seat.given is None:
            await accounts.save(tx, {name: {"kind": seat.kind}})
            if len(scope := f"{seat.kind}.{name}") <= LONGEST_SCOPE and not await dids.scope_owners(tx, [scope]):
                await scopes.add(tx, scope, name)
        if not seat.taken:
            entered = any(not by_group for *_, by_group in await tx.rows(SQL.memberships, person.identity))
            preferred = seat.kind == "user" and not entered
            await access.add_members(tx, [Membership(person.identity, name, None, preferred, by_group=True)])
        if seat.quotas != given:
            changed = seat.quotas.items() - given.items()
            await limits.set_limits(tx, {(name, where): size for where, size in changed}, inherited=True)
            for where in given.keys() - seat.quotas.keys():
                with suppress(NotFound):
                    await limits.remove(tx, name, where)
            await accounts.set_label(tx, name, GIVEN, json.dumps(seat.quotas))
        if seat.offers is not None:
            await accounts.set_label(tx, name, OFFERED, msgspec.json.encode(seat.offers).decode())
    return found


def _names(person: Person) -> tuple[str, str]:
    most = LONGEST_SCOPE - len("user.")
    plain = re.sub(r"[^a-z0-9_.-]", "", person.name.partition("@")[0].lower()).lstrip("_.-")[:most] or "user"
    return plain, f"{plain[: most - 7]}-{hashlib.sha256(person.identity.encode()).hexdigest()[:6]}"


async def _free_names(tx: Tx, person: Person) -> list[str]:
    dropped = await _dropped(tx, person)
    if own := [name for name, whose in dropped.items() if whose == person.identity]:
        return own
    reserved = {"whoami", *dropped, *_shared(tx)}
    return [name for name in _names(person) if name not in reserved and not await tx.value(SQL.is_taken, name)]


async def _dropped(tx: Tx, person: Person) -> dict[str, str | None]:
    return dict(map(tuple, await tx.rows(SQL.reserved, person.identity, _names(person))))


def _shared(tx: Tx) -> set[str | None]:
    return {one.account for one in tx.grid[OIDC_GROUPS]}


async def obstacle(tx: Tx, person: Person) -> str | None:
    """Why groups give nothing to someone who has no account of their own.

    A name links nobody to an account. But with a second account, they would go on when the first is suspended.
    """
    for name, kind in await tx.rows(SQL.removals, person.identity):
        if kind == "user" or not (kind or name in _shared(tx)):
            return f"It was taken out of {name}, so an administrator must enter it by hand."
    dropped = await _dropped(tx, person)
    if None in dropped.values() and person.identity not in dropped.values():
        return "A restore has dropped an account that has its name. An administrator must first add that again."
    for name, active in await tx.rows(SQL.lookalike, person.identity, _names(person), person.email):
        if not active or any(not one.account for one in person.groups):
            return (
                f"The account {name} has its name or email. If that is yours, an administrator can link them: "
                f"kestrel account member {name} IDENTITY --oidc. If not, they can add an account for you."
            )
    return None
