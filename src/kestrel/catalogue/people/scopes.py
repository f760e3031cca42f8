"""Scopes, and the accounts that own them."""

from collections.abc import Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids
from kestrel.catalogue.people import accounts
from kestrel.model.errors import Duplicate
from kestrel.model.events import Event
from kestrel.model.names import checked_scope

SQL = statements_beside(__file__)


async def owner(tx: Tx, scope: str) -> int:
    return dids.owner_of(await dids.scope_owners(tx, [scope]), scope)


async def everything(tx: Tx) -> dict[str, str]:
    """Every scope, with the name of its account."""
    return {row[0]: row[1] for row in await tx.rows(SQL.all)}


async def of_account(tx: Tx, account: int) -> list[str]:
    return await tx.column(SQL.of_account, account)


async def add(tx: Tx, scope: str, account: str) -> None:
    if not await tx.value(SQL.add, checked_scope(scope), (await accounts.named(tx, account)).id):
        raise Duplicate(f"The scope {scope} exists already.")
    tx.events.append(Event("scope.assigned", detail=f"{scope} to {account}"))


async def assign(tx: Tx, wanted: Mapping[str, str]) -> None:
    """Gives each scope to the named account, adding those that are new."""
    known = await accounts.require(tx, wanted.values())
    rows = [(checked_scope(scope), known[account].id) for scope, account in sorted(wanted.items())]
    for (scope,) in await tx.for_all(SQL.assign, rows):
        tx.events.append(Event("scope.assigned", detail=f"{scope} to {wanted[scope]}"))
