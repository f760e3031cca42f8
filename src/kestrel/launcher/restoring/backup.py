"""Writes a dump of the catalogue, and loads one."""

import hashlib
import os
import re
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

import asyncpg

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import PATIENCE, side_by_side
from kestrel.catalogue.db.fences import FENCE
from kestrel.client.private_files import move_durably, write_private
from kestrel.launcher.database import tools
from kestrel.launcher.database.one_primary import one_primary
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.directory import cell_folder
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries
from kestrel.model.cells import Cell

_CHECKSUMS = "SHA256SUMS"  # pg_restore loads a table whose file is cut short without a word.
_JOBS = "--jobs=4"
_TABLESPACES = "SELECT quote_ident(spcname) FROM pg_tablespace WHERE has_tablespace_privilege(oid, 'CREATE')"


async def back_up(url: str, folder: Path, *, live: bool = True) -> None:
    """One consistent view of each cell, taken while the cluster works. The folder appears only when it is complete."""
    if folder.exists():
        raise LaunchError(f"{folder} exists, and a backup is never overwritten. Name a new folder.")
    urls = await _cells(url) if live else {0: url}
    drafts = {cell: folder.with_name(f"{folder.name}.partial-{os.getpid()}-{cell}") for cell in urls}
    try:
        current = await side_by_side(_dump(urls[cell], drafts[cell], live) for cell in urls)
        for cell in filter(None, urls):
            cell_folder(drafts[0], cell).parent.mkdir(0o700, exist_ok=True)
            move_durably(drafts[cell], cell_folder(drafts[0], cell))
        move_durably(drafts[0], folder)
    finally:
        for draft in drafts.values():
            shutil.rmtree(draft, ignore_errors=True)
    if not all(current):
        raise LaunchError(
            f"The dump in {folder} is whole, but may lack acknowledged writes: no standby confirmed that its server "
            "is still the primary. Take another once the catalogue takes writes."
        )


async def _cells(url: str) -> dict[int, str]:
    async with connected(url) as connection:
        several = await connection.fetchval("SELECT to_regclass('cells')")
        cells = [Cell(*row) for row in await connection.fetch("SELECT * FROM cells")] if several else []
    return {cell.id: cell.url(url) for cell in cells} or {0: url}


async def _dump(url: str, folder: Path, live: bool) -> bool:
    """Returns whether it is sure to have every acknowledged write."""
    async with one_primary(url, "No dump was kept: take it again.") as one, migrate.held_off(url := one.url(url)):
        if live:
            await _mark(url)
        current = not live or await _is_current(url)
        await _run("pg_dump", url, "--format=directory", "--compress=lz4", _JOBS, f"--file={folder}")
    write_private(folder / _CHECKSUMS, _checksums(folder))
    return current


async def _is_current(url: str) -> bool:
    """Only a server that has every acknowledged write can commit."""
    async with connected(url) as connection:
        try:
            await connection.execute(FENCE, timeout=PATIENCE)
        except TimeoutError:
            return False
    return True


async def _mark(url: str) -> None:
    """So that a restore can tell whether a catalogue has been as far as this dump, whatever else has changed.

    It waits for no standby. A catalogue of an earlier release, or one that takes no writes, is dumped without.
    """
    unwritable = asyncpg.DiskFullError, asyncpg.ReadOnlySQLTransactionError, asyncpg.InsufficientPrivilegeError
    with suppress(asyncpg.UndefinedTableError, *unwritable):
        async with connected(url) as connection:
            await connection.execute("SET synchronous_commit = local; INSERT INTO dump_marks DEFAULT VALUES")


def verify(folder: Path) -> None:
    if not (folder / _CHECKSUMS).is_file():
        raise LaunchError(f"{folder} is not a folder that `backup.to` or `kestrel backup` made.")
    if damaged := set((folder / _CHECKSUMS).read_text().splitlines()) - set(_checksums(folder).splitlines()):
        raise LaunchError(f"{folder / min(damaged).split()[-1]} is damaged or missing, so nothing was changed.")


async def load(folder: Path, url: str) -> None:
    """Into an empty database."""
    options = ["--no-tablespaces"] * (not await _has_tablespaces_for(folder, url))
    await _run("pg_restore", url, "--exit-on-error", "--no-owner", "--no-acl", *options, _JOBS, str(folder))


async def cells_in(folder: Path) -> dict[int, str]:
    """Those that a dump lists, with their system identifiers."""
    with tempfile.NamedTemporaryFile("r") as rows:
        await tools.run(binaries.program("pg_restore"), "--data-only", "--table=cells", f"--file={rows.name}", folder)
        found = re.findall(r"^(\d+)\t[^\t]*\t[^\t]*\t(\d*)", rows.read(), re.MULTILINE)
        return {int(cell): system for cell, system in found}


async def _has_tablespaces_for(folder: Path, url: str) -> bool:
    """Tables go back to their own disks if the server has them all."""
    with tempfile.NamedTemporaryFile("r") as schema:
        await tools.run(binaries.program("pg_restore"), "--schema-only", f"--file={schema.name}", folder)
        wanted = set(re.findall(r"^SET default_tablespace = (?!'';)(.+);$", schema.read(), re.MULTILINE))
    async with connected(url) as connection:
        return wanted <= {name for (name,) in await connection.fetch(_TABLESPACES)}


async def _run(program: str, url: str, *options: str) -> None:
    try:
        await tools.run_client(program, url, *options, PGTARGETSESSIONATTRS="primary")
    except tools.ToolFailed as error:
        raise LaunchError(f"{program} failed, and nothing was changed:\n{error.message}") from None


def _checksums(folder: Path) -> str:
    lines = []
    for path in sorted(folder.glob("*.dat*")):
        with path.open("rb") as file:
            lines.append(f"{hashlib.file_digest(file, 'sha256').hexdigest()}  {path.name}\n")
    return "".join(lines)
