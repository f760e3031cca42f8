"""A second API process, which keeps the port open while a machine's only one restarts, or a migration ends all.

Rucio's client spends all its tries on a closed port within milliseconds, and then leaves its upload out of its dataset.
"""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import psutil
from msgspec import structs

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher import tether
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import renewal
from kestrel.launcher.processes.readiness import api_is_serving
from kestrel.launcher.processes.roster import STARTED_BY, Entry, Roster, Running
from kestrel.launcher.processes.supervisor import kestrel_run
from kestrel.net import kept_port

LONGEST_START = 60.0  # Seconds, after which the restart goes on without it.


@asynccontextmanager
async def relieved(plan: Plan, directory: Directory, entry: Entry) -> AsyncIterator[None]:
    """Does nothing for any other program."""
    serving = [one.name for one in Roster.load(directory).entries.values() if one.role == "api" and one.find()]
    if serving != [entry.name] or not (child := await _start_like(directory, entry)):
        yield
        return
    relief = structs.replace(entry, running=Running.of(child.pid))
    try:
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_START):
                while (process := relief.find()) and not await api_is_serving(plan, directory, process):
                    await asyncio.sleep(0.1)
        yield
    finally:
        await asyncio.to_thread(relief.stop)
        await child.wait()


@asynccontextmanager
async def ready_for_migration(directory: Directory) -> AsyncIterator[None]:
    """It has loaded this release's code by the time that the body begins, and answers as soon as it can."""
    entry = next((one for one in Roster.load(directory).entries.values() if one.role == "api" and one.find()), None)
    if not entry or not (child := await _start_like(directory, entry, "--once-migrated")):
        yield
        return
    try:
        assert child.stdout
        await child.stdout.readline()
        yield
    finally:
        await asyncio.to_thread(structs.replace(entry, running=Running.of(child.pid)).stop)
        await child.wait()


async def await_migration(url: str, listen: str) -> None:
    """In that process. The older ones close their port as they end, so connections wait at this one from now on."""
    host, _, port = listen.rpartition(":")
    kept_port.keep_for_later(host.strip("[]"), int(port))
    print(flush=True)
    while True:
        with suppress(*CONNECTION_ERRORS):
            if not await migrate.needed(url):
                return
        await asyncio.sleep(0.02)


async def _start_like(directory: Directory, entry: Entry, *options: str) -> asyncio.subprocess.Process | None:
    """With the user and the environment that the supervisor gave the original. None if that has just ended."""
    if not (original := entry.find()):
        return None
    try:
        environment, user, group = renewal.environment_of(original), original.uids().real, original.gids().real
    except psutil.Error:
        return None
    for name in kept_port.VARIABLE, STARTED_BY:  # It must outlive a supervisor that is restarted.
        environment.pop(name, None)
    with directory.log(entry.name).open("ab") as output:
        return await asyncio.create_subprocess_exec(
            *tether.command(*await kestrel_run(entry.role, *options)(False)),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=output,
            cwd=directory.root,
            env=environment,
            user=user,
            group=group,
            extra_groups=None if user == os.getuid() else [],
        )
