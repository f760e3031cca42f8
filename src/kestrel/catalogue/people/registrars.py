"""The right to register a scope's files that already lie at a store. Owning the scope does not give it."""

from collections.abc import Container

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts, scopes
from kestrel.model.errors import AccessDenied, NotFound
from kestrel.model.events import Event
from kestrel.model.stores import Store

SQL = statements_beside(__file__)


async def everything(tx: Tx) -> list[tuple[str, str, str]]:
    """Each right's scope, account and store."""
    return [(scope, account, store) for scope, account, store in await tx.rows(SQL.all)]


async def grant(tx: Tx, scope: str, account: str, store: str) -> None:
    if await tx.value(SQL.grant, *await _key(tx, scope, account, store)):
        tx.events.append(Event("scope.granted", detail=f"{account} may register files of {scope} at {store}"))


async def revoke(tx: Tx, scope: str, account: str, store: str) -> None:
    if not await tx.value(SQL.revoke, *await _key(tx, scope, account, store)):
        raise NotFound(f"{account} has no right to register files of {scope} at {store}. See: kestrel scope grants")
    tx.events.append(Event("scope.revoked", detail=f"{account} may not register files of {scope} at {store}"))


async def _key(tx: Tx, scope: str, account: str, store: str) -> tuple[int, int, str]:
    await scopes.owner(tx, scope)
    return (await accounts.named(tx, account)).id, tx.grid.store_named(store).id, scope


async def scopes_at(tx: Tx, account: int, store: Store) -> set[str]:
    return set(await tx.column(SQL.scopes, account, store.id))


def check(granted: Container[str], scope: str, store: Store) -> None:
    if scope not in granted:
        raise refusal(store, scope)


def refusal(store: Store, scope: str | None = None) -> AccessDenied:
    return AccessDenied(
        f"This account may not register {f'files of {scope}' if scope else 'files'} at {store.name}. "
        f"An administrator can allow that: kestrel scope grant {scope or 'SCOPE'} ACCOUNT --at {store.name}"
    )
