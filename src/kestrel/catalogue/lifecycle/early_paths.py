"""What Rucio's client has written, or may write, and is not registered. See journal/writes-are-sources.md.

`--register-after-upload` writes a file before it gives its size or checksum. `--no-register` makes the same calls, or
those of a plain upload, and has then reported success.
Invariant: such bytes go only once a saved file has the same, on their writer's word, or by the audit.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from datetime import datetime, timedelta
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.copies import files, loose_paths
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import claims, dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import quotas
from kestrel.decisions.files.transitions import client_incarnation
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.decisions.uploads import uploading
from kestrel.model.attempts import Attempt
from kestrel.model.errors import InsufficientAccountLimit, ReplicaNotFound
from kestrel.model.files import File, Replica
from kestrel.model.names import Did, check_file_name, incarnation_of, new_path
from kestrel.model.settings import UPLOAD_WINDOW
from kestrel.model.stores import Store
from kestrel.model.units import format_size

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)  # From the audit.
HOW_TO_SEE = "kestrel unregistered list"

Key = tuple[int, int]  # The id and the incarnation in a path.


class Unregistered(NamedTuple):
    """A row of the table."""

    scope: str
    name: str
    store: int
    file: int
    incarnation: int
    signed: bool
    expires_at: datetime
    server: str
    account: int | None
    due: datetime | None
    bytes: int
    left_at: str | None
    compared: int | None
    equal: bool

    @property
    def key(self) -> Key:
        return self.file, self.incarnation

    @property
    def did(self) -> Did:
        return Did(self.scope, self.name)

    @property
    def path(self) -> str:
        return self.left_at or new_path(self.scope, self.name, *self.key)


async def _found(tx: Tx, statement: str, *arguments: object) -> list[Unregistered]:
    return [Unregistered(*row) for row in await tx.rows(statement, *arguments)]


async def require_room(tx: Tx, account: int, store: Store, *, paid: int | None = None) -> None:
    """For one more write. If that is `paid` for already, it is refused only if what lies there passes the quota."""
    more = 1 if paid is None else -paid
    try:
        await _require_room(tx, account, store, dict(map(tuple, await tx.rows(SQL.written, account))), more)
    except InsufficientAccountLimit:
        if not await tx.value(SQL.any_elsewhere, account):
            raise
        by_store = Counter[int]()  # What was heard of other cells may have been deleted since.
        for cell in sorted(tx.grid.cells):
            by_store.update(dict(map(tuple, await (await tx.at(cell)).rows(SQL.written_here, account))))
        await _require_room(tx, account, store, by_store, more)


async def _require_room(tx: Tx, account: int, store: Store, by_store: Mapping[int, int], more: int) -> None:
    if (at_most := sum(by_store.values()) + more) <= 0:
        return
    budget = (await quotas.budgets_for(tx, {(account, store.id): at_most}))[account]
    under = [(limit.under(by_store), limit.left) for limit in budget.covering(store.id)]
    for written, left in under or [(by_store.get(store.id, 0), 0)]:
        if written + more > max(0, left):
            refusal = budget.refusal(store, written + more)
            why = f" That counts {format_size(written)} that it has written and not registered: {HOW_TO_SEE}"
            raise InsufficientAccountLimit(refusal.message + why * bool(written), **refusal.details)


async def exchange_sums(db: Database) -> None:
    """The steward's step. Cells hear of each other's writes through cell 0, so that no write has to ask them."""
    if not (cell := db.grid.cell):
        return
    for teller, hearer in (cell, 0), (0, cell):
        sums = await db.cell(teller).read(partial(_sums_for, hearer))
        await db.cell(hearer).peek(partial(_hear, teller, sums))


async def _sums_for(cell: int, tx: Tx) -> list[list[int]]:
    rows = await tx.rows(SQL.known_apart_from, cell)
    return [[row[column] for row in rows] for column in range(3)]


async def _hear(cell: int, sums: list[list[int]], tx: Tx) -> None:
    await tx.execute(SQL.hear, cell, *sums)


async def reserve(tx: Tx, did: Did, store: Store, author: Author) -> str:
    """A new path each time, since the client cannot write where an earlier try has left bytes."""
    check_file_name(did.name)
    dids.check_scope(await dids.scope_owners(tx, [did.scope]), did.scope, author)
    await require_room(tx, author.account, store)
    incarnation = client_incarnation(did.name, tx.grid.mixed)
    await claims.require(tx, [did])
    return new_path(*did, await tx.value(SQL.reserve, *did, store.id, incarnation, KEPT), incarnation)


async def vouch(
    tx: Tx, store: Store, path: str, author: Author, *, writing: bool, server: str = ""
) -> tuple[datetime, str]:
    """Raises unless this path was reserved and the author may use it. Returns until when, and its one data server."""
    key = incarnation_of(path)
    found = await _found(tx, SQL.find, *key, store.id, writing, server, author.account) if key else []
    if not found or path != (one := found[0]).path:
        raise ReplicaNotFound(f"Kestrel signs only URLs that it gave out, and this is not one at {store.name}.")
    dids.check_scope(await dids.scope_owners(tx, [one.scope]), one.scope, author)
    token_end = await tx.now() + tx.grid[UPLOAD_WINDOW]
    return min(token_end, one.expires_at) if writing else token_end, one.server


def leave(tx: Tx, file: File, upload: Replica, first_look: datetime | None = None) -> None:
    """For an upload that has failed or been replaced. Each path at which its bytes may lie or land stays on record."""
    kept, token_end = uploading.kept_paths(file, upload), uploading.deadline(file, upload)
    for one in kept:
        keep(tx, file, one, uploading.record_of(upload), token_end)
    if not kept and not uploading.record_of(upload).source:
        loose_paths.watch(tx, upload.store, file.path(upload), token_end, first_look)
    for final in uploading.unrecorded(file, upload):
        if final not in kept:
            loose_paths.watch_copy(tx, file, final)


def keep(tx: Tx, file: File, at: Replica, attempt: Attempt, token_end: datetime) -> None:
    """Puts one of that attempt's paths on record. At S3, its server names the write at only one of them."""
    path, until = file.path(at), max(token_end, file.seen_at + KEPT)
    server = "" if is_s3(tx.grid.stores[at.store]) and not attempt.server.startswith(path) else attempt.server
    loose_paths.spare(tx, at.store, path)
    tx.defer(
        SQL.keep, [(*file.did, at.store, file.id, attempt.client, file.owner, until, server, at.incarnation, path)]
    )


