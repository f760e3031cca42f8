"""What Rucio's client has been allowed to write, by which its claims are judged and its repeats are told.

That client skips a file that it finds at its URL, and then never attaches it.
"""

from dataclasses import replace
from datetime import timedelta
from operator import attrgetter

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.lifecycle import early_paths, uploads
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.catalogue.lifecycle.uploads import Opening, Source, Upload
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import windows
from kestrel.decisions.uploads import claiming, uploading
from kestrel.decisions.uploads.claiming import Outcome, Signed
from kestrel.decisions.uploads.uploading import deadline, record_of
from kestrel.model.errors import KestrelError
from kestrel.model.files import DISCARDED, DidState, File, Replica
from kestrel.model.names import Did

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)
LISTING_KEPT = timedelta(seconds=5)  # Until the client's next call.


async def note(tx: Tx, file: File, replica: Replica, account: int, writer: str | None = None) -> bool:
    """False if that path has been signed before."""
    await tx.execute(SQL.forget_expired)
    path = file.id, replica.incarnation, replica.store, str(file.did), deadline(file, replica)
    sealing = record_of(replica).final, record_of(replica).server
    new = await tx.value(SQL.note, *path, account, list(file.datasets), KEPT, not file.available, writer, *sealing)
    if file.state is DidState.REGISTERED:  # As for any upload of a known file. Its claim will hold the file.
        windows.note_wanted(tx, [file.id])
        windows.note_release(tx, [file.id])
    return bool(new)


async def note_write(tx: Tx, file: File, replica: Replica, account: int, writer: str) -> bool:
    """Like `note`, for a URL. No URL bounds what is written, and what fails its check stays."""
    await early_paths.require_room(tx, account, tx.grid.stores[replica.store], paid=file.bytes)
    return await note(tx, file, replica, account, writer)


async def start_from(tx: Tx, upload: Upload, written: Unregistered) -> Opening:
    """Opens an upload with that source, unless the store has the file, or one with a source is open there."""
    [opened] = await uploads.start(tx, [replace(upload, source=Source(written.path, written.server))])
    if isinstance(opened, KestrelError):
        raise opened
    if opened.replica.is_open and await note(tx, *opened, upload.author.account):
        tx.defer(SQL.note_answered, [(opened.file.id, opened.replica.incarnation)])  # No claim will follow.
        await early_paths.shield(tx, written)
    return opened


def note_outcome(tx: Tx, file: File, replica: Replica, outcome: Outcome) -> None:
    tx.defer(SQL.note_outcome, [(file.id, replica.incarnation, outcome)])


async def at(tx: Tx, did: Did, store: int, account: int | None = None) -> list[Signed]:
    """In the order of their signing. Some may be of an earlier file of that name."""
    found = (Signed(*row) for row in await tx.rows(SQL.at, str(did), store, KEPT))
    return sorted((one for one in found if account in (None, one.account)), key=attrgetter("at"))


async def replaced(tx: Tx, file: File, store: int, incarnation: int) -> Replica | None:
    """The attempt at that path, if a repeat took its place before it was checked."""
    row = await tx.row(SQL.unchecked, file.id, incarnation)
    return uploading.replaced(file, tx.grid.stores[store], incarnation, *row) if row else None


async def reopen(tx: Tx, id_: int, store: int, incarnation: int) -> File | None:
    """For a replaced attempt whose job has written it all the same. Its bytes lie there, so it asks for no room."""
    async with files.hold(tx, [id_]) as held:
        if (file := held.get(id_)) and (upload := await replaced(tx, file, store, incarnation)):
            file.forget(upload)  # The sweeper may have found it.
            file.replicas += (upload,)
            await early_paths.take_back(tx, file, upload)
    return file


async def answer(tx: Tx, did: Did, store: int, account: int, marks: list[str], saved: int | None = None) -> bool:
    """Ends a claim by name, which has failed unless it found a file `saved`. Returns whether it succeeds."""
    paths = claiming.of_claimant(await at(tx, did, store, account), marks)
    success = saved is not None and claiming.is_proven(paths, saved, marks)
    file = saved or next((entry.id for entry in (await dids.find_part(tx, [did])).values()), None)
    _note_answered(tx, claiming.answered_by(paths, file, success=success))
    return success


async def answer_stated(tx: Tx, did: Did, store: int, account: int) -> None:
    """Ends a claim that states its checksums, and is judged by those."""
    _note_answered(tx, (await at(tx, did, store, account))[-1:])


def _note_answered(tx: Tx, paths: list[Signed]) -> None:
    tx.defer(SQL.note_answered, [(one.file, one.incarnation) for one in paths])


async def unclaimed(tx: Tx, file: int, account: int) -> list[int]:
    """The stores at which the account may be writing the file."""
    return await tx.column(SQL.unclaimed, file, account)


async def may_be_for(tx: Tx, id_: int, account: int, dataset: int) -> bool:
    """Whether the account's last write of the file may have been an upload into that dataset, which has it now.

    It is the only one that the file has joined since, or it had the file while that had no listed copy.
    """
    latest, file = await tx.rows(SQL.latest, id_, account), (await files.look(tx, [id_])).get(id_)
    if not file or not latest or dataset not in file.datasets:
        return False
    [(before, unlisted)] = latest
    return (unlisted and dataset in before) or file.datasets.difference(before) == {dataset}


async def note_listing(tx: Tx, client: bytes) -> None:
    await tx.execute(SQL.note_listing, client, LISTING_KEPT)


async def has_listed(tx: Tx, client: bytes) -> bool:
    return bool(await tx.value(SQL.has_listed, client))


async def lacks_rule(tx: Tx, id_: int, account: int) -> bool:
    """Whether it is an upload of the account's that no lock has taken over, with no dataset or rule that would."""
    file = (await files.look(tx, [id_])).get(id_)
    if not file or file.owner != account or file.datasets or file.locks:
        return False
    uploaded = any(one.keep_until and one.state not in DISCARDED for one in file.replicas)
    # An upload calls an erasure off, which brings back the rules that it ended.
    return uploaded and not await tx.value(SQL.has_rule, id_) and not await orders.has_begun(tx, id_)
