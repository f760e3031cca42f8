"""Runs everything in one machine's plan, and stops it again."""

import asyncio
import logging
import shutil
import signal
from collections.abc import Callable
from contextlib import aclosing, suppress

import psutil

from kestrel.launcher.across_cells import cells
from kestrel.launcher.across_cells.other_cells import OtherCells, needed_at_start
from kestrel.launcher.database import belonging, founding, own_server
from kestrel.launcher.database.contents import Contents
from kestrel.launcher.database.group import Group
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import locked_out, programs, renewal, roster, vitals
from kestrel.launcher.processes.ports import require_free
from kestrel.launcher.processes.readiness import wait_until_serving
from kestrel.launcher.processes.roster import Roster, Running
from kestrel.launcher.processes.supervisor import Program, Supervisor
from kestrel.launcher.restoring import backing_up
from kestrel.model.node import LAUNCHED_ROLES

log = logging.getLogger(__name__)


class Machine:
    def __init__(self, directory: Directory, plan: Plan, changes: Contents) -> None:
        self._directory, self._plan, self._changes = directory, plan, changes
        self._groups = needed_at_start(plan, directory)
        self._awaited = "the catalogue"
        self._closed: str | None = None

    async def run(self, on_ready: Callable[[str | None], None], owner: Running | None, *, adopt: bool = False) -> None:
        """Runs until SIGTERM or SIGINT, or until `owner` has ended. `on_ready` is told why cell 0 is closed."""
        if not adopt:
            clear_leftovers(self._directory, self._plan)
        if self._groups:
            belonging.note_earlier_release(self._directory)
        for group in self._groups:
            group.check()
        if not adopt:
            relieved = {self._plan.api_port} if renewal.is_under_way(self._directory) else set()
            require_free(self._plan.bind, (port for port in self._plan.ports() if port not in relieved))
            shutil.rmtree(self._directory.holds, ignore_errors=True)
        stop, renew = asyncio.Event(), asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(renewal.SIGNAL, renew.set)
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        try:
            if adopt:
                await locked_out.end(self._plan, self._directory)
            async with (
                Supervisor(self._directory, Roster.load(self._directory) if adopt else None) as supervisor,
                aclosing(OtherCells(self._directory, self._plan, supervisor)) as others,
            ):
                stopped = asyncio.create_task(_until_stopped(stop, owner))
                renewing = asyncio.create_task(self._renew_when_asked(renew, supervisor, owner))
                stopped.add_done_callback(lambda _: renewing.cancel())
                await self._start_or_fail(supervisor, others, stopped)
                await supervisor.dismiss(LAUNCHED_ROLES, self._services())
                others.watch_plan()
                supervisor.declare_ready()
                on_ready(self._closed)
                reporting = asyncio.create_task(vitals.keep_reporting(self._directory)) if self._groups else stopped
                await stopped
                reporting.cancel()
        finally:
            clear_leftovers(self._directory, self._plan)

    def _services(self) -> set[str]:
        folders = [self._directory, *(group.directory for group in self._plan.groups(self._directory))]
        return {program.name for folder in folders for program in programs.services(self._plan, folder)}

    async def _renew_when_asked(self, asked: asyncio.Event, supervisor: Supervisor, owner: Running | None) -> None:
        await asked.wait()
        await supervisor.prepare_successor()
        renewal.carry_out(self._directory, owner.pid if owner else None)

    async def _start_or_fail(self, supervisor: Supervisor, others: OtherCells, stopped: asyncio.Task[None]) -> None:
        starting = asyncio.create_task(self._start(supervisor, others))
        outcomes: list[asyncio.Future[object] | asyncio.Future[str] | asyncio.Task[None]] = [
            starting,
            stopped,
            supervisor.failure,
        ]
        while not (await asyncio.wait(outcomes, timeout=20, return_when=asyncio.FIRST_COMPLETED))[0]:
            log.warning("Still waiting for %s. The logs are in %s.", self._awaited, self._directory.logs)
        if not starting.done():
            starting.cancel()
            raise LaunchError(
                supervisor.failure.result() if supervisor.failure.done() else "Stopped before it was ready."
            )
        starting.result()

    async def _start(self, supervisor: Supervisor, others: OtherCells) -> None:
        plan, directory = self._plan, self._directory
        for group in self._groups:
            group.start(supervisor)
        supervisor.start(stores := programs.stores(plan, directory))
        await others.migrate()
        if not plan.cells:
            await self._serve(supervisor, others, stores)
        elif why := await cells.awaits_restore(first := self._groups[0], first) or await cells.unless_closed(
            first, self._serve(supervisor, others, stores)
        ):
            self._start_unattended(supervisor, why)
        else:
            self._closed = await cells.why_closed(self._groups)

    async def _serve(self, supervisor: Supervisor, others: OtherCells, stores: list[Program]) -> str | None:
        """Returns why cell 0 is closed, if it finds that out."""
        plan, directory = self._plan, self._directory
        cells.note_if_new(self._groups)
        backed_up = any([await self._prepare(first, others) for first in self._groups[:1]])
        self._awaited = "the other cells"
        if why := await cells.close_if_new(self._groups) or await others.compare():
            return why
        await others.begin()
        supervisor.start(backing_up.programs(plan, directory))
        supervisor.start(services := programs.services(plan, directory))
        self._awaited = "the API, the daemons and the stores"
        await wait_until_serving(plan, directory, [program.name for program in stores + services])
        self._awaited = "the catalogue's standbys"
        for first in self._groups[:1]:
            await first.settle(backed_up=backed_up)
        self._awaited = "the other cells"
        await others.wait_until_ready()
        self._awaited = "the backup"
        await backing_up.wait_for_first_cut(plan, directory)
        return None

    def _start_unattended(self, supervisor: Supervisor, why: str) -> None:
        """While cell 0 awaits a restore. The processes wait for that by themselves."""
        log.warning("%s", why)
        self._closed = why
        for each in backing_up.programs, programs.services:
            supervisor.start([program for group in self._groups for program in each(self._plan, group.directory)])

    async def _prepare(self, group: Group, others: OtherCells) -> bool:
        """Returns whether any machine backs it up."""
        if not (first := self._plan.founding):
            await group.join()
            await cells.note_addresses(group, self._groups, self._plan)
            return False

        async def fill() -> bool:
            for note in () if group.admin_url else await own_server.prepare(group.url):
                log.warning("%s", note)
            if self._changes.grid or self._changes.settings:
                await others.compare_before_change()
            await founding.fill(group.url, first, self._changes)
            await cells.note_addresses(group, self._groups, self._plan)
            await cells.require_same_servers(group, self._plan.readdressed)
            return await backing_up.declare(self._plan, self._directory)

        return await group.prepare(fill)


async def _until_stopped(stop: asyncio.Event, owner: Running | None) -> None:
    while not stop.is_set() and (not owner or owner.find()):
        with suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), 1 if owner else None)


def stop(directory: Directory, plan: Plan) -> bool:
    """Returns whether anything was running."""
    if supervisor := Roster.load(directory).find_supervisor():
        roster.ask_to_stop(supervisor)
        roster.wait_until_gone([supervisor])
    return clear_leftovers(directory, plan) or supervisor is not None


def clear_leftovers(directory: Directory, plan: Plan) -> bool:
    """Ends what outlived its supervisor. All of it is built to survive being killed."""
    listed = Roster.load(directory)
    found: list[psutil.Process | None] = [entry.find() for entry in listed.entries.values()]
    found += roster.unrecorded(directory, listed.supervisor) if listed.supervisor else []
    folders = [data for group in plan.groups(directory) for data in group.data_folders.values()]
    found += map(roster.find_postmaster, folders)
    leftovers = [member for process in found if process for member in roster.family(process)]
    for process in leftovers:
        roster.kill(process)
    roster.wait_until_gone(leftovers)
    orphaned = [data for data in folders if roster.end_orphans(data)]  # Last: a postmaster forks until it dies.
    return bool(leftovers or orphaned)
