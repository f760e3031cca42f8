"""Counts a container's files once each. Its totals count a file once for each of its datasets that has it."""

from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

MOST_READ = 200_000  # Files, and collections. Of a larger container only the totals are known.


class Alike(NamedTuple):
    datasets: list[int]
    holders: list[int]
    files: int
    bytes: int


async def files_beneath(tx: Tx, container: int) -> list[Alike] | None:
    """Nothing if no file is shared, so that the totals are exact. None if there are too many to tell."""
    [(collections, filled, files)] = await tx.rows(SQL.size, container, MOST_READ + 1)
    if collections > MOST_READ or (filled > 1 and files > MOST_READ):
        return None
    return [Alike(*row) for row in await tx.rows(SQL.alike, container)] if filled > 1 else []
