"""Takes a base backup, checks one, and unpacks one."""

import asyncio
import fcntl
import json
import logging
import shutil
from collections.abc import Iterable
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from pathlib import Path

import msgspec

from kestrel.client.private_files import move_durably, write_private
from kestrel.decisions.nodes.backups import Base, next_parent, parse_position
from kestrel.launcher.archive import third_node
from kestrel.launcher.archive.folder import DAMAGED, Series, zstd
from kestrel.launcher.archive.source import primary
from kestrel.launcher.database import tools
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries
from kestrel.model.node import BACKUP_CLIENT

log = logging.getLogger(__name__)

_MANIFEST = "backup_manifest"
_OPTIONS = ("--format=tar", "--compress=client-zstd:1", "--wal-method=none", "--checkpoint=fast")


async def take(series: Series, url: str, known: list[Base], keep: timedelta, *, urgent: bool) -> None:
    """Unless another machine is taking one, or has taken one beside those `known`. It appears only when it is whole.

    One is `urgent` if no other leads to the present. It comes from the primary, which waits for nobody.
    """
    draft = series.bases / "next.partial"
    with ExitStack() as stack:
        try:
            await asyncio.to_thread(stack.enter_context, series.lock("base", fcntl.LOCK_EX | fcntl.LOCK_NB))
        except BlockingIOError:
            return
        if set((await asyncio.to_thread(series.contents)).bases) - set(known):
            return
        try:
            sizes = await asyncio.to_thread(_sizes, series, known)
            async with primary(url, confirmed=False) as source:
                before = await source.tablespaces()
                parent = None if before else next_parent(sizes, source.history, await source.now(), keep)
            parent = await _copy_somehow(series, url, draft, parent, urgent=urgent)
            async with primary(url, confirmed=False) as source:
                at = await source.now()
                if await source.tablespaces() - before:
                    raise LaunchError("A tablespace was made meanwhile.")
            await verify(draft)
            [wal] = json.loads(await asyncio.to_thread((draft / _MANIFEST).read_bytes))["WAL-Ranges"]
            start, end = parse_position(wal["Start-LSN"]), parse_position(wal["End-LSN"])
            base = Base(f"{at:%Y%m%dT%H%M%S_%f}", wal["Timeline"], start, end, at, parent.name if parent else "")
            await asyncio.to_thread(write_private, draft / "base.json", label(base))
            await asyncio.to_thread(move_durably, draft, series.bases / base.name)
        finally:
            await asyncio.to_thread(shutil.rmtree, draft, ignore_errors=True)


def label(base: Base) -> bytes:
    """0.6 can read a full base's, and passes over an increment's."""
    return msgspec.json.encode(base if base.parent else base[:-1])


def _sizes(series: Series, known: list[Base]) -> dict[Base, int]:
    sound = (base for base in known if not series.is_damaged(base) and not tablespaces(series, base))
    return {base: sum(path.stat().st_size for path in (series.bases / base.name).glob("*.zst")) for base in sound}


async def _copy_somehow(series: Series, url: str, draft: Path, parent: Base | None, *, urgent: bool) -> Base | None:
    """Returns the parent, if it is an increment. A node that was cloned since cannot tell what has changed."""

    async def copy(since: Base | None, node_url: str) -> None:
        await asyncio.to_thread(shutil.rmtree, draft, ignore_errors=True)
        options = [*_OPTIONS, f"--incremental={series.bases / since.name / _MANIFEST}"] if since else _OPTIONS
        await tools.run_client("pg_basebackup", node_url, f"--pgdata={draft}", *options, PGAPPNAME=BACKUP_CLIENT)

    for since in [parent, None] if parent else [None]:
        try:
            if urgent or not await third_node.use(url, partial(copy, since)):
                await copy(since, url)
        except tools.ToolFailed as error:
            if not since:
                raise
            log.warning("The base will be a full one: %s", error.message)
        else:
            return since
    return None


async def verify(folder: Path) -> None:
    """Raises ToolFailed unless every file has the checksum that the server gave it."""
    ours = ("--ignore=base.json", f"--ignore={DAMAGED}")
    await tools.run(binaries.program("pg_verifybackup"), "--no-parse-wal", "--quiet", "--exit-on-error", *ours, folder)


def tablespaces(series: Series, base: Base) -> set[str]:
    """Each has an archive of its own, named by its number."""
    return {path.name.removesuffix(".tar.zst") for path in (series.bases / base.name).glob("[0-9]*.tar.zst")}


async def unpack(series: Series, base: Base, data: Path) -> None:
    """Checks it as `verify` does. Its tablespaces come to lie inside `data`, and never where they were."""
    if not base.parent:
        return await _unpack(series.bases / base.name, data, tablespaces(series, base))
    parts = [data.with_name(f"{data.name}.{part}") for part in ("full", "increment")]
    try:
        for folder, part in zip(series.folders_of(base), parts, strict=True):
            await _unpack(folder, part, ())
            shutil.copyfile(folder / _MANIFEST, part / _MANIFEST)
        shutil.rmtree(data, ignore_errors=True)
        options = "--link", "--no-sync", "--no-manifest", f"--output={data}"
        await tools.run(binaries.program("pg_combinebackup"), *options, *parts)
    finally:
        for part in parts:
            shutil.rmtree(part, ignore_errors=True)
    for path in data.glob("base/*/*_vm*"):  # The WAL does not name every page of these maps that changes.
        path.unlink()


async def _unpack(folder: Path, data: Path, numbers: Iterable[str]) -> None:
    shutil.rmtree(data, ignore_errors=True)
    data.mkdir(0o700)
    pipeline = '"$0" --decompress --quiet --stdout "$1" | tar -x --no-same-owner -C "$2"'
    await tools.run("sh", "-c", pipeline, zstd(), folder / "base.tar.zst", data)
    for number in numbers:
        (inside := data / "pg_tblspc" / number).mkdir()
        await tools.run("sh", "-c", pipeline, zstd(), folder / f"{number}.tar.zst", inside)
    await tools.run(binaries.program("pg_verifybackup"), "--no-parse-wal", "-q", "-m", folder / _MANIFEST, data)
    (data / "tablespace_map").unlink(missing_ok=True)
