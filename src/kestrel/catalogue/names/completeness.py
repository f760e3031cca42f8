"""Which stores hold all of a dataset or container. It comes from totals that change with the replicas themselves."""

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import sharing

SQL = statements_beside(__file__)


class Holding(msgspec.Struct):
    store: str
    complete: bool  # Exact for a container too: it is complete where each of its datasets is.
    complete_datasets: int
    datasets: int  # Those that have files.
    files: int  # Available there. In a very large container, a file counts once for each of its datasets.
    bytes: int


async def of(tx: Tx, collection: int) -> list[Holding]:
    """Complete stores come first."""
    found = [
        Holding(tx.grid.stores[store].name, complete == datasets, complete, datasets, files, size)
        for store, complete, datasets, files, size in await tx.rows(SQL.holdings, collection)
    ]
    if any(one.datasets > 1 for one in found) and (groups := await sharing.files_beneath(tx, collection)):
        for one in found:
            there = [group for group in groups if tx.grid.store_named(one.store).id in group.holders]
            one.files, one.bytes = sum(group.files for group in there), sum(group.bytes for group in there)
    return sorted(found, key=lambda one: (not one.complete, -one.files, -one.complete_datasets, one.store))
