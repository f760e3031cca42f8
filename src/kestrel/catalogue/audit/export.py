"""Reads one store's replicas out of the catalogue.

An old snapshot would slow every queue, so they are read in short statements by file id.
"""

from datetime import datetime
from typing import BinaryIO

from kestrel.catalogue.copies import by_store
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

PAGE = 50_000  # Files.
COLUMNS = {
    "file": "BIGINT",
    "bytes": "BIGINT",
    "adler32": "BIGINT",
    "expected": "BOOLEAN",
    "scope": "VARCHAR",
    "name": "VARCHAR",
    "incarnation": "BIGINT",
    "path": "VARCHAR",  # Only if Kestrel did not choose it.
    "written": "DOUBLE",  # When it was verified, if Kestrel wrote it.
}


async def next_range(tx: Tx, store: int, start: int) -> range | None:
    """The file ids of the store's next page, from `start` on."""
    if start > by_store.LAST_ID:
        return None
    return range(start, await by_store.end_of_page(tx, store, start - 1, PAGE) + 1)


async def write_csv(tx: Tx, store: int, ids: range, verified_before: datetime, output: BinaryIO) -> None:
    """Appends COLUMNS for the replicas in every state. Those that a dump begun at that time must show are expected."""

    async def write(data: bytes) -> None:
        output.write(data)

    await tx.connection.copy_from_query(
        SQL.replicas.rstrip(";\n"), store, ids.start, ids.stop - 1, verified_before, output=write, format="csv"
    )
