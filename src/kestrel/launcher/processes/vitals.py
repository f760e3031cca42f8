"""A supervisor's reports of its release, and of what will stop its machine: certificates that end, disks that fill."""

import asyncio
import logging
import shutil
import time
from contextlib import closing, suppress

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.views import machines
from kestrel.decisions.nodes.fitness import FreeTrend
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning import certificates
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Roster
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.measures import Disk, Machine

log = logging.getLogger(__name__)

_EVERY = 60.0


async def keep_reporting(directory: Directory) -> None:
    trends: dict[str, FreeTrend] = {}
    while True:
        try:
            with suppress(ServiceUnavailable):
                await report(directory, trends)
        except Exception as error:  # Whatever went wrong, the next report must be tried.
            log.warning("Cannot report this machine's certificates and disks: %s", error)
        await asyncio.sleep(_EVERY)


async def report(directory: Directory, trends: dict[str, FreeTrend]) -> None:
    plan = await asyncio.to_thread(Plan.load, directory)
    machine = await asyncio.to_thread(_measure, plan, directory, trends)
    with closing(Database(plan.database_url(directory), "vitals", size=1)) as db:
        await db.run(lambda tx: machines.report(tx, machine, Roster.load(directory).common_release()))


def _measure(plan: Plan, directory: Directory, trends: dict[str, FreeTrend]) -> Machine:
    disks = []
    for group in plan.groups(directory):
        for name, data in group.data_folders.items():
            with suppress(OSError):  # It is being cloned.
                free = min(shutil.disk_usage(one).free for one in (data, data / "pg_wal", *data.glob("pg_tblspc/*")))
                trend = trends.setdefault(node := group.directory.program(name), FreeTrend())
                loss = trend.note(time.monotonic(), free)
                disks.append(Disk(node, free, group.sizing.wal_megabytes << 20, loss, group.cell))
    identities = [one for one in (directory.identity, directory.consensus_identity) if one.cert_file.exists()]
    return Machine(plan.host, min(map(certificates.end_of, identities)), disks)
