"""Runs PostgreSQL's programs, and others that a backup needs."""

import asyncio
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote, urlsplit

import psutil

from kestrel.catalogue.db.primary import at_server, find_primary, servers_in
from kestrel.launcher import tether
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries

_LAST_WORDS = 2000


class ToolFailed(LaunchError):
    pass


async def run(program: str | Path, *arguments: str | Path, environment: Mapping[str, str] | None = None) -> None:
    """The program ends with this task, and with this process."""
    child = await asyncio.create_subprocess_exec(
        *tether.command(program, *arguments),
        env={**os.environ, **(environment or {})},
        stdin=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        _, errors = await child.communicate()
    finally:
        if child.returncode is None:
            _kill_with_workers(child.pid)
        await child.wait()
    if child.returncode:
        said = errors.decode(errors="replace").strip()[-_LAST_WORDS:]
        raise ToolFailed(said or f"{Path(program).name} ended with status {child.returncode}.")


def _kill_with_workers(pid: int) -> None:
    """They hold its pipe open, and may be waiting for a server that never answers."""
    with suppress(psutil.NoSuchProcess):
        (leader := psutil.Process(pid)).suspend()
        for process in (*leader.children(recursive=True), leader):
            with suppress(psutil.NoSuchProcess):
                process.kill()


async def run_client(program: str, url: str, *options: str, **environment: str) -> None:
    """One of PostgreSQL's clients, against the primary."""
    parts = urlsplit(url := await at_primary(url))
    environment |= {"PGCONNECT_TIMEOUT": "5"}
    if parts.password:  # Other users can read a command line.
        environment["PGPASSWORD"] = unquote(parts.password)
        url = url.replace(f":{parts.password}@", "@", 1)
    await run(binaries.program(program), f"--dbname={url}", *options, environment=environment)


async def at_primary(url: str) -> str:
    """libpq gives up at the first server that lacks the database, as a standby does just after it was made."""
    return url if len(servers_in(url)) < 2 else at_server(url, await find_primary(url))
