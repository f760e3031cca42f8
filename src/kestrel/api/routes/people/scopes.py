"""Scopes."""

from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.api.uploads.rucio_repeats import note_scope_listing
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts, registrars, scopes


class ScopeInfo(msgspec.Struct):
    scope: str
    account: str


class Grant(Input):
    """The account may register files of the scope that lie at the store."""

    scope: str
    account: str
    store: str


class GrantUnder(Grant):
    """Only in these folders under the store's root. By default in the one that has the scope's name."""

    under: Annotated[list[str], msgspec.Meta(max_length=20)] = msgspec.field(default_factory=list)


@route("GET", "/scopes", Who.USER)
async def list_scopes(call: Call) -> list[str]:
    return list(await call.read(scopes.everything))


@route("GET", "/scopes/owner", Who.USER)
async def list_scopes_with_owners(call: Call) -> list[ScopeInfo]:
    return [ScopeInfo(*pair) for pair in (await call.read(scopes.everything)).items()]


@route("GET", "/accounts/{account}/scopes", Who.USER)
async def list_scopes_of_account(call: Call, account: str) -> list[str]:
    async def work(tx: Tx) -> list[str]:
        return await scopes.of_account(tx, (await accounts.named(tx, account)).id)

    await note_scope_listing(call, account)
    return await call.read(work)


@route("POST", "/accounts/{account}/scopes/{scope}", Who.ADMIN, status=201)
async def add_scope(call: Call, account: str, scope: str) -> None:
    await call.change_grid(lambda tx: scopes.add(tx, scope, account))


@route("PUT", "/scopes/{account}/{scope}", Who.OWNER, status=201)
async def hand_over_scope(call: Call, account: str, scope: str) -> None:
    async def work(tx: Tx) -> None:
        call.caller.require_owner(await scopes.owner(tx, scope), f"the scope {scope}")
        await scopes.assign(tx, {scope: account})

    await call.change_grid(work)


@route("GET", "/v1/grants", Who.USER)
async def list_grants(call: Call) -> list[GrantUnder]:
    return [GrantUnder(*one) for one in await call.read(registrars.everything)]


@route("PUT", "/v1/grants", Who.ADMIN)
async def grant_registering(call: Call, body: GrantUnder) -> GrantUnder:
    async def work(tx: Tx) -> GrantUnder:
        under = await registrars.grant(tx, body.scope, body.account, body.store, body.under)
        return msgspec.structs.replace(body, under=under)

    return await call.change_grid(work)


@route("DELETE", "/v1/grants", Who.ADMIN)
async def revoke_registering(call: Call, query: Grant) -> None:
    await call.change_grid(lambda tx: registrars.revoke(tx, query.scope, query.account, query.store))
