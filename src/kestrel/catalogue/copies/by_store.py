"""Finds a store's files, at a cost that grows with that store and not with the catalogue.

Writers only append to a log, so they never wait for each other. It is folded into bitmaps later, many transactions'
worth at once, and readers look at both. `journal/work-by-store.md` has the alternatives.
"""

from collections.abc import Collection

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.model.files import File

SQL = statements_beside(__file__)

LAST_ID = 2**63 - 1
FOLDED_AT_ONCE = 200  # Transactions.


def note(tx: Tx, before: File, file: File, ids: Collection[int]) -> None:
    """These files, which are held, have all changed as this one has."""
    if file.replicas is not before.replicas:
        old, new = {replica.store for replica in before.replicas}, {replica.store for replica in file.replicas}
        if old != new:
            tx.defer(SQL.note, [(store if store in new else -store, id_) for store in old ^ new for id_ in ids])


async def page(tx: Tx, store: int, after: int, most: int) -> list[int]:
    """The next files with a replica there in any state, and some that have just left. Only the last page is short."""
    return await tx.column(SQL.page, store, after, most)


async def end_of_page(tx: Tx, store: int, after: int, files: int) -> int:
    """The id up to which the store has about so many more files. For the last page it is LAST_ID."""
    last: int = await tx.value(SQL.end_of_page, store, after, files)
    return last


async def fold(db: Database) -> bool:
    """Returns whether there is more to do."""

    async def oldest(tx: Tx) -> bool:
        # One at a time, or a file's later change could be folded before its earlier one.
        alone = await tx.try_lock(Gate.STORE_FILES, 0)
        return alone and bool(await tx.value(SQL.fold, FOLDED_AT_ONCE) == FOLDED_AT_ONCE)

    return bool(await db.peek(lambda tx: tx.value(SQL.unfolded))) and await db.run(oldest)


async def some_files(tx: Tx, store: int, share: float) -> list[int]:
    """One block of the store's files, from that share of the way through their ids."""
    return await tx.column(SQL.some_files, store, share)
