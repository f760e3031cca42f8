"""Takes a base backup, checks one, and unpacks one."""

import asyncio
import fcntl
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import msgspec

from kestrel.client.private_files import move_durably, write_private
from kestrel.decisions.nodes.backups import Base, parse_position
from kestrel.launcher.archive.folder import DAMAGED, Series, zstd
from kestrel.launcher.archive.source import primary
from kestrel.launcher.database import tools
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries
from kestrel.model.node import BACKUP_CLIENT

_MANIFEST = "backup_manifest"
_OPTIONS = ("--format=tar", "--compress=client-zstd:1", "--wal-method=none", "--checkpoint=fast")


async def take(series: Series, url: str, known: list[Base]) -> None:
    """Unless another machine is taking one, or has taken one beside those `known`. It appears only when it is whole."""
    draft = series.bases / "next.partial"
    with ExitStack() as stack:
        try:
            await asyncio.to_thread(stack.enter_context, series.lock("base", fcntl.LOCK_EX | fcntl.LOCK_NB))
        except BlockingIOError:
            return
        if set((await asyncio.to_thread(series.contents)).bases) - set(known):
            return
        try:
            await asyncio.to_thread(shutil.rmtree, draft, ignore_errors=True)
            async with primary(url, confirmed=False) as source:
                before = await source.tablespaces()
            await tools.run_client("pg_basebackup", url, f"--pgdata={draft}", *_OPTIONS, PGAPPNAME=BACKUP_CLIENT)
            async with primary(url, confirmed=False) as source:
                at = await source.now()
                if await source.tablespaces() - before:
                    raise LaunchError("A tablespace was made meanwhile.")
            await verify(draft)
            [wal] = json.loads(await asyncio.to_thread((draft / _MANIFEST).read_bytes))["WAL-Ranges"]
            start, end = parse_position(wal["Start-LSN"]), parse_position(wal["End-LSN"])
            base = Base(f"{at:%Y%m%dT%H%M%S_%f}", wal["Timeline"], start, end, at)
            await asyncio.to_thread(write_private, draft / "base.json", msgspec.json.encode(base))
            await asyncio.to_thread(move_durably, draft, series.bases / base.name)
        finally:
            await asyncio.to_thread(shutil.rmtree, draft, ignore_errors=True)


async def verify(folder: Path) -> None:
    """Raises ToolFailed unless every file has the checksum that the server gave it."""
    ours = ("--ignore=base.json", f"--ignore={DAMAGED}")
    await tools.run(binaries.program("pg_verifybackup"), "--no-parse-wal", "--quiet", "--exit-on-error", *ours, folder)


def tablespaces(series: Series, base: Base) -> set[str]:
    """Each has an archive of its own, named by its number."""
    return {path.name.removesuffix(".tar.zst") for path in (series.bases / base.name).glob("[0-9]*.tar.zst")}


async def unpack(series: Series, base: Base, data: Path) -> None:
    """Checks it as `verify` does. Its tablespaces come to lie inside `data`, and never where they were."""
    folder = series.bases / base.name
    shutil.rmtree(data, ignore_errors=True)
    data.mkdir(0o700)
    pipeline = '"$0" --decompress --quiet --stdout "$1" | tar -x --no-same-owner -C "$2"'
    await tools.run("sh", "-c", pipeline, zstd(), folder / "base.tar.zst", data)
    for number in tablespaces(series, base):
        (inside := data / "pg_tblspc" / number).mkdir()
        await tools.run("sh", "-c", pipeline, zstd(), folder / f"{number}.tar.zst", inside)
    await tools.run(binaries.program("pg_verifybackup"), "--no-parse-wal", "-q", "-m", folder / _MANIFEST, data)
    (data / "tablespace_map").unlink(missing_ok=True)
