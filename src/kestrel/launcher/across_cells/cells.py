"""Makes the groups of a plan the cells of one catalogue. Each step may be repeated."""

import asyncio
import time
from collections.abc import Collection, Coroutine, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import Any

import asyncpg

from kestrel.catalogue.cells import grid_changes, joining, opening
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import DEADLINE, Database, side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring import mending
from kestrel.client.private_files import write_private
from kestrel.launcher.database import belonging, founding, logins
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import OWNER, connected
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.model.cells import Cell
from kestrel.model.errors import ServiceUnavailable

# A cell is asked about itself, so that one which is away keeps no other from starting.
_JOINED = "SELECT EXISTS (SELECT FROM cells JOIN this_cell USING (id) WHERE id = $1)"
_BEGUN = "SELECT id > 0 FROM this_cell"
_LISTED = "SELECT EXISTS (SELECT FROM cells WHERE id = $1)"
_ALL_LISTED = "SELECT array_agg(id) FROM cells"
_LISTS_OTHERS = "SELECT EXISTS (SELECT FROM cells WHERE id > 0)"
_CLOSED = "SELECT restored_with IS NOT NULL FROM this_cell"
_EMPTY = "SELECT restored_with = '{}' FROM this_cell"
_UNMADE = (
    asyncpg.InvalidCatalogNameError,
    asyncpg.InvalidAuthorizationSpecificationError,
    asyncpg.UndefinedTableError,
    asyncpg.UndefinedColumnError,
)
_PATIENCE = 3.0  # Seconds.
_READDRESS = """
WITH later AS (
    UPDATE this_cell SET readdressed = $1 WHERE readdressed < $1 RETURNING set_config('kestrel.following', 'on', true)),
moved AS (
    UPDATE cells SET servers = ($2::text[])[id + 1] FROM later WHERE servers <> ($2::text[])[id + 1])
SELECT true"""
_SERVERS = "SELECT servers FROM cells c, this_cell WHERE c.id = $1 AND readdressed <= $2"
CAN_CROSS = "SELECT current_setting('max_prepared_transactions') <> '0'"


async def awaits_restore(first: Group, group: Group) -> str | None:
    """Why the cell cannot work until then. Its machine starts all the same, since a restore needs its servers."""
    cell = group.cell
    if await says(group, _EMPTY) or (cell and not await says(group, _BEGUN) and await says(first, _LISTED, cell)):
        return how_to_refill(cell)
    if await says(group, _CLOSED):
        return f"The restore of cell {cell} is not finished. Run `kestrel recover`, or the restore again."
    return None


async def why_closed(groups: Sequence[Group]) -> str | None:
    """Of cell 0, if there are several and it answers soon."""
    with suppress(TimeoutError, asyncpg.PostgresError):
        async with asyncio.timeout(_PATIENCE):
            return await awaits_restore(groups[0], groups[0]) if len(groups) > 1 else None
    return None


def how_to_refill(cell: int) -> str:
    return f"Cell {cell} is empty. Restore it with: kestrel restore FOLDER --cell {cell}"


async def unless_closed(group: Group, work: Coroutine[None, None, str | None]) -> str | None:
    """Ends the work if the cell is found to have gone back, since a restore needs its machines ready. Then says why."""
    tasks = [working := asyncio.create_task(work), asyncio.create_task(founding.wait_until(group.url, _EMPTY))]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
    for task in done:
        task.result()
    return working.result() if working in done else how_to_refill(group.cell)


def note_if_new(groups: Sequence[Group]) -> None:
    """Before cell 0 may be founded, so that a start which is cut short after that leaves the question open."""
    if len(groups) > 1 and groups[0].admin_url and not belonging.was_founded(groups[0].directory):
        write_private(groups[0].directory.may_be_new, "")


async def close_if_new(groups: Sequence[Group]) -> str | None:
    """A cell 0 that was founded anew, or put back, must not say that the other cells' names do not exist."""
    if len(groups) < 2 or not groups[0].admin_url:
        return None
    first, doubt = groups[0], groups[0].directory.may_be_new
    if doubt.exists() and not await lists_others(first):
        why = await close_unless_listed(first, 1) if await says(groups[1], _JOINED, 1) else None
    else:
        why = await close_if_any_unlisted(first, groups[1:])
    if not why:
        doubt.unlink(missing_ok=True)
    return why


async def close_if_any_unlisted(first: Group, further: Sequence[Group]) -> str | None:
    listed = await listed_by(first, further)
    asked = [group for group in further if group.cell not in listed and first.admin_url]
    for group, joined in zip(asked, await side_by_side(map(_is_known_to_have_joined, asked)), strict=True):
        if joined and (why := await close_unless_listed(first, group.cell)):
            return why
    return None


