"""Reads what other rules ask for data that has yet to come, where no locks show a moving rule what to keep from."""

from collections.abc import Collection, Sequence
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.rule_stores import clauses_of
from kestrel.decisions.draining import Claim

SQL = statements_beside(__file__)

COLLECTIONS_AT_ONCE = 500


async def without_locks(tx: Tx, ids: Collection[int]) -> set[int]:
    return set(await tx.column(SQL.without_locks, list(ids))) if ids else set()


async def of_others(
    db: Database, rule: int, store: int | None, collections: Sequence[int], *, empty: bool
) -> set[Claim]:
    """For a rule on these collections. Unless it is `empty`, locks show it those that have any.

    Those that have left the `store`, if one is given, are passed over.
    """

    async def above(tx: Tx, page: Sequence[int]) -> set[Claim]:
        rows = await tx.rows(SQL.others_above, page, rule, store, not empty)
        return {Claim(clauses_of(stored), redirected, tuple(chosen or ())) for stored, redirected, chosen in rows}

    found = set[Claim]()
    for start in range(0, len(collections), COLLECTIONS_AT_ONCE):
        found |= await db.read(partial(above, page=collections[start : start + COLLECTIONS_AT_ONCE]))
    return found
