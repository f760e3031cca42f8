"""Finds by their clauses the rules that need a store, since one that has no files has no locks to show it."""

import random
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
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
    digests = await _digests(tx, concerned)
    return [Found(*row) for row in await tx.rows(SQL.rules, digests, most)] if digests else []


async def _digests(tx: Tx, concerned: Callable[[Clauses], bool]) -> list[str]:
    return [digest for digest, stored in await tx.rows(SQL.wordings) if concerned(clauses_of(stored))]


async def needing(tx: Tx, store: int, most: int) -> list[Found]:
    """Some `rules` that the stores which stay could not meet, and to which this one makes a difference.

    One that a drain has reworded, and that is short of a store, cannot count those that its rivals have chosen.
    """

    def allows(clauses: Clauses) -> bool:
        return any(store in tx.grid.index.matching(clause.expression) for clause in clauses)

    def needs(clauses: Clauses) -> bool:
        if not allows(clauses):
            return False
        placer = Placer(Terms(clauses), tx.grid, random.Random(0), clock.now())
        return not placer.could_hold(placer.stores.keys() - {store}) and placer.would_miss(tx.grid.stores[store])

    found = await rules(tx, needs, most)
    for *rule, stored, of_rivals in await tx.rows(SQL.short_beside_rivals, await _digests(tx, allows)):
        names = "|".join(tx.grid.stores[id_].name for id_ in of_rivals or () if id_ in tx.grid.stores)
        if names and needs(tuple(replace(c, expression=f"{c.expression}\\({names})") for c in clauses_of(stored))):
            found.append(Found(*rule))
    return list(dict.fromkeys(found))[:most]
