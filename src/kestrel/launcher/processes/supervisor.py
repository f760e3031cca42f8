"""Keeps programs running: each is started again as soon as it dies."""

import asyncio
import logging
import os
import signal
import socket
import sys
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import kestrel
from kestrel.launcher.directory import Directory
from kestrel.launcher.processes.roster import STARTED_BY, Entry, Roster, Running, kill
from kestrel.model.node import FINDER
from kestrel.net import kept_port

log = logging.getLogger(__name__)

_NICENESS = 5
_STEADY_SECONDS = 10  # A program that fails later than this did start properly.
_LONGEST_PAUSE = 5.0
_FAILURES_THAT_END_A_START = 3


@dataclass(frozen=True, slots=True)
class Program:
    role: str
    name: str
    # Asked before every start, and may wait. Is told if the last run ended by itself, rather than by a signal.
    command: Callable[[bool], Awaitable[list[str]]]
    environment: Mapping[str, str] = field(default_factory=dict, repr=False)
    stop_signal: signal.Signals = signal.SIGTERM
    patience: float = 5  # Seconds from the request to stop until it is killed.
    background: bool = False  # When cores are short, it gives way to the others.
    outlasts_failures: bool = False  # They may end when another machine returns, so they do not end a start.
    tend: Callable[[], Coroutine[None, None, None]] | None = None  # Runs beside it.
    outdated: Callable[[], Awaitable[None]] | None = None  # When this returns, it is killed and started anew.
    cell: int = 0  # Where the API or a daemon reports.
    keeps_port: tuple[str, int] | None = None  # This address stays open from its crash until its next start.


def kestrel_run(*arguments: str) -> Callable[[bool], Awaitable[list[str]]]:
    async def command(_: bool) -> list[str]:
        return [sys.executable, "-P", "-m", "kestrel", "run", *arguments]

    return command


def _give_way(pid: int) -> None:
    with suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, pid, _NICENESS)
        Path(f"/proc/{pid}/autogroup").write_text(str(_NICENESS))  # Linux may share time between sessions first.


