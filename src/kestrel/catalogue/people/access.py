"""Identities, their passwords and memberships, and the API's tokens."""

import asyncio
import hashlib
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace
from datetime import datetime, timedelta
from enum import IntEnum
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts, passwords
from kestrel.model.accounts import ROOT, Caller, Membership, is_oidc, is_x509
from kestrel.model.errors import CannotAuthenticate, InvalidObject, NotFound, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.settings import DELETION_DOUBT, OIDC_AUDIENCE, OIDC_ISSUER, OIDC_SCOPE, Doubt
from kestrel.model.subjects import respelt

SQL = statements_beside(__file__)

REFUSAL = "The token is unknown, has expired or was revoked. Sign in again."


class Dates(NamedTuple):
    """Of an issuer's token, in seconds."""

    issued: float = 0.0
    signed_in: float | None = None  # If its issuer says. Renewing does not change it.


class Login(NamedTuple):
    identity: int
    password_hash: str | None
    by_group: bool
    tokens_revoked: datetime | None
    sign_ins_revoked: datetime | None
    unlifted: bool
    caller: Caller

    def refusal(self, dates: Dates) -> str | None:
        """Of an issuer's token."""
        if dates.signed_in is None:
            if self.unlifted:
                return (
                    "Earlier sign-ins were revoked here, and this token has no auth_time to tell it from theirs. "
                    "Once they are revoked at the issuer too, an administrator can let you in again: "
                    "kestrel account revoke ACCOUNT --lift. If the issuer was ever dropped here, also with its URL."
                )
        elif self.sign_ins_revoked and dates.signed_in <= self.sign_ins_revoked.timestamp():
            return "This sign-in was revoked here. A minute after that, sign out at its issuer and sign in again."
        if self.tokens_revoked and dates.issued <= self.tokens_revoked.timestamp():
            return "The bearer token was revoked here. Get a new one from its issuer, a minute after that."
        return None


class Session(NamedTuple):
    caller: Caller
    seconds_left: float
    dates: Dates = Dates()


async def version(tx: Tx) -> UUID:
    """Changes whenever a token that was good may have stopped being so."""
    found: UUID = (await tx.last_rows(SQL.version) or await tx.rows(SQL.version))[0][0]
    return found


async def sessions(tx: Tx, tokens: list[str]) -> list[Session | Exception]:
    digests = [_digest(token) for token in tokens]
    found = {row[0]: Session(Caller(*row[2:]), row[1]) for row in await tx.last_rows(SQL.callers, digests)}
    return [found.get(digest) or CannotAuthenticate(REFUSAL) for digest in digests]


async def find_login(tx: Tx, identity: str, account: str | None, by_group: Sequence[str] | None = None) -> Login | None:
    """If `by_group` is given, a membership that a group gave counts only in those accounts."""
    row = await tx.row(SQL.login, identity, account, by_group)
    # Any right may have been taken away in what it lacks. Root's password was withdrawn when that was found out.
    if tx.grid[DELETION_DOUBT] is Doubt.BEHIND and not (identity == ROOT and row and row[1] != passwords.WITHDRAWN):
        raise CannotAuthenticate(f"Nobody can sign in for now. {Doubt.BEHIND.advice}")
    return Login._make((*row[:6], Caller(*row[6:]))) if row else None


async def unrevoked(tx: Tx, token: str, session: Session) -> bool:
    """Whether the token still has the rights that it was accepted with, but for having expired since."""
    caller = session.caller
    if is_bearer(token):
        login = await find_login(tx, caller.person, caller.account)
        admin = login.caller.admin if login and not login.refusal(session.dates) else None
    else:
        admin = await tx.value(SQL.unrevoked, _digest(token))
    return admin is not None and admin >= caller.admin


