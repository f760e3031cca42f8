"""Finds out whether a commit took effect, when its connection was lost before the answer.

Each commit of a connection writes its number into that connection's row. Whoever is in doubt closes the row, at
whichever server is the primary by then. That waits for a commit that is under way, and makes one that has yet to arrive
fail. So the number in it is final. A transaction's id would not do, since a new primary gives the lost ones out again.
"""

from typing import NamedTuple
from uuid import UUID, uuid4
from weakref import WeakKeyDictionary

import asyncpg

from kestrel.catalogue.db.fences import FENCE

PREPARED = """PREPARE note_commit (uuid, bigint) AS
    INSERT INTO last_commits AS c (session, number, at) VALUES ($1, $2, catalogue_clock())
    ON CONFLICT (session) DO UPDATE SET number = CASE WHEN NOT c.closed THEN excluded.number END, at = excluded.at"""
_CLOSE = f"""INSERT INTO last_commits (session, number, closed) VALUES ($1, 0, true)
    ON CONFLICT (session) DO UPDATE SET closed = true RETURNING number, ({FENCE})"""
FORGET = "DELETE FROM last_commits WHERE at < catalogue_now() - interval '1 day'"


class Commit(NamedTuple):
    session: UUID
    number: int

    @property
    def statement(self) -> str:
        """It shares a message with COMMIT, or in a branch of a crossing with BEGIN."""
        return f"EXECUTE note_commit('{self.session}', {self.number:d})"


_latest: WeakKeyDictionary[asyncpg.Connection, Commit] = WeakKeyDictionary()


def next_of(connection: asyncpg.Connection) -> Commit:
    session, number = _latest.get(connection) or (uuid4(), 0)
    _latest[connection] = commit = Commit(session, number + 1)
    return commit


async def took_effect(connection: asyncpg.Connection, commit: Commit) -> bool:
    return bool(await connection.fetchval(_CLOSE, commit.session) == commit.number)