async def take_back(tx: Tx, file: File, upload: Replica) -> None:
    """For an upload that was left, and is open again."""
    await tx.execute(SQL.take_back, file.id, [one.incarnation for one in uploading.kept_paths(file, upload)])


async def of_name(tx: Tx, did: Did, store: int) -> list[Unregistered]:
    """Those that may have bytes, the latest first."""
    return await _found(tx, SQL.of_name, *did, store)


async def written_among(tx: Tx, names: Iterable[Did], store: int) -> dict[Did, bool]:
    """The names for which `of_name` has any."""
    return {Did(*row): True for row in await tx.for_all(SQL.written_among, [(*name, store) for name in names])}


async def shield(tx: Tx, source: Unregistered) -> None:
    """From the audit, while it is copied."""
    await tx.execute(SQL.shield, *source.key, KEPT)


async def unshield(tx: Tx, spent: Iterable[Unregistered]) -> None:
    """So that their paths can be claimed for deletion."""
    await tx.for_all(SQL.unshield, sorted(one.key for one in spent))


def note_compared(tx: Tx, path: str, file: int, *, equal: bool) -> None:
    if key := incarnation_of(path):
        tx.defer(SQL.note_compared, [(*key, file, equal)])


async def namesakes(tx: Tx, written: Collection[Unregistered]) -> dict[Did, File]:
    """The files that have their names now."""
    names = {one.did for one in written}
    ids = [row[0] for row in await tx.for_all(SQL.namesakes, names)]
    return {file.did: file for file in (await files.look(tx, ids)).values()}


async def take_due(tx: Tx, most: int) -> list[Unregistered]:
    """Those that were never signed for writing are forgotten after their day."""
    due = await _found(tx, SQL.take_due, most, KEPT)
    await tx.for_all(SQL.forget, [(*one.key, one.due) for one in due if not one.signed])
    return [one for one in due if one.signed]


async def note_sizes(tx: Tx, sizes: Mapping[Unregistered, int | None]) -> None:
    """One that shows no bytes after its day is forgotten. Whatever turns up there later is the audit's."""
    await tx.for_all(SQL.note_sizes, sorted((*one.key, size or 0) for one, size in sizes.items()))
    await tx.for_all(SQL.forget, [(*one.key, one.due) for one, size in sizes.items() if not size])


async def page(tx: Tx, account: int, after: Key, size: int) -> list[Unregistered]:
    """Those at which bytes have been seen."""
    return await _found(tx, SQL.page, account, *after, size)


async def give_up(tx: Tx, keys: Iterable[Key], account: int | None = None) -> list[Unregistered]:
    """Has their bytes deleted. With an account, only its own."""
    gone = [Unregistered(*row) for row in await tx.for_all(SQL.give_up, sorted((*key, account) for key in keys))]
    now = await tx.now()
    for one in gone:
        loose_paths.watch(tx, one.store, one.path, now + tx.grid[UPLOAD_WINDOW], first_look=now)
    return gone
