"""Finds by their clauses the rules that need a store, since one that has no files has no locks to show it."""

import random
from datetime import datetime, timedelta
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.placing.placement import Placer
from kestrel.model.rules import LONG_AGO, Clause, Terms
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

    def needs(clauses: Clauses, worded_at: datetime | None = None, *, locked: bool = False) -> bool:
        if not any(store in tx.grid.stores_for(clause, anyway=True) for clause in clauses):
            return False
        terms = Terms(clauses)
        placer = Placer(
            terms,
            tx.grid,
            random.Random(0),
            clock.of(tx.grid.cell).now(),
            None,
            (),
            terms.expressions * locked,
            worded_at,
        )
        return not placer.could_hold(placer.stores.keys() - {store}) and placer.would_miss(tx.grid.stores[store])

    wanted = []
    for digest, stored in await tx.rows(SQL.wordings):
        clauses = tuple(Clause(**clause) for clause in stored)
        named = tx.grid.named_by(Terms(clauses).expression)
        own = (at for id_ in named if id_ != store and id_ in tx.grid.heirs and (at := tx.grid.heirs[id_].heirs_at))
        # The later a rule was worded, the fewer heirs it has.
        ages = (at + timedelta.resolution for at in sorted(own))
        since = LONG_AGO if needs(clauses) else next((at for at in ages if needs(clauses, at)), None)
        if (locked := store in tx.grid.heirs and needs(clauses, locked=True)) or since:
            wanted.append((digest, since, locked))
    return [Found(*row) for row in await tx.rows(SQL.rules, *zip(*wanted, strict=True), most, store)] if wanted else []
