"""Reads a backup back. What is damaged is marked, so that it is made good and nothing is removed in its favour."""

import asyncio
from contextlib import suppress
from pathlib import Path

from kestrel.decisions.nodes.backups import SEGMENT, Span, segment_name
from kestrel.launcher.archive import bases
from kestrel.launcher.archive.folder import DAMAGED, Series, zstd
from kestrel.launcher.database import tools
from kestrel.launcher.database.tools import ToolFailed
from kestrel.launcher.errors import LaunchError

_AT_ONCE = 256


async def read_back(series: Series, span: Span, until: int) -> None:
    """The span's base, and its archived WAL up to that position. Raises unless they are whole."""
    for folder in series.folders_of(span.base):
        try:
            await bases.verify(folder)
        except ToolFailed as error:
            await asyncio.to_thread((folder / DAMAGED).touch)
            raise LaunchError(f"{folder} is damaged: {error.message.splitlines()[0]}") from None
    numbers = range(span.base.start // SEGMENT, (until - 1) // SEGMENT + 1)
    damaged = []
    for start in range(0, len(numbers), _AT_ONCE):
        paths = [series.archived(segment_name(span.cut.history, number)) for number in numbers[start:][:_AT_ONCE]]
        paths = await asyncio.to_thread(list, filter(Path.exists, paths))
        if paths and not await _whole(*paths):
            damaged += [path for path in paths if not await _whole(path)]
    for path in damaged:
        await asyncio.to_thread(_set_aside, path)
    if damaged:
        raise LaunchError(f"{damaged[0]} is damaged.")


async def _whole(*paths: Path) -> bool:
    with suppress(ToolFailed):
        await tools.run(zstd(), "--test", "--quiet", *paths)
        return True
    return False


def _set_aside(path: Path) -> None:
    path.read_bytes()  # A folder that cannot be read just now says nothing of its files.
    path.rename(path.with_suffix(f".{DAMAGED}"))
