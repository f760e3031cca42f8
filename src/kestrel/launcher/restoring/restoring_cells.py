"""What a restore does besides, if the catalogue has several cells. See journal/restoring-cells.md.

A loaded backup names the servers of the cluster that it came from. So it is first made to forget all cells, and learns
this cluster's only as it is closed and swapped in.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import asyncpg

from kestrel.catalogue.cells import joining
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.connections import CONNECTION_ERRORS, SYSTEM
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring import mending
from kestrel.launcher.across_cells.cells import CAN_CROSS, says
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.errors import LaunchError
from kestrel.model.cells import Cell
from kestrel.model.timeline import WallTime

_UNGUARDED = "ALTER TABLE cells DISABLE TRIGGER USER; DELETE FROM cells; ALTER TABLE cells ENABLE TRIGGER USER"
_STATE = "SELECT id, restored_with FROM this_cell"
_OPENED = "SELECT births IS NOT NULL FROM cells WHERE id = $1"
_UNCHANGED = "Nothing was changed."


class Fellowship:
    """The cells that go back together, and the cluster's others."""

    def __init__(self, groups: Sequence[Group], chosen: Sequence[int], added: Sequence[int] = ()) -> None:
        self._groups, self._added = groups, added
        self._unopened: set[int] = set()  # Still being added. They are opened once their daemons run.
        self.fellows = sorted(set(chosen)) or [group.cell for group in groups]
        if unknown := [cell for cell in self.fellows if cell >= len(groups)]:
            raise LaunchError(f"This cluster has no cell {unknown[0]}.")
        self.here = [cell for cell in self.fellows if groups[cell].admin_url or len(groups) == 1]
        if not self.here:
            raise LaunchError(f"Restore on a machine that has a node of cell {self.fellows[0]}.")
        self._places: dict[int, Cell] = {}
        self._standing: dict[int, Cell] = {}  # As a cell that is not restored lists them.
        self._backed_up: dict[int, dict[int, Cell]] = {}  # As each backup does.
        self._reached: dict[int, WallTime] = {}
        self._urls = {group.cell: group.url for group in groups}

    @property
    def several(self) -> bool:
        return len(self._groups) > 1

    @property
    def whole(self) -> bool:
        return len(self.fellows) == len(self._groups)

    async def look(self) -> None:
        """Before anything is loaded."""
        for group in self._groups if self.several else ():
            try:
                await self._look_at(group)
            except (asyncpg.PostgresError, *CONNECTION_ERRORS) as error:
                raise LaunchError(
                    f"Cell {group.cell} cannot be read ({error}), and a restore needs every cell. If it is lost too, "
                    f"start it empty, and restore both together. {_UNCHANGED}"
                ) from None

    async def _look_at(self, group: Group) -> None:
        cell = group.cell
        async with connected(group.admin_url or group.url) as connection:
            self._places[cell] = Cell.at(cell, group.url)._replace(system=await connection.fetchval(SYSTEM))
            if not await connection.fetchval(CAN_CROSS):
                raise LaunchError(
                    f"A cell is being added, and cell {cell} has yet to restart for that, for which it needs all its "
                    f"nodes. Bring them back or replace them, and then restore. {_UNCHANGED}"
                )
        if cell in self._added and not await says(group, _OPENED, cell):
            self._unopened.add(cell)
        if cell in self.here or (cell in self.fellows and 0 not in self.here):
            return
        async with connected(group.url) as connection:
            [(id_, closed)], listed = await connection.fetch(_STATE), await _listed(connection)
        if cell in self.fellows and not closed:
            raise LaunchError(f"Cell 0 comes last. First run this command on a machine of cell {cell}. {_UNCHANGED}")
        if id_ != cell or closed == []:
            raise LaunchError(f"Cell {cell} is empty too. Add --cell {cell}. {_UNCHANGED}")
        if cell not in self.fellows:
            self._standing = self._standing or listed

    async def set_apart(self, cell: int, url: str, *, empty: bool) -> None:
        """For the database that has just been loaded and migrated."""
        if empty:
            with mending.opened(url) as db:
                await db.run(partial(joining.become, cell=cell))
        async with connected(url) as connection:
            [(id_, _)], listed = await connection.fetch(_STATE), await _listed(connection)
            self._reached[cell] = await connection.fetchval("SELECT reading FROM clock")
            await connection.execute(f"{_UNGUARDED}; UPDATE this_cell SET restored_with = NULL")
        self._backed_up[cell] = listed
        if id_ != cell:
            raise LaunchError(f"That is a backup of cell {id_}, and not of cell {cell}. {_UNCHANGED}")
        if (count := max(2, len(listed)) if listed else 1) > len(self._groups):  # Or a second was joining.
            raise LaunchError(
                f"The backup has {count} cells, and this cluster {len(self._groups)}. "
                f"Restore it in one that was started with --cells {count}. {_UNCHANGED}"
            )
        if self._standing and not {one.system for one in listed.values()} & {o.system for o in self._standing.values()}:
            raise LaunchError(
                f"That backup of cell {cell} is another cluster's, or from before this one had several cells. "
                f"Restore all cells from it. {_UNCHANGED}"
            )

    async def take_latest_grid(self, cell: int, url: str) -> list[str]:
        """Just before its swap. Cell 0 comes last, so for that all others are in place."""
        if self.several:
            others = [one for one in self._urls if one != cell and not (cell and one in self.fellows)]
            with mending.opened(url) as db:
                return await mending.take_latest_grid(db, [self._places[one] for one in others])
        return []

    async def void_orphans(self, cell: int) -> None:
        """Those of its prepared branches that no steward can settle, since their leader is lost or has gone back."""
        with suppress(asyncpg.PostgresError, *CONNECTION_ERRORS):
            async with connected(self._urls[cell]) as own:
                for branch in await verdicts.prepared(own):
                    async with connected(self._urls[branch.leader]) as leader:
                        [(id_, closed)] = await leader.fetch(_STATE)
                    if id_ != branch.leader or closed is not None:
                        await verdicts.conclude(own, branch, commit=False)

    async def close(self, tx: Tx) -> None:
        """The last step before its swap."""
        if self.several:
            roles = self._standing or self._backed_up.get(0, self._backed_up[tx.grid.cell])
            await tx.execute("SELECT set_config('kestrel.following', 'on', true)")
            new = {id_: Cell(id_, "", "", births=None if id_ in self._unopened else True) for id_ in self._places}
            rows = [(*place[:4], *(new | roles)[id_][4:]) for id_, place in self._places.items()]
            await tx.for_all(mending.SQL.add_cells, rows)
            await mending.close(tx, self.fellows, self._reached[tx.grid.cell])

    async def announce(self) -> None:
        """Tells the other cells where the restored ones are, as a lost one comes back on another server."""
        for cell in self._urls.keys() - self.fellows:
            with mending.opened(self._urls[cell]) as db:
                await db.run(partial(mending.note_places, cells=self._places.values()))

    async def awaited(self) -> list[int]:
        """Those that other machines have yet to restore."""
        left = []
        for cell in (cell for cell in self.fellows if cell not in self.here):
            async with connected(self._urls[cell]) as connection:
                left += [cell] * (not await connection.fetchval("SELECT restored_with FROM this_cell"))
        return left


async def _listed(connection: asyncpg.Connection) -> dict[int, Cell]:
    return {row["id"]: Cell(*row) for row in await connection.fetch("SELECT * FROM cells")}
