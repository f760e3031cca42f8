"""Gives a running machine a supervisor of the installed release, which adopts its processes.

The supervisor runs the new program in its own place. So its id stays, and with it its terminal or its systemd unit.
That of version 0.5 cannot, and is unable to start this release's programs. If it is detached it is killed, which its
processes outlive, and another is started. Otherwise it is stopped with them all, and the machine starts afresh.
"""

import asyncio
import fcntl
import os
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import psutil

import kestrel
from kestrel.client.private_files import write_private
from kestrel.launcher import deadlines
from kestrel.launcher.deadlines import waiting_for
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import roster
from kestrel.launcher.processes.roster import Roster

SIGNAL = signal.SIGUSR2
_OWNER = "--until-exit-of"
_RESTARTED_WITHIN = 5.0  # Seconds, if a manager of services other than systemd has it.


class _Installation(msgspec.Struct):
    python: str
    path: str  # PYTHONPATH.

    @classmethod
    def own(cls) -> "_Installation":
        return cls(sys.executable, os.environ.get("PYTHONPATH", ""))

    def command(self, directory: Directory, owner: object, *, adopt: bool = True) -> list[str]:
        options = [f"--dir={directory.root}", *["--adopt"] * adopt, *[f"{_OWNER}={owner}"] * bool(owner)]
        return [self.python, "-P", "-m", "kestrel", "up", *options]


def carry_out(directory: Directory, owner: int | None) -> NoReturn:
    """In the supervisor."""
    new = msgspec.json.decode(directory.renewal.read_bytes(), type=_Installation)
    sys.stdout.flush()
    signal.signal(SIGNAL, signal.SIG_IGN)  # Or it would end the successor, until that has its handler.
    os.execve(new.python, new.command(directory, owner), os.environ | {"PYTHONPATH": new.path})


def environment_of(process: psutil.Process) -> dict[str, str]:
    """Its own, but for running this installation."""
    return process.environ() | {"PYTHONPATH": _Installation.own().path}


@asynccontextmanager
async def turn(directory: Directory, report: Callable[[str], None]) -> AsyncIterator[int]:
    """One upgrade of a machine at a time. Yields the lock's descriptor."""
    lock = os.open(directory.root, os.O_RDONLY)
    try:
        if not _takes(lock, fcntl.LOCK_EX):
            report("Waiting for another `kestrel upgrade` on this machine ...")
            async with waiting_for("another `kestrel upgrade`"):
                while not _takes(lock, fcntl.LOCK_EX):
                    await asyncio.sleep(0.1)
        yield lock
    finally:
        os.close(lock)


def is_under_way(directory: Directory) -> bool:
    lock = os.open(directory.root, os.O_RDONLY)
    try:
        return not _takes(lock, fcntl.LOCK_SH)
    finally:
        os.close(lock)


