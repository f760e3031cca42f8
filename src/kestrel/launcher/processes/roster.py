"""The supervisor's record of its processes, which other commands read."""

import math
import os
import signal
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec
import psutil

from kestrel.client.private_files import NO_ROOM, write_private
from kestrel.launcher.directory import Directory

STARTED_BY = "KESTREL_STARTED_BY"  # In each program's environment.
KEEP_RUNNING = ("catalogue", "store")  # A lone PostgreSQL has none of our code, and stand-ins play the sites.


class Running(msgspec.Struct, frozen=True):
    """Process ids are reused, so a process is known by its id, its boot, and its start in seconds since then."""

    pid: int
    born: float
    boot: str = ""  # Versions before 0.3 did not record it, and knew the start only roughly.

    @classmethod
    def of(cls, pid: int) -> "Running | None":
        with suppress(OSError):
            return cls(pid, _born(pid), _boot())
        return None

    def find(self) -> psutil.Process | None:
        with suppress(OSError, psutil.Error):
            process, born = psutil.Process(self.pid), _born(self.pid)
            same = (self.boot, self.born) == (_boot(), born) if self.boot else abs(born - self.born) < 2
            if same and process.status() != psutil.STATUS_ZOMBIE:
                return process
        return None


def _born(pid: int) -> float:
    """As the kernel has it, so that setting the clock changes nothing."""
    return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]) / os.sysconf("SC_CLK_TCK")


@cache
def _boot() -> str:
    """A container's ids begin again with each of its starts."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot} {os.readlink('/proc/self/ns/pid')}"


class Entry(msgspec.Struct):
    role: str
    name: str
    stop_signal: int
    patience: float
    running: Running | None = None
    restarts: int = 0
    cell: int = 0
    release: str = ""  # Of the supervisor that started its process, from 0.7 on.

    def find(self) -> psutil.Process | None:
        return self.running.find() if self.running else None

    def stop(self) -> None:
        """Asks it to stop, and kills it if it does not. Returns when it is gone."""
        if process := self.find():
            ask_to_stop(process, signal.Signals(self.stop_signal))
            if not wait_until_gone([process], self.patience):
                kill(process)
                wait_until_gone([process])


class Roster(msgspec.Struct):
    supervisor: Running | None = None
    ready: bool = False
    entries: dict[str, Entry] = {}
    cells: dict[int, str] = {}  # What each but the first is waiting for. It is empty for one that is ready.
    release: str = ""  # The supervisor's, from 0.6 on.
    renewals: int = 0  # How often it has been replaced while its processes ran on.

    @classmethod
    def load(cls, directory: Directory) -> "Roster":
        try:
            roster = msgspec.json.decode(directory.roster.read_bytes(), type=cls)
            written = directory.roster.stat().st_mtime
        except (FileNotFoundError, msgspec.DecodeError):  # A power loss may leave it empty, and ends all it named.
            return cls()
        if roster.supervisor and not roster.supervisor.boot and written < psutil.boot_time():
            roster.supervisor = Running(0, 0)  # No process has that id.
            for entry in roster.entries.values():
                entry.running = None
        return roster

    def save(self, directory: Directory) -> None:
        """On a full disk it is written in place, if it fits the blocks that the file has."""
        content, path = msgspec.json.encode(self), directory.roster
        try:
            write_private(path, content, durable=False)
        except OSError as error:
            if error.errno not in NO_ROOM or not path.exists() or len(content) > path.stat().st_blocks * 512:
                raise
            with path.open("r+b") as file:
                file.write(content.ljust(path.stat().st_size))

    def find_supervisor(self) -> psutil.Process | None:
        return self.supervisor.find() if self.supervisor else None

    def common_release(self) -> str | None:
        """Of the supervisor and of all that an upgrade restarts. None if they differ."""
        own = (entry.release for entry in self.entries.values() if entry.role not in KEEP_RUNNING and entry.running)
        return self.release if self.release and {*own} <= {self.release} else None


def postmaster_pid(data: Path) -> int | None:
    with suppress(OSError, ValueError):
        return abs(int((data / "postmaster.pid").read_text().partition("\n")[0]))  # Negative in single-user mode.
    return None


def find_postmaster(data: Path) -> psutil.Process | None:
    """The PostgreSQL that runs on this data folder, whoever started it."""
    with suppress(OSError, psutil.Error):
        if (pid := postmaster_pid(data)) and os.path.samefile((process := psutil.Process(pid)).cwd(), data):
            return process
    return None


def orphans(data: Path) -> list[psutil.Process]:
    """The backends on this data folder whose postmaster has died."""
    found = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            process = psutil.Process(pid)
            if process.name() != "postgres" or not os.path.samefile(process.cwd(), data):
                continue
            is_backend = "".join(process.cmdline()).startswith("postgres:")  # A postmaster keeps its command line.
            if is_backend and not ((parent := process.parent()) and parent.name() == "postgres"):
                found.append(process)
    return found


def unrecorded(directory: Directory, supervisor: Running) -> list[psutil.Process]:
    """All that it started. One that is killed may not have listed the last of them."""
    found = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            here = pid != os.getpid() and os.path.samefile(f"/proc/{pid}/cwd", directory.root)
            if here and (process := psutil.Process(pid)).environ().get(STARTED_BY) == str(supervisor.pid):
                found.append(process)
    return found


def end_orphans(data: Path) -> bool:
    """Returns whether there were any. One that waits for a dead process's lock would hold the shared memory for ever,
    and PostgreSQL does not start while that is in use."""
    for process in (found := orphans(data)):
        kill(process)
    wait_until_gone(found)
    return bool(found)


def clear_remains(data: Path) -> None:
    """Removes what a dead server may have left that keeps the next from starting."""
    end_orphans(data)
    with suppress(OSError):
        if not (lock := data / "postmaster.pid").read_bytes().strip(b"\0"):  # It had not reached the disk.
            lock.unlink()


def ask_to_stop(process: psutil.Process, how: signal.Signals = signal.SIGTERM) -> None:
    for member in family(process):
        with suppress(psutil.Error):
            member.resume()  # A paused process would never see the request.
    with suppress(psutil.Error):
        process.send_signal(how)


def kill(process: psutil.Process) -> None:
    for member in family(process):
        with suppress(psutil.Error):
            member.kill()


def wait_until_gone(processes: list[psutil.Process], seconds: float = math.inf) -> bool:
    """A zombie counts as gone: its parent may never come for it."""
    deadline = time.monotonic() + seconds
    for process in processes:
        with suppress(psutil.Error):
            while process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.02)
    return True


def family(process: psutil.Process) -> list[psutil.Process]:
    """The process, and the children that do its work: PostgreSQL's, or the member beneath an odometer."""
    with suppress(psutil.Error):
        if process.name() == "postgres" or "kestrel.launcher.ha.odometer" in process.cmdline():
            return [process, *process.children()]
    return [process]


def glimpse_family(server: psutil.Process) -> list[psutil.Process]:
    """Linux's own list, which may miss a child while another ends. `family` reads every process of the machine."""
    try:
        children = Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text().split()
    except OSError:
        return family(server)
    found = [server]
    for pid in children:
        with suppress(psutil.Error):
            found.append(psutil.Process(int(pid)))
    return found
