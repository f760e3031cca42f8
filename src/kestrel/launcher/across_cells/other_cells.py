"""A machine's part in the cells after the first: those that its plan has at the start, and those that it gains.

On one machine of several, each cell is attended to by itself, so that one which is away holds up nothing else.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.releases import migrate_unless_in_use
from kestrel.launcher.across_cells import cells, vouching
from kestrel.launcher.across_cells.enlarging import enlarge
from kestrel.launcher.database import own_server
from kestrel.launcher.database.founding import system_of
from kestrel.launcher.database.group import Group
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import programs
from kestrel.launcher.processes.ports import require_free
from kestrel.launcher.processes.readiness import wait_until_serving
from kestrel.launcher.processes.supervisor import Supervisor
from kestrel.launcher.restoring import backing_up
from kestrel.model.node import STEWARD

log = logging.getLogger(__name__)

_ASK_EVERY = 2.0  # Seconds.
_ITS_SERVER = "the new cell's PostgreSQL"
_RESTARTS = "the other cells to restart with higher limits, for which each needs all its nodes"


def needed_at_start(plan: Plan, directory: Directory) -> list[Group]:
    """A cluster on one machine turns to a cell that is still being added only once it is ready."""
    unfinished = [cell for cell in plan.added if not plan.deployed and not directory.at(cell).knew_catalogue.exists()]
    return [group for group in plan.groups(directory) if group.cell not in unfinished]


class OtherCells:
    def __init__(self, directory: Directory, plan: Plan, supervisor: Supervisor) -> None:
        self._directory, self._plan, self._supervisor = directory, plan, supervisor
        self._groups = plan.groups(directory)
        self._started = {group.cell for group in needed_at_start(plan, directory)}
        self._tasks: dict[int, asyncio.Task[None]] = {}  # By cell. That of cell 0 makes room in all.
        self._listed: set[int] = set()  # By cell 0 at the start. One that answers later may show that it should be.
        self._watching: list[asyncio.Task[None]] = []
        self._vouching = False
        self._heard_of, self._asking, self._asked_at = set[int](), asyncio.Lock(), 0.0
        self._needed = [group for group in self._groups[1:] if group.cell in self._started and group.admin_url]

    async def migrate(self) -> None:
        """Before a change to cell 0's grid needs them."""
        if not self._plan.deployed:
            await side_by_side(group.prepare(partial(migrate_unless_in_use, group.url)) for group in self._needed)
            await side_by_side(own_server.compare(group.url) for group in self._needed)

    async def compare(self) -> str | None:
        """Closes a cell that has gone back before anything is started on it. Says why, if that is cell 0."""
        outcome = await vouching.try_once(self._groups[0]) if self._directories_here() else None
        self._keep_vouched()
        return str(outcome.behind) if outcome and outcome.behind and not outcome.behind.cell else None

    async def compare_before_change(self) -> None:
        """A new revision of the grid would hide that cell 0 has lost one."""
        if self._plan.cells and await cells.lists_others(first := self._groups[0]):
            await migrate_unless_in_use(first.url)
            await self._vouch()

    def _directories_here(self) -> list[Group]:
        groups = (self._groups[cell] for cell in {0, *self._plan.directories}) if self._plan.cells else ()
        return [group for group in groups if group.admin_url]

    def _keep_vouched(self) -> None:
        if not self._vouching and (groups := self._directories_here()):
            self._vouching = True
            self._watching.append(asyncio.create_task(vouching.keep_vouched(groups, self._vouch)))

    async def _vouch(self) -> None:
        await vouching.try_for_all(self._groups)

    async def begin(self) -> None:
        """Returns when the API may start, which is once the directory has its cells."""
        if not self._plan.cells:
            return
        if self._groups[0].admin_url:
            self._listed = await cells.listed_by(self._groups[0], self._groups)
        # A new release may want a few more connections, and an upgrade must stop no server for them.
        slack = self._plan.options["catalogue.spare_connections"] // 4 if self._supervisor.is_successor else 0
        self._spawn(0, partial(self._make_room, slack=slack))
        if not self._plan.deployed:
            sound = [group for group in self._needed if not await cells.awaits_restore(self._groups[0], group)]
            for group in sound:
                await self._admit(group)
            if sound == self._groups[1:]:
                await cells.spread(self._groups[0])
        for cell in sorted(self._started - {0}):
            self._spawn(cell, partial(self._attend, self._groups[cell]))
        await cells.wait_until_listed(self._groups[0], self._plan.directories)

    async def wait_until_ready(self) -> None:
        await asyncio.gather(*(self._tasks[group.cell] for group in self._needed))

    def watch_plan(self) -> None:
        self._attend_to_rest()
        self._watching.append(asyncio.create_task(self._watch()))

    async def aclose(self) -> None:
        for task in (tasks := [*self._watching, *self._tasks.values()]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _watch(self) -> None:
        seen = None
        while True:
            with suppress(OSError, LaunchError):  # It may be half copied.
                if (changed := self._directory.plan.stat().st_ctime_ns) != seen:
                    if len((later := Plan.load(self._directory)).cells) > len(self._plan.cells):
                        self._grow(self._plan.with_cells_of(later))
                    seen = changed
            await asyncio.sleep(0.5)

    def _grow(self, plan: Plan) -> None:
        self._plan, self._groups = plan, plan.groups(self._directory)
        self._spawn(0, partial(self._make_room, after=self._tasks.get(0)))
        self._supervisor.start(one for one in programs.services(plan, self._directory) if one.role == STEWARD)
        self._attend_to_rest()

    def _attend_to_rest(self) -> None:
        self._keep_vouched()
        for group in self._groups[1:]:
            if group.cell not in {*self._tasks, *self._started}:
                self._spawn(group.cell, partial(self._attend, group))

    def _spawn(self, cell: int, work: Callable[[], Awaitable[None]]) -> None:
        async def persist() -> None:
            while True:
                try:
                    return await work()
                except Exception as error:
                    log.warning("Cell %d is not ready, and is tried again: %s", cell, error)
                    self._supervisor.note_cell(cell, f"another try, after this: {error}")
                    await asyncio.sleep(3)

        self._tasks[cell] = asyncio.create_task(persist())

    async def _make_room(self, after: asyncio.Task[None] | None = None, slack: int = 0) -> None:
        if after:
            await after
        for group in self._groups:
            if group.cell in self._started:
                group.start(self._supervisor)
                await enlarge(group, self._supervisor, slack)

    async def _attend(self, group: Group) -> None:
        plan, awaiting = self._plan, partial(self._supervisor.note_cell, group.cell)
        if group.cell not in self._started:
            group.check()
            require_free(plan.bind, group.catalogue.ports())
            group.start(self._supervisor)
            self._started.add(group.cell)
            if group.admin_url:
                awaiting(_ITS_SERVER)
                await system_of(group.admin_url)
                awaiting(_RESTARTS)
        if group.admin_url and (why := await cells.awaits_restore(self._groups[0], group)):
            log.warning("%s", why)
            await group.prepare(partial(migrate_unless_in_use, group.url))
            return self._start_unattended(group)
        serving = self._serve(group)
        if why := await (
            cells.unless_closed(group, serving) if group.admin_url or group.cell in plan.directories else serving
        ):
            log.warning("%s", why)
            self._start_unattended(group)

    async def _serve(self, group: Group) -> str | None:
        """Returns why cell 0 is closed, if it finds that out."""
        plan, awaiting = self._plan, partial(self._supervisor.note_cell, group.cell)
        await self._admit(group)
        if group.cell not in self._listed and (why := await cells.close_unless_listed(self._groups[0], group.cell)):
            return why
        backed_up = "backup.to" in plan.given_options and await backing_up.declare(plan, group.directory)
        self._supervisor.start(backing_up.programs(plan, group.directory))
        awaiting("its daemons")
        self._supervisor.start(daemons := programs.services(plan, group.directory))
        await wait_until_serving(plan, self._directory, [program.name for program in daemons])
        awaiting("its standbys")
        await group.settle(backed_up=backed_up)
        if backed_up:
            awaiting("its backup")
        await backing_up.wait_for_first_cut(plan, group.directory)
        if group.cell in plan.added and not plan.deployed:
            await cells.open_if_new(self._groups[0], group.cell)
        awaiting("")
        return None

    def _start_unattended(self, group: Group) -> None:
        """While a restore is awaited. The processes wait for that by themselves."""
        for each in backing_up.programs, programs.services:
            self._supervisor.start(each(self._plan, group.directory))

    async def _hear_of(self, cell: int) -> None:
        """Of a new cell for which nothing runs here. If all machines kept asking each, none would have time to join."""
        while cell not in self._heard_of:
            async with self._asking:
                if cell not in self._heard_of and time.monotonic() > self._asked_at + _ASK_EVERY:
                    self._heard_of = await cells.listed_by(self._groups[0], self._groups)
                    self._asked_at = time.monotonic()
            await asyncio.sleep(0.5)

    async def _admit(self, group: Group) -> None:
        first, awaiting = self._groups[0], partial(self._supervisor.note_cell, group.cell)
        awaiting(_ITS_SERVER)
        if not group.admin_url:
            if not (first.admin_url or self._plan.processes_in(group.cell) or group.was_seen_to_join):
                await self._hear_of(group.cell)
            await cells.wait_until_joined(group)
            return await cells.note_addresses(group, self._groups, self._plan)

        async def fill() -> None:
            await migrate_unless_in_use(group.url)
            await cells.note_addresses(group, self._groups, self._plan)
            await cells.require_same_servers(group, self._plan.readdressed)
            if not await cells.has_joined(group):
                awaiting(_RESTARTS)
                if making_room := self._tasks.get(0):
                    await making_room
                await cells.wait_until_it_can_cross(first)
                awaiting("its copy of the grid")
                await cells.join(first, group, self._plan)

        await group.prepare(fill)