def _takes(lock: int, how: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(lock, how | fcntl.LOCK_NB)
        return True
    return False


def needs_stop(directory: Directory) -> bool:
    """Whether the supervisor can only be restarted. Whatever does that must then start this release."""
    running = Roster.load(directory)
    if not (supervisor := running.find_supervisor()):
        raise LaunchError(f"The cluster in {directory.root} is not running. `kestrel up` upgrades it as it starts.")
    if running.release or "--detach" in supervisor.cmdline():
        return False
    asked = [supervisor.cmdline()[0], "-P", "-c", "import kestrel; print(kestrel.__file__)"]
    found = subprocess.run(asked, env=supervisor.environ(), cwd=supervisor.cwd(), capture_output=True, text=True)
    if found.stdout.strip() != kestrel.__file__:
        raise LaunchError(f"Install this release over the one that runs, with {asked[0]}. Nothing was changed.")
    return True


async def renew(directory: Directory, lock: int) -> None:
    """Returns once the new supervisor is ready."""
    if Roster.load(directory).release:
        async with waiting_for("the supervisor to have loaded its code"):
            while not _has_handler(supervisor := _supervisor(directory, before := Roster.load(directory))):
                await asyncio.sleep(0.05)
        write_private(directory.renewal, msgspec.json.encode(_Installation.own()), durable=False)
        with suppress(PermissionError):  # It may be another user's, and we root.
            os.chown(directory.renewal, supervisor.uids().real, supervisor.gids().real)
        supervisor.send_signal(SIGNAL)
        await _ready(directory, before.renewals)
        return
    with directory.log("supervisor").open("ab") as log:  # Apart, and with the lock, so that it outlives this command.
        argv = sys.executable, "-P", "-m", __name__, directory.root
        replacing = subprocess.Popen(
            argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[lock], start_new_session=True
        )
    async with waiting_for("the supervisor of 0.5 to be replaced"):
        while replacing.poll() is None:
            await asyncio.sleep(0.05)
    if replacing.returncode:
        raise LaunchError(f"The supervisor was not replaced. See {directory.log('supervisor')}, and run: kestrel up")
    await _ready(directory, -1)


def _has_handler(supervisor: psutil.Process) -> bool:
    with suppress(OSError):
        caught = Path(f"/proc/{supervisor.pid}/status").read_text().partition("SigCgt:")[2].split()[0]
        return bool(int(caught, 16) >> (SIGNAL - 1) & 1)
    return False


async def _ready(directory: Directory, renewals: int) -> None:
    """After more than so many renewals."""
    async with waiting_for("the supervisor to be ready"):
        while _supervisor(directory, now := Roster.load(directory)) and not (now.ready and now.renewals > renewals):
            await asyncio.sleep(0.05)


def _supervisor(directory: Directory, running: Roster) -> psutil.Process:
    if not (found := running.find_supervisor()):
        raise LaunchError(f"The supervisor has ended. See {directory.log('supervisor')}, and run: kestrel up")
    return found


def _replace(directory: Directory) -> bool:
    """For a supervisor of 0.5. Returns whether another has taken its place."""
    old = _supervisor(directory, Roster.load(directory))
    words = [part for word in old.cmdline() for part in word.split("=", 1)]
    owner = words[words.index(_OWNER) + 1] if _OWNER in words else None
    environment, user, group = environment_of(old), old.uids().real, old.gids().real
    detached, parent, argv = "--detach" in words, old.parent(), old.cmdline()
    by_systemd = not detached and "INVOCATION_ID" in environment and bool(parent and parent.name() == "systemd")
    others = _children_like(parent, argv)
    old.kill() if detached else roster.ask_to_stop(old)
    roster.wait_until_gone([old])
    if by_systemd or (
        not detached and (_is_replaced(directory, _RESTARTED_WITHIN) or _children_like(parent, argv) - others)
    ):
        return _is_replaced(directory, deadlines.PATIENCE / 2)
    new = subprocess.Popen(
        _Installation.own().command(directory, owner, adopt=detached),
        env=environment,
        user=user,
        group=group,
        extra_groups=None if user == os.getuid() else [],
        start_new_session=True,
    )
    while new.poll() is None:
        if _is_replaced(directory, 0.1):
            return True
    return _is_replaced(directory, _RESTARTED_WITHIN)  # A manager's was slow, and came first.


def _children_like(parent: psutil.Process | None, argv: list[str]) -> set[psutil.Process]:
    found = set()
    with suppress(psutil.Error):
        for child in parent.children() if parent else ():
            with suppress(psutil.Error):
                found |= {child} if child.cmdline() == argv else set()
    return found


def _is_replaced(directory: Directory, patience: float) -> bool:
    give_up = time.monotonic() + patience
    while not (found := (now := Roster.load(directory)).release and now.find_supervisor()):
        if time.monotonic() > give_up:
            break
        time.sleep(0.05)
    return bool(found)


if __name__ == "__main__":
    sys.exit(0 if _replace(Directory(Path(sys.argv[1]))) else "No supervisor of this release has started.")
