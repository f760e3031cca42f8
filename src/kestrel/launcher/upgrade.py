"""`kestrel upgrade`: expand the schema, roll this machine's processes, and finalise once no older one is left."""

import asyncio
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress

from msgspec import Struct

import kestrel
from kestrel.catalogue.db import migrate, releases
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import side_by_side
from kestrel.launcher.across_cells import vouching
from kestrel.launcher.database.catalogues import Replicated
from kestrel.launcher.deadlines import waiting_for
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, holes
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import relief, renewal, restarts, vitals
from kestrel.launcher.processes.readiness import wait_until_serving
from kestrel.launcher.processes.roster import KEEP_RUNNING, Entry, Roster
from kestrel.model.node import API_ROLES, LAUNCHED_ROLES

_DAEMONS = set(LAUNCHED_ROLES) - set(API_ROLES)
_COMPARE_FIRST = (
    "This catalogue's nodes must be compared once, which needs a stop. Stop Kestrel on every machine, and start it "
    "again. See docs/upgrading.md. Nothing was changed."
)
_NOT_HERE = "This catalogue is older than 0.5. Begin on one of its own machines. Nothing was changed."


class Outcome(Struct):
    applied: list[str] = []
    restarted: list[str] = []
    finalised: bool = False
    older: list[str] = []  # The releases and hosts that the last step waits for.


async def upgrade(directory: Directory, report: Callable[[str], None], *, finalise: bool) -> Outcome:
    """It may be killed at any step, and repeated."""
    plan, outcome = Plan.load(directory), Outcome()
    async with renewal.turn(directory, report) as lock, AsyncExitStack() as until_rolled:
        stops, before = renewal.needs_stop(directory), Roster.load(directory)
        url = plan.groups(directory)[0].url if plan.catalogue else None
        async with AsyncExitStack() as until_renewed:
            needed = await _needed(plan, directory, report) if url else set()
            if (pauses := not all(map(migrate.expands, needed))) or stops:
                await until_renewed.enter_async_context(relief.ready_for_migration(directory))
            if url and needed:
                report(f"Migrating the catalogue{', which ends the older processes' * pauses} ...")
                outcome.applied = await releases.expand(url, report)
            if plan.cells and not before.release:
                until_rolled.callback(asyncio.create_task(vouching.keep_trying(plan.groups(directory))).cancel)
            if stops:
                await restarts.prepare_to_stop_all(plan, directory)
            report(
                "Restarting the supervisor of 0.5 with all its processes ..."
                if stops
                else "Renewing the supervisor ..."
            )
            await renewal.renew(directory, lock)
        old = [entry for entry in await restarts.choose(directory, ()) if _is_due(entry, before)]
        await _roll_daemons(plan, directory, [entry for entry in old if entry.role in _DAEMONS], report)
        rest = [entry for entry in old if entry.role not in _DAEMONS]
        await restarts.roll(directory, rest, lambda name: report(f"Restarting {name} ..."))
        outcome.restarted = list(Roster.load(directory).entries) if stops else [entry.name for entry in old]
        if url:
            await _record(plan, directory)
        if url and finalise:
            applied, older = await releases.finalise(url, _hosts(plan, directory))
            outcome.applied += applied
            outcome.finalised, outcome.older = not older, sorted(map(str, older))
    return outcome


async def _record(plan: Plan, directory: Directory) -> None:
    """The supervisor would only do so within a minute."""
    async with waiting_for("the catalogue"):
        await vitals.report(directory, {})
        if plan.cells:
            await vouching.try_for_all(plan.groups(directory))


def _hosts(plan: Plan, directory: Directory) -> set[str]:
    """Those that are known to have a supervisor."""
    nodes = (node for group in plan.groups(directory) for node in group.nodes.values() if eras.is_whole(node))
    return {one.host for node in nodes for one in node.group} if plan.deployed else set()


async def _roll_daemons(plan: Plan, directory: Directory, left: list[Entry], report: Callable[[str], None]) -> None:
    """One of each role and cell at a time."""
    while wave := list({(entry.cell, entry.role): entry for entry in left}.values()):
        report(f"Restarting {', '.join(names := [entry.name for entry in wave])} ...")
        await asyncio.gather(*(asyncio.to_thread(entry.stop) for entry in wave))
        async with waiting_for(f"{', '.join(names)} to serve"):
            await wait_until_serving(plan, directory, names)
        left = [entry for entry in left if entry not in wave]


async def _needed(plan: Plan, directory: Directory, report: Callable[[str], None]) -> set[str]:
    groups = plan.groups(directory)
    url = groups[0].url
    async with waiting_for("every cell to answer"):
        while (needed := await _lacking(url)) is None:  # An earlier try may just have restarted one.
            report("Waiting for every cell to answer ...")
            await asyncio.sleep(5)
    own = [group.admin_url for group in groups if group.nodes and group.admin_url]
    if needed and any(await asyncio.gather(*map(holes.may_have_one, own))):
        raise LaunchError(_COMPARE_FIRST)
    unchecked = not own and isinstance(groups[0].catalogue, Replicated) and not all(map(migrate.expands, needed))
    if unchecked and await holes.is_older_than_0_5(url):
        raise LaunchError(_NOT_HERE)
    return needed


async def _lacking(url: str) -> set[str] | None:
    with suppress(*CONNECTION_ERRORS):
        return set[str]().union(*await side_by_side(map(migrate.needed, await releases.cell_urls(url))))
    return None


def _is_due(entry: Entry, before: Roster) -> bool:
    """A repeat goes on where the last try ended. On a machine that was done, all restart, as for a new password."""
    earlier = before.entries.get(entry.name) if before.common_release() == kestrel.__version__ else None
    outdated = entry.release != kestrel.__version__ or bool(earlier and earlier.find())
    return entry.role not in KEEP_RUNNING and bool(entry.find()) and outdated
