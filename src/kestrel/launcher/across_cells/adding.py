"""`kestrel cell add`. The supervisors do the work, as soon as their plans have one more cell."""

import asyncio
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import cache

from kestrel.catalogue.cells import following
from kestrel.catalogue.db.database import Database
from kestrel.client import Client
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning import local
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.locks import locked
from kestrel.launcher.processes.roster import Roster
from kestrel.model.errors import ServiceUnavailable


async def add(directory: Directory, say: Callable[[str], None], *, wait: bool) -> int:
    """To a cluster on one machine. Returns the cell's number."""
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(directory.root / "adding.lock", wait=False))
        except BlockingIOError:
            raise LaunchError("Another `kestrel cell add` is at work. Nothing was changed.") from None
        _running(directory)
        plan, note = Plan.load(directory), directory.root / "adding.cell"
        with closing(Database(plan.database_url(directory), "launcher", size=1)) as db:
            await db.read(following.revision)  # It refuses the cluster of an earlier release.
        number = int(note.read_text()) if note.exists() else len(plan.cell_numbers)
        if number not in plan.cell_numbers:
            local.add_cell(plan)
            plan.added.append(number)
            write_private(note, str(number))
            plan.save(directory)
        once = cache(say)
        while wait and (awaited := _running(directory).cells.get(number, "the supervisor")):
            once(f"Waiting for {awaited} ...")
            await asyncio.sleep(0.1)
        note.unlink()
        return number


def _running(directory: Directory) -> Roster:
    if not ((roster := Roster.load(directory)).ready and roster.find_supervisor()):
        raise LaunchError(f"The cluster in {directory.root} is not running. Start it with `kestrel up`, and try again.")
    return roster


def open_deployed(directory: Directory, plan: Plan, say: Callable[[str], None], *, wait: bool) -> int:
    """Opens the first cell that was deployed and never opened, and returns its number."""
    config, once = directory.client_config, cache(say)
    with Client(read_rucio_config(config)) if config.exists() else Client.configured() as client:

        def births() -> dict[int, str]:
            return {int(one["name"]): one["births"] for one in client.get("/v1/cells")}

        number = None
        while True:
            try:
                known = births()
                number = number or next((cell for cell in plan.added if known.get(cell, "not yet") == "not yet"), None)
                if not number:
                    raise LaunchError(
                        "This cluster has several machines, and no new cell is deployed. Add one to the cluster file, "
                        "run `kestrel deploy`, copy every machine's folder to it, start the new ones, and try again."
                    )
                if number not in known:
                    raise ServiceUnavailable(
                        f"Cell {number} has not joined yet. It needs its machines up, and the new plans on all others."
                    )
                client.put(f"/v1/cells/{number}", {"births": True})
                return number
            except ServiceUnavailable as error:
                if not wait:
                    raise
                once(error.message)
                time.sleep(0.5)
