"""Accounts, their attributes and the identities that may act as them."""

from collections.abc import AsyncIterator
from typing import Literal

import msgspec

from kestrel.api.call import Call
from kestrel.api.rucio_forms import rucio_date, rucio_value
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, accounts
from kestrel.model.accounts import Account, Membership, identity_type, is_oidc
from kestrel.model.errors import Duplicate, InvalidObject, UnsupportedOperation
from kestrel.model.grid_file import Scalar, as_text
from kestrel.model.units import parse_flag

AccountType = Literal["USER", "GROUP", "SERVICE", "user", "group", "service"]


class AccountInfo(msgspec.Struct):
    account: str
    account_type: str
    type: str  # Rucio spells it so in lists.
    status: str
    admin: bool
    email: str | None
    created_at: str | None

    @classmethod
    def of(cls, one: Account) -> "AccountInfo":
        kind = one.kind.upper()
        return cls(one.name, kind, kind, one.status.upper(), one.admin, one.email, rucio_date(one.created_at))


class AccountFilter(Input):
    account_type: AccountType | None = None
    identity: str | None = None
    email: str | None = None
    admin: bool | None = None


class NewAccount(Input):
    type: AccountType = "USER"
    email: str | None = None


class AccountChange(Input):
    status: Literal["ACTIVE", "SUSPENDED"] | msgspec.UnsetType = msgspec.UNSET
    email: str | msgspec.UnsetType | None = msgspec.UNSET


class Attribute(Input, kw_only=True):
    key: str | None = None
    value: Scalar


class Identity(Input):
    identity: str
    authtype: str = "USERPASS"
    password: str | None = None
    default: bool = False
    by_group: bool = False  # It counts only for an issuer's token that has the account's group.
    email: str | None = None  # Rucio's client always sends one. Kestrel keeps only the account's.


class IdentityInfo(msgspec.Struct):
    identity: str
    type: str


@route("GET", "/accounts", Who.USER)
async def list_accounts(call: Call, query: AccountFilter) -> AsyncIterator[list[AccountInfo]]:
    identity = query.identity
    joined = await call.read(lambda tx: access.accounts_of(tx, identity)) if identity else None
    yield [
        AccountInfo.of(one)
        for one in await call.read(accounts.everyone)
        if (query.account_type or one.kind).lower() == one.kind
        and query.email in (None, one.email)
        and query.admin in (None, one.admin)
        and (joined is None or one.id in joined)
    ]


@route("GET", "/accounts/whoami", Who.USER)
async def show_own_account(call: Call) -> AccountInfo:
    return await show_account(call, call.caller.account)


@route("GET", "/accounts/{account}", Who.USER)
async def show_account(call: Call, account: str) -> AccountInfo:
    return AccountInfo.of(await call.read(lambda tx: accounts.named(tx, account)))


@route("POST", "/accounts/{account}", Who.ADMIN, status=201)
async def add_account(call: Call, account: str, body: NewAccount) -> None:
    await call.change_grid(lambda tx: accounts.add(tx, account, body.type.lower(), body.email))


@route("PUT", "/accounts/{account}", Who.ADMIN)
async def change_account(call: Call, account: str, body: AccountChange) -> None:
    """The status ACTIVE revives no sign-in. Those whose issuer gives no `auth_time` wait for `/v1/revocations`."""
    fields = msgspec.to_builtins(body) | ({"status": body.status.lower()} if body.status else {})
    await call.change_grid(_locking_nobody_out(lambda tx: accounts.change(tx, account, **fields)))


def _locking_nobody_out(work: Work[None]) -> Work[None]:
    async def guarded(tx: Tx) -> None:
        async with access.keeping_an_administrator(tx):
            await work(tx)

    return guarded


@route("DELETE", "/accounts/{account}", Who.ADMIN)
async def remove_account(call: Call, account: str) -> None:
    """Nobody can act as it any more, and its tokens are revoked. Its rules and data stay."""
    await call.change_grid(_locking_nobody_out(lambda tx: accounts.change(tx, account, status="deleted")))


@route("GET", "/accounts/{account}/attr", Who.USER)
async def list_account_attributes(call: Call, account: str) -> list[Attribute]:
    found = await call.read(lambda tx: accounts.named(tx, account))
    labels = await call.read(lambda tx: accounts.labels(tx, found.id)) | ({"admin": "true"} if found.admin else {})
    return [Attribute(key=key, value=rucio_value(text)) for key, text in sorted(labels.items())]


@route("POST", "/accounts/{account}/attr/{key}", Who.ADMIN, status=201)
async def set_account_attribute(call: Call, account: str, key: str, body: Attribute) -> None:
    """The key `admin` makes an administrator. Others are only labels."""
    await call.change_grid(lambda tx: _set_attribute(tx, account, key, as_text(body.value)))


@route("DELETE", "/accounts/{account}/attr/{key}", Who.ADMIN)
async def remove_account_attribute(call: Call, account: str, key: str) -> None:
    await call.change_grid(lambda tx: _set_attribute(tx, account, key, None))


async def _set_attribute(tx: Tx, account: str, key: str, text: str | None) -> None:
    if key != "admin":
        await accounts.set_label(tx, account, key, text)
    elif text is not None and (text == "1" or parse_flag(text)):
        await accounts.change(tx, account, admin=True)
    else:
        async with access.keeping_an_administrator(tx):
            await accounts.change(tx, account, admin=False)


@route("GET", "/accounts/{account}/identities", Who.USER)
async def list_identities(call: Call, account: str) -> AsyncIterator[list[IdentityInfo]]:
    found = await call.read(lambda tx: accounts.named(tx, account))
    yield [IdentityInfo(name, identity_type(name)) for name in await call.read(lambda tx: access.members(tx, found.id))]


@route("POST", "/accounts/{account}/identities", Who.ADMIN, status=201)
async def add_identity(call: Call, account: str, body: Identity) -> None:
    """A person who has a password keeps it. PUT /v1/password changes it."""
    if body.authtype.upper() not in ("USERPASS", "OIDC", "X509"):
        raise UnsupportedOperation(f"Kestrel has no {body.authtype} identities, only USERPASS, OIDC and X509.")
    if body.authtype.upper() != (kind := identity_type(body.identity)) or (kind != "USERPASS" and body.password):
        raise InvalidObject(
            "An OIDC identity, and no other, is written 'SUB=subject, ISS=issuer' and has no password. "
            "Likewise an X509 one is written as a subject, such as /DC=org/CN=Mei or CN=Mei,DC=org."
        )
    if body.by_group and not is_oidc(body.identity):
        raise InvalidObject("Only an OIDC identity has groups.")
    member = Membership(body.identity, account, body.password, body.default, body.by_group)

    async def work(tx: Tx) -> None:
        if not await access.add_members(tx, [member]):
            raise Duplicate(f"{body.identity} is a member of {account} already.")

    await call.write(work)


@route("DELETE", "/accounts/{account}/identities", Who.ADMIN)
async def remove_identity(call: Call, account: str, body: Identity) -> None:
    await call.write(_locking_nobody_out(lambda tx: access.remove_members(tx, [(body.identity, account)])))
