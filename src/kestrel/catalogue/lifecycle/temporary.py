"""The record of a carousel's copies, by which each may be deleted without a second recall.

Invariant: a row names a copy only while nothing but the carousel's rule has relied on it. So the file ends as if it had
never been copied. `files.hold` drops the row at any other use.
"""

from collections.abc import Collection, Iterable
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.deletion import temporary
from kestrel.model.files import File, Replica, ReplicaState

SQL = statements_beside(__file__)


class Made(NamedTuple):
    file: File  # As the change leaves it.
    copy: Replica
    source: Replica
    began: datetime


async def declare(tx: Tx, rule: int, store: int, witnesses: Collection[tuple[int, int]]) -> None:
    """Each is a file and its incarnation on tape, which has just been seen to be out of the buffer."""
    await tx.for_all(SQL.declare, [(file, store, rule, witness) for file, witness in sorted(dict(witnesses).items())])


def note_made(tx: Tx, copies: Iterable[Made]) -> None:
    """For copies that have just passed their check, and whose files are held."""
    for file, copy, source, began in copies:
        if source.store in tx.grid.tapes and file.at(copy.store, ReplicaState.AVAILABLE):
            rules = {lock.rule for lock in file.locks if lock.store == copy.store}
            if len(rules) == 1:
                tx.defer(SQL.made, [(file.id, copy.store, *rules, source.incarnation, began, copy.incarnation)])


async def witnesses(tx: Tx, copies: list[tuple[int, int]]) -> list[int | None]:
    """For each file and incarnation: that on tape whose recall vouches for it, unless anything speaks against it."""
    rows = await tx.for_all(SQL.witnesses, set(copies))
    found = {(file, copy): one for file, copy, one, left_at, now in rows if temporary.is_recent(left_at, now, tx.grid)}
    return [found.get(copy) for copy in copies]


async def forget_old(tx: Tx) -> None:
    await tx.execute(SQL.forget_old, temporary.LONGEST)
