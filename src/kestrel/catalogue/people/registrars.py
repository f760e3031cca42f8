"""The right to register a scope's files that already lie at a store. Owning the scope does not give it."""

from collections.abc import Mapping, Sequence

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts, scopes
from kestrel.model.audit import is_data_path
from kestrel.model.errors import AccessDenied, InvalidObject, NotFound
from kestrel.model.events import Event
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

Granted = Mapping[str, list[str]]  # By scope: how paths must begin.


async def everything(tx: Tx) -> list[tuple[str, str, str, list[str]]]:
    """Each right's scope, account, store and folders."""
    return [(scope, account, store, folders(scope, under)) for scope, account, store, under in await tx.rows(SQL.all)]


def folders(scope: str, under: list[str] | None) -> list[str]:
    """Each ends with a slash. The store's root is just that."""
    return under or [f"{scope}/"]


def reaches(granted: Sequence[str], path: str) -> bool:
    return "/" in granted or path.startswith(tuple(granted))


async def grant(tx: Tx, scope: str, account: str, store: str, under: Sequence[str] = ()) -> list[str]:
    """Returns its folders, which replace those of an earlier grant."""
    for folder in under:
        if folder != "/" and not is_data_path(folder.strip("/")):
            raise InvalidObject(f"{folder[:300]!r} is not a plain path under the root of {store}, outside dumps/.")
    given = folders(scope, sorted({f"{folder.strip('/')}/" for folder in under}))
    if await tx.value(SQL.grant, *await _key(tx, scope, account, store), given):
        detail = f"{account} may register files of {scope} at {store}, under {', '.join(given)}"
        tx.events.append(Event("scope.granted", detail=detail))
    return given


async def revoke(tx: Tx, scope: str, account: str, store: str) -> None:
    if not await tx.value(SQL.revoke, *await _key(tx, scope, account, store)):
        raise NotFound(f"{account} has no right to register files of {scope} at {store}. See: kestrel scope grants")
    tx.events.append(Event("scope.revoked", detail=f"{account} may not register files of {scope} at {store}"))


async def _key(tx: Tx, scope: str, account: str, store: str) -> tuple[int, int, str]:
    await scopes.owner(tx, scope)
    return (await accounts.named(tx, account)).id, tx.grid.store_named(store).id, scope


async def scopes_at(tx: Tx, account: int, store: Store) -> Granted:
    return {scope: folders(scope, under) for scope, under in await tx.rows(SQL.scopes, account, store.id)}


def check(granted: Granted, scope: str, store: Store, path: str) -> None:
    """Whoever registers a file can erase it, so the path must be theirs to give."""
    if scope not in granted:
        raise refusal(store, scope)
    if not reaches(granted[scope], path):
        raise AccessDenied(
            f"This account may register files of {scope} at {store.name} only under {', '.join(granted[scope])}. "
            f"An administrator can change that: kestrel scope grant {scope} ACCOUNT --at {store.name} --under FOLDER"
        )


def refusal(store: Store, scope: str | None = None) -> AccessDenied:
    return AccessDenied(
        f"This account may not register {f'files of {scope}' if scope else 'files'} at {store.name}. "
        f"An administrator can allow that: kestrel scope grant {scope or 'SCOPE'} ACCOUNT --at {store.name}"
    )
