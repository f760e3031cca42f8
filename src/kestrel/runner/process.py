"""Runs one part of Kestrel as a process, until it is told to stop."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from collections.abc import Callable, Coroutine
from pathlib import Path

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import aside, steps, workers
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.node import NodeConfig
from kestrel.net.loop import run_loop
from kestrel.runner.absences import mind_other_cells
from kestrel.runner.context import Context
from kestrel.runner.logs import start_logging
from kestrel.runner.pace import pressure

log = logging.getLogger(__name__)

USUAL_START = 1.0  # Seconds. A process that starts as usual must not refuse calls that its neighbours would answer.
Main = Callable[[Context], Coroutine[None, None, None]]


def run(role: str, main: Main, config: NodeConfig, meanwhile: Main | None = None) -> None:
    """`meanwhile` runs in place of `main` if the catalogue is away at first."""
    start_logging(role)
    with contextlib.suppress(asyncio.CancelledError):
        run_loop(_serve(role, main, config, meanwhile))


async def _serve(role: str, main: Main, config: NodeConfig, meanwhile: Main | None) -> None:
    this = asyncio.current_task()
    assert this
    context = Context(role, config)
    reasons: list[str] = []

    def end() -> None:
        context.ending = True
        this.cancel()

    def give_up(reason: str) -> None:
        if not reasons:
            reasons.append(reason)
            end()

    for signum in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signum, end)
    context.db.pool.on_estranged = give_up
    try:
        await attend(context, main, meanwhile)
    finally:
        if reasons:  # Whoever supervises this process starts it again, with the code that is installed by then.
            raise KestrelError(reasons[0])


async def attend(context: Context, main: Main, meanwhile: Main | None = None) -> None:
    """Runs `main` with a heartbeat and wake-ups, and closes the context afterwards."""
    steps.HANDS.set(context.hands)
    standing_in = asyncio.create_task(_stand_in(context, meanwhile))
    try:
        try:
            await _await_catalogue(context)
        finally:
            standing_in.cancel()
        log.info("started")
        beating = context.repeat(lambda: beat(context), every=workers.BEAT)
        await together(context.wakeups.run(), beating, main(context), mind_other_cells(context.db))
    finally:
        with contextlib.suppress(ServiceUnavailable, TimeoutError):
            async with asyncio.timeout(1):
                await _remember(context)
                await context.db.peek(lambda tx: aside.put_all_down(tx, context.worker))
                await context.db.peek(lambda tx: workers.leave(tx, context.worker))
        await context.close()


async def together(*loops: Coroutine[None, None, None]) -> None:
    """Runs the loops side by side. If one fails, all end."""
    async with asyncio.TaskGroup() as group:
        for loop in loops:
            group.create_task(loop)


async def _stand_in(context: Context, meanwhile: Main | None) -> None:
    if meanwhile:
        await asyncio.sleep(USUAL_START)
        await meanwhile(context)


async def _await_catalogue(context: Context) -> None:
    while True:
        try:
            await context.db.peek(lambda tx: _relieve_the_dead(tx, context.role))
            await context.hands.tidy(context.db)  # Before it takes up the work that they died of.
            return await beat(context)
        except ServiceUnavailable as error:
            log.warning("%s", error.message)
            await asyncio.sleep(0.5)


async def _relieve_the_dead(tx: Tx, role: str) -> None:
    """A process that replaces a killed one need not wait out its silence. A worker struck off wrongly beats again."""
    for worker, pid in (await workers.neighbours(tx, role, socket.gethostname())).items():
        if not Path(f"/proc/{pid}").exists():
            await workers.leave(tx, worker)


async def beat(context: Context, *, counts: bool = True) -> None:
    """A visitor's work `counts` only while no steward reports it."""
    who = context.worker, context.role, socket.gethostname(), os.getpid(), context.arrears, context.sightings.own()
    await context.db.keep_time()
    own = context is context.own
    busy, rates = _effort(context) if counts else (0.0, (0.0, 0.0, 0.0))
    asked = time.monotonic()
    pulse = await context.db.peek(lambda tx: workers.beat(tx, *who, busy, context.failing, own=own, rates=rates))
    context.db.pool.distance.at_most(time.monotonic() - asked)
    context.note_pulse(pulse)
    if pulse.grid_version != context.db.grid.version:
        await context.db.refresh_grid()
    if own:
        pressure.note(pulse.cores)
        context.calm.note((pulse.latest_event, context.db.grid.version))
        await _remember(context)


async def _remember(context: Context) -> None:
    if (memory := context.db.pool.memory).is_needed:
        await context.db.peek(lambda tx: memory.look(tx.connection))
        await memory.keep()


def _effort(context: Context) -> tuple[float, tuple[float, float, float]]:
    (commits, crossings, claims), more = context.db.tally.rates(), context.visitors
    busy = pressure.measure() if context is context.own else pressure.own
    return busy + more.cores, (commits + more.commits, crossings + more.crossings, claims)