async def issue(tx: Tx, login: Login, life: timedelta) -> tuple[str, datetime]:
    """A token and its expiry, for someone whose password or bearer token has just been checked."""
    token = _new_token()
    await tx.execute(SQL.begin_issuing)
    expiry = await tx.value(SQL.issue, _digest(token), login.identity, login.caller.id, login.password_hash, life)
    if expiry is None:
        raise CannotAuthenticate("The password or the membership has just been changed.")
    await tx.execute(SQL.forget_expired)
    return token, expiry


async def derive(tx: Tx, parent: str) -> tuple[str, datetime]:
    """A token that can be revoked by itself, and that ends when its parent does."""
    token = _new_token()
    await tx.execute(SQL.begin_issuing)
    if (expiry := await tx.value(SQL.derive, _digest(token), _digest(parent))) is None:
        raise CannotAuthenticate(REFUSAL)
    return token, expiry


async def mint(
    tx: Tx, names: Sequence[str], life: timedelta, by: Caller, own_token: str
) -> tuple[dict[str, str], datetime]:
    """A token for each account, with no password asked, and their expiry. They end if `by` loses the right to mint."""
    await tx.execute(SQL.begin_issuing)
    if is_bearer(own_token):
        minter = await tx.row(SQL.minter_named, by.person, by.id)
    else:
        minter = await tx.row(SQL.minter_of_token, _digest(own_token))
    if minter is None:
        raise CannotAuthenticate(REFUSAL)
    known = await accounts.require(tx, names)
    if suspended := [name for name in names if known[name].status != "active"]:
        raise UnsupportedOperation(f"The account {suspended[0]} is suspended. No token was minted.")
    tokens = {name: _new_token() for name in names}
    digests, ids = [_digest(token) for token in tokens.values()], [known[name].id for name in tokens]
    expiries = await tx.column(SQL.mint, digests, ids, life, *minter)
    tx.events += [Event("token.minted", detail=f"for {name}") for name in tokens]
    return tokens, expiries[0]


async def revoke(tx: Tx, token: str) -> None:
    await tx.execute(SQL.begin_revoking)
    await tx.execute(SQL.revoke, _digest(token))


async def revoke_account(tx: Tx, name: str) -> None:
    """The tokens for the account, those that it minted, and those that its own people hold for other accounts."""
    account = await accounts.named(tx, name)
    await tx.execute(SQL.begin_revoking)
    await tx.execute(SQL.revoke_account, account.id)
    await tx.execute(SQL.revoke_sign_ins, name)
    await tx.execute(SQL.revoke_people, await tx.column(SQL.own_people, account.id))
    tx.events.append(Event("token.revoked", detail=f"all of {name}"))


async def lift_revocation(tx: Tx, name: str) -> None:
    """Lets in again those whom a revocation, a suspension or a removal keeps out, as their sign-ins have no date."""
    if (account := await accounts.named(tx, name)).status != "active":
        raise UnsupportedOperation(f"{name} is suspended. First: kestrel account suspend {name} --undo")
    await tx.execute(SQL.lift, account.id, name)
    tx.events.append(Event("account.changed", detail=f"{name}: its revocation is lifted"))


async def lift_issuer(tx: Tx, url: str) -> None:
    """The same for those whom the dropping of their issuer keeps out."""
    if url not in tx.grid[OIDC_ISSUER].split():
        raise UnsupportedOperation(f"{url!r} is not among the issuers in the setting {OIDC_ISSUER.key}.")
    await tx.execute(SQL.lift_issuer, url)
    tx.events.append(Event("setting.changed", detail=f"{url}: its revocation is lifted"))


async def revoke_all(tx: Tx) -> None:
    await tx.execute(SQL.begin_revoking)
    await tx.execute(SQL.revoke_sign_ins, "")
    await tx.execute(SQL.revoke_all)


