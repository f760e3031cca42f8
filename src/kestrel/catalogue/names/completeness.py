"""Which stores hold all of a dataset or container. It comes from totals that change with the replicas themselves."""

from collections import Counter
from typing import NamedTuple

import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts, sharing
from kestrel.model.grid import Grid

SQL = statements_beside(__file__)


class Holding(msgspec.Struct):
    store: str
    complete: bool  # Exact for a container too: it is complete where each of its datasets is.
    complete_datasets: int
    datasets: int  # Those that have files.
    files: int  # Available there. In a very large container, a file counts once for each of its datasets.
    bytes: int


class _Sums(NamedTuple):
    complete: Counter[tuple[int, int]]  # By store, and by dataset if that is spread. Under store 0, all with files.
    files: Counter[int]  # By store.
    bytes: Counter[int]


async def of(db: Database, collection: int) -> list[Holding]:
    """Complete stores come first."""
    sums, names = _Sums(Counter(), Counter(), Counter()), dict[int, str]()
    for grid, part in await parts.read_at_rest(db, [collection], _of_part):
        names |= {store: grid.stores[store].name for store in part.files}
        sums.complete.update(part.complete)
        sums.files.update(part.files)
        sums.bytes.update(part.bytes)
    complete = Counter[int]()
    for (store, spread), count in sums.complete.items():
        complete[store] += count == sums.complete[0, spread] if spread else count
    found = [
        Holding(name, complete[at] == complete[0], complete[at], complete[0], sums.files[at], sums.bytes[at])
        for at, name in names.items()
    ]
    return sorted(found, key=lambda one: (not one.complete, -one.files, -one.complete_datasets, one.store))


async def _of_part(tx: Tx, ids: list[int]) -> tuple[Grid, _Sums]:
    sums, datasets = _Sums(Counter(), Counter(), Counter()), 0
    for spread, store, count, files, size in await tx.rows(SQL.holdings, *ids, tx.grid.cell if tx.grid.cells else None):
        sums.complete[store, spread] = count
        if store:
            sums.files[store] += files
            sums.bytes[store] += size
        else:
            datasets += count
    if datasets > 1 and sums.files and (groups := await sharing.files_beneath(tx, ids[0])):
        for store in sums.files:
            there = [group for group in groups if store in group.holders]
            sums.files[store], sums.bytes[store] = sum(one.files for one in there), sum(one.bytes for one in there)
    return tx.grid, sums
