"""Paths for `rucio upload --register-after-upload`, which writes a file before it gives its size or checksum.

Each is recorded before any byte moves, and becomes an ordinary upload when the file is registered.
Invariant: until a registration is asked for, only the audit deletes there. `--no-register` makes the same calls, and
has then reported success.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import replace
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.copies import loose_paths
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import signed_uploads, uploads
from kestrel.catalogue.lifecycle.uploads import Early, Opening, Upload
from kestrel.catalogue.names import claims, dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import quotas
from kestrel.decisions.transitions import client_incarnation
from kestrel.model.errors import KestrelError, ReplicaNotFound
from kestrel.model.names import Did, incarnation_of, new_path
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)
MOST_TAKEN = 10  # Earlier tries at one file.
MOST_COMPARED = 1000  # Likewise, before a registration. That ends at the first one which may be right.


class Unregistered(NamedTuple):
    scope: str
    name: str
    file: int
    incarnation: int
    store: int
    account: int
    server: str

    @property
    def path(self) -> str:
        return new_path(self.scope, self.name, self.file, self.incarnation)


async def _written(tx: Tx, accounts: Collection[int]) -> Counter[tuple[int, int]]:
    """The bytes that have been seen, by account and store."""
    return Counter({(account, store): size for account, store, size in await tx.rows(SQL.written, list(accounts))})


async def take_due(tx: Tx, most: int) -> list[Unregistered]:
    return [Unregistered(*row) for row in await tx.rows(SQL.take_due, most, KEPT)]


async def note_sizes(tx: Tx, sizes: Mapping[Unregistered, int]) -> None:
    await tx.for_all(SQL.note_sizes, [(one.file, one.incarnation, size) for one, size in sizes.items()])


async def of_new_name(tx: Tx, did: Did, store: int) -> list[Unregistered]:
    """The latest first. None if the name exists, since a registration may then be about other paths."""
    return [Unregistered(*row) for row in await tx.rows(SQL.of_new_name, *did, store, MOST_COMPARED)]


async def give_up(tx: Tx, upload: Upload, *, at_once: bool = True) -> None:
    """Has the bytes deleted that an account wrote for a file whose registration it is refused.

    Unless that is `at_once`, they go after a day, and the registration can be repeated meanwhile.
    """
    store, now = tx.grid.store_named(upload.store).id, await tx.now()
    written = await tx.rows(SQL.give_up if at_once else SQL.of_writer, *upload.did, store, upload.author.account)
    for file, incarnation in written:
        path = new_path(*upload.did, file, incarnation)
        loose_paths.watch(tx, store, path, now + KEPT, first_look=now if at_once else None)


async def reserve(tx: Tx, did: Did, store: Store, author: Author) -> str:
    """A new path each time, since the client cannot write where an earlier try has left bytes."""
    dids.check_scope(await dids.scope_owners(tx, [did.scope]), did.scope, author)
    written = (await _written(tx, [author.account]))[author.account, store.id]
    budget = (await quotas.budgets_for(tx, {(author.account, store.id): written + 1}))[author.account]
    if budget.room(store.id) <= written:
        raise budget.refusal(store, written + 1)
    await tx.execute(SQL.forget_expired)
    incarnation = client_incarnation()
    await claims.require(tx, [did])
    return new_path(*did, await tx.value(SQL.reserve, *did, store.id, incarnation, KEPT), incarnation)


async def vouch(
    tx: Tx, store: Store, path: str, author: Author, *, writing: bool, server: str = ""
) -> tuple[datetime, str]:
    """Raises unless this path was reserved and the author may use it. Returns until when, and its one data server."""
    ids = incarnation_of(path)
    row = await tx.row(SQL.find, *ids, store.id, writing, server, author.account) if ids else None
    if not (ids and row and path == new_path(row["scope"], row["name"], *ids)):
        raise ReplicaNotFound(f"Kestrel signs only URLs that it gave out, and this is not one at {store.name}.")
    dids.check_scope(await dids.scope_owners(tx, [row["scope"]]), row["scope"], author)
    return row["expires_at"], row["server"]


async def start(tx: Tx, upload: Upload) -> list[Opening | KestrelError]:
    """Opens an upload at each path that was signed for this file, the latest first."""
    store, now = tx.grid.store_named(upload.store).id, await tx.now()
    taken = await tx.rows(SQL.take, *upload.did, store, MOST_TAKEN)
    for file, incarnation, _ in taken:
        loose_paths.watch(tx, store, new_path(*upload.did, file, incarnation), now + KEPT)
    opened = await uploads.start(tx, [replace(upload, early=Early(*row)) for row in taken])
    for attempt in opened:
        if isinstance(attempt, Opening) and attempt.is_to_be_written:
            await signed_uploads.note(tx, attempt.file, attempt.replica, upload.author.account)
    return opened
