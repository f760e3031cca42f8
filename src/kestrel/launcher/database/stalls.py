"""A PostgreSQL that neither serves nor ends is made to end, so that it is started again or another takes over."""

import asyncio
import logging
import signal
from collections import Counter
from collections.abc import Hashable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

import psutil

from kestrel.launcher.processes import roster

log = logging.getLogger(__name__)

T = TypeVar("T", bound=Hashable)
_EVERY = 1.0
_STATUS_LINE = 7  # Of postmaster.pid.
_LOOKS_APART = 2
_PAUSED_LOOKS, _SHUT_LOOKS = 30, 3


class Stillness(Generic[T]):
    """Counts looks and not seconds, so that a pause of the watcher is not held against the watched."""

    def __init__(self, looks: int) -> None:
        self._limit = looks
        self._looks: Counter[T] = Counter()

    def among(self, signs: Iterable[T]) -> list[T]:
        """Those that have been there, unchanged, at so many looks in a row."""
        self._looks = Counter({sign: self._looks[sign] + 1 for sign in signs})
        return [sign for sign, looks in self._looks.items() if looks >= self._limit]


async def tend(data: Path) -> None:
    await asyncio.gather(_hasten_shutdowns(data), _end_when_paused(data))


async def _hasten_shutdowns(data: Path) -> None:
    """After SIGTERM it refuses new sessions and waits for the open ones, which never end. SIGINT ends them."""

    def look() -> None:
        with suppress(OSError, IndexError, ValueError, psutil.Error):
            server = roster.find_postmaster(data)
            if server and (data / "postmaster.pid").read_text().splitlines()[_STATUS_LINE].strip() == "stopping":
                server.send_signal(signal.SIGINT)

    while True:
        await asyncio.sleep(_EVERY)
        await asyncio.to_thread(look)


async def _end_when_paused(data: Path) -> None:
    """PostgreSQL's time limits are each kept by the process that they are for, and others wait for its locks.

    A postmaster that is paused alone lets no session begin, while those that are open say that all is well.
    """
    any_process, postmaster = Stillness[psutil.Process](_PAUSED_LOOKS), Stillness[psutil.Process](_SHUT_LOOKS)
    while True:
        await asyncio.sleep(_LOOKS_APART * _EVERY)
        server = await asyncio.to_thread(roster.find_postmaster, data)
        states = await asyncio.to_thread(_states, server) if server else {}
        paused = [process for process, state in states.items() if state == psutil.STATUS_STOPPED]
        shut = [each for each in paused if each == server and psutil.STATUS_SLEEPING in states.values()]
        if (found := postmaster.among(shut) + any_process.among(paused)) and server:
            log.warning("Process %d of the server in %s stays paused, so the server is ended.", found[0].pid, data)
            await asyncio.to_thread(roster.kill, server)


def _states(server: psutil.Process) -> dict[psutil.Process, str]:
    states: dict[psutil.Process, str] = {}
    for process in roster.glimpse_family(server):
        with suppress(psutil.Error):
            states[process] = process.status()
    return states
