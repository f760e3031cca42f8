"""The dataset in whose folder a file is written to tape. See journal/tape-folders.md."""

from collections.abc import Collection
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.files import File, Replica
from kestrel.model.names import dataset_folder

SQL = statements_beside(__file__)

Folders = dict[tuple[int | None, int], str]  # By rule and file.


class Thinned(NamedTuple):
    store: int
    path: str
    since: datetime
    seen_at: datetime


class Dataset(NamedTuple):
    id: int
    scope: str
    name: str
    beneath: bool  # The rule is on it, or above it.


async def all_datasets(tx: Tx, copies: Collection[tuple[int | None, File]]) -> dict[tuple[int | None, int], Dataset]:
    """Those of the files, by rule and dataset."""
    pairs = {(rule, dataset) for rule, file in copies for dataset in file.datasets}
    return {(rule, row[0]): Dataset(*row) for rule, *row in await tx.for_all(SQL.datasets, pairs)}


async def datasets_of(tx: Tx, copies: Collection[tuple[int | None, File]]) -> dict[tuple[int | None, int], Dataset]:
    """By rule and file: its oldest dataset beneath the rule, or else its oldest, if it has any."""
    known = await all_datasets(tx, copies)
    return {
        (rule, file.id): min(candidates, key=lambda one: (not one.beneath, one.id))
        for rule, file in copies
        if (candidates := [known[rule, dataset] for dataset in file.datasets if (rule, dataset) in known])
    }


async def for_copies(tx: Tx, copies: Collection[tuple[int | None, File]]) -> Folders:
    return {key: dataset_folder(one.name, one.id) for key, one in (await datasets_of(tx, copies)).items()}


async def totals(tx: Tx, datasets: Collection[int]) -> dict[int, tuple[int, int]]:
    """The files and bytes that this cell has of each."""
    return {dataset: (files, size) for dataset, files, size in await tx.rows(SQL.totals, list(datasets))}


def note_deleted(tx: Tx, file: File, replica: Replica) -> None:
    store = tx.grid.stores[replica.store]
    if store.tape and trust_in(store).spares_full_folders and file.folder_of(replica):
        tx.defer(SQL.note_thinned, [(store.id, file.path(replica).rpartition("/")[0])])


async def take_thinned(tx: Tx, most: int) -> list[Thinned]:
    return [Thinned(*row) for row in await tx.rows(SQL.take_thinned, most)]


async def forget_thinned(tx: Tx, folders: Collection[Thinned]) -> None:
    """But not those that have lost another file since they were taken."""
    await tx.for_all(SQL.forget_thinned, [folder[:3] for folder in folders])
