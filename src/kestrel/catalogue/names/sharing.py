"""Counts a container's files once each. Its totals count a file once for each of its datasets that has it."""

from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts

SQL = statements_beside(__file__)

MOST_READ = 200_000  # Files, and collections. Of a larger container only the totals are known.


class Alike(NamedTuple):
    datasets: list[int]
    holders: list[int]
    files: int
    bytes: int


async def files_beneath(tx: Tx, container: int, *, in_all_parts: bool = False) -> list[Alike] | None:
    """Nothing if no file is shared, so that the totals are exact. None if there are too many to tell."""
    cells = await parts.of(tx, container) if in_all_parts else [tx]
    sizes = [(await part.rows(SQL.size, container, MOST_READ + 1))[0] for part in cells]
    collections, filled, files = map(sum, zip(*sizes, strict=True))
    if collections > MOST_READ or (filled > 1 and files > MOST_READ):
        return None
    if filled <= 1:
        return []
    groups = [Alike(*row) for part in cells for row in await part.rows(SQL.alike, container, len(cells) > 1)]
    return groups if any(len(group.datasets) > 1 for group in groups) else []
