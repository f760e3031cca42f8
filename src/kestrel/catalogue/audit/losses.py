"""The record of replicas that went missing or bad, and of what became of their files."""

from collections.abc import Iterable

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.audit import LossOutcome
from kestrel.model.files import File

SQL = statements_beside(__file__)

PAGE = 5000


async def note(tx: Tx, condemned: Iterable[tuple[File, int, str]]) -> None:
    """Each is a file as it is afterwards, a store, and what was wrong there."""
    rows = [
        (file.id, file.bytes, file.adler32, store, LossOutcome.LOST if file.lost else LossOutcome.REPAIRING, fault)
        for file, store, fault in condemned
    ]
    await tx.for_all(SQL.note, rows)


async def follow_up(tx: Tx, after: int) -> int | None:
    """Updates the outcomes of a page of open losses. Returns the last file looked at, or None at the end."""
    last: int | None = await tx.value(SQL.end_of_page, after, PAGE)
    if last is not None:
        await tx.execute(SQL.follow_up, after, last)
    return last
