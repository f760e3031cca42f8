"""Every backfill that a migration may have asked for with `fill_later`. None may go while its migration is there."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.filling import early_writes
from kestrel.catalogue.names import metadata_blocks, sizes
from kestrel.catalogue.policy import recounting, rule_search


class Backfill(NamedTuple):
    """`work(tx, after, last)` converts the rows with `after < key <= last`. Its new place commits with it."""

    key: str  # A column of whole numbers from 0 up, with which an index of the table begins.
    work: Callable[[Tx, int, int], Awaitable[object]]
    rows: int = 2000  # In a transaction. Those that share the last key come on top.


ALL = {
    "unregistered writes to keep": Backfill("file", early_writes.keep),
    "charges for waiting copies": Backfill("file", recounting.queue_uncounted),
    "packing metadata": Backfill("did", metadata_blocks.pack_between, rows=8000),
    "packing the records of imports": Backfill("did", metadata_blocks.pack_between, rows=1000),
    sizes.FILL: Backfill("id", sizes.note_between),
    rule_search.SCOPES: Backfill("id", rule_search.note_scopes, rows=10_000),
}
