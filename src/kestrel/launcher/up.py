"""`kestrel up`, in the foreground or detached."""

import asyncio
import logging
import os
import signal
import sys
from collections.abc import Callable
from contextlib import ExitStack

import asyncpg

from kestrel.launcher.across_cells import cells
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.machine import Machine
from kestrel.launcher.planning import local
from kestrel.launcher.planning.credentials import issue_certificates, write_client_config
from kestrel.launcher.planning.own_options import OwnOptions
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.locks import locked
from kestrel.launcher.processes.roster import Roster, Running
from kestrel.model.errors import KestrelError


def up(
    directory: Directory,
    request: local.Request,
    announce: Callable[[Plan, str | None], None],
    *,
    detach: bool,
    owner: int | None,
    adopt: bool = False,
) -> None:
    """`announce` is also told why cell 0 is closed, if it is."""
    running = Roster.load(directory)
    changes_nothing = request == local.Request(ha=request.ha, cells=request.cells)
    if detach and running.ready and running.find_supervisor() and changes_nothing:
        plan, _ = local.revise(Plan.load(directory), request)
        return announce(plan, asyncio.run(cells.why_closed(plan.groups(directory))))
    previous = Plan.load(directory) if directory.plan.exists() else None
    own_options = OwnOptions(directory, previous)
    if previous and previous.deployed:
        # In the order in which they are stored: a full disk can take the plan only if no byte changes.
        own_options.apply(previous)
    plan, changes = local.revise(previous, request)
    if plan.deployed:
        own_options.apply(plan, request.settings)
    let_go = _detach(directory) if detach else lambda: None
    if let_go is None:
        return

    def on_ready(closed: str | None) -> None:
        if plan.deployed:
            own_options.save(plan.given_options, request.settings)
        announce(plan, closed)
        let_go()

    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    directory.make()
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(directory.lock, wait=False))
        except BlockingIOError:
            raise LaunchError(
                f"The cluster in {directory.root} is already running. Stop it with: kestrel down --dir {directory.root}"
            ) from None
        plan.save(directory)
        if not plan.deployed:
            issue_certificates(directory, renew=False)
        if plan.founding:
            write_client_config(directory, plan.api_urls, plan.founding.root_password)
        try:
            machine = Machine(directory, plan, changes)
            asyncio.run(machine.run(on_ready, Running.of(owner) if owner else None, adopt=adopt))
        except (KestrelError, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            if previous:  # So that a plain `kestrel up` brings back what worked.
                previous.save(directory)
            raise error if isinstance(error, KestrelError) else LaunchError(f"The catalogue refused: {error}") from None


def _detach(directory: Directory) -> Callable[[], None] | None:
    """Forks. The child gets the function that releases the parent, and the terminal until it calls that."""
    waiting, releasing = os.pipe()
    if child := os.fork():
        os.close(releasing)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: os.kill(child, signal.SIGTERM))
        if not os.read(waiting, 1):
            sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
        return None
    os.setsid()

    def let_go() -> None:
        sys.stdout.flush()
        with open(os.devnull) as nothing, directory.log("supervisor").open("a") as log:
            for target, file in enumerate((nothing, log, log)):
                os.dup2(file.fileno(), target)
        os.write(releasing, b".")

    return let_go
