"""How a watchdog names a node to its own Patroni. A wish lapses unless it is renewed, and no promise rests on one."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from kestrel.client.private_files import write_private
from kestrel.launcher.database import data_folder

STANDBY = "wanted-standby"  # For a primary.
SOURCE = "wanted-source"  # For the third node.
_LASTS = 5.0


async def make(data: Path, wish: str, node: str) -> None:
    await asyncio.to_thread(write_private, data_folder.beside(data, wish), node, durable=False)


def read(data: Path, wish: str) -> str | None:
    with suppress(OSError):
        if abs(time.time() - (file := data_folder.beside(data, wish)).stat().st_mtime) < _LASTS:
            return file.read_text()
    return None
