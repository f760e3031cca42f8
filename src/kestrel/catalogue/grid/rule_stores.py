"""Finds by their clauses the rules that need a store, since one that has no files has no locks to show it."""

import random
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.placement import Placer
from kestrel.model.rules import Clause, Terms
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

Clauses = tuple[Clause, ...]


class Found(NamedTuple):
    id: int
    uuid: UUID
    did: int
    name: str  # Of the DID.


def clauses_of(stored: Iterable[Mapping[str, Any]]) -> Clauses:
    return tuple(Clause(**clause) for clause in stored)


async def rules(tx: Tx, concerned: Callable[[Clauses], bool], most: int | None = None) -> list[Found]:
    """It may pass over those that have chosen all their stores."""
    digests = [digest for digest, stored in await tx.rows(SQL.wordings) if concerned(clauses_of(stored))]
    return [Found(*row) for row in await tx.rows(SQL.rules, digests, most)] if digests else []


async def needing(tx: Tx, store: int, most: int) -> list[Found]:
    """Some `rules` that the stores which stay could not meet, and to which this one makes a difference."""

    def needs(clauses: Clauses) -> bool:
        if not any(store in tx.grid.index.matching(clause.expression) for clause in clauses):
            return False
        placer = Placer(Terms(clauses), tx.grid, random.Random(0), clock.now())
        return not placer.could_hold(placer.stores.keys() - {store}) and placer.would_miss(tx.grid.stores[store])

    return await rules(tx, needs, most)
