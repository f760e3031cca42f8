"""Gives a running machine a supervisor of the installed release, which adopts its processes.

The supervisor runs the new program in its own place. So its id stays, and with it its terminal or its systemd unit.
That of version 0.5 cannot. If it is detached it is killed, which its processes outlive, and another is started.
"""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import suppress
from typing import NoReturn

import msgspec
import psutil

import kestrel
from kestrel.client.private_files import write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import roster
from kestrel.launcher.processes.roster import Roster

SIGNAL = signal.SIGUSR2
_OWNER = "--until-exit-of"


class _Installation(msgspec.Struct):
    python: str
    path: str  # PYTHONPATH.

    @classmethod
    def own(cls) -> "_Installation":
        return cls(sys.executable, os.environ.get("PYTHONPATH", ""))

    def command(self, directory: Directory, owner: object) -> list[str]:
        return [self.python, "-P", "-m", "kestrel", "up", "--adopt", f"--dir={directory.root}"] + (
            [f"{_OWNER}={owner}"] if owner else []
        )


def carry_out(directory: Directory, owner: int | None) -> NoReturn:
    """In the supervisor."""
    new = msgspec.json.decode(directory.renewal.read_bytes(), type=_Installation)
    sys.stdout.flush()
    os.execve(new.python, new.command(directory, owner), os.environ | {"PYTHONPATH": new.path})


def environment_of(process: psutil.Process) -> dict[str, str]:
    """Its own, but for running this installation."""
    return process.environ() | {"PYTHONPATH": _Installation.own().path}


def is_possible(directory: Directory) -> bool:
    """If not, the old supervisor must at least start this release's code."""
    running = Roster.load(directory)
    if not (supervisor := running.find_supervisor()):
        raise LaunchError(f"The cluster in {directory.root} is not running. `kestrel up` upgrades it as it starts.")
    if running.release or "--detach" in supervisor.cmdline():
        return True
    asked = [supervisor.cmdline()[0], "-P", "-c", "import kestrel; print(kestrel.__file__)"]
    found = subprocess.run(asked, env=supervisor.environ(), cwd=supervisor.cwd(), capture_output=True, text=True)
    if found.stdout.strip() != kestrel.__file__:
        raise LaunchError(f"Install this release over the one that runs, with {asked[0]}. Nothing was changed.")
    return False


async def renew(directory: Directory) -> None:
    """Returns once the new supervisor is ready."""
    before, own = Roster.load(directory), _Installation.own()
    if not (supervisor := before.find_supervisor()):
        raise LaunchError("The supervisor has ended. Start the cluster with: kestrel up")
    if before.release:
        write_private(directory.renewal, msgspec.json.encode(own), durable=False)
        with suppress(PermissionError):  # It may be another user's, and we root.
            os.chown(directory.renewal, supervisor.uids().real, supervisor.gids().real)
        supervisor.send_signal(SIGNAL)
    else:
        supervisor = _replace(directory, supervisor, own)
    while not ((now := Roster.load(directory)).ready and now.renewals > before.renewals):
        if roster.wait_until_gone([supervisor], 0):
            raise LaunchError(f"The new supervisor has ended. See {directory.log('supervisor')}, and run: kestrel up")
        await asyncio.sleep(0.05)


def _replace(directory: Directory, old: psutil.Process, own: _Installation) -> psutil.Process:
    words = [part for word in old.cmdline() for part in word.split("=", 1)]
    owner = words[words.index(_OWNER) + 1] if _OWNER in words else None
    environment, user, group = environment_of(old), old.uids().real, old.gids().real
    old.kill()
    roster.wait_until_gone([old])
    with directory.log("supervisor").open("ab") as log:
        return psutil.Popen(
            own.command(directory, owner),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=environment,
            user=user,
            group=group,
            extra_groups=None if user == os.getuid() else [],
            start_new_session=True,
        )
