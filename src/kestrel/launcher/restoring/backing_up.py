"""A machine's part in the continuous backup, as its supervisor sets it up."""

import asyncio
import logging
import time
from contextlib import closing, suppress
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.restoring import reports
from kestrel.launcher.archive.archiver import Job
from kestrel.launcher.directory import Directory, cell_folder
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.supervisor import Program, kestrel_run
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)

_FIRST_CUT = 30.0  # A large catalogue's first base takes longer, and does not hold a start up.


def job(plan: Plan, directory: Directory) -> Job | None:
    """For the directory's cell. All report to cell 0."""
    options = plan.options
    if not (plan.catalogue and options["backup.to"] and (group := plan.groups(directory)[directory.cell]).admin_url):
        return None
    policy = cell_folder(options["backup.to"], directory.cell), options["backup.every"], options["backup.keep"]
    writer, nodes = directory.program(group.catalogue.names()[0]), list(group.data_folders.values())
    return Job(writer, *policy, group.admin_url, plan.database_url(directory.at(0)), nodes)


def programs(plan: Plan, directory: Directory) -> list[Program]:
    command = kestrel_run("backup", f"--dir={directory.root}", f"--cell={directory.cell}")
    return [Program("backup", directory.program("backup"), command, patience=10)] if job(plan, directory) else []


async def declare(plan: Plan, directory: Directory) -> bool:
    """Says whether a backup is expected of this machine. Returns whether one is of any."""
    if not (plan.catalogue and (nodes := plan.groups(directory)[directory.cell].catalogue.names())):
        return False
    writer, folder = directory.program(nodes[0]), (to := plan.options["backup.to"]) and cell_folder(to, directory.cell)
    work = partial(
        reports.expect, writer=writer, folder=str(folder) if folder else None, every=plan.options["backup.every"]
    )
    if "backup.to" not in plan.given_options:  # Only an empty value ends a backup. One that is merely dropped shows.
        work = partial(reports.note_dropped, writer=writer)
    with closing(Database(plan.database_url(directory.at(0)), "launcher", size=1)) as db:
        return bool(await db.run(work))


async def wait_for_first_cut(plan: Plan, directory: Directory) -> None:
    """So that whatever is done once the cluster is ready can be restored. If not, it says why.

    An outage must not end the start, which would stop this machine's node too.
    """
    if not (mine := job(plan, directory)):
        return
    deadline = time.monotonic() + _FIRST_CUT
    with suppress(ServiceUnavailable), closing(Database(mine.url, "launcher", size=1)) as db:
        began = await db.read(lambda tx: tx.wall())
        while time.monotonic() < deadline:
            for one in await db.read(reports.listed):
                if one.writer == mine.writer and one.error:
                    return log.warning("The catalogue is NOT being backed up to %s: %s", mine.folder, one.error)
                if one.writer == mine.writer and one.reached and one.reached > began:
                    return
            await asyncio.sleep(0.2)
    log.warning("The backup in %s is not up to date yet. `kestrel status` lists it if that lasts.", mine.folder)
