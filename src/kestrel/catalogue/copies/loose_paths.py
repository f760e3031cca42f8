"""Paths that Kestrel does not want, and that a token or a request in flight may still write, or that may be hidden.

Invariant: such a path stays on record until it has been seen empty after its last token ended. It takes no room, and
holds up neither its file's end nor a drain.
"""

from collections.abc import Iterable
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.files.transitions import COPY_TOKEN_LIFE, SENT_WITHIN, STRAGGLING
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.files import File, Replica
from kestrel.model.settings import UPLOAD_WINDOW

SQL = statements_beside(__file__)

UNFOUND_FOR = timedelta(days=365)


class Loose(NamedTuple):
    store: int
    path: str
    seen_at: datetime  # When its look began.


def watch(tx: Tx, store: int, path: str, token_end: datetime, first_look: datetime | None = None) -> None:
    until = token_end + trust_in(tx.grid.stores[store]).token_overrun
    tx.defer(SQL.watch, [(store, path, first_look or until, until)])


def watch_copy(tx: Tx, file: File, attempt: Replica) -> None:
    """For a copy that was given up. Its store may still be waiting for the source, or for the request itself."""
    token_end = file.seen_at + SENT_WITHIN + COPY_TOKEN_LIFE
    watch(tx, attempt.store, file.path(attempt), token_end, file.seen_at + 2 * STRAGGLING)


def watch_forgotten(tx: Tx, file: File, replica: Replica, at_least: timedelta) -> None:
    """Only a path that Kestrel wrote and then listed is known to have no writer left."""
    if not replica.verified_at and not file.was_adopted(replica):
        life = tx.grid[UPLOAD_WINDOW] if replica.signed else SENT_WITHIN + COPY_TOKEN_LIFE
        watch(tx, replica.store, file.path(replica), file.seen_at + max(life, at_least))


def watch_unfound(tx: Tx, file: File, replica: Replica, patience: timedelta) -> None:
    """Its bytes were never seen to go, and may lie on a data server that is away. A site's path is the audit's."""
    if not file.was_adopted(replica):
        watch(tx, replica.store, file.path(replica), file.seen_at + patience + UNFOUND_FOR, file.seen_at + patience)


def spare(tx: Tx, store: int, path: str) -> None:
    """For one whose bytes are to stay after all."""
    tx.defer(SQL.spare, [(store, path)])


async def take(tx: Tx, most: int) -> list[Loose]:
    return [Loose(*row) for row in await tx.rows(SQL.take, most)]


async def end(tx: Tx, empty: Iterable[Loose]) -> None:
    """Forgets those that nobody could write any more when their look began."""
    await tx.for_all(SQL.end, list(empty))
