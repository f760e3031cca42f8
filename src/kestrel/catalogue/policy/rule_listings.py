"""Lists rules, a page at a time, and their locks."""

from collections.abc import AsyncIterator, Iterable, Sequence

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.listings import keyed_pages
from kestrel.catalogue.policy import rules
from kestrel.model.names import Did
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

Pages = AsyncIterator[list[Rule]]


def matching(db: Database, *, did: int | None = None, account: int | None = None, stuck: bool = False) -> Pages:
    """At least the rules that match, found through the one condition that narrows them most."""
    if did is not None:
        return _pages(db, SQL.on_did, did)
    if account is not None:
        return _pages(db, SQL.of_account, account)
    return _pages(db, SQL.stuck if stuck else SQL.all)


def covering(db: Database, did: int) -> Pages:
    """The rules on the DID and on every collection above it."""
    return _pages(db, SQL.covering, did)


async def _pages(db: Database, statement: str, *arguments: object) -> Pages:
    async for rows in keyed_pages(db, statement, *arguments):
        yield [rules.from_row(row) for row in rows]


async def subjects(tx: Tx, ids: Iterable[int]) -> dict[int, tuple[Did, str]]:
    """The name and type of each DID."""
    return {id_: (Did(scope, name), kind) for id_, scope, name, kind in await tx.rows(SQL.subjects, list(set(ids)))}


async def locks(tx: Tx, rule: int, files: Sequence[int]) -> list[tuple[int, int, bool]]:
    """The file and store of each of the rule's locks on these files, and whether the replica is available."""
    return [(file, store, met) for file, store, met in await tx.rows(SQL.locks, files, rule)]


async def stores_for(tx: Tx, found: Sequence[Rule], dataset: int) -> dict[int, Sequence[int]]:
    """Where each rule keeps the whole dataset. A rule that places each file alone keeps it nowhere."""
    placed = {row[0]: row[1] for row in await tx.rows(SQL.placements, [rule.id for rule in found], dataset)}
    return {rule.id: rule.stores or placed.get(rule.id, ()) for rule in found}
