"""Tells from their clauses which stores rules will need, since a rule that has no files has no locks to show it."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple
from uuid import UUID

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning
from kestrel.decisions.draining import Claim
from kestrel.model.rules import Clause, Terms

SQL = statements_beside(__file__)

COLLECTIONS_AT_ONCE = 500

Clauses = tuple[Clause, ...]


class Found(NamedTuple):
    id: int
    uuid: UUID
    did: int
    name: str  # Of the DID.


def _clauses(stored: Iterable[Mapping[str, Any]]) -> Clauses:
    return tuple(Clause(**clause) for clause in stored)


async def rules(tx: Tx, concerned: Callable[[Clauses], bool], most: int | None = None) -> list[Found]:
    """It may pass over those that have chosen all their stores."""
    digests = [digest for digest, stored in await tx.rows(SQL.wordings) if concerned(_clauses(stored))]
    return [Found(*row) for row in await tx.rows(SQL.rules, digests, most)] if digests else []


async def needing(tx: Tx, store: int, most: int) -> list[Found]:
    """Some `rules` that allow the store, and that the stores which stay could not meet."""

    def needs(clauses: Clauses) -> bool:
        if not any(store in tx.grid.index.matching(clause.expression) for clause in clauses):
            return False
        placer = planning.placer_for(Terms(clauses), tx.grid)
        return not placer.could_hold(placer.stores.keys() - {store})

    return await rules(tx, needs, most)


async def without_locks(tx: Tx, ids: Collection[int]) -> set[int]:
    return set(await tx.column(SQL.without_locks, list(ids))) if ids else set()


async def claims(db: Database, rule: int, store: int, collections: Sequence[int], *, empty: bool) -> set[Claim]:
    """Of the other rules on these collections, where locks cannot show them to a rule that is leaving the store."""

    async def above(tx: Tx, page: Sequence[int]) -> set[Claim]:
        rows = await tx.rows(SQL.others_above, page, rule, store, not empty)
        return {Claim(_clauses(stored), redirected, tuple(chosen or ())) for stored, redirected, chosen in rows}

    found = set[Claim]()
    for start in range(0, len(collections), COLLECTIONS_AT_ONCE):
        found |= await db.read(partial(above, page=collections[start : start + COLLECTIONS_AT_ONCE]))
    return found
