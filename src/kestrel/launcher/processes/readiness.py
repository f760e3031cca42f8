"""Whether a running process has begun to do its job."""

import asyncio
import socket
from collections.abc import Collection
from contextlib import suppress

import asyncpg
import psutil

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import readers, standins
from kestrel.launcher.processes.roster import Roster
from kestrel.model.node import LAUNCHED_ROLES


async def wait_until_serving(plan: Plan, directory: Directory, names: Collection[str]) -> None:
    """One that the operator has stopped is not waited for."""
    waiting = {name for name in names if not (directory.holds / name).exists()}
    stores = standins.by_process(plan.standins, plan.options)
    read_at = {name: one.port for name, one in readers.by_process(plan.readers, plan.reader_processes).items()}
    while True:
        entries = [entry for entry in Roster.load(directory).entries.values() if entry.name in waiting]
        cells = {entry.cell for entry in entries if entry.role in LAUNCHED_ROLES}
        working = set[int]().union(*await asyncio.gather(*(_working(plan, directory.at(cell)) for cell in cells)))
        for entry in entries:
            ports = {plan.api_port} if entry.role == "api" else {store.port for store in stores.get(entry.name, [])}
            ports |= {read_at[entry.name]} if entry.name in read_at else set()
            process = entry.find()
            if (
                process
                and (entry.role not in LAUNCHED_ROLES or process.pid in working)
                and _listens(process, plan.bind, ports)
            ):
                waiting.remove(entry.name)
        if not waiting:
            return
        await asyncio.sleep(0.1)


async def api_is_serving(plan: Plan, directory: Directory, process: psutil.Process) -> bool:
    return process.pid in await _working(plan, directory) and _listens(process, plan.bind, {plan.api_port})


async def _working(plan: Plan, directory: Directory) -> set[int]:
    """The processes of this machine that have reported to the catalogue."""
    with suppress(asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
        async with connected(plan.database_url(directory)) as connection:
            rows = await connection.fetch("SELECT pid FROM workers WHERE host = $1", socket.gethostname(), timeout=5)
            return {row["pid"] for row in rows}
    return set()


def _listens(process: psutil.Process, host: str, ports: set[int]) -> bool:
    """Asks about the process, not the port, which others may share."""
    with suppress(psutil.Error, OSError):
        if ports:  # A cheap look first: the real one reads the machine's whole table of sockets.
            socket.create_connection((host, max(ports)), timeout=1).close()
        sockets = process.net_connections("tcp4") if ports else []
        return ports <= {each.laddr.port for each in sockets if each.status == psutil.CONN_LISTEN}
    return False
