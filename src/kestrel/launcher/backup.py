"""Writes a backup of the catalogue, and loads one."""

import asyncio
import hashlib
import os
import shutil
from contextlib import closing
from pathlib import Path
from urllib.parse import unquote, urlsplit

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.primary import CONNECT_TIMEOUT, Lookout, servers_in
from kestrel.client.private_files import move_durably, write_private
from kestrel.launcher import binaries
from kestrel.launcher.errors import LaunchError

_CHECKSUMS = "SHA256SUMS"  # pg_restore loads a table whose file is cut short without a word.
_JOBS = "--jobs=4"


async def back_up(url: str, folder: Path) -> None:
    """One consistent view, taken while the cluster works. The folder appears only when it is complete."""
    if folder.exists():
        raise LaunchError(f"{folder} exists, and a backup is never overwritten. Name a new folder.")
    draft = folder.with_name(f"{folder.name}.partial-{os.getpid()}")
    try:
        async with migrate.held_off(url):
            await _run("pg_dump", url, "--format=directory", "--compress=lz4", _JOBS, f"--file={draft}")
        write_private(draft / _CHECKSUMS, _checksums(draft))
        move_durably(draft, folder)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def verify(folder: Path) -> None:
    if not (folder / _CHECKSUMS).is_file():
        raise LaunchError(f"{folder} is not a folder that `kestrel backup` made.")
    if damaged := set((folder / _CHECKSUMS).read_text().splitlines()) - set(_checksums(folder).splitlines()):
        raise LaunchError(f"{folder / min(damaged).split()[-1]} is damaged or missing, so nothing was changed.")


async def load(folder: Path, url: str) -> None:
    """Into an empty database."""
    await _run("pg_restore", url, "--exit-on-error", "--no-owner", "--no-acl", _JOBS, str(folder))


async def _at_primary(url: str) -> str:
    """libpq gives up at the first server that lacks the database, as a standby does just after it was made."""
    if len(servers_in(url)) < 2:
        return url
    with closing(Lookout(url, lambda: None)) as lookout:
        host, port = await asyncio.wait_for(lookout.primary(), CONNECT_TIMEOUT)
    parts = urlsplit(url)
    login, at, _ = parts.netloc.rpartition("@")
    return parts._replace(netloc=f"{login}{at}{f'[{host}]' if ':' in host else host}:{port}").geturl()


async def _run(program: str, url: str, *options: str) -> None:
    parts = urlsplit(url := await _at_primary(url))
    environment = os.environ | {"PGTARGETSESSIONATTRS": "primary", "PGCONNECT_TIMEOUT": "5"}
    if parts.password:  # Other users can read a command line.
        environment["PGPASSWORD"] = unquote(parts.password)
        url = url.replace(f":{parts.password}@", "@", 1)
    child = await asyncio.create_subprocess_exec(
        binaries.program(program), f"--dbname={url}", *options, env=environment, stderr=asyncio.subprocess.PIPE
    )
    _, errors = await child.communicate()
    if child.returncode:
        raise LaunchError(f"{program} failed, and nothing was changed:\n{errors.decode(errors='replace').strip()}")


def _checksums(folder: Path) -> str:
    lines = []
    for path in sorted(folder.glob("*.dat*")):
        with path.open("rb") as file:
            lines.append(f"{hashlib.file_digest(file, 'sha256').hexdigest()}  {path.name}\n")
    return "".join(lines)
