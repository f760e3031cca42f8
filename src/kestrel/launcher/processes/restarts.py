"""Stopping, starting and restarting single programs of a running machine."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from kestrel.launcher.database.founding import wait_until_founded
from kestrel.launcher.deadlines import waiting_for
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, switch_over
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import binaries
from kestrel.launcher.processes.listing import list_processes
from kestrel.launcher.processes.readiness import wait_until_serving
from kestrel.launcher.processes.relief import relieved
from kestrel.launcher.processes.roster import Entry, Roster, find_postmaster
from kestrel.model.spelling import suggestion

log = logging.getLogger(__name__)


async def choose(directory: Directory, words: Sequence[str]) -> list[Entry]:
    """The programs that these roles or names mean, or all. The catalogue's primary comes after its standbys."""
    rows = await list_processes(directory)
    running = Roster.load(directory)
    if not running.find_supervisor():
        raise LaunchError(f"The cluster in {directory.root} is not running. Start it with: kestrel up")
    known = {row[key] for row in rows for key in ("role", "name")}
    if unknown := [word for word in words if word not in known]:
        raise LaunchError(f"There is no role or process {unknown[0]!r} here.{suggestion(unknown[0], known)}")
    primary = {row["program"] for row in rows if row.get("primary")}
    names = dict.fromkeys(row["program"] for row in rows if not words or {row["role"], row["name"]} & set(words))
    return [running.entries[name] for name in sorted(names, key=lambda name: name in primary)]


def with_other_postgres(directory: Directory, entries: Sequence[Entry]) -> list[Entry]:
    """Those whose server was started from other programs than the next would be."""
    wanted, stale = binaries.program("postgres").resolve(), set[str]()
    for group in Plan.load(directory).groups(directory):
        for name, data in group.data_folders.items():
            with suppress(psutil.NoSuchProcess):
                if (server := find_postmaster(data)) and Path(server.cmdline()[0]).resolve() != wanted:
                    stale.add(group.directory.program(name, *["patroni"] * bool(group.nodes)))
    return [entry for entry in entries if entry.name in stale]


def hold(directory: Directory, entries: Sequence[Entry]) -> None:
    """Stops them, and keeps them stopped until they are released or the next `kestrel up`."""
    directory.holds.mkdir(exist_ok=True)
    for entry in entries:
        (directory.holds / entry.name).touch()
        entry.stop()


def release(directory: Directory, entries: Sequence[Entry]) -> None:
    for entry in entries:
        (directory.holds / entry.name).unlink(missing_ok=True)


async def roll(directory: Directory, entries: Sequence[Entry], report: Callable[[str], None]) -> None:
    """Restarts one program at a time, and a catalogue node's only while the other two can stand in for it."""
    plan = Plan.load(directory)
    for name in (entry.name for entry in entries if not (directory.holds / entry.name).exists()):
        entry = Roster.load(directory).entries[name]
        if entry.role == "etcd" and not entry.running and _in_interim(plan, directory):
            continue
        report(name)
        async with waiting_for(f"the catalogue's other nodes to be able to stand in for {name}"):
            await _wait_for_catalogue(plan, directory, entry, but_own=entry.role == "etcd")  # It may be what hangs.
            await _hand_over(plan, directory, entry)
        async with relieved(plan, directory, entry), waiting_for(f"{name} to serve"):
            await asyncio.to_thread(entry.stop)
            await wait_until_serving(plan, directory, [name])
            await _wait_for_catalogue(plan, directory, entry)


async def prepare_to_stop_all(plan: Plan, directory: Directory) -> None:
    """Returns once the catalogue can do without this machine."""
    for entry in Roster.load(directory).entries.values():
        if entry.role == "patroni" and plan.deployed:
            async with waiting_for(f"the catalogue's other nodes to be able to stand in for {entry.name}"):
                await _wait_for_catalogue(plan, directory, entry, but_own=True)


async def _hand_over(plan: Plan, directory: Directory, entry: Entry) -> None:
    """If it is a primary's Patroni, which would take the server with it."""
    for group in plan.groups(directory):
        for node in group.nodes.values():
            its_patroni = entry.name == group.directory.program(node.name, "patroni") and eras.is_whole(node)
            while its_patroni and await group.catalogue.primary(group.directory) == node.name:
                try:
                    await switch_over.ask(node)
                except switch_over.Paused:
                    raise
                except LaunchError as error:
                    log.warning("%s It is tried again.", error)
                await wait_until_redundant(node, NODE_NAMES)


def _in_interim(plan: Plan, directory: Directory) -> bool:
    return not all(eras.is_whole(node) for group in plan.groups(directory) for node in group.nodes.values())


async def _wait_for_catalogue(plan: Plan, directory: Directory, entry: Entry, *, but_own: bool = False) -> None:
    for group in plan.groups(directory):
        named = group.directory.program
        for node in group.nodes.values():
            if entry.name in (named(node.name, "etcd"), named(node.name, "patroni")):
                if not eras.is_whole(node):
                    return await wait_until_founded(group.url)
                await wait_until_redundant(node, [other.name for other in node.others] if but_own else NODE_NAMES)
        if entry.name == named("catalogue"):
            await wait_until_founded(group.url)
