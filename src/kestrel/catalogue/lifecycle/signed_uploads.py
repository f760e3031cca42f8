"""What Rucio's client has been allowed to write, by which a repeat of an interrupted upload is told.

That client skips a file that it finds at its URL, and then never attaches it.
"""

from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import windows
from kestrel.model.files import DidState, File, Replica

SQL = statements_beside(__file__)

KEPT = timedelta(days=1)


class Signed(NamedTuple):
    incarnation: int
    account: int
    datasets: list[int]  # The file's at that moment.


async def note(tx: Tx, file: File, replica: Replica, account: int) -> None:
    await tx.execute(SQL.forget_expired)
    await tx.execute(SQL.note, file.id, replica.incarnation, replica.store, account, list(file.datasets), KEPT)
    if file.state is DidState.REGISTERED:  # As for any upload of a known file. Its claim will hold the file.
        windows.note_wanted(tx, [file.id])
        windows.note_release(tx, [file.id])


async def at(tx: Tx, file: int, store: int) -> list[Signed]:
    return [Signed(*row) for row in await tx.rows(SQL.at, file, store)]
