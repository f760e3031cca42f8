"""Goes through all the files of some datasets, for work that is too long for one transaction."""

from collections.abc import AsyncIterator, Iterable
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx

# The datasets come sorted, and only the first has been begun.
PAGE = """SELECT dataset, file FROM unnest($1::bigint[]) WITH ORDINALITY given (dataset, n),
        page_of_members(given.dataset, CASE n WHEN 1 THEN $2::bigint ELSE 0 END + 1, $3) member
    ORDER BY n, file LIMIT $3"""


async def pages(db: Database, datasets: Iterable[int], size: int) -> AsyncIterator[list[int]]:
    """A file that is in several of them comes once for each."""
    async for rows in pairs(db, datasets, size):
        yield [file for _, file in rows]


async def pairs(db: Database, datasets: Iterable[int], size: int) -> AsyncIterator[list[tuple[int, int]]]:
    """Of a dataset and a file, in that order."""
    ids = sorted(datasets)
    for start in range(0, len(ids), size):
        left, after = ids[start : start + size], 0
        while rows := await db.read(partial(_page, datasets=left, after=after, size=size)):
            yield rows
            last, after = rows[-1]
            left = left[left.index(last) :]


async def _page(tx: Tx, datasets: list[int], after: int, size: int) -> list[tuple[int, int]]:
    return [(dataset, file) for dataset, file in await tx.rows(PAGE, datasets, after, size)]
