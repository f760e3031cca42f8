"""`kestrel upgrade`: expand the schema, roll this machine's processes, and finalise once no older one is left."""

import asyncio
from collections.abc import Callable
from contextlib import AsyncExitStack, nullcontext

from msgspec import Struct

from kestrel.catalogue.db import migrate, releases
from kestrel.catalogue.db.database import side_by_side
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import holes
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import relief, renewal, restarts
from kestrel.launcher.processes.readiness import wait_until_serving
from kestrel.launcher.processes.roster import Entry, Roster
from kestrel.model.node import API_ROLES, LAUNCHED_ROLES

_DAEMONS = set(LAUNCHED_ROLES) - set(API_ROLES)
_KEEP_RUNNING = ("catalogue", "store")  # A lone PostgreSQL has none of our code, and stand-ins play the sites.
_COMPARE_FIRST = (
    "This catalogue's nodes must be compared once, which needs a stop. Stop Kestrel on every machine, and start it "
    "again. See docs/upgrading.md. Nothing was changed."
)


class Outcome(Struct):
    applied: list[str] = []
    restarted: list[str] = []
    finalised: bool = False
    older: list[str] = []  # The releases and hosts that the last step waits for.
    old_supervisor: bool = False


async def upgrade(directory: Directory, report: Callable[[str], None], *, finalise: bool) -> Outcome:
    """Each step may be repeated."""
    plan, outcome = Plan.load(directory), Outcome(old_supervisor=not renewal.is_possible(directory))
    url = plan.groups(directory)[0].url if plan.catalogue else None
    before = Roster.load(directory)
    async with AsyncExitStack() as stack:
        if url and (needed := await _needed(plan, directory, url)):
            pauses = not all(map(migrate.expands, needed))
            report(f"Migrating the catalogue{', which ends the older processes' * pauses} ...")
            await stack.enter_async_context(relief.ready_for_migration(directory) if pauses else nullcontext())
            outcome.applied = await releases.expand(url)
        if not outcome.old_supervisor:
            report("Renewing the supervisor ...")
            await renewal.renew(directory)
        apis = [name for name, entry in before.entries.items() if entry.role == "api"]
        await wait_until_serving(plan, directory, apis)
    old = [entry for entry in await restarts.choose(directory, ()) if _still_runs(entry, before)]
    await _roll_daemons(plan, directory, [entry for entry in old if entry.role in _DAEMONS], report)
    rest = [entry for entry in old if entry.role not in _DAEMONS]
    await restarts.roll(directory, rest, lambda name: report(f"Restarting {name} ..."))
    outcome.restarted = [entry.name for entry in old]
    if url and finalise:
        applied, older = await releases.finalise(url)
        outcome.applied += applied
        outcome.finalised, outcome.older = not older, sorted(map(str, older))
    return outcome


async def _roll_daemons(plan: Plan, directory: Directory, left: list[Entry], report: Callable[[str], None]) -> None:
    """One of each role and cell at a time."""
    while wave := list({(entry.cell, entry.role): entry for entry in left}.values()):
        report(f"Restarting {', '.join(names := [entry.name for entry in wave])} ...")
        await asyncio.gather(*(asyncio.to_thread(entry.stop) for entry in wave))
        await wait_until_serving(plan, directory, names)
        left = [entry for entry in left if entry not in wave]


async def _needed(plan: Plan, directory: Directory, url: str) -> set[str]:
    needed = set[str]().union(*await side_by_side(map(migrate.needed, await releases.cell_urls(url))))
    own = [group.admin_url for group in plan.groups(directory) if group.nodes and group.admin_url]
    if needed and any(await asyncio.gather(*map(holes.may_have_one, own))):
        raise LaunchError(_COMPARE_FIRST)
    return needed


def _still_runs(entry: Entry, before: Roster) -> bool:
    earlier = before.entries.get(entry.name)
    return entry.role not in _KEEP_RUNNING and bool(earlier and earlier.find())
