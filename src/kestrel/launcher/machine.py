"""Runs everything in one machine's plan, and stops it again."""

import asyncio
import logging
import shutil
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import psutil

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher import belonging, founding, programs, roster
from kestrel.launcher.archive import upkeep
from kestrel.launcher.catalogues import Replicated
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.patroni import keep_wal, raise_connection_limit, share_patience
from kestrel.launcher.plan import Contents, Plan
from kestrel.launcher.ports import require_free
from kestrel.launcher.readiness import wait_until_serving
from kestrel.launcher.roster import Roster, Running
from kestrel.launcher.supervisor import Supervisor
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)


class Machine:
    def __init__(self, directory: Directory, plan: Plan, changes: Contents) -> None:
        self._directory, self._plan, self._changes = directory, plan, changes
        self._awaited = "the catalogue"

    async def run(self, on_ready: Callable[[], None], owner: Running | None) -> None:
        """Runs until SIGTERM or SIGINT, or until `owner` has ended."""
        clear_leftovers(self._directory, self._plan)
        if catalogue := self._plan.catalogue:
            belonging.note_earlier_release(self._directory)
            catalogue.check(self._directory)
        require_free(self._plan.bind, self._plan.ports())
        shutil.rmtree(self._directory.holds, ignore_errors=True)
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        try:
            async with Supervisor(self._directory) as supervisor:
                stopped = asyncio.create_task(_until_stopped(stop, owner))
                await self._start_or_fail(supervisor, stopped)
                supervisor.declare_ready()
                on_ready()
                await stopped
        finally:
            clear_leftovers(self._directory, self._plan)

    async def _start_or_fail(self, supervisor: Supervisor, stopped: asyncio.Task[None]) -> None:
        starting = asyncio.create_task(self._start(supervisor))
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

    async def _start(self, supervisor: Supervisor) -> None:
        plan, directory, catalogue = self._plan, self._directory, self._plan.catalogue
        for stage in catalogue.stages(directory, plan.sizing) if catalogue else []:
            supervisor.start(stage)
        if isinstance(catalogue, Replicated):
            supervisor.before_these_stop(partial(catalogue.prepare_to_stop, directory))
        supervisor.start(stores := programs.stores(plan, directory))
        backed_up = await self._prepare_catalogue()
        supervisor.start(upkeep.programs(plan, directory))
        supervisor.start(services := programs.services(plan, directory))
        self._awaited = "the API, the daemons and the stores"
        await wait_until_serving(plan, directory, [program.name for program in stores + services])
        if isinstance(catalogue, Replicated) and catalogue.hosted:
            self._awaited = "the catalogue's standbys"
            await wait_until_redundant(node := catalogue.node(directory, catalogue.hosted[0]), catalogue.hosted)
            await share_patience(node)
            await keep_wal(node, plan.sizing.kept_wal_size if backed_up else None)
            if await raise_connection_limit(node, plan.sizing.connections):
                log.warning(
                    "The catalogue needs more connections. On each of its machines, run: kestrel restart catalogue"
                )
        self._awaited = "the backup"
        await upkeep.wait_for_first_cut(plan, directory)

    async def _prepare_catalogue(self) -> bool:
        """Returns whether any machine backs it up."""
        catalogue = self._plan.catalogue
        if not catalogue:
            return False
        url, admin_url = catalogue.url(self._directory), catalogue.admin_url(self._directory)
        if not self._plan.founding:
            await founding.wait_until_founded(url)
            belonging.require(self._directory, await founding.system_of(url), "the one that answers")
            return False
        while True:
            try:
                await self._refuse_to_found_again(url, admin_url)
                if admin_url:
                    await founding.create_database(admin_url, url)  # Until this commit, a founding may begin again.
                    belonging.require(self._directory, await founding.system_of(url), "the one that answers")
                await founding.fill(url, self._plan.founding, self._changes)
                if admin_url:
                    await founding.note_founded(admin_url)
                belonging.note_founded(self._directory)
                return await upkeep.declare(self._plan, self._directory)
            except (*CONNECTION_ERRORS, ServiceUnavailable) as error:
                if not admin_url:  # Someone else's server, which we cannot expect to come up.
                    raise LaunchError(f"The catalogue at the given URL cannot be reached: {error}") from None
                log.warning("The catalogue went away while it was being prepared: %s", error)
                await asyncio.sleep(1)

    async def _refuse_to_found_again(self, url: str, admin_url: str | None) -> None:
        directory = self._directory
        if admin_url and not belonging.was_told_to_forget(directory) and await founding.was_ever_founded(admin_url):
            belonging.note_founded(directory)
        if belonging.was_founded(directory) and not await founding.is_founded(url, admin_url):
            raise belonging.gone(directory)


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
    found: list[psutil.Process | None] = [entry.find() for entry in Roster.load(directory).entries.values()]
    folders = [directory.postgres_data(name) for name in plan.catalogue.names()] if plan.catalogue else []
    found += map(roster.find_postmaster, folders)
    leftovers = [member for process in found if process for member in roster.family(process)]
    for process in leftovers:
        roster.kill(process)
    roster.wait_until_gone(leftovers)
    orphaned = [data for data in folders if roster.end_orphans(data)]  # Last: a postmaster forks until it dies.
    return bool(leftovers or orphaned)
