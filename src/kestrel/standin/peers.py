"""The network between stand-ins: which of them a store cannot reach, and which only through a thin pipe.

It is a symbolic link beside the fault switch. Stores in one process share the pipes that have the same name.
"""

import asyncio
import json
import os
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import lru_cache
from pathlib import Path

Way = tuple[str, float]  # A pipe's name, and its bytes a second.
CUT: Way = ("", 0)

_free_at: dict[str, float] = {}
_parse = lru_cache(256)(json.loads)


def ways(state_folder: str | Path) -> dict[str, Way]:
    """By the port of the source."""
    switch = f"{state_folder}/peers"
    return _parse(os.readlink(switch)) if os.access(switch, os.F_OK, follow_symlinks=False) else {}


def set_ways(state_folder: str | Path, changes: Mapping[int, Way]) -> None:
    _write(state_folder, ways(state_folder) | {str(port): way for port, way in changes.items()})


def mend_cuts(state_folder: str | Path) -> None:
    if known := ways(state_folder):
        _write(state_folder, {port: way for port, way in known.items() if way[1]})


def _write(state_folder: str | Path, known: Mapping[str, Way]) -> None:
    os.symlink(json.dumps(known), fresh := f"{state_folder}/peers.{secrets.token_hex(4)}")
    os.replace(fresh, f"{state_folder}/peers")


async def through(way: Way, chunk: Callable[[], Awaitable[bytes]]) -> bytes:
    (pipe, rate), data = way, await chunk()
    if data:
        _free_at[pipe] = max(_free_at.get(pipe, 0), time.monotonic()) + len(data) / rate
        await asyncio.sleep(_free_at[pipe] - time.monotonic())
    return data
