"""The dataset in whose folder a file is written to tape. See journal/tape-folders.md."""

from collections.abc import Collection

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import File
from kestrel.model.names import dataset_folder

SQL = statements_beside(__file__)

Folders = dict[tuple[int | None, int], str]  # By rule and file.


async def for_copies(tx: Tx, copies: Collection[tuple[int | None, File]]) -> Folders:
    """For each rule and file: that of its oldest dataset beneath the rule, or else of its oldest, if it has any."""
    pairs = {(rule, dataset) for rule, file in copies for dataset in file.datasets}
    ranked = {
        (rule, dataset): (not beneath, dataset, dataset_folder(name, dataset))
        for rule, dataset, name, beneath in await tx.for_all(SQL.datasets, pairs)
    }
    return {
        (rule, file.id): min(candidates)[2]
        for rule, file in copies
        if (candidates := [ranked[rule, dataset] for dataset in file.datasets if (rule, dataset) in ranked])
    }
