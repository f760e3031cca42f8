"""Takes a base backup, and unpacks one."""

import asyncio
import fcntl
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import msgspec

from kestrel.client.private_files import move_durably, write_private
from kestrel.decisions.backups import Base, parse_position
from kestrel.launcher import binaries, tools
from kestrel.launcher.archive.folder import Series, zstd
from kestrel.launcher.postgres import connected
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
            await tools.run_client("pg_basebackup", url, f"--pgdata={draft}", *_OPTIONS, PGAPPNAME=BACKUP_CLIENT)
            async with connected(url) as connection:
                at = await connection.fetchval("SELECT now()", timeout=10)
            [wal] = json.loads(await asyncio.to_thread((draft / _MANIFEST).read_bytes))["WAL-Ranges"]
            start, end = parse_position(wal["Start-LSN"]), parse_position(wal["End-LSN"])
            base = Base(f"{at:%Y%m%dT%H%M%S_%f}", wal["Timeline"], start, end, at)
            await asyncio.to_thread(write_private, draft / "base.json", msgspec.json.encode(base))
            await asyncio.to_thread(move_durably, draft, series.bases / base.name)
        finally:
            await asyncio.to_thread(shutil.rmtree, draft, ignore_errors=True)


async def unpack(series: Series, base: Base, data: Path) -> None:
    """Raises ToolFailed unless every file has the checksum that the server gave it."""
    folder = series.bases / base.name
    shutil.rmtree(data, ignore_errors=True)
    data.mkdir(0o700)
    pipeline = '"$0" --decompress --quiet --stdout "$1" | tar -x --no-same-owner -C "$2"'
    await tools.run("sh", "-c", pipeline, zstd(), folder / "base.tar.zst", data)
    await tools.run(binaries.program("pg_verifybackup"), "--no-parse-wal", "-q", "-m", folder / _MANIFEST, data)
