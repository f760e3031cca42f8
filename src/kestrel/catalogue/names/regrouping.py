"""Keeps readers of totals apart from crossings that change members, whose cells commit one after the other.

Each side shares a gate of its own, and then sees that nobody has the other's. So readers hold up no reader, and changes
no change. A reader never queues, so a stranded branch stops only the readers above it. See journal/whole-answers.md.
"""

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx, side_by_side

SQL = statements_beside(__file__)


def note(tx: Tx, collections: set[int]) -> None:
    """This work changes their members."""
    if tx.crossing:
        tx.crossing.regrouped |= collections


async def await_readers(tx: Tx) -> None:
    """Once the work has reached all its cells. Until it commits, no reader begins above what it has changed."""
    assert tx.crossing
    if len(members := tx.crossing.members) > 1 and (ids := list(tx.crossing.regrouped)):
        await side_by_side(_await_readers(member, ids) for member in members)


async def _await_readers(tx: Tx, ids: list[int]) -> None:
    await tx.lock(Gate.REGROUPING, ids, shared=True)
    # Going back to the savepoint gives the readers' gates up again.
    passing = SQL.pass_above.replace("$1", f"{Gate.TOTALLING:d}").replace("$2", f"'{array_text(ids)}'")
    await tx.connection.execute(f"SAVEPOINT passing; {passing}; ROLLBACK TO passing; RELEASE passing")


async def keep_out(part: Tx, ids: list[int]) -> None:
    """Until this transaction ends, no crossing that changes members beneath these is half committed here."""
    if not await part.value(SQL.try_share, Gate.TOTALLING, ids) or await part.value(SQL.taken, Gate.REGROUPING, ids):
        raise Retry("a change to the collection's members is being committed")
