"""Finds by their clauses the rules that need a store, since one that has no files has no locks to show it."""

import random
from typing import NamedTuple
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


async def needing(tx: Tx, store: int, most: int) -> list[Found]:
    """Some rules that the stores which stay could not meet, and to which this one makes a difference.

    It may pass over those that have chosen all their stores.
    """

    def needs(clauses: Clauses, *, locked: bool) -> bool:
        if not any(store in tx.grid.stores_for(clause, anyway=True) for clause in clauses):
            return False
        terms = Terms(clauses)
        placer = Placer(terms, tx.grid, random.Random(0), clock.now(), heirless=terms.expressions * locked)
        return not placer.could_hold(placer.stores.keys() - {store}) and placer.would_miss(tx.grid.stores[store])

    wanted = []
    for digest, stored in await tx.rows(SQL.wordings):
        clauses = tuple(Clause(**clause) for clause in stored)
        if (all_ := needs(clauses, locked=False)) or (store in tx.grid.heirs and needs(clauses, locked=True)):
            wanted.append((digest, all_))
    return [Found(*row) for row in await tx.rows(SQL.rules, *zip(*wanted, strict=True), most, store)] if wanted else []