async def set_password(tx: Tx, identity: str, password_hash: str, replacing: str | None = None) -> None:
    """Revokes the identity's tokens too, and those that it minted. `replacing` is the hash that the caller proved."""
    await tx.execute(SQL.begin_revoking)
    if replacing is not None and await tx.value(SQL.password_hash, identity) != replacing:
        raise CannotAuthenticate("The password has just been changed by someone else. Nothing was changed.")
    id_ = None if is_oidc(identity) else await tx.value(SQL.set_passwords, [identity], [password_hash])
    if id_ is None:
        raise NotFound(f"Nobody signs in with the user name {identity!r}.")
    await tx.execute(SQL.revoke_people, [id_])
    tx.events.append(Event("password.set", detail=identity))


async def enter_root(tx: Tx, password_hash: str, replacing: str | None = None) -> None:
    await add_members(tx, [Membership(ROOT, ROOT)])  # It may have been removed in favour of named people.
    await set_password(tx, ROOT, password_hash, replacing)


async def roots_hash(tx: Tx) -> str | None:
    found: str | None = await tx.value(SQL.password_hash, ROOT)
    return found


async def as_stored(tx: Tx, identities: Iterable[str]) -> dict[str, str]:
    """The name under which each is known. A subject has one spelling, unless it is an old user name."""
    names = {name: respelt(name) if is_x509(name) else name for name in identities}
    if changed := [name for name, stored in names.items() if stored != name]:
        names |= {name: name for name in await tx.column(SQL.with_password, changed)}
    return names


async def add_members(tx: Tx, wanted: Sequence[Membership], *, dry_run: bool = False) -> int:
    """Returns how many memberships are new. A password that exists is kept, so repeating this costs no hashing."""
    for member in wanted:
        if not 0 < len(member.identity) <= 500 or not member.identity.isprintable():
            raise InvalidObject(
                f"{member.identity[:100]!r} cannot name an identity: use 1 to 500 printable characters."
            )
    stored = await as_stored(tx, (member.identity for member in wanted))
    wanted = [replace(member, identity=stored[member.identity]) for member in wanted]
    known = await accounts.require(tx, {member.account for member in wanted})
    await tx.execute(SQL.add_identities, sorted({member.identity for member in wanted}))
    rows = [(member.identity, known[member.account].id, member.preferred, member.by_group) for member in wanted]
    added = await tx.for_all(SQL.add_memberships, rows)
    await tx.for_all(SQL.note_alone, [(identity, known[account].id) for identity, account in added])
    tx.events += [Event("member.added", detail=f"{identity} to {account}") for identity, account in added]
    if any(known[account].status != "active" for _, account in added):
        await tx.execute(SQL.revoke_lapsed)  # Joining a suspended account can shut someone out.
    given = {member.identity: member.password for member in wanted if member.password is not None}
    first = {name: given[name] for name in await tx.column(SQL.without_password, list(given))}
    tx.events += [Event("password.set", detail=name) for name in first]
    if not dry_run:
        await _set_first_passwords(tx, first)
    return len(added)


async def _set_first_passwords(tx: Tx, given: Mapping[str, str]) -> None:
    """A password that many are given is hashed once. Writing between rounds keeps the transaction from idling out."""
    users = defaultdict(list)
    for name, password in given.items():
        users[password].append(name)
    distinct = list(users)
    for start in range(0, len(distinct), passwords.THREADS):
        some = distinct[start : start + passwords.THREADS]
        hashes = zip(some, await asyncio.gather(*map(passwords.hashed, some)), strict=True)
        await tx.for_all(SQL.set_passwords, [(name, hash_) for password, hash_ in hashes for name in users[password]])


class _WayIn(IntEnum):
    NONE = 0
    DATED_BEARER = 1  # A revocation has not been lifted, so only if the issuer gives `auth_time`.
    BEARER = 2
    PASSWORD = 3


async def _surest_way_in(tx: Tx) -> _WayIn:
    """Of any administrator."""
    return max((_WayIn[name] for name in await tx.column(SQL.administrators_ways_in)), default=_WayIn.NONE)


