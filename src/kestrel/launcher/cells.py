"""Makes the groups of a plan the cells of one catalogue."""

import os
from contextlib import closing

from kestrel.catalogue.cells import joining
from kestrel.catalogue.db.database import Database
from kestrel.launcher import founding
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.group import Group
from kestrel.launcher.postgres import connected
from kestrel.model.cells import Cell


def require_switch() -> None:
    if not os.environ.get("KESTREL_EXPERIMENTAL_CELLS"):
        raise LaunchError("Several cells are experimental. To try them, set KESTREL_EXPERIMENTAL_CELLS=1.")


async def require_one(url: str, what: str) -> None:
    async with connected(url) as connection:
        if await connection.fetchval("SELECT to_regclass('cells')") and await connection.fetch("SELECT FROM cells"):
            raise LaunchError(f"A catalogue of several cells cannot be {what} yet. Nothing was changed.")


async def join(first: Group, new: Group, *, directory: bool) -> None:
    """It may be repeated."""
    cell = (await _cell(new))._replace(births=not directory, directory=directory)
    with closing(Database(first.url, "launcher", size=1)) as db:
        if not await joining.has_joined(db, cell):
            await joining.join(db, (await _cell(first))._replace(births=True), cell)


async def _cell(group: Group) -> Cell:
    return Cell.at(group.cell, group.url)._replace(system=await founding.system_of(group.url))
