"""Paths for `rucio upload --register-after-upload`, which writes a file before it gives its size or checksum.

Each is recorded before any byte moves, and becomes an ordinary upload when the file is registered. Bytes that are
never registered go when the record ends, as those at any loose path.
"""

from dataclasses import replace
from datetime import datetime, timedelta

from kestrel.catalogue.copies import loose_paths
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import signed_uploads, uploads
from kestrel.catalogue.lifecycle.uploads import Attempt, Upload
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import quotas
from kestrel.decisions.transitions import client_incarnation
from kestrel.model.errors import KestrelError, ReplicaNotFound
from kestrel.model.names import Did, incarnation_of, replica_path
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)
MOST_TAKEN = 10  # Earlier tries at one file.


async def reserve(tx: Tx, did: Did, store: Store, author: Author) -> str:
    """A new path each time, since the client cannot write where an earlier try has left bytes."""
    dids.check_scope(await dids.scope_owners(tx, [did.scope]), did.scope, author)
    budget = (await quotas.budgets(tx, [author.account], with_held=True))[author.account]
    if budget.room(store.id) <= 0:
        raise budget.refusal(store, 1)
    await tx.execute(SQL.forget_expired)
    incarnation = client_incarnation()
    return replica_path(*did, await tx.value(SQL.reserve, *did, store.id, incarnation, KEPT), incarnation)


async def vouch(tx: Tx, store: Store, path: str, author: Author, *, writing: bool) -> datetime:
    """Raises unless this path was reserved and the author may use it. Returns until when."""
    ids = incarnation_of(path)
    row = await tx.row(SQL.find, *ids, store.id, writing) if ids else None
    if not (ids and row and path == replica_path(row["scope"], row["name"], *ids)):
        raise ReplicaNotFound(f"Kestrel signs only URLs that it gave out, and this is not one at {store.name}.")
    dids.check_scope(await dids.scope_owners(tx, [row["scope"]]), row["scope"], author)
    until: datetime = row["expires_at"]
    if writing:
        loose_paths.watch(tx, store.id, path, until)
    return until


async def start(tx: Tx, upload: Upload) -> list[Attempt | KestrelError]:
    """Opens an upload at each path that was signed for this file, the latest first."""
    taken = await tx.rows(SQL.take, *upload.did, tx.grid.store_named(upload.store).id, MOST_TAKEN)
    opened = await uploads.start(tx, [replace(upload, early=(file, incarnation)) for file, incarnation in taken])
    for attempt in opened:
        if isinstance(attempt, Attempt) and attempt.is_to_be_written:
            await signed_uploads.note(tx, attempt.file, attempt.replica, upload.author.account)
    return opened