@asynccontextmanager
async def keeping_an_administrator(tx: Tx) -> AsyncIterator[None]:
    """Refuses a change after which nobody could sign in to take it back."""
    await accounts.hold(tx)
    had, demands = await _surest_way_in(tx), await _demands_on_bearers(tx)
    yield
    left = await _surest_way_in(tx)
    if had > left == _WayIn.DATED_BEARER:
        raise UnsupportedOperation(
            "If the issuer's tokens have no auth_time, nobody could sign in as an administrator, since all would be "
            "under a revocation. First give root a member with a password (kestrel account member root USERNAME), "
            "or lift an earlier revocation (kestrel account revoke ACCOUNT --lift). Nothing was changed."
        )
    if had and not left:
        raise UnsupportedOperation(
            "Then nobody could sign in as an administrator. First give root another member, with a password or at an "
            "issuer: kestrel account member root IDENTITY. Nothing was changed."
        )
    if had and demands != await _demands_on_bearers(tx) and left < _WayIn.PASSWORD:
        raise UnsupportedOperation(
            "If the issuer's tokens do not meet that, nobody could sign in as an administrator. First give root a "
            "member with a password: kestrel account member root USERNAME. Nothing was changed."
        )


async def _demands_on_bearers(tx: Tx) -> list[str]:
    return [await tx.value(SQL.setting, one.key, one.default) for one in (OIDC_AUDIENCE, OIDC_SCOPE)]


async def remove_members(tx: Tx, leaving: Sequence[tuple[str, str]]) -> None:
    """Each is an identity and an account. Refuses if that would part someone from the account that shuts them out."""
    if not leaving:
        return
    await accounts.hold(tx)
    stored = await as_stored(tx, (identity for identity, _ in leaving))
    leaving = [(stored[identity], account) for identity, account in leaving]
    shut_out = await tx.column(SQL.shut_out, [identity for identity, _ in leaving])
    await _remove(tx, leaving)
    if back := await tx.row(SQL.with_a_way_in, shut_out):
        raise UnsupportedOperation(
            f"{back[0]} is shut out with their suspended account, and without it could act as {back[1]} again. "
            f"Take them out of {back[1]} first. Nothing was changed."
        )


async def remove_member(tx: Tx, identity: str, account: str) -> None:
    """For someone who is leaving all their accounts."""
    await _remove(tx, [(identity, account)])


async def _remove(tx: Tx, leaving: Sequence[tuple[str, str]]) -> None:
    names = {account for _, account in leaving}
    known = await accounts.find(tx, names)  # A deleted account can be left too.
    await accounts.require(tx, names - known.keys())
    await tx.execute(SQL.begin_revoking)
    rows = [(identity, known[account].id) for identity, account in leaving]
    removed = set(map(tuple, await tx.for_all(SQL.remove_memberships, rows)))
    for identity, account in leaving:
        if (identity, known[account].id) not in removed:
            raise NotFound(f"{identity!r} is not a member of {account}.")
        tx.events.append(Event("member.removed", detail=f"{identity} from {account}"))
    await tx.execute(SQL.forget_unused, [identity for identity, _ in leaving])


async def members(tx: Tx, account: int) -> list[str]:
    return await tx.column(SQL.members, account)


async def memberships_of(tx: Tx, names: Sequence[str]) -> list[Membership]:
    """Of the named accounts, but for those that an issuer keeps the list of: its groups' in a shared account."""
    rows = await tx.rows(SQL.memberships_of_accounts, names)
    return [Membership(identity, name, by_group=by_group) for identity, name, by_group in rows]


async def accounts_of(tx: Tx, identity: str) -> list[int]:
    return await tx.column(SQL.accounts_of, identity)


def is_bearer(token: str) -> bool:
    """An OpenID Connect issuer's, and not one of ours."""
    return "." in token


def _new_token() -> str:
    # It has no dots: Rucio's client would take it for a JWT, and show it to stores.
    return f"kestrel_{secrets.token_hex(24)}"


def _digest(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="replace")).digest()
