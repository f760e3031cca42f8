"""Gives a standby the WAL that the primary no longer has, from the backup, so that it need not be cloned again.

PostgreSQL's own restore_command would be tried at every failover, which would then wait for the folder.
"""

import asyncio
import logging
from pathlib import Path

from kestrel.client.private_files import move_durably
from kestrel.decisions.nodes.backups import disagree, segment_name, segment_number
from kestrel.launcher.archive.folder import Series, series_in, zstd
from kestrel.launcher.archive.source import Kinship, primary
from kestrel.launcher.database import tools
from kestrel.launcher.ha import replaying

log = logging.getLogger(__name__)

_AT_ONCE = 64  # Segments, which is a GiB.


async def feed(data: Path, folder: Path, admin_url: str) -> None:
    """Runs for as long as nothing fails."""
    last = None
    while True:
        await asyncio.sleep(1)
        before, last = last, await asyncio.to_thread(replaying.unfed_segment, data)
        if not last or not before or last[8:] != before[8:] or replaying.holds_two(data, last):
            continue
        async with primary(admin_url, confirmed=False) as source:  # It may have no other standby to confirm a commit.
            found = [
                one for one in await asyncio.to_thread(series_in, folder) if await source.kinship(one) is Kinship.OWN
            ]
            if not found or disagree(source.history, await asyncio.to_thread(found[-1].histories)):
                continue
            first, current, kept = segment_number(last), await source.current_segment(), await source.segments()
            names = (segment_name(source.history, number) for number in range(first, min(first + _AT_ONCE, current)))
        if given := await _give(found[-1], [name for name in names if name not in kept], data / "pg_wal"):
            log.info("%s was given %d segments of WAL from the backup.", data.parent.name, given)


async def _give(series: Series, names: list[str], wal: Path) -> int:
    """Each replaces whatever the standby had under its name: a beginning of the same, or a file to be used again."""
    for given, name in enumerate(names):
        if not await asyncio.to_thread(series.archived(name).exists):
            return given
        draft = wal / "from-backup"
        await tools.run(zstd(), "--decompress", "--quiet", "--force", "--no-sparse", series.archived(name), "-o", draft)
        await asyncio.to_thread(move_durably, draft, wal / name)
    return len(names)
