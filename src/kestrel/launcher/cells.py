"""Makes the groups of a plan the cells of one catalogue. Each step may be repeated."""

import os
from collections.abc import Collection
from contextlib import closing
from functools import partial

from kestrel.catalogue.cells import grid_changes, joining, opening
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.migrate import migrate
from kestrel.launcher import founding
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.group import Group
from kestrel.launcher.plan import Plan
from kestrel.launcher.postgres import connected
from kestrel.model.cells import Cell

# A cell is asked about itself, so that one which is away keeps no other from starting.
_JOINED = "SELECT EXISTS (SELECT FROM cells JOIN this_cell USING (id) WHERE id = $1)"
_CAN_CROSS = "SELECT current_setting('max_prepared_transactions') <> '0'"


def require_switch() -> None:
    if not os.environ.get("KESTREL_EXPERIMENTAL_CELLS"):
        raise LaunchError("Several cells are experimental. To try them, set KESTREL_EXPERIMENTAL_CELLS=1.")


def refuse_backup(plan: Plan) -> None:
    if plan.options["backup.to"] and plan.cells:
        raise LaunchError("A catalogue of several cells cannot be backed up yet, and backup.to is set.")


async def require_one(url: str, what: str) -> None:
    async with connected(url) as connection:
        if await connection.fetchval("SELECT to_regclass('cells')") and await connection.fetch("SELECT FROM cells"):
            raise LaunchError(f"A catalogue of several cells cannot be {what} yet. Nothing was changed.")


async def has_joined(group: Group) -> bool:
    async with connected(group.url) as connection:
        return bool(await connection.fetchval(_JOINED, group.cell, timeout=5))


async def require_same_servers(group: Group) -> None:
    """The other cells know it by the addresses with which it joined."""
    async with connected(group.url) as connection:
        listed = await connection.fetchval("SELECT servers FROM cells WHERE id = $1", group.cell, timeout=5)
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
    await founding.wait_until(first.url, _CAN_CROSS)


async def join(first: Group, new: Group, plan: Plan) -> None:
    directory = new.cell in plan.directories
    cell = (await _cell(new))._replace(births=None if new.cell in plan.added else not directory, directory=directory)
    with closing(_database(first)) as db:
        await joining.join(db, (await _cell(first))._replace(births=True), cell)


async def spread(first: Group) -> None:
    with closing(_database(first)) as db:
        await db.refresh_grid()
        await grid_changes.spread(db)


async def open_if_new(first: Group, cell: int) -> None:
    with closing(_database(first)) as db:
        await grid_changes.note(db, partial(opening.open_if_new, cell=cell))


async def migrate_all(url: str) -> list[str]:
    """Returns the migrations that any cell lacked."""
    applied = await migrate(url)
    async with connected(url) as connection:
        others = await connection.fetch("SELECT * FROM cells WHERE id <> (SELECT id FROM this_cell)")
    return sorted(set(applied).union(*await side_by_side(migrate(Cell(*row).url(url)) for row in others)))


def _database(group: Group) -> Database:
    return Database(group.url, "launcher", size=1)


async def _cell(group: Group) -> Cell:
    return Cell.at(group.cell, group.url)._replace(system=await founding.system_of(group.url))
