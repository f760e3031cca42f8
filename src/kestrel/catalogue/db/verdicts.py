"""Finishes the crossings whose process did not.

A crossing has happened if and only if its leader has committed its verdict. That row is written before any other cell
prepares, so whoever tries to write the same one waits for the leader's transaction, and then knows the outcome.
This needs nothing but connections, so it also runs before a migration.
"""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.fences import FENCE, require_replicated

# Lends a connection to a cell's primary, outside any transaction.
Reach = Callable[[int], AbstractAsyncContextManager[asyncpg.Connection]]

WRITE = "INSERT INTO verdicts VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING true"
FORGET = "DELETE FROM verdicts WHERE id = $1 AND set_config('synchronous_commit', 'off', true) IS NOT NULL"
_PREPARED = "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND gid LIKE 'kestrel %'"


class Branch(NamedTuple):
    """What one cell has prepared for a crossing."""

    verdict: UUID
    leader: int
    cell: int
    among: int  # How many branches the crossing has.

    def __str__(self) -> str:
        return f"kestrel {self.verdict} {self.leader:d} {self.cell:d} {self.among:d}"


class Verdict(NamedTuple):
    id: UUID
    leader: int
    cells: tuple[int, ...]


async def prepared(connection: asyncpg.Connection) -> set[Branch]:
    words = (gid.split() for (gid,) in await connection.fetch(_PREPARED))
    return {Branch(UUID(verdict), *map(int, numbers)) for _, verdict, *numbers in words}


async def unfinished(connection: asyncpg.Connection, subjects: list[int] | None = None) -> set[Verdict]:
    """This cell's, or those of them that changed any of these collections."""
    rows = await connection.fetch(
        "SELECT v.id, this_cell.id, cells FROM verdicts v, this_cell WHERE coalesce(subjects && $1, true)", subjects
    )
    return {Verdict(id_, leader, tuple(cells)) for id_, leader, cells in rows}


async def settle(reach: Reach, branch: Branch) -> None:
    """Raises LockNotAvailableError while the leader's transaction goes on."""
    async with reach(branch.leader) as leader:
        await leader.execute("BEGIN; SET LOCAL lock_timeout = '2s'")
        void = await leader.fetchval(WRITE, branch.verdict, [], [])
        await leader.execute(f"ROLLBACK; {FENCE}")
        require_replicated(leader)
    async with reach(branch.cell) as connection:
        await conclude(connection, branch, commit=not void)


async def finish(reach: Reach, verdict: Verdict) -> None:
    """Commits it in each of its cells, and only then forgets it."""
    async with reach(verdict.leader) as leader:
        stands = await leader.fetchval("SELECT true FROM verdicts WHERE id = $1", verdict.id)
        await leader.execute(FENCE)  # It may have been listed by a server whose standby lacked it.
        require_replicated(leader)
    if not stands:
        return
    for cell in verdict.cells:
        async with reach(cell) as connection:
            await conclude(connection, Branch(verdict.id, verdict.leader, cell, len(verdict.cells)), commit=True)
    async with reach(verdict.leader) as leader:
        await leader.execute(FORGET, verdict.id)


async def conclude(connection: asyncpg.Connection, branch: Branch, *, commit: bool) -> None:
    """Returns once no server that may lead this cell has the branch prepared."""
    while True:
        try:
            await connection.execute(f"{'COMMIT' if commit else 'ROLLBACK'} PREPARED '{branch}'")
        except asyncpg.ObjectNotInPrerequisiteStateError:  # Another is at it, and waits for the standby.
            await asyncio.sleep(0.02)
            continue
        except asyncpg.UndefinedObjectError:  # Another has done it, or this server is deposed.
            await connection.execute(FENCE)
        return require_replicated(connection)