async def _is_known_to_have_joined(group: Group) -> bool:
    """Its machines may never have been started. This one records a cell elsewhere only once that has joined."""
    met = belonging.recorded(group.directory) is not None
    with suppress(TimeoutError):
        async with asyncio.timeout(None if met and group.admin_url else _PATIENCE):
            return await says(group, _JOINED, group.cell)
    return met


async def lists_others(first: Group) -> bool:
    return await says(first, _LISTS_OTHERS)


async def listed_by(first: Group, groups: Sequence[Group]) -> set[int]:
    return {group.cell for group in groups} & set(await _answer(first, _ALL_LISTED) or ())


async def close_unless_listed(first: Group, cell: int) -> str | None:
    """For a cell that is known to have joined, which it does only after cell 0 has listed it.

    Only cell 0's own machines ask, since they know when its founding is over.
    """
    if not first.admin_url or await says(first, _LISTED, cell):
        return None
    with mending.opened(first.url) as db:
        await db.run(partial(_close_unless_listed, cell=cell))
    return await awaits_restore(first, first)


async def _close_unless_listed(tx: Tx, cell: int) -> None:
    if not await tx.value(_LISTED, cell):  # A restore may have replaced the database meanwhile.
        await mending.close_for_good(tx)


async def says(group: Group, question: str, *arguments: object) -> bool:
    """Not if it has yet to be made or migrated."""
    return bool(await _answer(group, question, *arguments))


async def _answer(group: Group, question: str, *arguments: object) -> Any:
    while True:
        try:
            if group.admin_url:  # Among several nodes, a refused login looks like a silence.
                async with connected(group.admin_url) as admin:
                    if not await admin.fetch("SELECT FROM pg_database WHERE datname = $1", OWNER, timeout=5):
                        return None
                    await logins.admit_later(admin, group.url)  # Or a cell would seem unmade to a new plan.
            async with connected(group.url) as connection:
                return await connection.fetchval(question, *arguments, timeout=5)
        except _UNMADE:
            return None
        except (asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
            await asyncio.sleep(0.05)


async def has_joined(group: Group) -> bool:
    async with connected(group.url) as connection:
        return bool(await connection.fetchval(_JOINED, group.cell, timeout=5))


async def note_addresses(group: Group, groups: Sequence[Group], plan: Plan) -> None:
    """Tells one cell where a deployment has moved the cells, unless it knows of a later one. It needs no other."""
    if plan.readdressed:
        servers = [Cell.at(one.cell, one.url).servers for one in groups]
        await founding.wait_until(group.url, _READDRESS, plan.readdressed, servers)


async def require_same_servers(group: Group, readdressed: int = 0) -> None:
    """The other cells know it by the addresses in their lists. A machine may have yet to get its new plan."""
    async with connected(group.url) as connection:
        listed = await connection.fetchval(_SERVERS, group.cell, readdressed, timeout=5)
    if listed not in (None, planned := Cell.at(group.cell, group.url).servers):
        raise LaunchError(
            f"Cell {group.cell} has joined as {listed}, but this machine's plan has it at {planned}. "
            "Deploy it with the same names and ports."
        )


async def wait_until_joined(group: Group) -> None:
    await founding.wait_until(group.url, _JOINED, group.cell)
    await group.join()


async def wait_until_listed(first: Group, cells: Collection[int]) -> None:
    if cells:
        await founding.wait_until(first.url, "SELECT array_agg(id) @> $1 FROM cells", cells)


async def wait_until_it_can_cross(first: Group) -> None:
    await founding.wait_until_founded(first.url)
    await founding.wait_until(first.url, CAN_CROSS)


async def join(first: Group, new: Group, plan: Plan) -> None:
    directory = new.cell in plan.directories
    cell = (await place_of(new))._replace(births=None if new.cell in plan.added else not directory, directory=directory)
    with closing(_database(first)) as db:
        await joining.join(db, (await place_of(first))._replace(births=True), cell, founding=new.cell not in plan.added)


async def spread(first: Group) -> None:
    """It outlasts a restart of cell 0's server."""
    give_up = time.monotonic() + 2 * DEADLINE
    while True:
        try:
            with closing(_database(first)) as db:
                await db.refresh_grid()
                return await grid_changes.spread(db)
        except ServiceUnavailable:
            if time.monotonic() > give_up:
                raise
        await asyncio.sleep(0.5)


async def open_if_new(first: Group, cell: int) -> None:
    with closing(_database(first)) as db:
        await grid_changes.note(db, partial(opening.open_if_new, cell=cell))


def _database(group: Group) -> Database:
    return Database(group.url, "launcher", size=1)


async def place_of(group: Group) -> Cell:
    return Cell.at(group.cell, group.url)._replace(system=await founding.system_of(group.url))
