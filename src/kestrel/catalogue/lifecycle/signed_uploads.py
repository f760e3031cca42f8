"""What Rucio's client has been allowed to write, by which a repeat of an interrupted upload is told.

That client skips a file that it finds at its URL, and then never attaches it.
"""

from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.policy import windows
from kestrel.model.files import DISCARDED, DidState, File, Replica

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)
LISTING_KEPT = timedelta(seconds=5)  # Until the client's next call.


class Signed(NamedTuple):
    incarnation: int
    account: int
    datasets: list[int]  # The file's at that moment.
    at: datetime


async def note(tx: Tx, file: File, replica: Replica, account: int) -> None:
    await tx.execute(SQL.forget_expired)
    datasets, unlisted = list(file.datasets), not file.available
    await tx.execute(SQL.note, file.id, replica.incarnation, replica.store, account, datasets, KEPT, unlisted)
    if file.state is DidState.REGISTERED:  # As for any upload of a known file. Its claim will hold the file.
        windows.note_wanted(tx, [file.id])
        windows.note_release(tx, [file.id])


async def at(tx: Tx, file: int, store: int) -> list[Signed]:
    return [Signed(*row) for row in await tx.rows(SQL.at, file, store, KEPT)]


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
