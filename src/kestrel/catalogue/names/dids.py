"""Finds files and collections by name, and says who may change them."""

from collections.abc import Collection, Iterable, Mapping
from contextlib import nullcontext
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import parts
from kestrel.model.errors import AccessDenied, DataIdentifierNotFound, ScopeNotFound, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did

SQL = statements_beside(__file__)


class Author(NamedTuple):
    """On whose authority a change is made."""

    account: int
    admin: bool = False
    person: str | None = None


class Entry(NamedTuple):
    id: int
    did: Did
    kind: DidKind
    owner: int
    scope_owner: int | None
    open: bool | None  # None for a file.
    monotonic: bool | None

    def check_author(self, author: Author) -> None:
        if not author.admin and author.account not in (self.owner, self.scope_owner):
            raise AccessDenied(f"Only the owner of {self.did} or an administrator may change it.")


def missing(did: Did) -> DataIdentifierNotFound:
    return DataIdentifierNotFound(f"There is no file, dataset or container {did}.")


class Entries(dict[Did, Entry]):
    def __missing__(self, did: Did) -> Entry:
        raise missing(did)


async def find(tx: Tx, names: Iterable[Did]) -> Entries:
    """It refuses a collection that has parts in several cells, since its caller would take this one for the whole."""
    found = await find_part(tx, names)
    if tx.grid.cells:
        collections = {entry.id: did for did, entry in found.items() if entry.kind is not DidKind.FILE}
        if spread := await parts.spread_among(tx, collections):
            raise UnsupportedOperation(f"{collections[min(spread)]} is in several cells, and this call reads only one.")
    return found


async def find_part(tx: Tx, names: Iterable[Did]) -> Entries:
    """For a caller that needs only the entry, which each part has from its home, or that goes to all the parts."""
    return _entries(await tx.for_all(SQL.find, set(names)))


async def find_last(tx: Tx, names: Collection[Did]) -> Entries:
    """Like `find_part`, as the last statement of a read."""
    return _entries(await tx.last_rows(SQL.find, [did.scope for did in names], [did.name for did in names]))


def _entries(rows: Iterable[asyncpg.Record]) -> Entries:
    found = Entries()
    for id_, scope, name, kind, *rest in rows:
        did = Did(scope, name)
        found[did] = Entry(id_, did, DidKind(kind), *rest)
    return found


async def find_steady(tx: Tx, names: Iterable[Did], *, exclusive: bool = False) -> Entries:
    """Like `find`, and no collection among them is closed or erased until the transaction ends.

    Any number of transactions may share this. Closing and erasing ask for it exclusively.
    """
    if not (wanted := set(names)):
        return Entries()
    scopes, own_names = zip(*wanted, strict=True)
    async with tx.impatient() if exclusive else nullcontext():
        return _entries(await tx.rows(SQL.steady, scopes, own_names, Gate.COLLECTION, exclusive))


def scope_owners(tx: Tx, scopes: Iterable[str]) -> Question[dict[str, int]]:
    return Question(tx, dict, SQL.scope_owners, list(set(scopes)))


def owner_of(owners: Mapping[str, int], scope: str) -> int:
    if scope not in owners:
        raise ScopeNotFound(f"There is no scope {scope!r}. An administrator can add it.")
    return owners[scope]


def check_scope(owners: Mapping[str, int], scope: str, author: Author) -> None:
    if owner_of(owners, scope) != author.account and not author.admin:
        raise AccessDenied(f"Only the owner of the scope {scope!r} or an administrator may add to it.")