async def _cancel(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class _Adopted:
    """An earlier supervisor's child. Its end counts as one by a signal, since its status may be lost."""

    def __init__(self, running: Running) -> None:
        self._running = running
        self.returncode: int | None = None

    async def wait(self) -> int:
        while self._running.find():
            await asyncio.sleep(0.05)
        with suppress(ChildProcessError):
            if Running.of(self._running.pid) == self._running:
                os.waitpid(self._running.pid, os.WNOHANG)
        self.returncode = -signal.SIGKILL
        return self.returncode


class Supervisor:
    def __init__(self, directory: Directory, predecessor: Roster | None = None) -> None:
        """It adopts the processes of a `predecessor`, each when it is told to start that program."""
        self._directory = directory
        self._roster = Roster(Running.of(os.getpid()), release=kestrel.__version__)
        if predecessor:
            self._roster.entries, self._roster.renewals = predecessor.entries, predecessor.renewals + 1
        self.is_successor = predecessor is not None
        self._spawning = 0
        self._changed = asyncio.Event()
        self._programs: dict[str, Program] = {}
        self._ports: dict[str, socket.socket] = {}  # By program.
        self._chains: dict[int | None, list[list[asyncio.Task[None]]]] = {}
        # By their chain, and the number of its stages that they precede.
        self._preludes: dict[tuple[int | None, int], Callable[[], Awaitable[None]]] = {}
        self.failure: asyncio.Future[str] = asyncio.get_running_loop().create_future()  # Set if a start is hopeless.

    async def __aenter__(self) -> "Supervisor":
        self._save()
        self._recorder = asyncio.create_task(self._record())
        return self

    async def __aexit__(self, *_: object) -> None:
        """Stops the stages in reverse order, so that nothing loses what it depends on."""
        self._roster.ready = False
        self._changed.set()
        for name in list(self._ports):
            self._close_port(name)
        await self._stop_chain(None)
        await asyncio.gather(*(self._stop_chain(chain) for chain in self._chains if chain is not None))
        await _cancel([self._recorder])

    async def _stop_chain(self, chain: int | None) -> None:
        for number, stage in [*enumerate(self._chains.get(chain, []), 1)][::-1]:
            if prelude := self._preludes.get((chain, number)):
                try:
                    await prelude()
                except Exception:  # The rest must still stop in good order.
                    log.exception("Could not prepare to stop.")
            await _cancel(stage)

    def start(self, programs: Iterable[Program], chain: int | None = None) -> None:
        """Each cell's servers are a `chain` of stages. The chains stop side by side, after all else.

        A program that is already supervised only gets its new description, for its next start.
        """
        described = {program.name: program for program in programs}
        if new := [name for name in described if name not in self._programs]:
            stage = [asyncio.create_task(self._keep_running(name), name=name) for name in new]
            self._chains.setdefault(chain, []).append(stage)
        self._programs |= described

    def before_these_stop(self, prelude: Callable[[], Awaitable[None]], chain: int | None = None) -> None:
        """It is awaited once later stages have stopped, while those that were started so far still run."""
        self._preludes[chain, len(self._chains.get(chain, []))] = prelude

    async def restart(self, name: str) -> None:
        """Returns when the old process is gone."""
        await asyncio.to_thread(self._roster.entries[name].stop)

    async def dismiss(self, roles: Collection[str], planned: Collection[str]) -> None:
        """Ends and forgets the predecessor's programs in these roles that are no longer planned."""
        for entry in [one for one in self._roster.entries.values() if one.role in roles and one.name not in planned]:
            if entry.running:
                await asyncio.gather(asyncio.to_thread(entry.stop), _Adopted(entry.running).wait())
            del self._roster.entries[entry.name]
            self._changed.set()

    def note_cell(self, cell: int, awaited: str) -> None:
        self._roster.cells[cell] = awaited
        self._changed.set()

    def declare_ready(self) -> None:
        self._roster.ready = True
        self._save()

    async def prepare_successor(self) -> None:
        """It must take over before the loop's next turn.

        It gets no finder, but starts its own. An upgrade back to 0.6 would wait for ever for one to start again.
        """
        finders = [name for name, program in self._programs.items() if program.role == FINDER]
        await _cancel([task for stage in self._chains.get(None, []) for task in stage if task.get_name() in finders])
        await self.dismiss([FINDER], ())
        while self._spawning:
            await asyncio.sleep(0.01)
        self._roster.ready = False
        self._save()

    def _save(self) -> bool:
        """A full disk must neither prevent the supervision nor end it. The record follows when there is room."""
        try:
            self._roster.save(self._directory)
        except OSError as error:
            log.warning("Cannot record the processes: %s", error)
            self._changed.set()
            return False
        return True

    async def _record(self) -> None:
        while await self._changed.wait():
            self._changed.clear()
            await asyncio.sleep(0.01 if self._save() else 1)

    async def _keep_running(self, name: str) -> None:
        program, earlier = self._programs[name], self._roster.entries.get(name)
        entry = self._roster.entries[program.name] = Entry(
            program.role, program.name, program.stop_signal, program.patience, cell=program.cell
        )
        if earlier:
            entry.running, entry.restarts, entry.release = earlier.running, earlier.restarts, earlier.release
        failures = 0
        while True:
            while (self._directory.holds / program.name).exists() and not entry.running:
                self._close_port(name)
                await asyncio.sleep(0.05)
            started, program = time.monotonic(), self._programs[name]
            try:
                if (code := await self._run_while_current(program, entry, failures > 0)) is None:
                    continue
                trouble = f"{program.name} ended with status {code}."
            except Exception as error:  # Whatever went wrong, the program must not be forgotten.
                if (this := asyncio.current_task()) and this.cancelling():  # The error came of stopping it.
                    raise asyncio.CancelledError from error
                code, trouble = 1, f"{program.name} could not start: {error}"
            log.warning("%s", trouble)
            entry.restarts += 1
            failures = 0 if code < 0 else 1 if time.monotonic() - started > _STEADY_SECONDS else failures + 1
            if failures > 1:
                self._close_port(name)
            if failures == _FAILURES_THAT_END_A_START and program.outlasts_failures:
                log.warning("%s keeps failing, and is tried again.%s", program.name, self._last_words(program))
            elif failures == _FAILURES_THAT_END_A_START and not self.failure.done():
                self.failure.set_result(f"{trouble}{self._last_words(program)}")
            await asyncio.sleep(min(0.1 * (2 ** min(failures, 8) - 1), _LONGEST_PAUSE))

    async def _run_while_current(self, program: Program, entry: Entry, gave_up: bool) -> int | None:
        async def end_when_outdated(outdated: Callable[[], Awaitable[None]], limit: asyncio.Timeout) -> None:
            await outdated()
            if process := entry.find():
                kill(process)
            limit.reschedule(0)

        watching = None
        try:
            async with asyncio.timeout(None) as limit:
                if program.outdated:
                    watching = asyncio.create_task(end_when_outdated(program.outdated, limit))
                    await asyncio.sleep(0)  # It takes its first look before the command does.
                if entry.running:
                    return await self._attend(program, entry, _Adopted(entry.running))
                argv = await program.command(gave_up)
                if (self._directory.holds / program.name).exists():  # Since the command began to wait.
                    return None
                return await self._run(program, entry, argv)
        except TimeoutError:
            if limit.expired():
                return None
            raise
        finally:
            if watching:
                watching.cancel()

    def _close_port(self, name: str) -> None:
        if kept := self._ports.pop(name, None):
            kept.close()

    def _port_for(self, program: Program) -> dict[str, int]:
        """Its variable and its descriptor, if it keeps one."""
        if program.keeps_port and (kept := self._ports.get(program.name) or kept_port.bound(*program.keeps_port)):
            self._ports[program.name] = kept
            return {kept_port.VARIABLE: kept.fileno()}
        return {}

    async def _run(self, program: Program, entry: Entry, argv: list[str]) -> int:
        port = self._port_for(program)
        numbers = {name: str(number) for name, number in {**port, STARTED_BY: os.getpid()}.items()}
        with self._directory.log(program.name).open("ab") as output, self._spawn():
            child = await asyncio.create_subprocess_exec(
                *argv,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self._directory.root,
                env={**os.environ, **program.environment, **numbers},
                pass_fds=list(port.values()),
                start_new_session=True,  # Ctrl-C then reaches the supervisor alone, which stops things in order.
            )
        if program.background:
            _give_way(child.pid)
        entry.running, entry.release = Running.of(child.pid), self._roster.release
        self._changed.set()
        return await self._attend(program, entry, child)

    @contextmanager
    def _spawn(self) -> Iterator[None]:
        self._spawning += 1
        try:
            yield
        finally:
            self._spawning -= 1

    async def _attend(self, program: Program, entry: Entry, child: asyncio.subprocess.Process | _Adopted) -> int:
        tending = asyncio.create_task(program.tend()) if program.tend else None
        try:
            return await child.wait()
        finally:
            if tending:
                tending.cancel()
            if child.returncode is None:
                await asyncio.to_thread(entry.stop)
                await child.wait()
            entry.running = None
            self._changed.set()

    def _last_words(self, program: Program) -> str:
        path = self._directory.log(program.name)
        with suppress(OSError), path.open("rb") as file:
            file.seek(max(0, path.stat().st_size - 2000))
            if lines := file.read().decode(errors="replace").splitlines()[-8:]:
                return "\n  ".join([f" The end of {path}:", *lines])
        return ""
